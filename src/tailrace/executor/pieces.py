"""Finds the elements that a task reads in the bytes that a rank sent."""

from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tailrace.protocol import boxes
from tailrace.protocol.boxes import Box
from tailrace.protocol.jobs import Part


class _Places(NamedTuple):
    held_shape: tuple[int, ...]
    in_part: tuple[Any, ...]
    in_box: tuple[slice, ...]


@lru_cache(1 << 14)
def _overlap(box: Box, held: Box) -> _Places | None:
    """Cached, since every step asks the same."""
    if (shared := boxes.intersect(box, held)) is None:
        return None
    return _Places(boxes.shape(held), (*boxes.locate(shared, held), ...), boxes.locate(shared, box))


def cut(parts: list[Part], payload: bytes | memoryview, array: str, dtype: str, box: Box) -> NDArray[Any]:
    """A read-only array of `box`: a view if one part holds all of it, and otherwise a copy."""
    found: list[tuple[tuple[slice, ...], NDArray[Any], Any]] = []
    for part in parts:
        if part.array == array and (places := _overlap(box, part.box)):
            held = np.ndarray(places.held_shape, dtype, payload, part.offset, order=part.order)
            found.append((places.in_box, held[places.in_part], part.order))
    shape = boxes.shape(box)
    if len(found) == 1 and found[0][1].shape == shape:
        whole = found[0][1]
    elif sum(values.size for _, values, _ in found) == boxes.size(box):
        whole = np.empty(shape, dtype, found[0][2])
        for place, values, _ in found:
            whole[place] = values
    else:
        raise LookupError(f"the piece lacks elements of {array!r} in {box}")
    whole.flags.writeable = False
    return whole
