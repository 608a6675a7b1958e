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
import orjson
from numpy.typing import NDArray


def print_json(value: object) -> None:
    sys.stdout.buffer.writelines([*to_json(value), b"\n"])
    sys.stdout.buffer.flush()


def to_json(value: object) -> Iterator[bytes]:
    """In pieces, since a picture takes megabytes.

    JSON has no NaN or infinity, so they become the strings that Python's `float` and NumPy read back.
    """
    match value:
        case None | bool() | int() | str():
            yield json.dumps(value).encode()
        case float() | np.floating():
            yield json.dumps(float(value) if math.isfinite(value) else json.dumps(float(value))).encode()
        case complex() | np.ndarray() | np.generic() if np.iscomplexobj(value):
            yield from to_json({"real": np.real(value), "imag": np.imag(value)})
        case np.ndarray() if (
            type(value) is np.ndarray and value.ndim and np.can_cast(value.dtype, np.float64)
        ):
            yield _numbers(value)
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
        case _:
            yield from to_json(repr(value))


def _listed(opening: bytes, members: Iterable[Iterable[bytes]], closing: bytes) -> Iterator[bytes]:
    yield opening
    for place, member in enumerate(members):
        if place:
            yield b", "
        yield from member
    yield closing


def _numbers(array: NDArray[Any]) -> bytes:
    """orjson reads the array's memory, with no Python object for each number, and writes null for NaN."""
    native = np.ascontiguousarray(
        array, np.float64 if array.dtype.kind == "f" else array.dtype.newbyteorder("=")
    )
    text, odd = orjson.dumps(native, option=orjson.OPT_SERIALIZE_NUMPY), native[~np.isfinite(native)]
    if odd.size:
        names = np.select([odd > 0, odd < 0], [b'"Infinity"', b'"-Infinity"'], b'"NaN"')
        text = text.replace(b"null", b"%b") % tuple(names.tolist())
    return text
