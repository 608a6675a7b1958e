"""How the partitions' carried states travel, between an executor and its store, and between two stores.

A partition's state has a packed part, which is new on every step, and some *blobs*: large read-only arrays,
which that part refers to by their order. One message lists the states of many partitions, and has their
packed parts end to end as its payload. Whoever sends it first sends those of their blobs that the receiver
lacks, on the same link. The receiver takes the others from the states that it holds. So a blob travels once,
and lives as long as some state names it.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import NamedTuple, TypeAlias, TypeVar

from msgspec import Struct

from tailrace.protocol.state_machine import Message, Payload

BlobId: TypeAlias = tuple[int, int]
"""The step that first saved it, and a number. It is unique among one partition's states in one pipeline."""
Blobs: TypeAlias = dict[BlobId, Payload]

JOINED_BYTES = 64 << 10
"""A packed part of this size has a message to itself, so that it is not copied, and stays aligned."""
BATCH_BYTES = 192 << 10
"""A message takes no further state once it has this much, so that small states make a small message."""

Listing = TypeVar("Listing", bound=Message)


class PackedState(NamedTuple):
    """One partition's state, packed."""

    packed: Payload
    blobs: Blobs


class Listed(Struct, frozen=True, array_like=True, gc=False):
    """One partition's state in a message."""

    partition: int
    size_bytes: int = 0
    """The size of the state's packed part."""
    blobs: list[BlobId] = []


class Recipe(Struct, frozen=True, array_like=True, gc=False):
    """How an executor can compute a new blob again, to the bit, from other blobs of its partition."""

    size_bytes: int
    packed: bytes
    blobs: list[BlobId]


Recipes: TypeAlias = Mapping[int, Mapping[BlobId, Recipe]]
"""By partition."""


class Blob(Message):
    """Payload: one blob of a state that the next listing on this link has."""

    partition: int
    id: BlobId
    recipe: Recipe | None = None
    """From an executor it comes beside the payload, and from a peer in its place."""


def messages(
    listing: Callable[[list[Listed]], Listing],
    states: Mapping[int, PackedState],
    first_saved: int | None = None,
    recipes: Recipes | None = None,
) -> Iterator[tuple[Listing | Blob, Payload]]:
    """Returns the messages for these states: with all blobs, or with those that `first_saved` has added."""
    for batch in _batches(states):
        for partition, state in batch:
            for name, blob in state.blobs.items():
                if first_saved in (None, name[0]):
                    recipe = recipes.get(partition, {}).get(name) if recipes else None
                    yield Blob(partition, name, recipe), blob
        listed = [Listed(partition, len(packed), [*blobs]) for partition, (packed, blobs) in batch]
        parts = [state.packed for _, state in batch]
        yield listing(listed), parts[0] if len(parts) == 1 else b"".join(parts)


def _batches(states: Mapping[int, PackedState]) -> Iterator[list[tuple[int, PackedState]]]:
    batch, size_bytes = [], 0
    for partition, state in states.items():
        if len(state.packed) >= JOINED_BYTES:
            yield [(partition, state)]
            continue
        batch.append((partition, state))
        if (size_bytes := size_bytes + len(state.packed)) >= BATCH_BYTES:
            yield batch
            batch, size_bytes = [], 0
    if batch:
        yield batch


class Incoming:
    """The blobs that have come on one link ahead of their listing."""

    def __init__(self) -> None:
        self._blobs: dict[int, Blobs] = {}
        self.recipes: dict[int, dict[BlobId, Recipe]] = {}
        """The recipes of the blobs that have come since the last `claim`."""

    def add(self, message: Blob, payload: Payload) -> None:
        self._blobs.setdefault(message.partition, {})[message.id] = payload
        if message.recipe:
            self.recipes.setdefault(message.partition, {})[message.id] = message.recipe

    def claim(
        self, listing: list[Listed], payload: Payload, held: Callable[[int], Iterable[Blobs]]
    ) -> dict[int, PackedState]:
        """Returns the listed states, but for any whose blobs have neither come nor are `held`.

        That gives those of a partition's states that are here, oldest first. The oldest copy is kept.
        """
        come, self._blobs, self.recipes = self._blobs, {}, {}
        states, start = {}, 0
        for listed in listing:
            known = come.get(listed.partition, {})
            for blobs in reversed([*held(listed.partition)]) if listed.blobs else ():
                known |= blobs
            end = start + listed.size_bytes
            if all(name in known for name in listed.blobs):
                packed = payload if len(listing) == 1 else bytes(payload[start:end])
                states[listed.partition] = PackedState(packed, {name: known[name] for name in listed.blobs})
            start = end
        return states
