"""The sizes of the rooms that a worker has for the particles of its own ranks."""

from collections.abc import Sequence
from typing import NamedTuple

from tailrace.protocol.control import memory
from tailrace.protocol.control.placement import Placement


class Rooms(NamedTuple):
    sizes: dict[int, int]
    """By priority."""
    copied_sizes: dict[int, int]
    """How much of each may have second copies. Lags and backlogs need those, to free their ranks."""


def of_worker(placement: Placement, worker: int, readers: Sequence[tuple[int, int]]) -> Rooms:
    """`readers` has the priority of each pipeline that reads particles, and how far that lags."""
    rooms, lagging = Rooms({}, {}), {priority for priority, depth in readers if depth}
    for above, priority in enumerate(sorted({priority for priority, _ in readers}, reverse=True)):
        copied_bytes = min(
            _part_of(placement, holder, above) for holder in (worker, placement.standbys[worker])
        )
        own_bytes = memory.particle_room(placement.members[worker].memory_limit_bytes, above) // 2
        rooms.sizes[priority] = copied_bytes if priority in lagging else max(copied_bytes, own_bytes)
        rooms.copied_sizes[priority] = copied_bytes
    return rooms


def _part_of(placement: Placement, holder: int, priorities_above: int) -> int:
    """A worker divides its room between itself and those whose standby it is."""
    served = placement.standbys.count(holder) - (placement.standbys[holder] == holder)
    return memory.particle_room(placement.members[holder].memory_limit_bytes, priorities_above) // (
        1 + served
    )
