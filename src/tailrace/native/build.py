"""What `tailrace config` prints. It builds libtailrace.a for the running Python environment, and caches it.

A wheel cannot know where it will be installed, and the library has to: it starts that environment's
interpreter with no help from variables. Being static, it needs the cache only while a program links.
"""

import hashlib
import os
import shlex
import site
import subprocess
import sys
import sysconfig
from pathlib import Path
from tempfile import TemporaryDirectory

from tailrace import __version__
from tailrace.native import bundle

PACKAGE = Path(__file__).resolve().parent
SOURCES = ("tailrace", "interpreter", "descriptor")


def cflags() -> str:
    return shlex.quote(f"-I{PACKAGE / 'include'}")


def libs() -> str:
    """Builds the library on first use. `-u` lets the flags stand before the sources as well as after."""
    archive = Path(cmake_dir(), "libtailrace.a")
    return shlex.join(["-Wl,-u,tailrace_open,-u,tailrace_describe", str(archive), "-ldl", "-lm", "-lpthread"])


def fortran_module() -> str:
    """The module's source, since a compiled module suits one compiler only."""
    return str(PACKAGE / "source" / "tailrace.f90")


def cmake_dir() -> str:
    """The value for `Tailrace_DIR`. Builds the library on first use."""
    return str(built())


def built() -> Path:
    """The folder with the library and its CMake package."""
    compiler = shlex.split(os.environ.get("CC") or "cc")
    generated = {"environment.h": _environment_header(), **_cmake_package()}
    sources = [path.read_bytes() for path in sorted(PACKAGE.glob("*/*.[ch]"))]
    folder = cache_folder((compiler, generated, sources))
    if (folder / "libtailrace.a").exists():
        return folder

    with scratch_in(folder) as scratch:
        for name, text in generated.items():
            Path(scratch, name).write_text(text)
        includes = [f"-I{path}" for path in (scratch, PACKAGE / "include", sysconfig.get_path("include"))]
        for name in SOURCES:
            source = f"{PACKAGE}/source/{name}.c"
            run([*compiler, "-O2", "-fPIC", *includes, "-c", source, "-o", f"{scratch}/{name}.o"])
        run(["ar", "rcs", f"{scratch}/libtailrace.a", *(f"{scratch}/{name}.o" for name in SOURCES)])
        # Each move is atomic and the archive goes last, so the jobs of a parallel make may race.
        for name in (*generated, "libtailrace.a"):
            Path(scratch, name).replace(folder / name)
    return folder


def cache_folder(inputs: object) -> Path:
    """The folder for what is built from these inputs."""
    cache = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache").absolute()
    return cache / "tailrace" / hashlib.sha256(repr(inputs).encode()).hexdigest()[:16]


def scratch_in(folder: Path) -> TemporaryDirectory[str]:
    try:
        folder.mkdir(parents=True, exist_ok=True)
        return TemporaryDirectory(dir=folder)
    except OSError as error:
        raise OSError(f"cannot build in {folder} ({error}); set XDG_CACHE_HOME elsewhere") from error


def _environment_header() -> str:
    # Module systems and `pip install --user` reach packages by paths that an isolated Python ignores.
    reached = [*os.environ.get("PYTHONPATH", "").split(os.pathsep), site.getusersitepackages()]
    paths = [path for path in map(os.path.abspath, filter(None, reached)) if path in sys.path]
    bootstrap = (
        "import os, sys\n"
        "if is_bundled:\n"
        "    folder = os.path.abspath(os.environ['TAILRACE_BUNDLE'])\n"
        f"    with open(folder + '/{bundle.entry_name()}/paths', 'rb') as file:\n"
        "        sys.path[:] = [folder + path for path in os.fsdecode(file.read()).splitlines()]\n"
        f"else: sys.path[:0] = {paths!r}\n"
        "from tailrace.native.embedded import install\n"
        f"install({__version__!r}, calls, report, is_own)"
    )
    values = {
        "PYTHON": sys.executable,
        "LIBPYTHON": str(libpython()),
        "BOOTSTRAP": ascii(bootstrap),
        "BUNDLED_HOME": f"{bundle.entry_name()}/home",
        "BUNDLED_LIBPYTHON": f"{bundle.entry_name()}/lib/{os.path.basename(libpython())}",
    }
    return "".join(f"#define TAILRACE_{name} {_c_string(value)}\n" for name, value in values.items())


def libpython() -> Path:
    # Not INSTSONAME: conda ships the shared library, but its configuration names the static one.
    folder, version = sysconfig.get_config_vars("LIBDIR", "LDVERSION")
    library = Path(folder, f"libpython{version}.so.1.0")
    for needed in (library, Path(sysconfig.get_path("include"), "Python.h")):
        if not needed.exists():
            raise OSError(
                f"C and Fortran ranks embed Python, but {needed} is missing. Install your system's "
                "python3-dev package or conda's libpython, or use a Python built with --enable-shared"
            )
    return library


def _cmake_package() -> dict[str, str]:
    return {
        template.stem: template.read_text()
        .replace("@PACKAGE@", str(PACKAGE))
        .replace("@VERSION@", __version__)
        for template in sorted(PACKAGE.glob("cmake/*.in"))
    }


def _c_string(text: str) -> str:
    return '"' + "".join(f"\\{byte:03o}" for byte in os.fsencode(text)) + '"'


def run(command: list[str], setting: str = "CC to a C compiler") -> None:
    try:
        failed = subprocess.run(command, stdout=subprocess.DEVNULL).returncode  # Ours is read as flags.
    except OSError as error:
        raise OSError(f"cannot run {command[0]} ({error}); install it, or set {setting}") from error
    if failed:
        raise OSError(f"building the library failed, for the reason above: {shlex.join(command)}")
