"""The only part of a campaign that knows how an executor packs a home's state."""

from typing import Any

from tailrace.executor import parcels
from tailrace.protocol.machine import Payload


def count_blobs(payload: Payload) -> int:
    return parcels.count_blobs(payload)


def slots_of(payload: Payload, blobs: list[Payload]) -> dict[int, Any]:
    """By number: the value of each slot that has been updated at least once."""
    slots: dict[int, Any] = parcels.unpack(payload, blobs)
    return slots


def pack(slots: dict[int, Any]) -> Payload:
    """A payload for `tasks.Carry`. The slots that are left out start from their initial values."""
    return parcels.pack(slots, "the state of a scan")
