"""Strict JSON for any value that an analysis can return."""

import dataclasses
import json
import math
import sys
from collections.abc import Iterable, Iterator, Mapping, Set
from itertools import chain
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

LONG_ROW = 128
"""Longer rows become Python floats one at a time, which keeps those in the cache."""


def print_json(value: object) -> None:
    with open(sys.stdout.fileno(), "wb", closefd=False) as output:  # Buffered, even under `python -u`.
        output.writelines([*to_json(value), b"\n"])


def to_json(value: Any) -> Iterator[bytes]:
    """In pieces, so that a picture's megabytes are not copied at each level of nesting.

    JSON has no NaN or infinity, so they become the strings that Python's `float` and NumPy read back.
    """
    match value:
        case None | bool() | int() | str():
            yield json.dumps(value).encode()
        case float() | np.floating():
            yield json.dumps(float(value) if math.isfinite(value) else json.dumps(float(value))).encode()
        case complex() | np.ndarray() | np.generic() if np.iscomplexobj(value):
            yield from to_json({"real": np.real(value), "imag": np.imag(value)})
        case np.ndarray() if type(value) is np.ndarray and np.can_cast(value.dtype, np.float64):
            yield from _numbers(value)
        case np.ndarray() | np.generic():
            yield from to_json(value.tolist())
        case Mapping():
            members = (chain(to_json(str(key)), [b": "], to_json(item)) for key, item in value.items())
            yield from _listed(b"{", members, b"}")
        case list() | tuple() | Set():
            yield from _listed(b"[", map(to_json, value), b"]")
        case msgspec.Struct():
            yield from to_json(msgspec.structs.asdict(value))
        case _ if dataclasses.is_dataclass(value):
            yield from to_json(
                {field.name: getattr(value, field.name) for field in dataclasses.fields(value)}
            )
        case _ if hasattr(value, "__array__"):  # Such as xarray's and pandas', whose `repr` is abridged.
            yield from to_json(dict(value.items()) if hasattr(value, "columns") else np.asarray(value))
        case _:
            yield from to_json(repr(value))


def _listed(opening: bytes, members: Iterable[Iterable[bytes]], closing: bytes) -> Iterator[bytes]:
    yield opening
    for place, member in enumerate(members):
        if place:
            yield b", "
        yield from member
    yield closing


def _numbers(array: NDArray[Any]) -> Iterator[bytes]:
    """msgspec writes floats several times faster than `json` does, but would turn NaN into null."""
    if array.ndim > 1 and array.size > len(array) * LONG_ROW:
        yield from _listed(b"[", map(_numbers, array), b"]")
        return
    cells = array
    if not np.isfinite(array).all():
        cells = array.astype(object)
        cells[np.isnan(array)] = "NaN"
        cells[np.isposinf(array)] = "Infinity"
        cells[np.isneginf(array)] = "-Infinity"
    yield msgspec.json.encode(cells.tolist())
