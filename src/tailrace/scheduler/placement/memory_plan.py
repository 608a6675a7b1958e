"""How many steps the workers and the ranks have room for.

Each worker has its own memory. A step's cost is the largest share that it takes of any worker's room, now or
after the loss of another worker, or of another machine with all its workers.

Where memory is ample, each step has room for its second copy from the start. Otherwise the budget is lean:
the steps of the highest priority are charged for one copy, since the ranks hold the other, and a second copy
on the workers is admitted like a step, when there is room for it.
"""

from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field, replace
from math import ceil
from typing import NamedTuple

import numpy as np

from tailrace.protocol.control import clocks, memory
from tailrace.protocol.control.jobs import COORDINATOR, AnalysisSpec
from tailrace.protocol.control.placement import Backlog, Member, Placement
from tailrace.protocol.wire import documents
from tailrace.protocol.wire.documents import (
    COPY_BYTES_PER_S,
    LEAST_SLOTS,
    LISTED_PER_S,
    MOST_STEPS,
    PARTS_PER_S,
    buffer_slots,
)
from tailrace.scheduler.placement.demand import Bytes, Claim, Demand

MAX_CREDITS = MOST_STEPS
AMPLE_CREDITS = 8
"""A worker with room for this many steps of an equal share gets an equal share, whatever the others have."""
ALIKE = 0.95
"""Machines of one kind differ a little in their memory. A worker with this share of the usual is ordinary."""
STANDBY_WEIGHT = 0.25
"""A worker with a lower weight would limit its primary, so it stands by only for want of another machine."""
SURE_DATA_PART = (1 - memory.RESULT_SHARE - memory.TASK_SHARE) / memory.DATA_SHARE
"""The part of its share that is left for data while the executors use all of theirs."""
RUN_AHEAD_SHARE = 1 / 32
"""The fraction of a worker's data memory that may hold the states of steps in progress.

Each such step makes a new version of the state, so only analyses with a small state run several steps at
once.
"""
MAX_LAG = 512
MAX_SUSPENDED_LAG = 2
"""Room is kept back for this many lagged steps of a pipeline that hangs while an equal one lags too.

Doing so for a lag of any length would double the memory that two long lags need.
"""
LIGHT_STATE_BYTES = 1 << 20
WAY_OUT = "Add workers, raise their --memory-limit, or read less."


@dataclass(frozen=True)
class Budget:
    credits: int = MAX_CREDITS
    """How many whole steps may be offered or in progress at once. Lags and state are reserved apart."""
    slots: int = 1
    """How many steps with elements the tightest rank can hold."""
    ahead: int = 1
    """How many future steps may be offered at once."""
    room: float = float(MAX_CREDITS)
    """The workers' room for steps, in units of one whole step."""
    result_room: float = 0.0
    """The part of `room` that large results turn out to need. No priority's backlog may grow into it."""
    costs: dict[int, float] = field(default_factory=dict)
    """By pipeline: what a step takes while that pipeline alone leases it, in the same units."""
    shortfall: str = ""
    """Why these analyses should not be taken on, with the figures."""
    step_bytes: float = 1.0
    """The bytes that all ranks together send for one whole step."""
    copy_cost: float = 0.0
    """What a second copy adds to a step's cost, as a share of that. It is 0 where the cost includes it."""
    lag_cost: float = 0.0
    """What is reserved for lags and captures apart from `room`, in the same units."""
    lagging: frozenset[int] = frozenset()
    """The pipelines whose latest lagged step has no room reserved for its second copy."""
    is_covered: bool = True
    """Whether all of this would still fit after the loss of a worker, or of a machine."""
    fits: bool = True
    """Whether the analyses can run on the present workers, with cover or without."""
    fits_ranks: bool = True
    """Whether the ranks could serve them, whatever the workers' memory."""
    summarised: frozenset[int] = frozenset()
    """The pipelines that ranks send no elements for. A step that only they get takes no slot."""
    static_bytes: dict[int, float] = field(default_factory=dict)
    """By job that reads static arrays: their size. `room` is what they leave."""
    own_slots: dict[int, int] = field(default_factory=dict)
    """By priority, where that is more than `slots`: how many there would be without the lower priorities."""
    without_cover: "Budget | None" = None
    """What to fall back on if suspended pipelines leave no room for a step.

    It is None where memory is ample.
    """

    @property
    def is_lean(self) -> bool:
        return self.copy_cost > 0

    @property
    def is_tight(self) -> bool:
        """Whether it has room for fewer steps than a rank holds by default, with their second copies."""
        return self.is_lean or min(self.slots, self.credits) < LEAST_SLOTS

    def has_room_for_statics(self, job: int, in_use: float) -> bool:
        """Whether a job's static arrays fit beside this many steps, which a larger budget may have let in."""
        has_room = self.room > 0 and in_use <= self.room
        return has_room or self.static_bytes.get(job, 0) <= LIGHT_STATE_BYTES

    def forwarding_room(self, room: float) -> float:
        """How much of `room` is kept back to take one step off the ranks, if an analysis hangs.

        It is needed only where there is room for enough steps to fill the ranks' buffers.
        """
        return min(self.copy_cost, max(0.0, room - min(self.slots, LEAST_SLOTS - 1)))

    def suspended_lag_room(self, depths: Mapping[int, int]) -> float:
        """How much is kept back for the lag of a pipeline that hangs. `depths` has the lags of one priority.

        Equals share the room for their lags while they keep together, but a hung one stays at older steps.
        """
        shared = min([MAX_SUSPENDED_LAG, *sorted([0, 0, *depths.values()])[-2:]])
        lags = (min(shared, depth) * self.cost([pipeline]) for pipeline, depth in depths.items())
        return (1 + self.copy_cost) * max(lags, default=0.0)

    def cost(self, pipelines: Collection[int]) -> float:
        return min(1.0, sum(self.costs.get(pipeline, 0.0) for pipeline in pipelines))


def _shares_after_loss(weights: Bytes, machines: Sequence[str]) -> tuple[Bytes, Bytes]:
    """By worker: the most that it holds of all ranks' bytes after one loss, in one copy and in two."""
    totals: dict[str, float] = defaultdict(float)
    for machine, weight in zip(machines, weights.tolist(), strict=True):
        totals[machine] += weight
    heaviest = sorted(totals, key=totals.__getitem__, reverse=True)[:3]
    others = np.array([[*(totals[each] for each in heaviest if each != own), 0, 0][:2] for own in machines])
    survivors = np.maximum(weights.sum() - np.maximum(others[:, 0], weights.max()), weights.max())
    # Second copies go to another machine, so all but the heaviest that is left hold everything between them.
    beside_heaviest = np.maximum(weights.sum() - others.sum(axis=1), weights.max())
    return weights / survivors, weights * np.maximum(2 / survivors, 1 / beside_heaviest)


def _undivided_bytes(demand: Demand, most_share: float, result_shares: Bytes) -> Bytes:
    """By worker: the data that it holds however few ranks it has. None coordinates over `most_share` of all.

    Every worker has the jobs' documents, both packed and opened. Both coordinators of a pipeline keep its
    latest result, and the next one arrives beside that. Results count only beyond their own share.
    """
    specs = [claim.spec for claim in demand.claims]
    document_bytes = sum(round(documents.inline_bytes(spec), -6) for spec in specs)
    declared = [2 * spec.result_bytes for spec in specs]
    return 2 * document_bytes + _results_beyond(result_shares, declared, most_share)


def _results_beyond(result_shares: Bytes, by_pipeline: Collection[int], most_share: float) -> Bytes:
    """By worker: what the results take beyond their share, if it coordinates the largest of them."""
    largest = sorted(by_pipeline, reverse=True)[: ceil(len(by_pipeline) * most_share) + 1]
    return np.maximum(0, sum(largest) - result_shares)


def backlog_loads(placement: Placement, backlog: Backlog) -> tuple[Bytes, Bytes]:
    """By worker: all that it holds of a backlog, and its part of the second copy of one step."""
    pieces, count = np.repeat(*np.array(backlog.pieces).T), len(placement.members)
    primaries = np.resize(placement.primaries_in_turn(len(pieces)), len(pieces))
    standbys = np.array(placement.standbys)[primaries]
    is_apart = standbys != primaries
    first, second = np.bincount(primaries, pieces, count), np.bincount(standbys, pieces * is_apart, count)
    ranks = np.bincount(primaries, minlength=count) + np.bincount(standbys, is_apart, count)
    steps = backlog.steps * (first + second) - len(backlog.single) * second
    return steps + backlog.state_bytes * ranks / len(pieces), second.astype(np.float64)


class _Loads:
    """Turns bytes by partition into bytes by worker."""

    def __init__(self, placement: Placement, demand: Demand, *, with_cover: bool = True) -> None:
        self.with_cover, self._count = with_cover, len(placement.members)
        self._placement, self._demand, count = placement, demand, self._count
        self._primaries = np.array(placement.primaries)
        self._standbys = np.array(placement.standbys)[self._primaries]
        self._weights = np.array(placement.weights or [1.0] * count)
        self._stands_by = np.isin(np.arange(count), placement.standbys)
        self.limits = np.array([member.memory_limit_bytes or 0 for member in placement.members])
        shares = [memory.divide(limit) for limit in self.limits.tolist()]
        self.data: Bytes = np.array([share.data_bytes for share in shares], np.float64)
        self.tasks: Bytes = np.array([share.task_bytes for share in shares], np.float64)
        self.results: Bytes = np.array([share.result_bytes for share in shares], np.float64)
        self.common: Bytes = np.array([share.common_bytes for share in shares], np.float64)
        self.working = (self._weights > 0) | self._stands_by
        machines = [member.machine for member in placement.members]
        self._after_loss = _shares_after_loss(self._weights, machines)
        is_shared = 1 < len(set(machines)) < count
        self.covered = "machine" if is_shared else "worker"
        """What the cover is for, in a word."""

    def of_ranks(self, sizes: Bytes, copies: int) -> Bytes:
        """The most that each worker holds now and, with cover, after the loss of another."""
        count, weights = len(self._weights), self._weights
        now = np.bincount(self._primaries, sizes, count)
        if copies > 1:
            now = now + np.bincount(self._standbys, sizes, count)
        held = np.where(self._stands_by, copies, 1)
        shares = np.where(held > 1, self._after_loss[1], self._after_loss[0])
        after_loss = (sizes.sum() * shares + held * sizes.max()) * (weights > 0) * self.with_cover
        loads: Bytes = np.minimum(sizes.sum(), np.maximum(now, after_loss))
        return loads

    def of_partitions(self, by_partition: Mapping[int, int], copies: int) -> Bytes:
        at_coordinator = by_partition.get(COORDINATOR, 0) * (self._stands_by | (self._weights >= 1))
        loads: Bytes = self.of_ranks(self._demand.by_rank(by_partition), copies) + at_coordinator
        return loads

    def draining(self) -> Bytes:
        """What the jobs of earlier runs hold: an even share with its cover, or more where it really is."""
        loads, workers = np.zeros(self._count), int((self._weights > 0).sum())
        for ranks, size_bytes in self._demand.draining_bytes.items():
            if ranks == self._demand.run.size:
                loads += self.of_ranks(np.full(ranks, size_bytes / ranks), copies=2)
            else:
                share = self._after_loss[1].max() if self.with_cover else 2 / workers
                loads += min(ranks, 2 * ceil(round(ranks * share / 2, 6))) * size_bytes / ranks
        held = sum(backlog_loads(self._placement, backlog)[0] for backlog in self._demand.backlogs)
        return np.maximum(loads, held)

    def renewed(self, spec: AnalysisSpec, copies: int) -> Bytes:
        """The state that one step replaces.

        Partitions that renew their state in rotation may exceed their average by one whole partition.
        """
        whole = self.of_partitions(spec.state_bytes, copies)
        if not spec.renewed_bytes:
            return whole
        one_more = copies * max(spec.state_bytes.values(), default=0)
        return np.minimum(whole, self.of_partitions(spec.renewed_bytes, copies) + one_more)

    def steps_at_once(self, spec: AnalysisSpec) -> int:
        """Returns how many steps of an analysis may be in progress at once.

        An intermediate value or a result counts three times: in the store, in transit, and in the executor.
        """
        pipelines = max(1, len(self._demand.claims))
        result = self.of_partitions({COORDINATOR: spec.result_bytes}, copies=1)
        scratch = np.maximum(result, self.of_partitions(spec.scratch_bytes, copies=1))
        by_scratch = self.tasks / pipelines / (3 * scratch + 1)
        by_state = (
            RUN_AHEAD_SHARE * self.data / pipelines / (self.of_partitions(spec.state_bytes, copies=2) + 1)
        )
        return max(1, int(min(MAX_CREDITS, np.minimum(by_scratch, by_state)[self.working].min())))

    def fixed(self) -> tuple[Bytes, Bytes]:
        """What the analyses take whatever their backlog: as state in the store, and in the executors."""
        state, tasks, scratch = (np.zeros(self._count) for _ in range(3))
        state += self.of_ranks(sum(self._demand.static.values(), np.zeros(len(self._primaries))), copies=2)
        for _, _, spec, _ in self._demand.claims:
            at_once = self.steps_at_once(spec)
            for_new_clock = spec.states.follows_clock and clocks.keeps_second_state(at_once)
            state += (1 + spec.snapshots + for_new_clock) * self.of_partitions(spec.state_bytes, copies=2)
            # The first step after a restart replaces all of the restored state, which has one copy.
            restored = self.of_partitions(spec.state_bytes, copies=1) * bool(spec.snapshots)
            state += np.maximum(at_once * self.renewed(spec, copies=2), restored)
            # An executor keeps what it renews, and has two more versions of the state that it is updating.
            tasks += memory.EXECUTOR_BASE_BYTES + 2 * max(spec.state_bytes.values(), default=0)
            tasks += self.renewed(spec, copies=1)
            if spec.manifest:
                # The coordinators hold the whole program, and each executor unpacks its own share.
                state += self.of_partitions({COORDINATOR: round(spec.manifest.nbytes, -6)}, copies=2)
                tasks += 3 * spec.manifest.nbytes / max(1, self._count - 1)
            scratch = np.maximum(scratch, self.of_partitions(spec.scratch_bytes, copies=1))
        state += _undivided_bytes(self._demand, self._after_loss[1].max(), self.results)
        return state, tasks + scratch

    def unplanned_results(self) -> Bytes:
        """What the results have turned out to take, beyond their share and what was declared."""
        declared = {claim.pipeline: 2 * claim.spec.result_bytes for claim in self._demand.claims}
        found = declared | {n: max(size, declared.get(n, 0)) for n, size in self._demand.result_bytes.items()}
        planned = _results_beyond(self.results, declared.values(), self._after_loss[1].max())
        return _results_beyond(self.results, found.values(), self._after_loss[1].max()) - planned

    def data_beside(self, tasks: Bytes) -> Bytes:
        """The share for data, while the executors take this much."""
        return np.minimum(self.data, self.common - np.minimum(tasks, self.tasks))

    def second_copy(self, sizes: Bytes) -> Bytes:
        return self.of_ranks(sizes, copies=2) - self.of_ranks(sizes, copies=1)

    def steps_in(self, room_bytes: Bytes, step: Bytes) -> Bytes:
        return np.where(self.working, room_bytes / np.maximum(1, step), np.inf)


def steps_at_once(placement: Placement, demand: Demand) -> dict[int, int]:
    """By pipeline: how many steps its executors may have under way."""
    loads = _Loads(placement, demand)
    return {pipeline: loads.steps_at_once(spec) for pipeline, _, spec, _ in demand.claims}


class PresentLoads(NamedTuple):
    """Bytes by worker while none is lost. The jobs of earlier runs are left out."""

    room: Bytes
    """What the states and the captures leave for steps, while the executors use all of their share."""
    lagged: Bytes
    first: Bytes
    """One step in one copy."""
    both: Bytes


def present_loads(placement: Placement, demand: Demand) -> PresentLoads:
    loads = _Loads(placement, demand, with_cover=False)
    state, _ = loads.fixed()
    return PresentLoads(
        loads.data_beside(loads.tasks) - state - loads.of_ranks(demand.reserved, copies=2),
        loads.of_ranks(demand.lagged() - demand.reserved, copies=2),
        loads.of_ranks(demand.whole, copies=1),
        loads.of_ranks(demand.whole, copies=2),
    )


def holds_earlier_steps(placement: Placement, demand: Demand) -> bool:
    """Whether each worker has room for its states, and for both copies of the lags and the reserved bytes."""
    loads = _Loads(placement, demand, with_cover=False)
    state, tasks = loads.fixed()
    fits = state + loads.of_ranks(demand.lagged(), copies=2) <= loads.data_beside(tasks)
    return bool(fits[loads.working].all())


def plan(placement: Placement, demand: Demand) -> Budget:
    """Works out how many steps fit in the workers' memory and the ranks' buffers.

    If the analyses should not be taken on, the budget's `shortfall` says why. Those that are already running
    then go on without cover for a lost worker, if they can.
    """
    covered = _plan(_Loads(placement, demand), demand)
    if not covered.shortfall and _crowds_out_second_copies(placement, demand):
        shortfall = (
            "only one worker has room for the results and the jobs' documents, so nothing would have a "
            "second copy. Raise another worker's --memory-limit, or publish less."
        )
        return replace(covered, shortfall=shortfall, is_covered=False)
    if not covered.shortfall and covered.credits == MAX_CREDITS:
        return covered
    loads = _Loads(placement, demand.without_optional_copies(), with_cover=False)
    if covered.fits:
        return replace(covered, without_cover=_plan(loads, demand, is_tight=covered.is_lean))
    return replace(_plan(loads, demand), shortfall=covered.shortfall)


def plan_beside_results(placement: Placement, demand: Demand, result_bytes: Mapping[int, int]) -> Budget:
    """Like `plan`, but a long backlog leaves room for what the workers have found that the results take.

    `room` itself stays, since one priority's backlog may already fill it, and the others must go on.
    """
    usual = plan(placement, demand)
    tighter = plan(placement, demand.with_results(result_bytes)) if result_bytes else usual
    return replace(usual, result_room=max(0.0, usual.room - tighter.room))


def _crowds_out_second_copies(placement: Placement, demand: Demand) -> bool:
    """Whether a worker is its own standby only because no other has room for the results and documents."""
    members = placement.members
    if len(members) < 2 or all(worker != standby for worker, standby in enumerate(placement.standbys)):
        return False
    without = _weights([memory.divide(member.memory_limit_bytes) for member in members], demand)
    return sorted(memory_weights(members, demand))[-2] < STANDBY_WEIGHT <= sorted(without)[-2]


def _plan(loads: _Loads, demand: Demand, *, is_tight: bool = False) -> Budget:
    """`is_tight` asks for a lean budget even if there is room for the second copies of four steps."""
    run, specs, pieces = demand.run, [claim.spec for claim in demand.claims], [int(n) for n in demand.whole]
    slots, rank = min((buffer_slots(size, run.buffer_bytes[rank]), rank) for rank, size in enumerate(pieces))
    state, tasks = loads.fixed()
    data = loads.data_beside(tasks)
    step, lagged = loads.of_ranks(demand.whole, copies=2), loads.of_ranks(demand.lagged(), copies=2)
    lagged += (draining := loads.draining())

    second, copy_cost, lagging = loads.second_copy(demand.whole), 0.0, []
    is_tight = is_tight or loads.steps_in(data - state - lagged, step).min() < LEAST_SLOTS
    # The backlog that fills a time window would not fit in the ranks' buffers.
    if is_tight and second.any() and all(claim.spec.stretch == 1 for claim in demand.top()):
        step = np.maximum(step - second, second)  # One worker may stand by for several.
        copy_cost = float((second / np.maximum(1, step)).max())
        on_ranks = _lagging_on_ranks(demand, slots)
        lighter = lagged - loads.second_copy(demand.pinned_by(on_ranks))
        # Only the next step frees a lagged one, so that must fit even if the lag has been copied after all.
        # A job that would otherwise stop, such as a recipe's beside an earlier run's steps, takes that risk.
        if loads.steps_in(data - state - lighter, step).min() >= 1 + copy_cost * loads.with_cover:
            lagging, lagged = on_ranks, lighter
    rooms = loads.steps_in(data - state - lagged, step)
    if not copy_cost:
        # No plan knows an analysis' temporary values, so a long backlog stays out of the executors' share.
        left = np.minimum(data, loads.common - loads.tasks) - state - lagged
        # It also makes way for large results, but not so far that a job might stop, or skip for little gain.
        kept = np.maximum(loads.results, _ample_steps(demand, slots) * step)
        left = np.maximum(left - loads.unplanned_results(), np.minimum(left, kept))
        rooms = np.minimum(rooms, loads.steps_in(left, step).clip(LEAST_SLOTS))
    room, tight = max(0.0, float(rooms.min())), int(rooms.argmin())
    cramped = int(np.where(loads.working, loads.tasks - tasks, np.inf).argmin())

    def cost_of(pinned: Bytes) -> float:
        first, both = loads.of_ranks(pinned, copies=1), loads.of_ranks(pinned, copies=2)
        taken = np.maximum(first, both / (1 + copy_cost))
        return float((taken / np.maximum(1, step)).max())

    budget = Budget(
        slots=slots,
        room=room,
        costs={pipeline: cost_of(pinned) for pipeline, pinned in demand.pinned.items()},
        step_bytes=max(1.0, sum(pieces)),
        copy_cost=copy_cost,
        lag_cost=float(((lagged - draining) / np.maximum(1, step)).max()),
        is_covered=loads.with_cover,
        lagging=frozenset(claim.pipeline for claim in lagging),
        summarised=frozenset(pipeline for pipeline, pinned in demand.pinned.items() if not pinned.any()),
        static_bytes={job: float(sizes.sum()) for job, sizes in demand.static.items() if sizes.any()},
    )
    shortfall, beyond_ranks = "", _why_beyond_ranks(demand, slots, rank)
    # A job that has lost its cover would rather go on than be ready for a hang as well.
    if room < (least := _least_room(budget, demand) if loads.with_cover else 1):
        needed_bytes = memory.limit_for((least * step + lagged + state)[tight], tasks[tight])
        for_hang = f"{_mb((least - 1) * step[tight])} in case one analysis hangs, " if least > 1 else ""
        way_out = "Cancel the unfinished jobs of earlier runs." if draining.any() else WAY_OUT
        shortfall = (
            f"a worker would need a memory limit of {_mb(needed_bytes)} and has {_mb(loads.limits[tight])}: "
            f"a step of {_mb(step[tight])} (with cover for a lost {loads.covered}), {for_hang}"
            f"{_mb(lagged[tight])} of earlier steps and {_mb(state[tight])} of state, "
            f"static arrays and results must fit in {_mb(data[tight])} of it. {way_out}"
        )
    elif tasks[cramped] > loads.tasks[cramped]:
        shortfall = (
            f"a worker's {len(specs)} executors would need {_mb(tasks[cramped])}, and its memory limit "
            f"of {_mb(loads.limits[cramped])} leaves them {_mb(loads.tasks[cramped])}. {WAY_OUT}"
        )
    fits = room >= 1 and bool(tasks[cramped] <= loads.tasks[cramped]) and not beyond_ranks
    budget = replace(budget, shortfall=shortfall or beyond_ranks, fits=fits, fits_ranks=not beyond_ranks)

    credits = int(min(LEAST_SLOTS if budget.is_lean else MAX_CREDITS, room - budget.forwarding_room(room)))
    # Lower priorities get only what the top one leaves, so its offers must not take up all of the room.
    parts = 2 if len({claim.priority for claim in demand.claims}) < 2 else 3
    # Reductions put the offers no further ahead, or a job for the plain elements would have to start later.
    plain_slots = min(map(buffer_slots, map(int, demand.passed), run.buffer_bytes))
    # A rank whose thread runs only inside `put` needs to see two offers: its vote goes out a step early.
    ahead = max(1, min(2, slots, credits), min(slots // 2, plain_slots // 2, (credits + 1) // parts))
    if budget.summarised:  # They need neither slots nor credits.
        ahead = max(2, ahead)
    return _sharing_slots(replace(budget, credits=credits, ahead=ahead), demand)


def _why_beyond_ranks(demand: Demand, slots: int, rank: int) -> str:
    """Why the analyses are too much for the ranks, of which `rank` has the fewest slots. Empty if not."""
    run = demand.run
    if (depth := max((claim.spec.depth for claim in demand.claims), default=0)) > MAX_LAG:
        return f"it lags by {depth} steps, and the limit is {MAX_LAG}. Use a scan."
    if slots < 1:
        return (
            f"rank {rank} would send {_mb(demand.whole[rank])} a step, and its buffer_bytes is "
            f"{run.buffer_bytes[rank]}. Raise that, or read less."
        )
    passed_bytes = max(demand.whole.max(), demand.passed.max())
    picking_s = demand.most_parts / PARTS_PER_S + demand.most_listed / LISTED_PER_S
    # The two are not added up, or a lower job's boxes could leave an alert no time for its pass.
    if (needed_s := passed_bytes / COPY_BYTES_PER_S) > run.put_timeout_s:
        work = f"copy {_mb(passed_bytes)}"
    elif (needed_s := picking_s) > run.put_timeout_s:
        work = f"cut out {demand.most_parts:,} boxes and pick {demand.most_listed:,} elements by lists"
    else:
        return ""
    return (
        f"a rank would {work} a step, which may not fit in its put_timeout of "
        f"{run.put_timeout_s:g} s. Make that {ceil(round(needed_s * 1e3, 6)) / 1e3:g} s, or read less."
    )


def _sharing_slots(budget: Budget, demand: Demand) -> Budget:
    """Keeps the lower priorities from taking the ranks' room that the higher ones would have without them.

    A rank holds `MOST_STEPS` of all kinds, so steps with elements leave half to the summaries above them.
    """
    priorities = {claim.priority for claim in demand.claims}
    bulky = {claim.priority for claim in demand.claims if claim.pipeline not in budget.summarised}
    summarised = {claim.priority for claim in demand.claims if claim.pipeline in budget.summarised}
    most = MOST_STEPS // 2 if bulky and summarised and max(summarised) > min(bulky) else MOST_STEPS
    slots, own_slots = min(most, budget.slots), {}
    for priority in sorted(priorities)[1:]:
        own = min(most, *map(buffer_slots, map(int, demand.piece_from(priority)), demand.run.buffer_bytes))
        if own > slots:
            own_slots[priority] = own
    return replace(budget, slots=slots, own_slots=own_slots)


def _ample_steps(demand: Demand, slots: int) -> int:
    """A room in which every priority gets steps, and every time window can fill.

    Each priority above the lowest keeps room back for its offers, which go further ahead with more slots.
    """
    higher = len(sorted({claim.priority for claim in demand.claims})[1:])
    stretch = max((claim.spec.stretch for claim in demand.claims), default=1)
    return (AMPLE_CREDITS + 2 * slots * higher) * stretch


def _least_room(budget: Budget, demand: Demand) -> float:
    """The room that the top priority needs for a step, while any one other pipeline hangs on another."""
    top = {claim.pipeline: claim.spec.depth for claim in demand.top()}
    copies = 1 + budget.copy_cost * (budget.slots == 1)  # A rank must then be rid of the hung one's step.
    total = sum(budget.costs[pipeline] for pipeline in top)
    needs = (
        copies * min(1.0, cost) + min(1.0, total - cost * (pipeline in top))
        for pipeline, cost in budget.costs.items()
        if len(top) > (pipeline in top)
    )
    return max(1.0, max(needs, default=0.0) + budget.suspended_lag_room(top))


def _lagging_on_ranks(demand: Demand, slots: int) -> list[Claim]:
    """The claims whose latest lagged step the ranks keep. They have a buffer for one such step."""
    lagging = [claim for claim in demand.top() if claim.spec.depth]
    return lagging if slots >= LEAST_SLOTS and len({claim.spec.steps for claim in lagging}) == 1 else []


def is_light(job: int, demand: Demand, budget: Budget) -> bool:
    """Whether the job needs no room to speak of. An alert is sent only summaries."""
    claims = [claim for claim in demand.claims if claim.job == job]
    state_bytes = demand.static[job].sum() + sum(sum(claim.spec.state_bytes.values()) for claim in claims)
    holds_data = any(claim.spec.shards or claim.pipeline not in budget.summarised for claim in claims)
    return bool(state_bytes <= LIGHT_STATE_BYTES) and not holds_data


def why_too_tight(plan: Budget, alone: Budget) -> str:
    """Why `plan` is too little for the jobs of a higher priority, which by themselves would have `alone`."""
    if alone.costs.keys() <= alone.summarised:
        return ""
    if plan.slots < min(LEAST_SLOTS, alone.slots):
        room, way_out = f"a rank's buffer_bytes would hold only {plan.slots}", "Raise that, or read less."
    elif plan.credits < min(LEAST_SLOTS, alone.credits):
        room, way_out = f"the workers would have room for only {plan.credits}", WAY_OUT
    else:
        return ""
    return f"{room} of the {LEAST_SLOTS} steps that keep a job of a higher priority from skipping. {way_out}"


def memory_weights(members: Sequence[Member], demand: Demand) -> list[float]:
    """By worker: how much of an ordinary worker's share it has the memory for, from 0 to 1."""
    return _weights(_divisible_shares(members, demand), demand)


def _weights(shares: Sequence[memory.Shares], demand: Demand) -> list[float]:
    others = max(1, len(shares) - 1)
    if not (roomy := [each for each in shares if each.data_bytes >= 0]):
        # The jobs may just fit on the largest workers, but on none that is much smaller.
        least_bytes = SURE_DATA_PART * max(each.common_bytes for each in shares)
        return [float(each.common_bytes >= least_bytes) for each in shares]
    ordinary = sorted(roomy)[len(roomy) // 2]
    states = [demand.by_rank(claim.spec.state_bytes) for claim in demand.claims]
    scratch = max((demand.by_rank(claim.spec.scratch_bytes).sum() for claim in demand.claims), default=0)
    held = 2 * (AMPLE_CREDITS * demand.whole + demand.lagged() + 2 * sum(states))
    held += 2 * sum(demand.static.values())
    base_bytes = len(demand.claims) * memory.EXECUTOR_BASE_BYTES
    data_bytes = min(ordinary.data_bytes, held.sum() / others + 2 * held.max())
    task_bytes = min(ordinary.task_bytes, base_bytes + 3 * (sum(map(np.sum, states)) + scratch) / others)
    # Ranks come whole, so a worker may end up with one more than its share.
    one_rank = held.max() * others / max(1, held.sum())

    def weight(own: memory.Shares) -> float:
        if own.data_bytes >= ALIKE * data_bytes and own.task_bytes >= ALIKE * task_bytes:
            return 1.0
        by_tasks = (own.task_bytes - base_bytes) / max(1, task_bytes - base_bytes)
        return float(max(0, min(own.data_bytes / max(1, data_bytes), by_tasks, 1) - one_rank / 2))

    return [weight(each) for each in shares]


def _divisible_shares(members: Sequence[Member], demand: Demand) -> list[memory.Shares]:
    """By worker: its shares, less the data that it would hold however few ranks it had."""
    shares = [memory.divide(member.memory_limit_bytes) for member in members]
    _, after_loss = _shares_after_loss(np.ones(len(members)), [member.machine for member in members])
    taken = _undivided_bytes(demand, after_loss.max(), np.array([each.result_bytes for each in shares]))
    return [
        each._replace(data_bytes=each.data_bytes - int(size_bytes / SURE_DATA_PART))
        for each, size_bytes in zip(shares, taken, strict=True)
    ]


def _mb(size_bytes: float) -> str:
    return f"{size_bytes / 1e6:,.1f} MB"
