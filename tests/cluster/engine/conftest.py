"""The environment in which programs find the ADIOS2 engine."""

import json
import subprocess

import pytest

from tests.cluster.native import BARE, HERE, need_to_link, run
from tests.cluster.native.engine import plugin_variable, python_command
from tests.system import PATIENCE_S

HEAD = """
import json, os, sys, time, adios2, numpy as np
from adios2.bindings import Mode
rank, adios = int(os.environ["PMI_RANK"]), adios2.Adios()
io = adios.declare_io("output")
io.set_engine("plugin")
io.set_parameters(json.loads(sys.argv[1]))
"""


@pytest.fixture(scope="module")
def environment(tmp_path_factory):
    need_to_link("c++")
    home = str(tmp_path_factory.mktemp("home"))  # ADIOS2 crashes without one.
    return BARE | plugin_variable() | {"HOME": home, "OPENBLAS_NUM_THREADS": "1"}


@pytest.fixture
def write(environment, cluster):
    def write(iterations, mesh=None, **parameters):
        parameters |= {"Address": cluster.address, "Interval": 10}
        command = python_command([HERE / "adios2_outputs.py"], 2, parameters)
        run(*command, json.dumps(iterations), json.dumps(mesh or {}), env=environment)

    return write


@pytest.fixture
def launch(environment, cluster, tmp_path):
    def launch(program, ranks=1, **parameters):
        command = python_command(["-c", HEAD + program], ranks, {"Address": cluster.address} | parameters)
        options = {"env": environment, "cwd": tmp_path, "timeout": 4 * PATIENCE_S}
        return subprocess.run(command, capture_output=True, text=True, **options)

    return launch
