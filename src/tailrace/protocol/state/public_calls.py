"""Reports the calls that an analyst makes on virtual arrays, from which a campaign knows an analysis again.

Every public function or method that returns a virtual array is marked `@public_call`. Its name and those of
its parameters then enter the identity of saved states, and nothing of how it is implemented does.
"""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from contextvars import ContextVar
from functools import partial, wraps
from inspect import BoundArguments, signature
from typing import Any, ParamSpec, TypeAlias, TypeVar

import numpy as np

from tailrace.protocol.scopes import setting

P = ParamSpec("P")
R = TypeVar("R")
Observer: TypeAlias = Callable[[str, BoundArguments, Callable[[], Any]], Any]
"""It is given a call's name, its arguments and the call itself. It makes the call and returns the result."""

_COMPUTE_WITH_INTEGERS = {"__array_ufunc__", "clip", "full_like", "pad", "select", "where"}
_OBSERVER: ContextVar[Observer | None] = ContextVar("observer")
_default_observers: list[Observer | None] = [None]


def observe_by_default(observer: Observer) -> None:
    """Has it observe the calls of all threads, wherever `observed_by` names no other."""
    _default_observers[0] = observer


def observed_by(observer: Observer | None) -> AbstractContextManager[object]:
    return setting(_OBSERVER, observer)


def public_call(function: Callable[P, R]) -> Callable[P, R]:
    """The calls that the function makes in turn are not reported, since they are no part of its meaning."""

    @wraps(function)
    def reported(*args: P.args, **options: P.kwargs) -> R:
        if (observer := _OBSERVER.get(_default_observers[0])) is None:
            result = function(*args, **options)
        else:
            with observed_by(None):
                arguments = signature(function).bind(*args, **options)
                result = observer(function.__name__, arguments, partial(function, *args, **options))
        _note_numbers(function, (args, options), result)
        return result

    return reported


def _note_numbers(function: Callable[..., Any], arguments: Any, result: Any) -> None:
    """Sets `has_given_numbers` of the new arrays. Only a call tells the analyst's from Tailrace's own."""
    leaves = list(_leaves(arguments))
    # Elsewhere, an integer is an axis, a count or an index.
    names = {function.__name__, *(getattr(leaf, "__name__", "") for leaf in leaves if _is_numpys(leaf))}
    harmless = (
        (str, type, slice, np.dtype) if names & _COMPUTE_WITH_INTEGERS else (str, type, slice, np.dtype, int)
    )
    has_numbers = any(
        leaf.has_given_numbers
        if hasattr(type(leaf), "has_given_numbers")
        else not (leaf is None or leaf is ... or isinstance(leaf, harmless) or _is_numpys(leaf))
        for leaf in leaves
    )
    for array in flattened(result):
        if hasattr(type(array), "has_given_numbers") and not any(array is leaf for leaf in leaves):
            array.has_given_numbers = has_numbers


def _leaves(argument: Any) -> Iterator[Any]:
    """A list counts as one leaf, since it may be a long table."""
    if type(argument) in (tuple, dict):
        for part in argument.values() if isinstance(argument, dict) else argument:
            yield from _leaves(part)
    else:
        yield argument


def _is_numpys(leaf: Any) -> bool:
    return isinstance(leaf, np.ufunc | type(np.sum))


def flattened(result: Any) -> list[Any]:
    """A call may return several arrays, and `np.histogramdd` has a list among them."""
    return [x for item in result for x in flattened(item)] if isinstance(result, tuple | list) else [result]


def check_version(version: object) -> None:
    if version is not None and (isinstance(version, bool) or not isinstance(version, int | str)):
        raise TypeError(f"version must be a whole number or a string, not {version!r}")
