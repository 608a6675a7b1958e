"""Builds programs against PyPI's ADIOS2, and points them at Tailrace's engine."""

import importlib.util
import json
import os
import sys
from contextlib import contextmanager
from pathlib import Path

from tests.cluster.native import HERE, run
from tests.system import BIN, PATIENCE_S

ADIOS2 = Path(importlib.util.find_spec("adios2").origin).parent
FLAGS = [
    f"-I{ADIOS2}/include",
    ADIOS2 / "libadios2_cxx.so",
    ADIOS2 / "libadios2_core.so",
    f"-Wl,-rpath,{ADIOS2}",
]
PLUGIN = {"PluginName": "tailrace", "PluginLibrary": "tailrace_adios2", "StepWait": str(PATIENCE_S)}
RAISE = {"OnError": "raise"}


def plugin_variable(root=ADIOS2):
    folder = run(BIN / "tailrace", "config", "--adios2-plugin", env=os.environ | {"ADIOS2_ROOT": str(root)})
    return {"ADIOS2_PLUGIN_PATH": folder.strip()}


def launch_command(program, folder, ranks, parameters):
    """Builds one of the programs here, and writes its XML file. The program's own arguments must follow."""
    if not (folder / program).exists():
        run("c++", HERE / f"adios2_{program}.cpp", *FLAGS, "-o", folder / program)
    lines = "".join(
        f'<parameter key="{key}" value="{value}"/>' for key, value in (PLUGIN | parameters).items()
    )
    engine = f'<engine type="plugin">{lines}</engine>'
    (folder / "adios2.xml").write_text(f'<adios-config><io name="output">{engine}</io></adios-config>')
    return [BIN / "mpiexec", "-n", str(ranks), folder / program, folder / "adios2.xml"]


def python_command(program, ranks, parameters):
    """Runs a Python program on some ranks. Its first argument has the engine's parameters in JSON."""
    texts = {key: str(value) for key, value in (PLUGIN | parameters).items()}
    return [BIN / "mpiexec", "-n", str(ranks), sys.executable, *program, json.dumps(texts)]


@contextmanager
def submitted(client, recipe, name):
    job = client.submit(recipe, name=name)
    try:
        yield job
    finally:
        job.cancel()
