"""The environment in which programs find the ADIOS2 engine."""

import json

import pytest

from tests.cluster.native import BARE, HERE, need_to_link, run
from tests.cluster.native.engine import plugin_variable, python_command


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
