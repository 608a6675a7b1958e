"""Finds the elements that a task reads in the bytes that a rank sent."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from tailrace.protocol import boxes
from tailrace.protocol.boxes import Box
from tailrace.protocol.jobs import Part


def cut(parts: list[Part], payload: bytes | memoryview, array: str, dtype: str, box: Box) -> NDArray[Any]:
    """A read-only array of `box`: a view if one part holds all of it, and otherwise a copy."""
    found = []
    for part in parts:
        if part.array != array:
            continue
        shared = box if part.box == box else boxes.intersect(box, part.box)
        if shared is not None:
            held = np.ndarray(boxes.shape(part.box), dtype, payload, part.offset, order=part.order)
            found.append((shared, held if shared == part.box else held[boxes.locate(shared, part.box)], part))
    if len(found) == 1 and found[0][0] == box:
        whole = found[0][1]
    elif sum(values.size for _, values, _ in found) == boxes.size(box):
        whole = np.empty(boxes.shape(box), dtype, found[0][2].order)
        for shared, values, _ in found:
            whole[boxes.locate(shared, box)] = values
    else:
        raise LookupError(f"the piece lacks elements of {array!r} in {box}")
    whole.flags.writeable = False
    return whole
