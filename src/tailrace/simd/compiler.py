"""Turns loops into machine code for this processor.

LLVM is loaded only by the process that translates. An executor leaves that to another process.
"""

import ctypes
import mmap
import re
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from functools import cache
from pathlib import Path
from threading import Lock
from typing import Any

from tailrace.simd.linker import link
from tailrace.simd.loops import Nest, source

_UNCHANGED_MAPPING = re.compile(
    r"^(\w+)-(\w+) r-.p .*libllvmlite.*\n(?:(?!Anonymous).*\n)*Anonymous: +0 kB\n(?:(?!Swap:).*\n)*Swap: +0 ",
    re.MULTILINE,
)

_libc, _lock = ctypes.CDLL(None), Lock()
_pages: list[tuple[int, int]] = []
_may_wait = ContextVar("may_wait", default=True)
_addresses: dict[tuple[Nest, object], int] = {}


def object_code(nest: Nest, processor: str = "") -> bytes:
    """An ELF object with one function. `processor` is LLVM's name for another one of this machine's kind."""
    import llvmlite.binding as llvm

    machine = _machine(processor)
    # The context is our own and no option of LLVM is set, so Numba in the same process is not disturbed.
    with llvm.create_context() as context, llvm.parse_assembly(source(nest, "loops"), context) as module:
        passes = llvm.create_new_function_pass_manager()
        passes.add_sroa_pass()
        builder = llvm.create_pass_builder(machine, llvm.PipelineTuningOptions(1))
        passes.run(module.get_function("loops"), builder)
        code: bytes = machine.emit_object(module)
    release_library()
    return code


translate: Callable[[Nest], bytes] = object_code
"""Where this process gets its object code."""


class Uncompiled(Exception):
    """Its one argument is the nest that has no code yet."""


@contextmanager
def only_known_code() -> Iterator[None]:
    """In this block, `Uncompiled` is raised in place of waiting for a translation."""
    token = _may_wait.set(False)
    try:
        yield
    finally:
        _may_wait.reset(token)


def compiled(nest: Nest) -> int:
    """The address of the function, which stays for as long as the process."""
    if (key := (nest, translate)) not in _addresses:  # Known code never waits for another thread's compile.
        if not _may_wait.get():
            raise Uncompiled(nest)
        with _lock:
            _addresses[key] = _addresses.get(key) or _compile(nest)
    return _addresses[key]


def _compile(nest: Nest) -> int:
    return link(translate(nest))


@cache
def _machine(processor: str) -> Any:
    import llvmlite.binding as llvm

    llvm.initialize_native_target()
    llvm.initialize_native_asmprinter()
    features = "" if processor else llvm.get_host_cpu_features().flatten()
    machine = llvm.Target.from_triple(llvm.get_process_triple()).create_target_machine(
        processor or llvm.get_host_cpu_name(), features, opt=1, reloc="pic", codemodel="small"
    )
    release_library()
    return machine


def release_library() -> None:
    """Unmaps the pages of LLVM's file, which would count as 66 MB or more of this process' memory."""
    for start, end in _library_pages():
        _libc.madvise(ctypes.c_void_p(start), ctypes.c_size_t(end - start), mmap.MADV_DONTNEED)


def _library_pages() -> list[tuple[int, int]]:
    """Those that are read-only and equal to the file, so that the next use maps them again.

    The loader maps the library's writable part last. Until then the others may still be replaced.
    """
    with suppress(OSError):
        if not _pages and re.search(
            " rw-p .*libllvmlite", Path("/proc/self/maps").read_text(errors="replace")
        ):
            found = _UNCHANGED_MAPPING.findall(Path("/proc/self/smaps").read_text(errors="replace"))
            _pages[:] = [(int(start, 16), int(end, 16)) for start, end in found]
    return _pages
