"""How a call's copy takes Numba's objects: as the Python code behind them, which the worker compiles."""

import sys
from functools import partial
from types import FunctionType
from typing import Any
from uuid import uuid4


def is_numbas(item: object) -> bool:
    return str(type(item).__module__).startswith("numba.")


def reduce(item: Any, seen: set[int]) -> tuple[Any, ...] | None:
    """None if it holds no code. `seen` has the earlier ones, since code may refer to itself."""
    kind, is_recursive = type(item).__name__, id(item) in seen
    seen.add(id(item))
    if kind == "JitClassType":
        if is_recursive:
            raise TypeError("it is a jitclass whose methods name it")
        return sys.modules["numba.experimental"].jitclass, (item.__bases__[0], item.class_type.struct)
    if kind == "StencilFunc":
        return partial(sys.modules["numba"].stencil, **item.options), (item.kernel_ir.func_id.func,)
    return _reduce_dispatcher(item, not is_recursive) if hasattr(item, "_reduce_states") else None


def _reduce_dispatcher(function: Any, with_signatures: bool) -> tuple[Any, ...]:
    """For a function under `numba.jit` or `numba.vectorize`."""
    rebuild, (contents,) = function.__reduce__()
    states = contents.states
    if states.get("can_compile", True):
        return _rebuild_anew, (rebuild, contents)
    # Fixed signatures are compiled only once a function that calls itself has been given to its variable.
    signatures = states["sigs"] if with_signatures else None
    states.update(sigs=[], can_compile=True)
    return _rebuild_anew, (rebuild, contents), signatures, None, None, _compile_only


def _rebuild_anew(rebuild: Any, contents: Any) -> Any:
    """For a `uuid` that it knows, Numba gives the earlier function, with its machine code and constants."""
    if "uuid" in contents.states:
        contents.states["uuid"] = uuid4().hex
    return rebuild(contents)


def _compile_only(function: Any, signatures: list[Any]) -> None:
    for signature in signatures:
        function.compile(signature)
    function.disable_compile()


class _Overload:
    """Loading it registers a function's copy with Numba, as the original is."""

    def __init__(self, function: FunctionType, template: Any) -> None:
        self._arguments = function, template._overload_func, template._jit_options, template._strict

    def __reduce__(self) -> tuple[Any, ...]:
        return _register, (sys.modules["numba.core.extending"].overload, *self._arguments)


def _register(overload: Any, function: FunctionType, chooser: Any, options: Any, is_strict: bool) -> None:
    overload(function, options, is_strict)(chooser)


def overloads_of(function: FunctionType) -> list[_Overload]:
    """What `register_jitable` and `overload` have noted about a function, outside of the function itself."""
    templates = sys.modules.get("numba.core.typing.templates")
    kinds = (
        [kind for value, kind in templates.builtin_registry.globals if value is function] if templates else []
    )
    found = [template for kind in kinds for template in getattr(kind, "templates", ())]
    return [_Overload(function, template) for template in found if hasattr(template, "_overload_func")]
