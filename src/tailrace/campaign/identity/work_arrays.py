"""Keeps what happens to lie in memory out of a recipe's definitions."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from types import FrameType
from typing import Any

import numpy as np

from tailrace.executor.copies.ownership import is_library
from tailrace.executor.replacements import replacement


def _zeroing(make: Callable[..., Any], caller: FrameType | None, /, *arguments: Any, **options: Any) -> Any:
    array = make(*arguments, **options)
    is_numbers = type(array) is np.ndarray and not array.dtype.hasobject
    if is_numbers and caller and not is_library(caller.f_code.co_filename):
        array[...] = np.zeros((), array.dtype)
    return array


_ZEROING = {name: replacement(getattr(np, name), _zeroing) for name in ("empty", "empty_like")}


@contextmanager
def zeroed() -> Iterator[None]:
    """In this block, `np.empty` and `np.empty_like` give the analyst's own code zeros."""
    originals = {name: getattr(np, name) for name in _ZEROING}
    vars(np).update(_ZEROING)
    try:
        yield
    finally:
        vars(np).update(originals)
