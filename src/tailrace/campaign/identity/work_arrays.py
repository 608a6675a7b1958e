"""Keeps what happens to lie in memory out of a recipe's definitions."""

import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import wraps
from typing import Any

import numpy as np

from tailrace.executor.copies.ownership import is_library


@contextmanager
def zeroed() -> Iterator[None]:
    """In this block, `np.empty` and `np.empty_like` give the analyst's own code zeros."""
    originals = {name: getattr(np, name) for name in ("empty", "empty_like")}
    vars(np).update({name: _zeroing(make) for name, make in originals.items()})
    try:
        yield
    finally:
        vars(np).update(originals)


def _zeroing(make: Callable[..., Any]) -> Callable[..., Any]:
    @wraps(make)  # So pickles and digests know it by NumPy's name, and executors get the original.
    def zeroing(*arguments: Any, **options: Any) -> Any:
        array = make(*arguments, **options)
        is_numbers = type(array) is np.ndarray and not array.dtype.hasobject
        if is_numbers and not is_library(sys._getframe(1).f_code.co_filename):
            array[...] = np.zeros((), array.dtype)
        return array

    return zeroing
