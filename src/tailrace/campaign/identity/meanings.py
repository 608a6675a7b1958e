"""Digests of what the function of a `map` or a `scan` has made of its arguments.

Such a function is called on the line that names it, and a transcript has to call it again for other blocks.
It may then find another environment, another file or other random numbers. So it is first called again for
the blocks that it had, and must build the same tasks. No digest is stored beyond the job's run.
"""

import dis
import secrets
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from threading import RLock
from types import CodeType, FunctionType, ModuleType
from typing import Any

from tailrace.campaign.identity import work_arrays
from tailrace.campaign.identity.digests import Digests, digest
from tailrace.executor import nested
from tailrace.executor.copies import singletons
from tailrace.executor.copies.ownership import is_library
from tailrace.executor.namespaces import closure_of, nested_code
from tailrace.graph import VirtualArray
from tailrace.graph.dask import tracing
from tailrace.graph.ir.expressions import Expression

CALLING_AT_ONCE = {"map", "scan"}
"""The public calls that run the analyst's function themselves."""
_ZEROING_LOCK = RLock()
"""Work arrays are zeroed by a change to NumPy's module, which all threads share."""


class TaskDigests(Digests):
    """Code counts by its name, since the transcript has a copy of it. Only its variables can have changed."""

    has_functions = True

    def __init__(self, places: dict[int, int]) -> None:
        super().__init__({})
        self._places = places

    def parts(self, value: Any) -> Iterable[Any]:
        match value:
            case Expression():
                return "argument", self._places.setdefault(id(value), len(self._places))
            case ModuleType() | type():
                return "named", value.__name__
            case FunctionType():
                return (
                    "function",
                    value.__code__.co_qualname,
                    value.__code__.co_firstlineno,
                    *_variables(value),
                )
            case partial(func=partial() as inner):  # Python joins the two only until the inner is inspected.
                joined = partial(inner.func, *inner.args, *value.args, **(inner.keywords | value.keywords))
                return self.parts(joined)
            case CodeType():
                return "code", value.co_qualname
        # Each process has its own environment and global generators, which tasks may use as they run.
        return ("named", name) if (name := singletons.name_of(value)) else super().parts(value)


def _variables(function: FunctionType) -> list[Any]:
    if is_library(function.__code__.co_filename):
        return [closure_of(function)] if "<locals>" in function.__qualname__ else []
    instructions = (found for code in nested_code(function.__code__) for found in dis.get_instructions(code))
    names = {found.argval for found in instructions if found.opname in ("LOAD_GLOBAL", "LOAD_NAME")}
    used = sorted(name for name in names & function.__globals__.keys() if not name.startswith("__"))
    values = {name: function.__globals__[name] for name in used}
    return [closure_of(function), values, function.__defaults__, function.__kwdefaults__]


def call_and_digest(call: Callable[[], VirtualArray], inputs: Sequence[VirtualArray]) -> tuple[Any, str]:
    """Makes a call of `map` or `scan` on these virtual arrays. Returns its result, and what that means."""
    arguments = nested.split([*map(_step_of, inputs)], Expression)[1]
    found = []

    def add(value: Any) -> None:
        places = {id(argument): place for place, argument in enumerate(arguments)}
        try:
            found.append(TaskDigests(places).of(value))
        except Exception:  # Digesting runs the analyst's code, which must not make the call fail.
            found.append(secrets.token_hex())  # What is unknown equals nothing else.

    with _ZEROING_LOCK, work_arrays.zeroed(), tracing.outlined_to(add):
        result = call()
    add(nested.split(_step_of(result), Expression)[0])
    return result, digest(*found)


def _step_of(array: VirtualArray) -> Any:
    """Particles have no step of a fixed shape, and give None."""
    try:
        return array.step
    except TypeError:
        return None
