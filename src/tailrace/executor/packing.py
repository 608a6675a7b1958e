"""Values on their way out of an executor and into one: state, intermediate results, and a capture's shards.

A packed value is a pickle with its large arrays behind it. Packing copies them once at most, and unpacking
never. A state's large read-only arrays are kept apart from that, as blobs: see `protocol.wire.states`.
"""

import io
import pickle
import struct
import sys
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from functools import partial
from itertools import accumulate
from types import BuiltinFunctionType, FunctionType
from typing import Any, Literal, Protocol

import numpy as np
from numpy.typing import NDArray

from tailrace.executor import bytecode
from tailrace.executor.copies.tables import address_of
from tailrace.executor.program import light
from tailrace.protocol.arrays import boxes
from tailrace.protocol.arrays.boxes import Box
from tailrace.protocol.control.jobs import Part
from tailrace.protocol.state_machine import Payload
from tailrace.protocol.wire.states import JOINED_BYTES, BlobId, Blobs, PackedState, Recipe

APART_BYTES = 64 << 10
"""Smaller arrays stay inside the pickle, where they do not keep a whole packed value alive."""
ALIGNMENT = 64
_NUMBER = struct.Struct("<q")
_PLAIN_MODULES = ("numpy._core.", "numpy.dtypes", "tailrace.executor.kernels.", "tailrace.analyses.")
_PLAIN: dict[int, Any] = {id(kind): kind for kind in (np.ndarray, np.dtype, *np.sctypeDict.values())}
"""By id: the classes and functions that are known to pickle by their names."""


class Cached:
    """The base of a state's value that has something which is quicker to keep than to compute again."""

    cache: Any = None
    """It is not packed. The next step finds it only if it goes on from this state in the same executor."""

    origin: tuple[NDArray[Any], "Replayable"] | None = None
    """One of its arrays that this step has made, and what gives that again. It is not packed either."""

    def __getstate__(self) -> dict[str, Any]:
        return {name: value for name, value in vars(self).items() if name not in ("cache", "origin")}


class Replayable(Protocol):
    def replay(self, memory: memoryview | None = None) -> NDArray[Any]:
        """Computes an array, in this memory if there is any. It gives the same bytes on any worker."""


class _NotPlainError(Exception):
    pass


class _PlainPickler(pickle.Pickler):
    """Takes only NumPy's values and those of built-in analyses, and is far quicker than `bytecode.dumps`."""

    def reducer_override(self, item: Any) -> Any:
        named = item if isinstance(item, type | FunctionType | BuiltinFunctionType) else type(item)
        if id(named) not in _PLAIN:
            module = str(named.__module__)
            home = sys.modules[module] if module.startswith(_PLAIN_MODULES) else None
            if getattr(home, named.__name__, None) is not named:
                raise _NotPlainError
            _PLAIN[id(named)] = named
        return NotImplemented


def _plain_dumps(value: Any, keep_inside: Callable[[pickle.PickleBuffer], bool] | None) -> bytes:
    _PlainPickler(file := io.BytesIO(), 5, buffer_callback=keep_inside).dump(value)
    return file.getvalue()


def pickled(value: Any, what: str, large: list[memoryview] | None = None) -> bytes:
    """`what` names the value in the error. Given an empty list, it puts the large arrays there instead."""
    keep_inside = None if large is None else partial(_is_kept_inside, large)
    with suppress(_NotPlainError):
        return _plain_dumps(value, keep_inside)
    if large:
        large.clear()
    try:
        return bytecode.dumps(value, keep_inside)
    except (TypeError, pickle.PicklingError) as error:
        raise TypeError(f"{what} cannot be pickled: {error}") from None


def _is_kept_inside(large: list[memoryview], buffer: pickle.PickleBuffer) -> bool:
    if (array := buffer.raw()).nbytes >= APART_BYTES:
        large.append(array)
    return array.nbytes < APART_BYTES


def pack(value: Any, what: str, old: Payload = b"") -> Payload:
    """Packs all of the value into one buffer, with no blobs.

    If its arrays came out of `old` and still lie there, that buffer is used again, and they are not copied.
    """
    return _pack(value, what, old, lambda array: None)


def pack_state(value: Any, old: PackedState, step: int) -> PackedState:
    """Packs a partition's state.

    An array that is still one of the old state's blobs keeps its id, and so is not sent again.
    """
    names = {(address_of(blob), len(blob)): name for name, blob in old.blobs.items()}
    blobs: Blobs = {}

    def make_blob(array: memoryview) -> int | None:
        if not array.readonly:
            return None
        name = names.setdefault((address_of(array), len(array)), (step, len(blobs)))
        blobs[name] = array
        return list(blobs).index(name)

    return PackedState(_pack(value, "the state of a scan", old.packed, make_blob), blobs)


def recipes_for(values: Iterable[Any], old: Blobs, new: Blobs, step: int) -> dict[BlobId, Recipe]:
    """Those for the new blobs whose origins consist of little but blobs of the old state and the new one."""
    recipes: dict[BlobId, Recipe] = {}
    for array, source in (value.origin for value in values if isinstance(value, Cached) and value.origin):
        packed, blobs = pack_state(source, PackedState(b"", old | new), step + 1)
        if len(packed) < JOINED_BYTES and blobs.keys() <= old.keys() | new.keys():
            recipe, place = Recipe(array.nbytes, bytes(packed), [*blobs]), (array.ctypes.data, array.nbytes)
            recipes |= {name: recipe for name, blob in new.items() if (address_of(blob), len(blob)) == place}
    return recipes


def rebuild(recipe: Recipe, ingredients: Iterable[Payload], memory: memoryview) -> None:
    source: Replayable = unpack(recipe.packed, ingredients)
    source.replay(memory)


@light
def read_only(array: NDArray[Any]) -> NDArray[Any]:
    """In a state, such an array is a blob: it is not packed, and goes to a second worker only once."""
    view = np.asanyarray(array).view()
    view.flags.writeable = False
    return view


def pack_shard(
    arrays: Sequence[tuple[str, str, Sequence[Box]]], chunks: Sequence[Any]
) -> tuple[list[Part], Payload]:
    """Lays the chunks of a capture's shard end to end, and returns their parts and the plain bytes.

    `arrays` has the name and type of each array, and the boxes of its chunks.
    A single contiguous chunk, in either order, is not copied.
    """
    parts, flats, offset = [], [], 0
    places = [(name, dtype, box) for name, dtype, its_boxes in arrays for box in its_boxes]
    for (name, dtype, box), chunk in zip(places, chunks, strict=True):
        array = np.asarray(chunk, dtype)
        if array.shape != boxes.shape(box):
            raise ValueError(f"a chunk has the shape {array.shape}, but was declared as {boxes.shape(box)}")
        order: Literal["C", "F"] = "F" if array.flags.fnc else "C"
        parts.append(Part(name, box, offset, order))
        flats.append(array.ravel(order).view(np.uint8))
        offset += array.nbytes
    return parts, (flats[0] if len(flats) == 1 else np.concatenate(flats)).data


def unpack(payload: Payload, blobs: Iterable[Payload] = ()) -> Any:
    """Arrays are writable if they were when packed. They take over the payload's memory if that is, too."""
    packed = memoryview(payload)
    if _NUMBER.unpack_from(packed) == (0,):
        return pickle.loads(packed[_NUMBER.size :])
    places, outside = iter(_places(np.array(packed).data if packed.readonly else packed)), list(blobs)
    inside = next(places)
    arrays = [outside[~size] if size < 0 else next(places) for size in _sizes(packed)[1:]]
    return pickle.loads(inside, buffers=arrays)


def count_blobs(payload: Payload) -> int:
    """How many blobs `unpack` needs for this packed value."""
    if _NUMBER.unpack_from(payload) == (0,):  # Without large arrays, no sizes are listed.
        return 0
    return -min([0, *_sizes(memoryview(payload))[1:]])


def _pack(value: Any, what: str, old: Payload, make_blob: Callable[[memoryview], int | None]) -> Payload:
    """The number of large arrays, the size of the pickle and of each array, and then all of those.

    An array for which `make_blob` gives a number is left out, and has that number's complement as its size.
    """
    large: list[memoryview] = []
    inside, apart, sizes = pickled(value, what, large), [], []
    for array in large:
        if (number := make_blob(array)) is None:
            apart.append(array)
        sizes.append(array.nbytes if number is None else ~number)
    if not sizes:
        return _NUMBER.pack(0) + inside
    head = b"".join(map(_NUMBER.pack, [len(sizes), len(inside), *sizes]))
    if old[: len(head)] == head and not memoryview(old).readonly:
        pickle_place, *places = _places(memoryview(old))
        if [*map(address_of, places)] == [*map(address_of, apart)]:
            pickle_place[:] = inside
            return old
    parts: list[Payload] = [head, inside, *apart]
    padded = [buffer for part in parts for buffer in (part, bytes(-len(part) % ALIGNMENT))]
    # NumPy asks for huge pages, which `bytes.join` does not.
    return np.concatenate([np.frombuffer(part, np.uint8) for part in padded]).data


def _sizes(packed: memoryview) -> tuple[int, ...]:
    """Returns the sizes in a packed value's header: that of the pickle, and that of each large array."""
    (count,) = _NUMBER.unpack_from(packed)
    return struct.unpack_from(f"<{count + 1}q", packed, _NUMBER.size)


def _places(packed: memoryview) -> list[memoryview]:
    """Returns views of the pickle and of each large array that is not a blob."""
    listed = _sizes(packed)
    sizes = [size for size in listed if size >= 0]
    starts = accumulate(size + -size % ALIGNMENT for size in (_NUMBER.size * (len(listed) + 1), *sizes))
    return [packed[start : start + size] for start, size in zip(starts, sizes, strict=False)]
