"""Values on their way out of an executor and into one: state, and intermediate results.

A parcel is a pickle with its large arrays behind it. Packing copies them once at most, and unpacking never.
"""

import pickle
import struct
from collections.abc import Callable
from itertools import accumulate
from typing import Any

import numpy as np

from tailrace.executor import bytecode
from tailrace.protocol.machine import Payload

APART_BYTES = 64 << 10
"""Smaller arrays stay inside the pickle, where they do not keep a whole parcel alive."""
ALIGNMENT = 64
_NUMBER = struct.Struct("<Q")


def pickled(value: Any, what: str, keep_inside: Callable[[pickle.PickleBuffer], bool] | None = None) -> bytes:
    """`what` names the value in the error."""
    try:
        return bytecode.dumps(value, keep_inside)
    except (TypeError, pickle.PicklingError) as error:
        raise TypeError(f"{what} cannot be pickled: {error}") from None


def pack(value: Any, what: str, old: Payload = b"") -> Payload:
    """The number of arrays apart, the size of the pickle and of each of them, and then all of those.

    If the arrays came out of `old` and still lie there, it becomes the new parcel, and they are not copied.
    """
    apart: list[memoryview] = []

    def keep_inside(buffer: pickle.PickleBuffer) -> bool:
        if not (small := buffer.raw().nbytes < APART_BYTES):
            apart.append(buffer.raw())
        return small

    inside = pickled(value, what, keep_inside)
    if not apart:
        return _NUMBER.pack(0) + inside
    head = b"".join(map(_NUMBER.pack, map(len, [apart, inside, *apart])))
    if old[: len(head)] == head and not memoryview(old).readonly:
        pickle_place, *places = _places(memoryview(old))
        if [*map(_address, places)] == [*map(_address, apart)]:
            pickle_place[:] = inside
            return old
    parts: list[Payload] = [head, inside, *apart]
    padded = [each for part in parts for each in (part, bytes(-len(part) % ALIGNMENT))]
    # NumPy asks for huge pages, which `bytes.join` does not.
    return np.concatenate([np.frombuffer(part, np.uint8) for part in padded]).data


def unpack(payload: Payload) -> Any:
    """The arrays can be written to. They take over the payload's memory if that can, too."""
    parcel = memoryview(payload)
    if _NUMBER.unpack_from(parcel) == (0,):
        return pickle.loads(parcel[_NUMBER.size :])
    inside, *apart = _places(np.array(parcel).data if parcel.readonly else parcel)
    return pickle.loads(inside, buffers=apart)


def _places(parcel: memoryview) -> list[memoryview]:
    """Of the pickle and of each array apart."""
    (count,) = _NUMBER.unpack_from(parcel)
    sizes = struct.unpack_from(f"<{count + 1}Q", parcel, _NUMBER.size)
    starts = accumulate(size + -size % ALIGNMENT for size in (_NUMBER.size * (count + 2), *sizes))
    return [parcel[start : start + size] for start, size in zip(starts, sizes, strict=False)]


def _address(place: memoryview) -> int:
    return np.frombuffer(place, np.uint8).ctypes.data
