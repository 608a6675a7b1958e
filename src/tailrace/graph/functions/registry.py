"""Registering an implementation of a NumPy function, and reading its arguments."""

from collections.abc import Callable, Sequence
from copy import deepcopy
from functools import partial
from inspect import signature
from typing import Any

from tailrace.executor import nested
from tailrace.graph.array import FUNCTIONS, VirtualArray, refuse_writing


def implements(*functions: Any) -> Callable[[Callable[..., Any]], Callable[..., Any]]:
    """Registers an implementation, whose first argument is the NumPy function that was called."""

    def register(implementation: Callable[..., Any]) -> Callable[..., Any]:
        FUNCTIONS.update({function: partial(implementation, function) for function in functions})
        return implementation

    return register


def by_name(function: Any, args: Sequence[Any], options: dict[str, Any]) -> tuple[Any, dict[str, Any]]:
    """The first argument, and the others by name."""
    named = signature(function).bind(*args, **options).arguments
    x = named.pop(next(iter(named)))
    refuse_writing(named.pop("out", None))
    named.pop("overwrite_input", None)
    if not isinstance(x, VirtualArray) or nested.split(named, VirtualArray)[1]:
        raise TypeError(
            f"only the first argument of {function.__name__} can be virtual here; use x.map(f, y)"
        )
    return x, deepcopy(named)
