"""The call behind `apply(state=)`, and the check that a copy of its state behaves as the state does."""

from collections.abc import Callable
from typing import Any

import numpy as np

from tailrace.executor.copies.opened import arrays_in
from tailrace.executor.copies.views import SharedMemory
from tailrace.executor.kernels import guards


def advance(
    function: Callable[..., Any],
    skeleton: Any,
    shape: tuple[int, ...],
    dtype: np.dtype[Any],
    joined: tuple[bool, ...],
    state: Any,
    *steps: Any,
) -> tuple[Any, Any]:
    """Returns the new state and the output. Each step unpacks its own state, which may so be overwritten."""

    def output_of(*arguments: Any) -> Any:
        nonlocal state
        returned = function(state, *arguments)
        if not isinstance(returned, tuple) or len(returned) != 2:
            raise TypeError("with state=, the function given to apply must return a pair: (state, output)")
        state, output = returned
        return output

    output = guards.call_on_steps(output_of, skeleton, shape, dtype, joined, *steps)
    refuse_views(state)
    return state, output


def refuse_views(state: Any) -> None:
    """Each array of a state is packed by itself, after which a write to one would miss the other."""
    for memory in SharedMemory(arrays_in(state)).stretches:
        if any(array.flags.writeable for array in memory.arrays):
            raise ValueError(
                f"arrays in the state share their memory, such as one of the shape {memory.arrays[0].shape}, "
                "and would no longer do so on the next step: keep a .copy() of the slice, or take the slice "
                "anew in each call"
            )
