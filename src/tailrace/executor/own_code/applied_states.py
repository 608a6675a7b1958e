"""The call behind `apply(state=)`, and the check that a copy of its state behaves as the state does."""

from collections.abc import Callable
from typing import Any

import numpy as np

from tailrace.executor.copies.markers import Markers
from tailrace.executor.copies.opened import parts_of
from tailrace.executor.copies.views import SharedMemory
from tailrace.executor.kernels import guards


def advance(
    markers: Markers,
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
    refuse_sharing(state, markers)
    return state, output


def refuse_sharing(state: Any, markers: Markers) -> None:
    """A state is packed apart from its function, and each of its arrays apart from the others."""
    arrays, objects = parts_of(state)
    markers.refuse(objects)
    for memory in SharedMemory(arrays).stretches:
        if any(array.flags.writeable for array in memory.arrays):
            raise ValueError(
                f"arrays in the state share their memory, such as one of the shape {memory.arrays[0].shape}, "
                "and would no longer do so on the next step: keep a .copy() of the slice, or take the slice "
                "anew in each call"
            )
