"""Spreading ranks, standbys and keepers over the workers, moving as little as possible."""

from collections import Counter
from collections.abc import Sequence
from statistics import median

from msgspec.structs import replace

from tailrace.protocol.placement import Member

MACHINE_SHARE = 0.8
LEAST_SHARE = 0.5
"""Whatever the others claim, a worker without a limit gets this much of an equal share."""
TOLERANCE = 0.05
"""Loads that differ by less than this share of the mean are even enough."""


def with_limits(members: Sequence[Member]) -> list[Member]:
    """Workers with no limit of their own split what the others leave of their machine and their ceilings."""

    def pools(member: Member) -> dict[tuple[str, str], int]:
        sizes = {"machine": member.machine_bytes, **member.ceilings}
        return {(member.machine, name): size_bytes for name, size_bytes in sizes.items()}

    everybody = Counter(pool for member in members for pool in pools(member))
    sharing = Counter(pool for member in members if not member.memory_limit_bytes for pool in pools(member))
    claimed: Counter[tuple[str, str]] = Counter()
    for member in members:
        claimed.update(dict.fromkeys(pools(member), min(member.memory_limit_bytes or 0, member.most_bytes)))

    def share_of(pool: tuple[str, str], size_bytes: int) -> int:
        usable_bytes = int(MACHINE_SHARE * size_bytes)
        least_bytes = int(LEAST_SHARE * usable_bytes / everybody[pool])
        return max(1, least_bytes, (usable_bytes - claimed[pool]) // sharing[pool])

    def share(member: Member) -> int:
        return min(share_of(pool, size_bytes) for pool, size_bytes in pools(member).items())

    return [
        replace(member, memory_limit_bytes=member.memory_limit_bytes or share(member)) for member in members
    ]


def primaries(before: Sequence[int | None], piece_bytes: Sequence[int], workers: int) -> list[int]:
    """Evens out the bytes, and keeps neighbouring ranks together, as their tasks exchange the most."""
    floor = 1 + sum(piece_bytes) // (16 * max(1, len(piece_bytes)))  # A rank with no data still votes.
    weights = [size + floor for size in piece_bytes]
    mean = sum(weights) / workers
    held: list[list[int]] = [[] for _ in range(workers)]
    loads = [0] * workers

    def give(rank: int, worker: int) -> None:
        held[worker].append(rank)
        loads[worker] += weights[rank]

    for rank, old in enumerate(before):
        if old is not None:
            give(rank, old)
    worker = loads.index(min(loads))
    for rank in sorted((r for r, old in enumerate(before) if old is None), key=lambda r: -weights[r]):
        if loads[worker] + weights[rank] > mean:
            worker = loads.index(min(loads))
        give(rank, worker)

    movable = set(range(workers))
    while movable:
        heavy, light = max(movable, key=loads.__getitem__), loads.index(min(loads))
        gap = loads[heavy] - loads[light]
        if gap <= TOLERANCE * mean:
            break
        if fitting := [rank for rank in held[heavy] if weights[rank] < gap]:
            centre = median(held[heavy])
            rank = min(fitting, key=lambda r: (abs(2 * weights[r] - gap), -abs(r - centre)))
            held[heavy].remove(rank)
            loads[heavy] -= weights[rank]
            give(rank, light)
        else:
            movable.remove(heavy)
    owner = {rank: worker for worker, ranks in enumerate(held) for rank in ranks}
    return [owner[rank] for rank in range(len(weights))]


def standbys(before: Sequence[int | None], machines: Sequence[str]) -> list[int]:
    """Gives each worker another to hold its second copies, on another machine if there is one."""
    count = len(machines)
    places: Sequence[object] = machines if len(set(machines)) > 1 else range(count)
    chosen: dict[int, int] = {}
    wards = [0] * count
    for worker, old in enumerate(before):
        if old is not None and places[old] != places[worker] and not wards[old]:
            chosen[worker] = old
            wards[old] += 1
    for worker in range(count):
        if worker not in chosen:
            ring = (*range(worker + 1, count), *range(worker))
            apart = (other for other in ring if places[other] != places[worker])
            chosen[worker] = min(apart, key=wards.__getitem__, default=worker)
            wards[chosen[worker]] += 1
    # A worker that joins would otherwise stand by for nobody, while one ends up in every pair.
    for idle in (worker for worker in range(count) if not wards[worker]):
        movable = (w for w in range(count) if wards[chosen[w]] > 1 and places[w] != places[idle])
        if (worker := next(movable, idle)) != idle:
            wards[chosen[worker]] -= 1
            chosen[worker], wards[idle] = idle, 1
    return [chosen[worker] for worker in range(count)]


def keepers(before: Sequence[Sequence[int | None]], workers: int) -> list[int]:
    """A lane stays with a worker that has its results. A new one goes where there are the fewest."""
    kept = [next((worker for worker in pair if worker is not None), None) for pair in before]
    counts = Counter(kept)
    chosen = []
    for worker in kept:
        if worker is None:
            worker = min(reversed(range(workers)), key=counts.__getitem__)
            counts[worker] += 1
        chosen.append(worker)
    return chosen
