"""What lets a put that repeats the one before it run in C. See shortcut.c.

The background thread rehearses the put, with *outlines* in the place of the arrays. An outline has an array's
type, shape and strides, and an address at which there is no memory. So whatever is cut from it says which
block it lies in, and where. The shortcut checks each array against its outline, and has `gather` read the
array in its place. It leaves any other put to Python.
"""

from __future__ import annotations

from collections.abc import Mapping
from itertools import count
from types import SimpleNamespace
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from tailrace.bridge.arrays.arguments import PutArguments
from tailrace.bridge.arrays.buffers import Reservation
from tailrace.bridge.arrays.cutting import Cut, Orders
from tailrace.bridge.receipt import Receipt
from tailrace.net import _sender
from tailrace.simd import _native

OUTLINE_BIT, BLOCK_BITS = 1 << 62, 40
"""As in simd/outlines.h."""

_Form: TypeAlias = tuple[np.dtype[Any], tuple[int, ...], tuple[int, ...]]
Forms: TypeAlias = tuple[PutArguments, list[tuple[str, _Form | list[_Form]]]]
"""What checked a put's arrays, and the type, shape and strides of each."""


def forms_of(arguments: PutArguments, arrays: Mapping[str, Any]) -> Forms | None:
    """Takes arrays that have passed the check. It is None unless each block is a plain view of them."""
    forms: list[tuple[str, _Form | list[_Form]]] = []
    for name, given in arrays.items() if type(arrays) is dict else ():
        if not arguments.takes_as_views(name, given):
            return None
        if type(given) is list:
            forms.append((name, [(block.dtype, block.shape, block.strides) for block in given]))
        else:
            forms.append((name, (given.dtype, given.shape, given.strides)))
    return (arguments, forms) if forms else None


class OutlinedCopy:
    """The copy that arrays of these forms need. Nothing may read an outline's elements, not even `repr`."""

    def __init__(self, cut: Cut, forms: Forms) -> None:
        (arguments, by_name), numbers = forms, count()
        self.outlines = {
            name: [_outline(next(numbers), *own) for own in form]
            if isinstance(form, list)
            else _outline(next(numbers), *form)
            for name, form in by_name
        }
        self.blocks = next(numbers)
        self.parts, _ = cut.work(arguments.views(self.outlines))


class Ready(NamedTuple):
    """All that the shortcut needs for one step."""

    step: int
    outlines: Mapping[str, object]
    blocks: int
    piece: memoryview
    aside: memoryview
    parts: list[Any]
    frames: _sender.Step
    sums: tuple[tuple[_native.Task, ...], float] | None
    """The arguments of `start_tasks`, if the step has sums."""
    time: memoryview | None
    reservation: Reservation
    orders: Orders
    receipt: Receipt
    waits: bool
    """Whether a default put may wait for its verdict."""
    queue: _sender.Queue
    patience_s: float
    """A background thread that is overdue by more than this may need `put` to wait for it."""

    def __repr__(self) -> str:
        return f"Ready(step={self.step})"


def _outline(
    number: int, dtype: np.dtype[Any], shape: tuple[int, ...], strides: tuple[int, ...]
) -> NDArray[Any]:
    address = OUTLINE_BIT | (2 * number + 1) << (
        BLOCK_BITS - 1
    )  # The middle leaves room for negative strides.
    interface = {
        "version": 3,
        "typestr": dtype.str,
        "shape": shape,
        "strides": strides,
        "data": (address, True),
    }
    return np.asarray(SimpleNamespace(__array_interface__=interface))
