"""Turns loops into machine code for this processor. LLVM is loaded only when the first are asked for."""

from functools import cache
from threading import Lock
from typing import Any

from tailrace.simd.loops import Nest, source

_lock = Lock()
_addresses: dict[tuple[Nest, tuple[str, str, str]], int] = {}


@cache
def processor() -> tuple[str, str, str]:
    """LLVM's names for this machine's kind, its processor and that one's features."""
    import llvmlite.binding as llvm

    return llvm.get_process_triple(), llvm.get_host_cpu_name(), llvm.get_host_cpu_features().flatten()


def compiled(nest: Nest) -> int:
    """The address of the function, which stays for as long as the process."""
    if (key := (nest, processor())) not in _addresses:  # Known code never waits for another thread's compile.
        with _lock:
            _addresses[key] = _addresses.get(key) or _compile(*key)
    return _addresses[key]


def _compile(nest: Nest, target: tuple[str, str, str]) -> int:
    import llvmlite.binding as llvm

    context, machine, engine = _tools(target)
    module = llvm.parse_assembly(source(nest, name := f"tailrace_loops_{len(_addresses)}"), context)
    passes = llvm.create_new_function_pass_manager()
    passes.add_sroa_pass()
    passes.run(module.get_function(name), llvm.create_pass_builder(machine, llvm.PipelineTuningOptions(1)))
    engine.add_module(module)
    engine.finalize_object()
    address: int = engine.get_function_address(name)
    engine.remove_module(module)
    return address


@cache
def _tools(target: tuple[str, str, str]) -> tuple[Any, Any, Any]:
    """They are our own, and no option of LLVM is set, so Numba in the same process is not disturbed."""
    import llvmlite.binding as llvm

    llvm.initialize_native_target()
    llvm.initialize_native_asmprinter()
    triple, name, features = target
    context = llvm.create_context()
    machine = llvm.Target.from_triple(triple).create_target_machine(name, features, opt=1, jit=True)
    return context, machine, llvm.create_mcjit_compiler(llvm.parse_assembly("", context), machine)
