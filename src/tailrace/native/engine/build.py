"""What `tailrace config --adios2-plugin` prints. It builds the plugin for one installation of ADIOS2."""

import importlib.util
import os
import shlex
import shutil
import sys
from pathlib import Path

from tailrace.native import build

PLUGIN = "libtailrace_adios2.so"
HEADER = "include/adios2/plugin/PluginEngineInterface.h"
"""ADIOS2 has it from version 2.12 on."""
LIBRARY = "libadios2_{}.so"


def plugin_dir() -> str:
    """The value for `ADIOS2_PLUGIN_PATH`. Builds the plugin on first use."""
    root = _find_adios2()
    places = [root / "lib", root / "lib64", root, *root.glob("lib/*-linux-*")]
    if not (lib := next((place for place in places if (place / LIBRARY.format("cxx")).exists()), None)):
        raise OSError(
            f"the engine needs ADIOS2's shared libraries, but {root} has no {LIBRARY.format('cxx')}"
        )
    source = build.PACKAGE / "source" / "adios2_engine.cpp"
    command = [
        *shlex.split(os.environ.get("CXX") or "c++"),
        *("-std=c++17", "-O2", "-fPIC", "-shared", f"-I{build.PACKAGE / 'include'}", f"-I{root / 'include'}"),
        str(source),
        *shlex.split(build.libs()),
        *(str(lib / LIBRARY.format(part)) for part in ("cxx", "core")),
        f"-Wl,-rpath,{lib}",  # A program in C or Fortran has not loaded the C++ library.
    ]
    configuration = (root / "include/adios2/common/ADIOSConfig.h").read_bytes()
    texts = [file.read_bytes() for file in sorted(source.parent.glob("adios2_*"))]
    folder = build.cache_folder((command, texts, configuration))
    if not (folder / PLUGIN).exists():
        with build.scratch_in(folder) as scratch:
            build.run([*command, "-o", f"{scratch}/{PLUGIN}"], "CXX to a C++ compiler")
            Path(scratch, PLUGIN).replace(folder / PLUGIN)
    return str(folder)


def _find_adios2() -> Path:
    """The folder that ADIOS2 is installed in."""
    roots: list[str | Path]
    if named := os.environ.get("ADIOS2_ROOT"):
        roots = [named]
    else:
        script, package = shutil.which("adios2-config"), importlib.util.find_spec("adios2")
        roots = [Path(script).resolve().parents[1]] if script else []
        roots += [
            os.environ.get("CONDA_PREFIX", sys.prefix),
            *((package and package.submodule_search_locations) or ()),
        ]
    for root in map(Path, roots):
        if (root / HEADER).exists():
            return root.absolute()
    raise OSError(
        f"the engine needs ADIOS2 2.12 or later, but {HEADER} is not in {' or '.join(map(str, roots))}: "
        "set ADIOS2_ROOT to the installation that your simulation uses"
    )
