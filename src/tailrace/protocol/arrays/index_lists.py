"""Lists of indices in a contract, for the elements that no strided box describes.

A read names each of its lists by a digest, so the indices travel once with the job, and not with every step.
On a listed axis the read's box starts at the list's first index, and is as long as the list. So it lies in
the same block as the elements and has their number, and reads with equal lists share the algebra of boxes.
"""

from collections.abc import Mapping, Sequence
from hashlib import blake2b
from itertools import zip_longest
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from tailrace.protocol.arrays import boxes
from tailrace.protocol.arrays.boxes import Box

DTYPE = np.dtype("<i8")

Digests: TypeAlias = tuple[str, ...]
"""For each axis of a box, the digest of its list or "". It is empty if no axis has a list."""
Table: TypeAlias = Mapping[str, bytes]
"""By digest: the bytes of ascending global indices."""


def digest(packed: bytes) -> str:
    return blake2b(packed, digest_size=16, usedforsecurity=False).hexdigest()


def unpack(packed: bytes) -> NDArray[np.int64]:
    return np.frombuffer(packed, DTYPE)


def extent(box: Box, digests: Digests, table: Table) -> Box:
    """The box that reaches to the last index of each list."""
    return tuple(
        (span[0], int(unpack(table[name])[-1]) + 1, 1) if name else span
        for span, name in zip_longest(box, digests)
    )


def locate(box: Box, digests: Digests, table: Table, block: Box) -> tuple[Any, ...]:
    """The NumPy index that picks a read's elements from an array that holds exactly `block`."""
    key = [
        unpack(table[name]) - span[0] if name else cut
        for cut, span, name in zip_longest(boxes.locate(box, block), block, digests)
    ]
    return orthogonal(key, boxes.shape(block))


def orthogonal(key: Sequence[slice | NDArray[Any]], shape: Sequence[int]) -> tuple[Any, ...]:
    """The NumPy index in which each list acts on its own axis. As it is, NumPy would pair two lists up."""
    if sum(not isinstance(item, slice) for item in key) < 2:
        return tuple(key)
    return np.ix_(*(np.arange(length)[item] for item, length in zip(key, shape, strict=True)))
