"""The first Python to run in a C or Fortran rank. It hands the library its entry points."""

import os
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from ctypes import CFUNCTYPE, c_char_p, c_int, c_void_p, cast
from types import ModuleType

from tailrace import __version__

ERROR = -1

_callbacks: list[object] = []  # The library holds bare pointers to these.


def install(
    library_version: str, calls_address: int, report_address: int, is_own_python: bool = False
) -> None:
    """Fills in a `struct tailrace_calls`, or reports why not. A host may share its Python instead."""
    write = CFUNCTYPE(None, c_char_p)(report_address)

    def report(message: str) -> None:
        write(message.encode(errors="backslashreplace"))

    if library_version != __version__:
        report(
            f"this program was linked with Tailrace {library_version}, but its Python environment now has "
            f"{__version__}; link it again with `tailrace config --libs`"
        )
        return
    with _without_blas_threads(), _without_ssl() if is_own_python else nullcontext():
        from tailrace.bridge._shortcut import in_front_of
        from tailrace.native.calls import SIGNATURES, Calls

    calls = Calls(report)
    table = (c_void_p * len(SIGNATURES)).from_address(calls_address)
    for slot, (name, arguments) in enumerate(SIGNATURES.items()):
        callback = CFUNCTYPE(c_int, *arguments)(_guarded(name, getattr(calls, name), report))
        _callbacks.append(callback)
        address = cast(callback, c_void_p).value or 0
        table[slot] = in_front_of(address) if name == "put" else address


def _guarded(name: str, call: Callable[..., int], report: Callable[[str], None]) -> Callable[..., int]:
    def guarded(*arguments: object) -> int:
        try:
            return call(*arguments)
        except BaseException as error:  # Nothing can unwind through the host's frames.
            report(f"tailrace_{name}: {str(error) or type(error).__name__}")
            return ERROR

    return guarded


class _AnyNames(ModuleType):
    """It has every constant, and every class."""

    def __getattr__(self, name: str) -> int | type:
        if name.startswith("__"):
            raise AttributeError(name)
        return 0 if name.isupper() else type(name, (OSError,), {})


@contextmanager
def _without_ssl() -> Iterator[None]:
    """A rank's links carry no TLS, but uvloop imports `ssl` for its names.

    The real module cannot be loaded beside an older OpenSSL, which a host gets with the system's HDF5.
    """
    names = sys.modules.setdefault("ssl", _AnyNames("ssl"))
    try:
        yield
    finally:
        if isinstance(names, _AnyNames):
            del sys.modules["ssl"]


@contextmanager
def _without_blas_threads() -> Iterator[None]:
    """NumPy's OpenBLAS starts a thread per core as it loads. The host's own setting comes back after."""
    before = os.environ.get("OPENBLAS_NUM_THREADS")
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    try:
        yield
    finally:
        if before is None:
            del os.environ["OPENBLAS_NUM_THREADS"]
        else:
            os.environ["OPENBLAS_NUM_THREADS"] = before
