"""Tailrace for C, C++ and Fortran: what `tailrace config` prints.

A rank imports this package too, so the builder and its imports load only when asked for.
"""

import shlex
from pathlib import Path

PACKAGE = Path(__file__).resolve().parent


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
    from tailrace.native.build import built

    return str(built())
