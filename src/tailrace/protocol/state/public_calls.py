"""Reports the calls that an analyst makes on virtual arrays, from which a campaign knows an analysis again.

Every public function or method that returns a virtual array is marked `@public_call`. Its name and those of
its parameters then enter the identity of saved states, and nothing of how it is implemented does.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from functools import partial, wraps
from inspect import BoundArguments, signature
from typing import Any, ParamSpec, TypeAlias, TypeVar

P = ParamSpec("P")
R = TypeVar("R")
Observer: TypeAlias = Callable[[str, BoundArguments, Callable[[], Any]], Any]
"""It is given a call's name, its arguments and the call itself. It makes the call and returns the result."""

_OBSERVER: ContextVar[Observer | None] = ContextVar("observer")
_default_observers: list[Observer | None] = [None]


def observe_by_default(observer: Observer) -> None:
    """Has it observe the calls of all threads, wherever `observed_by` names no other."""
    _default_observers[0] = observer


@contextmanager
def observed_by(observer: Observer | None) -> Iterator[None]:
    token = _OBSERVER.set(observer)
    try:
        yield
    finally:
        _OBSERVER.reset(token)


def public_call(function: Callable[P, R]) -> Callable[P, R]:
    """The calls that the function makes in turn are not reported, since they are no part of its meaning."""

    @wraps(function)
    def reported(*args: P.args, **options: P.kwargs) -> R:
        if (observer := _OBSERVER.get(_default_observers[0])) is None:
            return function(*args, **options)
        with observed_by(None):
            arguments = signature(function).bind(*args, **options)
            result: R = observer(function.__name__, arguments, partial(function, *args, **options))
        return result

    return reported


def flattened(result: Any) -> list[Any]:
    """A call may return several arrays, and `np.histogramdd` has a list among them."""
    return [x for item in result for x in flattened(item)] if isinstance(result, tuple | list) else [result]


def check_version(version: object) -> None:
    if version is not None and (isinstance(version, bool) or not isinstance(version, int | str)):
        raise TypeError(f"version must be a whole number or a string, not {version!r}")
