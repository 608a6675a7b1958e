"""Keeps what happens to lie in memory out of a recipe's definitions."""

from collections.abc import Callable
from functools import partial
from types import FrameType
from typing import Any

import numpy as np

from tailrace.executor.copies.ownership import is_library
from tailrace.executor.replacements import replacement
from tailrace.protocol.scopes import replacing


def _zeroing(make: Callable[..., Any], caller: FrameType | None, /, *arguments: Any, **options: Any) -> Any:
    array = make(*arguments, **options)
    is_numbers = type(array) is np.ndarray and not array.dtype.hasobject
    if is_numbers and caller and not is_library(caller.f_code.co_filename):
        array[...] = np.zeros((), array.dtype)
    return array


_ZEROING = {name: replacement(getattr(np, name), _zeroing) for name in ("empty", "empty_like")}


zeroed = partial(replacing, np, _ZEROING)
"""In its `with` block, `np.empty` and `np.empty_like` give the analyst's own code zeros."""
