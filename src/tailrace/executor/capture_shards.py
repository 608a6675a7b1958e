"""Lays the chunks of a captured array end to end, as plain bytes."""

from collections.abc import Sequence
from typing import Any, Literal

import numpy as np

from tailrace.protocol.arrays import boxes
from tailrace.protocol.arrays.boxes import Box
from tailrace.protocol.control.jobs import Part
from tailrace.protocol.state_machine import Payload


def pack(dtype: str, places: Sequence[Box], chunks: Sequence[Any]) -> tuple[list[Part], Payload]:
    """Returns a shard's parts and bytes. A single contiguous chunk, in either order, is not copied."""
    parts, flats, offset = [], [], 0
    for box, chunk in zip(places, chunks, strict=True):
        array = np.asarray(chunk, dtype)
        if array.shape != boxes.shape(box):
            raise ValueError(f"a chunk has the shape {array.shape}, but was declared as {boxes.shape(box)}")
        order: Literal["C", "F"] = "F" if array.flags.fnc else "C"
        parts.append(Part("", box, offset, order))
        flats.append(array.ravel(order).view(np.uint8))
        offset += array.nbytes
    return parts, (flats[0] if len(flats) == 1 else np.concatenate(flats)).data
