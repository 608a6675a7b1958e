"""Refuses a function of `map` or `scan` that draws noise, since it is called only once."""

import dis
import pickle
import random
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from itertools import takewhile
from operator import attrgetter
from types import CodeType, FunctionType
from typing import Any

import dask.array as da
import numpy as np

from tailrace.executor.copies.ownership import is_library
from tailrace.executor.namespaces import closure_of
from tailrace.executor.own_code import noise
from tailrace.graph.dask import adapter

_ATTRIBUTES = "LOAD_ATTR", "LOAD_METHOD"


@contextmanager
def refusing_draws(f: Callable[..., Any]) -> Iterator[None]:
    """The function must also call for a random number itself.

    Another thread may have drawn it, or Dask's trial of a function that is passed to `map_blocks`.
    """
    numpys, pythons = _numpys_states(), random.getstate()
    with noise.refusing(noise.CALLED_ONCE):
        yield
    has_numpy, has_python = _numpys_states() != numpys, random.getstate() != pythons
    for name, callee in _calls(f, set()) if has_numpy or has_python else ():
        is_pythons = any(callee is getattr(random, name) for name in random.__all__ if name.islower())
        if (has_python and is_pythons) or (has_numpy and _draws_from_numpy(name, callee)):
            raise ValueError(noise.CALLED_ONCE)


def _draws_from_numpy(name: str, callee: Any) -> bool:
    """`default_rng` and the classes make generators of their own."""
    last = name.rpartition(".")[2]
    if last == "default_rng" or isinstance(callee, type):
        return False
    is_bound = isinstance(getattr(callee, "__self__", None), np.random.RandomState)
    is_dasks = callee is not None and callee is getattr(da.random, getattr(callee, "__name__", ""), None)
    return is_bound or is_dasks or last == "rvs" or "random" in name.split(".")[1:-1] or callee is np.random


def _numpys_states() -> bytes:
    """The state of the generators behind `np.random.normal`, `da.random.normal` and their kin."""
    return pickle.dumps((np.random.get_state(legacy=False), adapter.global_generators()))


def _calls(f: Any, seen: set[FunctionType]) -> Iterator[tuple[str, Any]]:
    """What the analyst's code calls when `f` runs, each by its spelling, and as itself if that is known."""
    f = f.func if isinstance(f, partial) else f
    if callable(f) and isinstance(type(f).__call__, FunctionType):
        f = f.__call__
    owner, f = getattr(f, "__self__", None), getattr(f, "__func__", f)
    if not isinstance(f, FunctionType) or f in seen or is_library(f.__code__.co_filename):
        return
    seen.add(f)
    variables = {"self": owner, **closure_of(f)}
    for name in _called_names(f.__code__):
        first, _, rest = name.partition(".")
        callee = None
        with suppress(Exception):  # It is a local variable, or a property has raised.
            callee = variables[first] if first in variables else f.__globals__[first]
            callee = attrgetter(rest)(callee) if rest else callee
        yield name, callee
        yield from _calls(callee, seen)


def _called_names(code: CodeType) -> set[str]:
    """Dotted names that the code calls, also in its comprehensions and the local functions that it calls."""
    instructions = [
        instruction for instruction in dis.get_instructions(code) if instruction.opname != "EXTENDED_ARG"
    ]
    starts = {_start(instruction) for instruction in instructions if instruction.opname.startswith("CALL")}
    names = set()
    for place, instruction in enumerate(instructions):
        # From Python 3.13 on, one instruction may load two local variables, and has the first one's place.
        is_pair = "LOAD_FAST" in instruction.opname and isinstance(instruction.argval, tuple)
        first = instruction.argval[-1] if is_pair else instruction.argval
        if (
            (is_pair or instruction.opname.startswith("LOAD_"))
            and instruction.opname != "LOAD_CONST"
            and type(first) is str
        ):
            after = [*takewhile(lambda x: x.opname in _ATTRIBUTES, instructions[place + 1 :])]
            name = "." * (instruction.opname in _ATTRIBUTES) + ".".join(
                [first, *(part.argval for part in after)]
            )
            following = instructions[place + len(after) + 1].opname
            is_called = not starts.isdisjoint(map(_start, [instruction, *after])) or (
                is_pair and "NULL" in following
            )
            if is_called or ("random" in name and following.startswith("STORE_")):  # As in `rng = np.random`.
                names.add(name)
    for inner in (constant for constant in code.co_consts if isinstance(constant, CodeType)):
        if inner.co_name in names or inner.co_name.endswith(("comp>", "<genexpr>")):
            names |= _called_names(inner)
    return names


def _start(instruction: dis.Instruction) -> tuple[int | None, int | None] | None:
    return instruction.positions and (instruction.positions.lineno, instruction.positions.col_offset)
