"""Spreading ranks, standbys and coordinators over the workers, moving as little as possible."""

from bisect import bisect_left, bisect_right
from collections import Counter
from collections.abc import Callable, Hashable, Iterator, Mapping, Sequence, Set
from functools import cache, lru_cache, partial
from itertools import starmap
from math import isclose
from statistics import median
from typing import TypeAlias

import numpy as np
from msgspec.structs import replace
from numpy.typing import ArrayLike, NDArray

from tailrace.protocol.arrays.integers import Integers
from tailrace.protocol.control.failure_groups import FailureGroup, failure_groups, with_both_copies
from tailrace.protocol.control.placement import NO_SPEED, Member, Placement
from tailrace.scheduler.placement import memory_plan, neighbours
from tailrace.scheduler.placement.demand import Bytes, Demand
from tailrace.scheduler.placement.loads import NOW, overshoot_bytes
from tailrace.scheduler.placement.weights import STANDBY_WEIGHT, memory_weights

Mask: TypeAlias = NDArray[np.bool_]
"""A set of workers, with an entry for each. Searching thousands of them in Python would take seconds."""

MACHINE_SHARE = 0.8
LEAST_SHARE = 0.5
"""Whatever the others claim, a worker without a limit gets this much of an equal share."""
PEER_SHARE = 0.5
"""Of the workers that must stand by for another group, those with this share of the most memory do so."""
TOLERANCE = 0.05
"""Loads that differ by less than this share of the mean are even enough."""
STANDBY_SPEED = 0.5
"""A slower worker would take longer over one worker's second copies than another over those of two."""
UNPLACED = -1


def with_limits(members: Sequence[Member]) -> list[Member]:
    """Workers with no limit of their own split what the others leave of their machine and their ceilings."""

    def pools(member: Member) -> dict[tuple[str, str], int]:
        sizes = {"machine": member.machine_bytes, **member.ceilings}
        return {(member.machine, name): size_bytes for name, size_bytes in sizes.items()}

    # A machine's workers are mostly alike, so one of each kind stands for the others.
    kinds = [
        (member.machine, member.machine_bytes, member.memory_limit_bytes, *member.ceilings.items())
        for member in members
    ]
    samples = dict(zip(kinds, members, strict=True))
    everybody, sharing, claimed = (Counter[tuple[str, str]]() for _ in range(3))
    for kind, count in Counter(kinds).items():
        for pool in pools(member := samples[kind]):
            everybody[pool] += count
            sharing[pool] += count * (not member.memory_limit_bytes)
            claimed[pool] += count * min(member.memory_limit_bytes or 0, member.most_bytes)

    def share_of(pool: tuple[str, str], size_bytes: int) -> int:
        usable_bytes = int(MACHINE_SHARE * size_bytes)
        least_bytes = int(LEAST_SHARE * usable_bytes / everybody[pool])
        return max(1, least_bytes, (usable_bytes - claimed[pool]) // sharing[pool])

    limits = {
        kind: member.memory_limit_bytes or min(starmap(share_of, pools(member).items()))
        for kind, member in samples.items()
    }
    return [
        replace(member, memory_limit_bytes=limits[kind]) for member, kind in zip(members, kinds, strict=True)
    ]


def keeping_places(before: Placement, members: Sequence[Member]) -> list[Member]:
    """Orders the members so that each keeps its place if it can. Newcomers and the last ones fill the gaps.

    Workers are named by their places, so a placement then differs from the one before only where work moves.
    """
    others = {member.id: member for member in members}
    kept = [others.pop(member.id, None) for member in before.members[: len(members)]]
    fillers = iter(others.values())
    return [member or next(fillers) for member in kept] + list(fillers)


def new_places(before: Placement, members: Sequence[Member]) -> list[int | None]:
    """For each worker of a placement: its place among the members of the next, if it has one."""
    places = {member.id: place for place, member in enumerate(members)}
    return [places.get(member.id) for member in before.members]


def arrange(
    before: Placement, members: Sequence[Member], demand: Demand | None, barred: Mapping[str, Set[int]]
) -> Placement:
    """Spreads the ranks and the standbys. `barred` has the workers that each machine's ranks must avoid.

    Second copies go to another failure group even if its workers have less memory, and so limit the backlog.
    They share a group with the first copies only if the jobs' reservations would not fit in the other.
    """
    weights = memory_weights(members, demand) if demand else [1.0] * len(members)
    return _arrange_by(weights, before, members, demand, barred)


def arrange_for_backlog(
    before: Placement,
    members: Sequence[Member],
    demand: Demand,
    barred: Mapping[str, Set[int]],
    backlog: Sequence[Bytes],
) -> memory_plan.Reservations:
    """Like `arrange`, but gives no worker more of the backlog than it has room for, if that can be avoided.

    The backlog was let in by other workers, which may have had more memory. If a smaller share does not
    help, the placement is the one that memory was reserved for, until `JobRegistry.may_improve_placement`.
    Returns the jobs' reservations, which have the chosen placement.
    """

    def candidates() -> Iterator[Placement]:
        yield (usual := arrange(before, members, demand, barred))
        loaded = demand.keeping([(0, sizes) for sizes in backlog])
        if (weights := memory_weights(members, loaded)) != memory_weights(members, demand):
            relieved = _arrange_by(weights, before, members, demand, barred)
            if exposure(relieved) <= exposure(usual):
                yield relieved
        # Copies that lie together may fit apart on the roomiest workers, though not on all of them.
        limits = np.array([member.memory_limit_bytes or 0 for member in members])
        roomiest = set(np.flatnonzero(limits == limits.max()).tolist())
        if exposure(before) and 1 < len(roomiest) < len(members):
            weights = [float(worker in roomiest) for worker in range(len(members))]
            apart = _spread(before, members, demand, barred, weights, roomiest)
            if exposure(apart) < exposure(before):
                yield apart
        yield from _as_reserved(before, members, demand, barred)

    tried = []
    for placement in candidates():
        reservations = memory_plan.Reservations(placement, demand)
        if (holds := reservations.hold(backlog)) and reservations.fit(NOW):
            return reservations
        tried.append((holds, reservations))
    return next((reservations for holds, reservations in tried if holds), tried[0][1])


def _as_reserved(
    before: Placement, members: Sequence[Member], demand: Demand, barred: Mapping[str, Set[int]]
) -> Iterator[Placement]:
    """Placements on only those workers that `Loads` has counted on after a loss, the safest first.

    A small rack or machine cannot stand by for a large one, so the copies come closer together in each.
    """
    old_weights = dict(zip(new_places(before, members), before.weights, strict=True))
    old_standbys = {before.members[standby].id for standby in before.standbys}
    able = {
        worker
        for worker, member in enumerate(members)
        if member.id in old_standbys or old_weights.get(worker, 0) >= 1
    }
    weights = [old_weights[worker] if worker in able else 0.0 for worker in range(len(members))]
    if not any(weights):
        return
    placement = _within_shares(_spread(before, members, demand, barred, weights, able), demand, barred)
    # The other workers hold nothing, so the able ones are paired off as if they were alone.
    chosen, workers = np.array(placement.standbys), np.array(sorted(able))
    for groups in failure_groups(members), [member.machine for member in members], range(len(members)):
        present = np.searchsorted(workers, chosen[workers]).tolist()
        chosen[workers] = workers[standbys(present, [groups[worker] for worker in workers.tolist()])]
        yield replace(placement, standbys=chosen.tolist())


def _within_shares(placement: Placement, demand: Demand, barred: Mapping[str, Set[int]]) -> Placement:
    """Moves the smallest ranks off each worker that has more than `Loads` has counted on."""
    pieces, owners = demand.piece, list(placement.primaries)
    shares = np.array(placement.weights) / sum(placement.weights)
    works, held = shares > 0, np.zeros(len(shares))
    overshoots = map(cache(partial(overshoot_bytes, pieces)), shares.tolist())
    most_bytes = pieces.sum() * shares + list(overshoots)
    for rank in np.argsort(-pieces, kind="stable").tolist():
        if held[owners[rank]] + pieces[rank] > most_bytes[owners[rank]]:
            avoided = barred.get(demand.run.machines[rank], set()) if barred else set()
            if (reached := works & ~_mask(avoided, len(works))).any():
                owners[rank] = _least(held / np.where(works, shares, 1), reached)
        held[owners[rank]] += pieces[rank]
    return replace(placement, primaries=owners)


def _arrange_by(
    weights: list[float],
    before: Placement,
    members: Sequence[Member],
    demand: Demand | None,
    barred: Mapping[str, Set[int]],
) -> Placement:
    roomiest = sorted(range(len(members)), key=lambda worker: -weights[worker])
    able = {w for w in roomiest if weights[w] >= 1} | {
        w for w in roomiest[:2] if weights[w] >= STANDBY_WEIGHT
    }
    groups = failure_groups(members)
    elsewhere = _in_a_second_group(members, groups, able) or _beside_the_largest(groups, able)
    apart = _spread(before, members, demand, barred, weights, able | elsewhere)
    if demand and (spared := _sparing_the_relieved(apart, before, demand, barred, weights)):
        return spared
    optional = elsewhere | {worker for worker in able - {roomiest[0]} if weights[worker] < 1}
    if not (optional and demand):
        return apart
    budget = memory_plan.plan(apart, demand)
    if budget.fits:
        return apart
    together = _spread(before, members, demand, barred, weights, able - optional or {roomiest[0]})
    other = memory_plan.plan(together, demand)
    return together if other.fits or (other.runs and not budget.runs) else apart


def _sparing_the_relieved(
    usual: Placement, before: Placement, demand: Demand, barred: Mapping[str, Set[int]], weights: list[float]
) -> Placement | None:
    """Keeps second copies off the workers that get little or no work, if that is just as safe.

    Their links may be what is slow, and each step waits for the second copy of its state.
    """
    able = {worker for worker in usual.standbys if usual.speeds[worker] >= STANDBY_SPEED}
    if not able or able == set(usual.standbys):
        return None
    spared = _spread(before, usual.members, demand, barred, weights, able)
    if exposure(spared) > exposure(usual):
        return None
    budget = memory_plan.plan(spared, demand)
    return spared if budget.fits and budget.is_covered >= memory_plan.plan(usual, demand).is_covered else None


def exposure(placement: Placement) -> int:
    """2 if the loss of one worker may take all copies of something, 1 if that of one group may, else 0."""
    is_own_standby = any(worker == standby for worker, standby in enumerate(placement.standbys))
    return 2 if is_own_standby else int(keeps_copies_together(placement))


def keeps_copies_together(placement: Placement) -> bool:
    """Whether some worker's standby is in its own failure group, although another group serves."""
    groups = failure_groups(placement.members)
    return len(set(groups)) > 1 and bool(with_both_copies(groups, placement.standbys))


def _in_a_second_group(members: Sequence[Member], groups: Sequence[FailureGroup], able: Set[int]) -> set[int]:
    """If the `able` workers share one failure group, returns the roomiest workers of the other groups."""
    able_groups = {groups[worker] for worker in able}
    if len(able_groups) > 1:
        return set()
    limits = {
        worker: member.memory_limit_bytes or 0
        for worker, member in enumerate(members)
        if groups[worker] not in able_groups
    }
    least_bytes = PEER_SHARE * max(limits.values(), default=0)
    return {worker for worker, limit_bytes in limits.items() if limit_bytes >= least_bytes}


def _beside_the_largest(groups: Sequence[FailureGroup], able: Set[int]) -> set[int]:
    """If one group has most of the `able` workers, returns the others, which must stand by for those."""
    counts = Counter(groups[worker] for worker in able).most_common()
    if not counts or 2 * counts[0][1] <= len(able):
        return set()
    return {worker for worker in able if groups[worker] != counts[0][0]}


def _spread(
    before: Placement,
    members: Sequence[Member],
    demand: Demand | None,
    barred: Mapping[str, Set[int]],
    weights: list[float],
    able: Set[int],
) -> Placement:
    """Places the ranks by the workers' weights, and the second copies on the `able` workers."""
    moved = new_places(before, members)
    old_standbys = dict(zip(moved, (moved[standby] for standby in before.standbys), strict=True))
    groups: Sequence[Hashable] = failure_groups(members)
    if len({groups[worker] for worker in able}) < 2:  # Copies that must share a rack still avoid one machine.
        groups = [member.machine for member in members]
    chosen = standbys([old_standbys.get(worker) for worker in range(len(members))], groups, able)
    known = dict(zip(moved, before.speeds, strict=False))
    speeds = [known.get(worker, member.first_speed) for worker, member in enumerate(members)]
    fastest = max(speeds)
    speeds = [speed / fastest for speed in speeds]
    weights = list(map(min, weights, speeds))
    placement = Placement(before.epoch, list(members), standbys=chosen, weights=weights, speeds=speeds)
    if demand is None:
        return placement
    run = demand.run
    has_same_workers = (moved, before.weights) == ([*range(len(members))], weights) and not barred
    if before.run != run.id and len(before.primaries) == run.size and has_same_workers:
        # A new run has no jobs to weigh its ranks by, and the states that it may go on from lie here.
        return replace(placement, run=run.id, primaries=before.primaries)
    places = np.array([UNPLACED if place is None else place for place in moved], int)
    old = places[before.primaries] if before.run == run.id else np.full(run.size, UNPLACED)
    machines = enumerate(run.machines) if barred else ()
    avoided = tuple((rank, frozenset(barred[machine])) for rank, machine in machines if machine in barred)
    chosen = _remembered_primaries(old.tobytes(), demand.loads().tobytes(), tuple(weights), avoided)
    placement = replace(placement, run=run.id, primaries=list(chosen))
    if barred:  # Reaching its primary matters more to a rank than where that is.
        return placement
    return replace(placement, primaries=neighbours.apart(placement, demand.loads(), run.machines))


@lru_cache(1)
def _remembered_primaries(
    before: bytes, loads: bytes, weights: tuple[float, ...], avoided: tuple[tuple[int, frozenset[int]], ...]
) -> list[int]:
    """A new job asks the same three times: to be judged, to see whether ranks move, and to move them."""
    return primaries(np.frombuffer(before, int), np.frombuffer(loads), weights, dict(avoided))


def primaries(
    before: ArrayLike, piece_bytes: ArrayLike, weights: Sequence[float], avoided: Mapping[int, Set[int]] = {}
) -> list[int]:
    """Evens out the bytes by weight, and keeps neighbouring ranks together, as they exchange the most.

    `before` has each rank's present worker, or UNPLACED. A worker's load is its bytes divided by its weight.
    """
    sizes = np.array(piece_bytes, float)
    sizes += 1 + sizes.sum() // (16 * max(1, len(sizes)))  # A rank with no data still votes.
    mean = float(sizes.sum()) / sum(weights)
    works = np.array(weights) > 0
    divisors = np.where(works, weights, 1.0)

    def allowed(rank: int) -> Mask:
        reached = works & ~_mask(avoided[rank], len(works))
        return reached if reached.any() else works

    owners = np.array(before, int)
    owners[
        [rank for rank in avoided if owners[rank] in avoided[rank] and not allowed(rank)[owners[rank]]]
    ] = UNPLACED
    owners[~works[owners]] = UNPLACED
    staying, unplaced = np.flatnonzero(owners != UNPLACED), np.flatnonzero(owners == UNPLACED)
    loads = np.where(works, 0.0, np.inf)
    np.add.at(loads, owners[staying], sizes[staying] / divisors[owners[staying]])

    # The largest ranks go first, and each worker is filled up to the mean before the next gets any.
    unplaced, chosen = unplaced[np.argsort(-sizes[unplaced], kind="stable")], []
    load = loads.item(worker := int(loads.argmin()))
    for rank, size in zip(unplaced.tolist(), sizes[unplaced].tolist(), strict=True):
        if load + size / weights[worker] > mean or worker in avoided.get(rank, ()):
            with_rank = loads + size / divisors
            worker = _least(with_rank, allowed(rank)) if rank in avoided else int(with_rank.argmin())
            load = loads.item(worker)
        loads[worker] = load = load + size / weights[worker]
        chosen.append(worker)
    owners[unplaced] = chosen

    # A worker that some ranks cannot reach may be out of reach for others too, so it is not filled up again.
    is_avoided = _mask(set().union(*avoided.values()), len(works))
    givers, takers = np.where(works, loads, -np.inf), np.where(is_avoided, np.inf, loads)
    _even_out(owners, sizes, divisors, givers, takers, TOLERANCE * mean)
    return [*owners.tolist()]


def _even_out(
    owners: Integers, sizes: Bytes, weights: Bytes, givers: Bytes, takers: Bytes, tolerance: float
) -> None:
    """Changes `owners`, moving one rank at a time from the most loaded worker to the least loaded.

    `givers` and `takers` both have the workers' loads, with an infinity for those that cannot play that part.
    """
    if givers.max() - takers.min() <= tolerance:
        return
    size_of, by_owner = sizes.tolist().__getitem__, owners.argsort(kind="stable")
    starts = np.searchsorted(owners[by_owner], range(len(weights) + 1)).tolist()

    @cache
    def held(worker: int) -> list[int]:
        """The worker's own list of ranks. Most workers neither give nor take, and so never get one."""
        return [*by_owner[starts[worker] : starts[worker + 1]].tolist()]

    most_weight = float(weights.max())
    while givers.item(heavy := int(givers.argmax())) - takers.item(light := int(takers.argmin())) > tolerance:
        by_size = sorted(held(heavy), key=size_of)
        # A slow worker without ranks has the least load but no room, so takers are compared with a rank more.
        if weights.item(light) < most_weight:
            light = int((takers + size_of(by_size[0]) / weights).argmin())
        gap, weight = givers.item(heavy) - takers.item(light), weights.item(light)
        # A rank as large as the gap only swaps the loads, and rounding could send it to and fro for ever.
        if (least := size_of(by_size[0]) / weight) >= gap or isclose(least, gap):
            givers[heavy] = -np.inf
            continue
        # The best rank closes the gap. Of several, it is the one that lies furthest from the worker's others.
        centre = median(held(heavy))
        rank = min(
            sorted(_nearest_in_size(by_size, size_of, gap * weight / 2), key=held(heavy).index),
            key=lambda rank: (abs(2 * size_of(rank) / weight - gap), -abs(rank - centre)),
        )
        held(heavy).remove(rank)
        held(light).append(rank)
        owners[rank] = light
        for loads in givers, takers:
            loads[heavy] -= size_of(rank) / weights.item(heavy)
            loads[light] += size_of(rank) / weight


def _nearest_in_size(by_size: Sequence[int], size_of: Callable[[int], float], ideal: float) -> set[int]:
    """The first and the last rank of the size just below the ideal one, and of the size just above."""
    above, ends = bisect_left(by_size, ideal, key=size_of), set()
    for size in map(size_of, by_size[max(0, above - 1) : above + 1]):
        alike = by_size[bisect_left(by_size, size, key=size_of) : bisect_right(by_size, size, key=size_of)]
        ends |= {min(alike), max(alike)}
    return ends


def standbys(
    before: Sequence[int | None], groups: Sequence[Hashable], able: Set[int] | None = None
) -> list[int]:
    """Gives each worker an `able` one to hold its second copies, in another group if there is one."""
    count = len(groups)
    able = set(range(count)) if able is None else able
    numbers = {group: number for number, group in enumerate(groups)}
    has_choice = len({groups[worker] for worker in able}) > 1
    places = np.array([numbers[group] for group in groups]) if has_choice else np.arange(count)
    chosen, standby_counts = np.full(count, -1), np.zeros(count)
    for worker, old in enumerate(before):
        if old is not None and old in able and places[old] != places[worker] and not standby_counts[old]:
            chosen[worker] = old
            standby_counts[old] += 1
    is_able = _mask(able, count)
    for worker in np.flatnonzero(chosen < 0).tolist():
        apart = is_able & (places != places[worker])
        chosen[worker] = _least(standby_counts, apart, start=worker) if apart.any() else worker
        standby_counts[chosen[worker]] += 1
    # A worker that joins would otherwise stand by for nobody, while one ends up in every pair.
    for idle in (worker for worker in sorted(able) if not standby_counts[worker]):
        crowded, apart = standby_counts[chosen] > 1, places != places[idle]
        if crowded.any() and not (crowded & apart).any() and (elsewhere := apart & apart[chosen]).any():
            # Only its own group needs relief, so one of those workers trades standbys with an outsider.
            pair = [int(crowded.argmax()), int(elsewhere.argmax())]
            chosen[pair] = chosen[pair[::-1]]
        if (movable := (standby_counts[chosen] > 1) & apart).any():
            worker = int(movable.argmax())
            standby_counts[chosen[worker]] -= 1
            chosen[worker], standby_counts[idle] = idle, 1
    return [*chosen.tolist()]


def _mask(workers: Set[int], count: int) -> Mask:
    mask = np.zeros(count, bool)
    mask[list(workers)] = True
    return mask


def _least(values: NDArray[np.float64], among: Mask, start: int = 0) -> int:
    """Which of these workers has the least value. A tie goes to the first in a ring from `start` on."""
    values = np.where(among, values, np.inf)
    first, later = int(values.argmin()), start + int(values[start:].argmin())
    return later if values[later] == values[first] else first


def coordinators(
    before: Sequence[Sequence[int | None]], running: Sequence[bool], placement: Placement
) -> list[int]:
    """Chooses each pipeline's coordinator.

    A pipeline stays with a worker that has its results, unless that is to get no work. A new one goes to the
    pair that has the fewest running pipelines.
    """
    kept = [next((worker for worker in pair if worker is not None), None) for pair in before]
    kept = [
        None if runs and worker is not None and placement.weights[worker] == NO_SPEED else worker
        for worker, runs in zip(kept, running, strict=True)
    ]
    if None not in kept:
        return [worker for worker in kept if worker is not None]
    # By worker: all pipelines that it coordinates, the running ones, and those together with second copies.
    counts, first, either = np.zeros((3, len(placement.weights)), int)

    def enter(worker: int, runs: bool) -> None:
        counts[worker] += 1
        first[worker] += runs
        either[placement.pair(worker)] += runs

    for worker, runs in zip(kept, running, strict=True):
        if worker is not None:
            enter(worker, runs)
    least_weight = min(1, max(placement.weights, default=0))
    able = np.flatnonzero(np.array(placement.weights) >= least_weight)[::-1]
    chosen, standbys = [], np.array(placement.standbys, int)[able]
    for worker, runs in zip(kept, running, strict=True):
        if worker is None:
            worker = int(able[np.lexsort([counts[able], either[able] + either[standbys], first[able]])[0]])
            enter(worker, runs)
        chosen.append(worker)
    return chosen
