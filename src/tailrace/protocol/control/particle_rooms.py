"""The rooms that a worker has for particles beyond the offers' grants: one for each priority that reads them.

The scheduler reserves them, and the worker enforces them. What a room costs depends only on the worker's
limit, and on the jobs of its own and higher priorities. So no lower job and no placement can change it.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

from tailrace.protocol.control import memory
from tailrace.protocol.control.jobs import AnalysisSpec
from tailrace.protocol.control.placement import Placement

LEFT_SHARE = 1 / 8
"""What the first room leaves at least of the memory for data. Each further room leaves half as much."""


class ParticleReaders(NamedTuple):
    """The pipelines of one priority that read particles."""

    priority: int
    are_several: bool
    have_lags: bool
    are_below_own_code: bool
    """Whether a higher priority runs an analyst's own code, and so keeps all of the executors' share."""


class PriorityRoom(NamedTuple):
    size_bytes: int
    """For the particles of the worker's own ranks, and for the second copies that it holds."""
    reserved_bytes: int
    """One of several readers may hang with the ranks' half full, so the others have that half again."""


class Rooms(NamedTuple):
    """What a worker has for the particles of its own ranks."""

    sizes: dict[int, int]
    """By priority."""
    copied_sizes: dict[int, int]
    """How much of each may have second copies. Lags and backlogs need those, to free their ranks."""


def readers_among(analyses: Sequence[tuple[int, AnalysisSpec]]) -> list[ParticleReaders]:
    """The highest priority comes first. `analyses` has the priority of every pipeline, whatever it reads."""
    depths: dict[int, list[int]] = {}
    for priority, spec in analyses:
        if spec.reads_particles:
            depths.setdefault(priority, []).append(spec.depth)
    own_code = {priority for priority, spec in analyses if spec.runs_own_code}
    return [
        ParticleReaders(priority, len(lags) > 1, any(lags), any(other > priority for other in own_code))
        for priority, lags in sorted(depths.items(), reverse=True)
    ]


def at_limit(limit_bytes: int | None, readers: Sequence[ParticleReaders]) -> Iterator[PriorityRoom]:
    """Each room is half of the one above, or less if the higher ones have not left that much."""
    shares, taken_bytes = memory.divide(limit_bytes), 0
    for above, own in enumerate(readers):
        most_bytes = shares.data_bytes
        if own.are_below_own_code:
            most_bytes = min(most_bytes, shares.common_bytes - shares.task_bytes)
        free_bytes = max(0, most_bytes - taken_bytes - (int(LEFT_SHARE * most_bytes) >> above))
        halves = 3 if own.are_several else 2
        half_bytes = min(memory.particle_room(limit_bytes, above) // 2, free_bytes // halves)
        taken_bytes += halves * half_bytes
        yield PriorityRoom(2 * half_bytes, halves * half_bytes)


def of_worker(placement: Placement, worker: int, readers: Sequence[ParticleReaders]) -> Rooms:
    """A worker keeps half of a room for its own ranks, and those that it stands by for share the rest.

    All that a priority with lags holds must have second copies, so there they all get equal parts.
    """
    rooms, holders = Rooms({}, {}), (worker, placement.standbys[worker])
    served, served_there = (_served_by(placement, holder) for holder in holders)
    limits = (placement.members[holder].memory_limit_bytes for holder in holders)
    for own, here, there in zip(readers, *(at_limit(limit, readers) for limit in limits), strict=True):
        if own.have_lags:
            size_bytes = min(here.size_bytes // (1 + served), there.size_bytes // (1 + served_there))
            copied_bytes = size_bytes
        else:
            own_bytes = here.size_bytes // (2 if served else 1)
            copied_bytes = min(own_bytes, there.size_bytes // max(1, 2 * served_there))
            size_bytes = max(copied_bytes, here.size_bytes // 2)
        rooms.sizes[own.priority], rooms.copied_sizes[own.priority] = size_bytes, copied_bytes
    return rooms


def _served_by(placement: Placement, holder: int) -> int:
    """How many other workers it stands by for."""
    return placement.standbys.count(holder) - (placement.standbys[holder] == holder)
