"""Has a call return a new array wherever NumPy's would.

Dask returns the operand itself from a call that has nothing to do. A write to that result would change both.
"""

from collections.abc import Callable
from typing import Any

import dask.array as da

from tailrace.executor import nested

METHODS = ("__pos__", "astype", "flatten", "repeat")
FUNCTIONS = (
    *("append", "array", "block", "concatenate", "delete", "fftshift", "hstack"),
    *("ifftshift", "meshgrid", "pad", "repeat", "tile", "vstack", "where"),
)
"""The names of those calls that copy in NumPy, and need not in Dask."""


def copying(call: Callable[..., Any], /, *args: Any, **options: Any) -> Any:
    """Makes the call. An operand that it returns is copied, which adds no task to the graph."""
    result = call(*args, **options)
    if not options.get("copy", True):
        return result
    operands = {id(array) for array in nested.split((args, options), da.Array)[1]}
    return nested.apply(lambda array: array.copy() if id(array) in operands else array, result)
