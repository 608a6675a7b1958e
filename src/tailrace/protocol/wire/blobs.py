"""The large read-only arrays of a carried state, which travel once however many steps keep them.

A partition's state has a packed part, which is new on every step, and some blobs, which that part refers to
by their order. Whoever sends a state first sends those of its blobs that the receiver lacks, on the same
link. The receiver takes the others from the states that it holds. So a blob lives as long as some state names
it.
"""

from collections.abc import Iterable, Iterator
from typing import TypeAlias

from tailrace.protocol.state_machine import Message, Payload

BlobId: TypeAlias = tuple[int, int]
"""The step that first saved it, and a number. It is unique among one partition's states in one pipeline."""
Blobs: TypeAlias = dict[BlobId, Payload]


class Blob(Message):
    """Payload: one blob of the next state on this link."""

    id: BlobId


def messages(blobs: Blobs, *, first_saved: int | None = None) -> Iterator[tuple[Blob, Payload]]:
    """Returns a message for each blob, or only for those that the step `first_saved` has added."""
    return ((Blob(name), blob) for name, blob in blobs.items() if first_saved in (None, name[0]))


class Incoming:
    """The blobs that have come on one link ahead of their state."""

    def __init__(self) -> None:
        self._blobs: Blobs = {}

    def add(self, message: Blob, payload: Payload) -> None:
        self._blobs[message.id] = payload

    def claim(self, names: list[BlobId], held: Iterable[Blobs] = ()) -> Blobs | None:
        """The blobs of a state that has now come, or None if some are neither here nor `held`."""
        if not names:
            return {}
        known, self._blobs = self._blobs, {}
        for blobs in reversed([*held]):  # The copy that has been here longest is the one to keep.
            known |= blobs
        return {name: known[name] for name in names} if all(name in known for name in names) else None
