"""Takes the place of a library's function without other libraries noticing."""

import sys
from collections.abc import Callable
from functools import update_wrapper
from pkgutil import resolve_name
from typing import Any


class _Replacement:
    """It equals the original, since Numba and others look functions up in tables that they fill once."""

    __slots__ = ("__dict__",)

    def __init__(self, original: Callable[..., Any], call: Callable[..., Any]) -> None:
        update_wrapper(self, original)
        self._original, self._call = original, call

    def __call__(self, /, *arguments: Any, **options: Any) -> Any:
        return self._call(self._original, sys._getframe().f_back, *arguments, **options)

    def __eq__(self, other: object) -> bool:
        return self._original == other

    def __hash__(self) -> int:
        return hash(self._original)

    def __reduce__(self) -> tuple[Any, ...]:
        return resolve_name, (f"{self._original.__module__}:{self._original.__name__}",)


class _WithWeakReferences(_Replacement):
    """Numba's keys are weak references where a function allows those, so a replacement must do likewise."""


def replacement(original: Callable[..., Any], call: Callable[..., Any]) -> Callable[..., Any]:
    """It has the original's name, and its pickle loads as whatever has that name.

    `call` gets the original and the caller's frame before the arguments.
    """
    return (_WithWeakReferences if type(original).__weakrefoffset__ else _Replacement)(original, call)
