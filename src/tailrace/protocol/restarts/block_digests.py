"""The digest by which a state knows the decomposition that it was made on."""

import hashlib
from collections.abc import Mapping
from functools import cache

import numpy as np

from tailrace.protocol.arrays.declaration import Layout
from tailrace.protocol.arrays.decomposition import Decomposition


class _SortedBoxes:
    """It has the `repr` of the sorted list of a decomposition's boxes, without making an object for each."""

    def __init__(self, blocks: Decomposition) -> None:
        corners = np.stack([blocks.starts, blocks.stops], axis=-1).reshape(len(blocks), -1)
        corners = corners[np.lexsort([blocks.ranks, *corners.T[::-1]])]
        box = repr(((0, 0, 1),) * blocks.starts.shape[1]).replace("0", "%d")
        self._text = f"[{', '.join([box] * len(blocks))}]" % tuple(corners.ravel().tolist())

    def __repr__(self) -> str:
        return self._text


def digest_of_blocks(layouts: Mapping[str, Layout]) -> str:
    """As `Signature.blocks`."""
    listed = cache(_SortedBoxes)
    boxes = tuple(listed(layout.blocks) for _, layout in sorted(layouts.items()))
    return hashlib.sha256(repr(boxes).encode()).hexdigest()[:32]
