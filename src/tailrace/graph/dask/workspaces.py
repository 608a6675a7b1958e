"""What Dask's own tasks allocate beside their values."""

import re
from collections.abc import Hashable, Sequence
from contextlib import AbstractContextManager
from contextvars import ContextVar
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np
from dask.utils import key_split

from tailrace.protocol.scopes import setting

DASK_COPIES = 8
"""A task of Dask's own may allocate this many times its value or its largest input."""
PLAIN_WORDS = frozenset(
    [
        *("rechunk", "merge", "split", "getitem", "concatenate", "stack", "transpose", "reshape", "astype"),
        *("sum", "mean", "min", "max", "where", "chunk", "partial", "combine", "aggregate", "agg"),
        *("sub", "mul", "truediv", "neg", "gt", "lt", "ge", "le", "eq", "ne"),
        *(name for name, function in vars(np).items() if isinstance(function, np.ufunc)),
    ]
)
"""A task whose name has only these words allocates one such copy at most."""
SVD_COPIES = 5
"""LAPACK holds this many copies of a matrix in double precision, and of the square of its shorter side."""


class LargestChunk(NamedTuple):
    """The largest of one array."""

    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    lengths: tuple[tuple[int, ...], ...] = ()
    """Those of all the array's chunks, along each axis."""


_NOTED: ContextVar[dict[str, LargestChunk]] = ContextVar("noted_chunks")


def noting_chunks() -> AbstractContextManager[dict[str, LargestChunk]]:
    """By name, for the arrays that are traced meanwhile. A graph forgets those behind a Delayed."""
    return setting(_NOTED, {})


def note_chunk(array: Any) -> None:
    """Dask calls this for each new array, as one of its `array_plugins`."""
    if not np.isnan(shape := tuple(map(max, array.chunks))).any():
        _NOTED.get({})[array.name] = LargestChunk(shape, array.dtype, array.chunks)


@lru_cache(1024)
def copies_of(name: Hashable) -> int:
    return 1 if PLAIN_WORDS.issuperset(re.split("[-_]", key_split(name))) else DASK_COPIES


@lru_cache(1024)
def is_transform(name: Hashable) -> bool:
    return bool(re.fullmatch("i?[rh]?fft[2n]?", key_split(name)))


def is_svd(name: Hashable) -> bool:
    return isinstance(name, str) and name.startswith("svd-")


def svd_bytes(chunks: Sequence[LargestChunk]) -> int:
    """Dask first reduces several chunks to a triangle, which has no more rows than columns."""
    if not (matrices := [chunk for chunk in chunks if len(chunk.shape) == 2]):
        return 0
    rows, columns = sum(chunk.shape[0] for chunk in matrices), matrices[0].shape[1]
    side, itemsize = min(rows, columns), 16 if matrices[0].dtype.kind == "c" else 8
    return SVD_COPIES * itemsize * ((rows if len(matrices) == 1 else side) * columns + side**2)
