"""What each job reserves of the workers' memory, and whether the reservations fit.

A job reserves what it needs to skip nothing while it keeps up. All of it is counted with its second copy,
and as it would lie after the loss of a failure group. The rest floats, and `flow/ledger.py` lends it.
"""

import dataclasses
from bisect import bisect_left
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from math import ceil, inf

import numpy as np
from msgspec.structs import replace

from tailrace.protocol.control import memory, particle_rooms
from tailrace.protocol.control.by_partition import Amounts
from tailrace.protocol.control.jobs import COORDINATOR, FOREVER, MOST_STEPS, AnalysisSpec
from tailrace.protocol.control.placement import PEEK_PRIORITY, Placement
from tailrace.protocol.wire.documents import (
    COPY_BYTES_PER_S,
    LISTED_PER_S,
    PARTS_PER_S,
    Run,
)
from tailrace.scheduler.placement import weights
from tailrace.scheduler.placement.demand import (
    RESERVED_STEPS,
    Bytes,
    Claim,
    Demand,
    Need,
    Readers,
    Tiling,
    coordinated_bytes,
    document_bytes,
    lags_of,
)
from tailrace.scheduler.placement.loads import AFTER_LOSS, NOW, LeastLoads, Load, Loads, results_beyond

MAX_CREDITS = MOST_STEPS
RUN_AHEAD_SHARE = 1 / 32
"""The fraction of a worker's data memory that may hold the states of steps in progress.

Each such step makes a new version of the state, so only analyses with a small state run several steps at
once.
"""
UNPLANNED_VALUE_BYTES = 1 << 20
"""An analysis may always run ahead by steps whose values take no more than this together."""
MAX_LAG = 512
PRINTED_BYTES = 100_000
"""Refusals print sizes in multiples of this."""
LARGEST_LIMIT_BYTES = 10**15
"""No refusal names a limit beyond this."""


class Reservations:
    """The reservations of one set of jobs under one placement."""

    def __init__(self, placement: Placement, demand: Demand, spread: type[Loads] = Loads) -> None:
        self.placement, self.loads, self.demand = placement, spread(placement, demand.piece), demand
        loads = self.loads
        self.nothing = loads.everywhere(0)
        self._prices: dict[tuple[Tiling, tuple[Readers, ...]], Load] = {}
        self._partition_loads: dict[tuple[Amounts, int], Load] = {}
        """Both remember what takes a pass over all ranks."""
        self.steps = {name: loads.of_ranks(sizes) for name, sizes in demand.kept_by_recipes.items()}
        """By job name: the room for steps. A job shares it with the one that it takes over from."""
        self.fixed = {job: loads.of_ranks(sizes) for job, sizes in demand.static.items()}
        """By job id: the room for what does not depend on a backlog, such as state and static arrays."""
        for job, sizes in demand.kept_by_jobs:
            self.fixed[job] = self.fixed.get(job, self.nothing) + loads.of_ranks(sizes)
        self.particle_bytes: dict[int, int] = {}
        """By priority: the most that its room for particles reserves on a worker."""
        for first, rooms in _particle_rooms(demand.claims, loads.limits):
            self.fixed[first.job] = self.fixed[first.job] + rooms
            self.particle_bytes[first.priority] = max(rooms)
        self.tasks_by_job: dict[int, Load] = {}
        self.at_once = {claim.pipeline: self._steps_at_once(claim.spec) for claim in demand.claims}
        """By pipeline: how many steps its executors may have under way."""
        transit = self.nothing
        for job, claims in demand.by_job().items():
            name = claims[0].job_name
            self.steps[name] = np.maximum(self.steps.get(name, 0), self.total(demand.needs(claims)))
            self.fixed[job] += sum(self._stored(claim.spec, self.at_once[claim.pipeline]) for claim in claims)
            # A job's analyses take turns at whole steps, if their values do not fit together.
            transit = transit + np.max([self._in_transit(claim.spec) for claim in claims], axis=0)
            transit = transit + sum(self._restored(claim.spec) for claim in claims)
            waiting = np.max([self._waiting(claim.spec) for claim in claims], axis=0)
            self.tasks_by_job[job] = waiting + sum(self._in_executor(claim.spec) for claim in claims)
        working = working_bytes(demand.claims) * loads.runs_tasks
        self.tasks: Load = sum(self.tasks_by_job.values(), self.nothing + working)
        """The room for the executors."""
        declared = {claim.pipeline: coordinated_bytes(claim.spec) for claim in demand.claims}
        found = declared | {n: max(size, declared.get(n, 0)) for n, size in demand.result_bytes.items()}
        copied_bytes = sum(claim.spec.executors for claim in demand.claims) * memory.EXECUTOR_COPIED_BYTES
        self.results = loads.everywhere(results_beyond(loads.results, declared.values(), loads.most_share))
        compiles = np.array(memory.may_compile(loads.limits))
        processes = memory.HELPER_BYTES * compiles + weights.stand_in_bytes(placement.members)
        self.overhead = transit + copied_bytes + processes
        """What lies in no share: passing copies of values and states, copied pages, and two processes."""
        for_tasks = np.minimum(self.tasks, loads.tasks) + self.overhead
        kept = np.maximum(for_tasks, loads.tasks)
        for_tasks = kept if _keeps_task_share(demand.claims) else for_tasks
        self.capacity: Load = np.minimum(loads.data, loads.common - for_tasks) - self.results
        """What the reservations and the loans may take together."""
        self.lendable: Load = np.minimum(loads.data, loads.common - kept) - loads.everywhere(
            results_beyond(loads.results, found.values(), loads.most_share)
        )
        """Nothing is lent beyond this, since no plan knows all of an analysis' temporary values."""
        self.reserved: Load = sum([*self.steps.values(), *self.fixed.values()], self.nothing)
        # One step's values are planned for. Those of further steps must fit in what nothing else may take.
        for_data = np.maximum(self.reserved, self.lendable) + self.results
        spare = (loads.common - for_data - self.tasks - self.overhead) // max(1, len(demand.claims))
        for claim in demand.claims:
            values = self._waiting(claim.spec) + self._in_transit(claim.spec)
            further = (np.maximum(spare, UNPLANNED_VALUE_BYTES) // np.maximum(1, values))[:, loads.working]
            self.at_once[claim.pipeline] = min(self.at_once[claim.pipeline], 1 + int(further.min()))

    def price(self, pipelines: Collection[int], demand: Tiling | None = None) -> Load:
        """What one step takes while these pipelines hold it. It may have been cut for an earlier `demand`."""
        demand = demand or self.demand
        if (key := (demand, demand.tiles_of(frozenset(pipelines)))) not in self._prices:
            self._prices[key] = self.loads.of_ranks(demand.pinned_by(pipelines))
        return self._prices[key]

    def total(self, needs: Iterable[Need]) -> Load:
        return sum((need.steps * self.price(need.pipelines) for need in needs), self.nothing)

    def fit(self, row: int) -> bool:
        loads = self.loads
        return loads.fit(self.reserved, self.capacity, row) and loads.fit(self.tasks, loads.tasks, row)

    def hold(self, backlog: Sequence[Bytes]) -> bool:
        """Whether the workers have room for these steps, which another placement may have let in."""
        held = sum([*map(self.loads.of_ranks, backlog), *self.fixed.values()], self.nothing)
        return self.loads.fit(held, self.capacity, NOW)

    def steps_in(self, room: Load, row: int) -> int:
        """How many steps fit in this room, if every pipeline gets them."""
        steps = room // np.maximum(1, self.price(self.demand.pipelines))
        return max(0, int(steps[row, self.loads.working].min()))

    def shortfall(self) -> str:
        """Why they would not fit after a loss, with the figures of the tightest worker. Else empty."""
        loads = self.loads
        if not loads.fit(self.tasks, loads.tasks):
            worker = int(np.where(loads.working, loads.tasks - self.tasks[AFTER_LOSS], np.inf).argmin())
            return self._refusal(
                worker,
                f"its {len(self.at_once)} executors would need {_mb(self.tasks[AFTER_LOSS, worker])}, "
                f"and have {_mb(loads.tasks[worker])}",
            )
        if loads.fit(self.reserved, self.capacity):
            return ""
        worker = int(np.where(loads.working, (self.capacity - self.reserved)[AFTER_LOSS], np.inf).argmin())
        tightest = (AFTER_LOSS, worker)
        data_bytes = (self.reserved + self.results)[tightest]
        step_bytes = sum(self.steps.values(), self.nothing)[tightest]
        particles = "particles, " * any(claim.spec.reads_particles for claim in self.demand.claims)
        return self._refusal(
            worker,
            f"it would reserve {_mb(step_bytes)} for steps and lags, and {_mb(data_bytes - step_bytes)} for "
            f"{particles}state, static arrays and results, with second copies and cover for a lost "
            f"{loads.loss}",
        )

    def shortfall_beside(self, task_bytes: int) -> str:
        """As `shortfall`, if each worker also keeps so much for the executors of idle jobs."""
        loads, tasks = self.loads, self.tasks + task_bytes * self.loads.runs_tasks
        in_all = tasks + self.reserved + self.results + self.overhead
        if not task_bytes or (loads.fit(tasks, loads.tasks) and loads.fit(in_all, loads.common)):
            return ""
        return (
            f"a worker has no room for it beside the {_mb(task_bytes)} that it keeps for the executors of "
            "jobs which are between two programs. Raise the workers' --memory-limit."
        )

    def _refusal(self, worker: int, figures: str) -> str:
        present = _mb(self.loads.limits[worker])
        if (needed_bytes := self._sufficient_limit()) is None:
            return f"no memory limit would do. A worker has {present}: {figures}. Use fewer priorities."
        return (
            f"a worker would need a memory limit of {_mb(needed_bytes)} and has {present}: {figures}. "
            f"{self._way_out()}"
        )

    def _sufficient_limit(self) -> int | None:
        """A limit that would do for the workers that have too little, or None if there is no such limit.

        With more memory an analysis runs more steps at once, and the rooms for particles grow. So limits are
        tried out in growing strides, and the last stride is searched for the least.
        """
        least_bytes = limit_bytes = self._needed_limit()
        stride_bytes = PRINTED_BYTES
        while needed_bytes := self._raised_to(limit_bytes)._needed_limit():
            least_bytes, limit_bytes = needed_bytes, max(needed_bytes, limit_bytes + stride_bytes)
            stride_bytes *= 2
            if limit_bytes > LARGEST_LIMIT_BYTES:
                return None
        limits = range(least_bytes, limit_bytes, PRINTED_BYTES)
        place = bisect_left(limits, True, key=lambda limit: not self._raised_to(limit)._needed_limit())
        return least_bytes + place * PRINTED_BYTES

    def _needed_limit(self) -> int:
        """A limit that holds these very reservations, or 0 if every worker's does."""
        results = np.where(self.results > 0, self.results + self.loads.results, 0)
        limit_for = partial(memory.limit_for, keeps_task_share=_keeps_task_share(self.demand.claims))
        parts = self.reserved, self.tasks, results, self.overhead
        needs = map(limit_for, *(load[AFTER_LOSS].tolist() for load in parts))
        workers = zip(needs, self.loads.limits, self.loads.working, strict=True)
        unmet = [need for need, limit, is_working in workers if is_working and need >= limit]
        return (int(max(unmet)) // PRINTED_BYTES + 1) * PRINTED_BYTES if unmet else 0

    def _raised_to(self, limit_bytes: int) -> "Reservations":
        members = [
            replace(member, memory_limit_bytes=max(limit_bytes, member.memory_limit_bytes or 0))
            for member in self.placement.members
        ]
        return Reservations(replace(self.placement, members=members), self.demand)

    def _way_out(self) -> str:
        if Reservations(self.placement, self.demand, LeastLoads).fit(AFTER_LOSS):
            return "Add workers, raise their --memory-limit, or read less."
        return "More workers would not be enough. Raise their --memory-limit, or read less."

    def _of_partitions(self, by_partition: Amounts, copies: int) -> Load:
        if (key := (by_partition, copies)) not in self._partition_loads:
            at_coordinators = self.loads.at_coordinators(by_partition.get(COORDINATOR, 0))
            self._partition_loads[key] = (
                self.loads.of_ranks(self.demand.by_rank(by_partition), copies) + at_coordinators
            )
        return self._partition_loads[key]

    def _waiting(self, spec: AnalysisSpec) -> Load:
        """The values that an executor holds during a step, until they are used or sent."""
        return self._of_partitions(spec.scratch_bytes, 1) + self._of_partitions(spec.sent_bytes, 1)

    def _in_transit(self, spec: AnalysisSpec) -> Load:
        """The store's copies of a step's values. Those that come for the coordinator count as results."""
        received = self.loads.of_ranks(self.demand.by_rank(spec.received_bytes), 1)
        return received + self._of_partitions(spec.sent_bytes, 1)

    def _restored(self, spec: AnalysisSpec) -> Load:
        """In the first step after a restart, an executor also holds the state that it does not renew."""
        unrenewed = self._of_partitions(spec.restored_bytes, 1) - self._renewed(spec, 1)
        return np.maximum(0, unrenewed) if spec.snapshots else self.nothing

    def _renewed(self, spec: AnalysisSpec, copies: int) -> Load:
        """The state that one step replaces.

        Partitions that renew their state in rotation may exceed their average by one whole partition.
        """
        whole = self._of_partitions(spec.state_bytes, copies)
        if not spec.renewed_bytes:
            return whole
        one_more = copies * spec.state_bytes.largest
        return np.minimum(whole, self._of_partitions(spec.renewed_bytes, copies) + one_more)

    def _steps_at_once(self, spec: AnalysisSpec) -> int:
        """An intermediate value or a result counts three times: in the store, in transit, in the executor."""
        loads, pipelines = self.loads, len(self.demand.claims)
        result = loads.at_coordinators(spec.result_bytes)
        scratch = np.maximum(result, self._of_partitions(spec.scratch_bytes, 1))
        by_scratch = loads.tasks / pipelines / (3 * scratch + 1)
        by_state = RUN_AHEAD_SHARE * loads.data / pipelines / (self._of_partitions(spec.state_bytes, 2) + 1)
        return max(1, int(min(MAX_CREDITS, np.minimum(by_scratch, by_state)[:, loads.working].min())))

    def _stored(self, spec: AnalysisSpec, at_once: int) -> Load:
        """What an analysis keeps in the store: the versions of its state, and its program."""
        stored = (1 + spec.snapshots) * self._of_partitions(spec.state_bytes, 2)
        # The first step after a restart replaces all of the restored state, which has one copy.
        restored = self._of_partitions(spec.state_bytes, 1) * bool(spec.snapshots)
        stored += np.maximum(at_once * self._renewed(spec, 2), restored)
        if spec.manifest:  # The coordinators hold the whole of a program that is too large for its document.
            stored += self.loads.at_coordinators(round(spec.manifest.nbytes, -6))
            stored += self.loads.everywhere(spec.manifest.table_bytes)
        stored += self.loads.at_coordinators(round(spec.transcript_bytes, -6))
        return stored + document_bytes(spec)

    def _in_executor(self, spec: AnalysisSpec) -> Load:
        """An executor keeps what it renews, and has two more versions of the state that it is updating."""
        own_bytes = memory.EXECUTOR_BASE_BYTES * spec.executors + 2 * spec.state_bytes.largest
        if spec.manifest:  # It unpacks its own pages of the program.
            own_bytes += (
                3 * spec.manifest.nbytes // max(1, min(len(self.loads.limits) - 1, len(spec.manifest.needs)))
            )
        return self._renewed(spec, 1) + own_bytes


def _particle_rooms(claims: Sequence[Claim], limits: Sequence[int]) -> Iterator[tuple[Claim, list[int]]]:
    """Each priority's first pipeline that reads particles, and by worker what their shared room reserves."""
    if readers := particle_rooms.readers_among([(claim.priority, claim.spec) for claim in claims]):
        firsts = {claim.priority: claim for claim in reversed(claims) if claim.spec.reads_particles}
        rooms = {limit: [*particle_rooms.at_limit(limit, readers)] for limit in set(limits)}
        for above, own in enumerate(readers):
            yield firsts[own.priority], [rooms[limit][above].reserved_bytes for limit in limits]


def working_bytes(claims: Sequence[Claim], idle: Iterable[tuple[int, int]] = ()) -> int:
    """The executors of one priority take turns at large tasks, but none waits for a lower priority.

    Each already has room for two versions of a state, which are among the values that it works with.
    `idle` has the priority and the `working_bytes` of each job that is between two programs.
    """
    sizes = (
        (priority, spec.working_bytes - 2 * spec.state_bytes.largest) for _, priority, spec, *_ in claims
    )
    by_priority: dict[int, int] = {}
    for priority, size_bytes in (*sizes, *idle):
        by_priority[priority] = max(size_bytes, by_priority.get(priority, 0))
    return sum(by_priority.values())


def _keeps_task_share(claims: Sequence[Claim]) -> bool:
    """An analyst's own code may need all of the executors' share, so no lower priority may cut that."""
    claims = [claim for claim in claims if claim.priority != PEEK_PRIORITY]
    lowest = min((claim.priority for claim in claims), default=0)
    return any(claim.spec.runs_own_code and claim.priority > lowest for claim in claims)


@dataclass(frozen=True)
class Budget:
    """What the reservations and the ranks' buffers come to."""

    reservations: Reservations | None = None
    """None while there is no run."""
    credits: int = MAX_CREDITS
    """How many steps all jobs could have on offer or in progress at once."""
    shortfall: str = ""
    """Why these jobs should not be taken on, with the figures."""
    is_covered: bool = True
    """Whether the reservations would still fit after the loss of a worker, a machine or a rack."""
    fits: bool = True
    """Whether they fit on the present workers."""
    runs: bool = True
    """Whether the jobs can run at all, with one step at a time if need be."""
    slots: int = 1
    """How many steps with elements the tightest rank can hold."""
    own_slots: dict[int, int] = field(default_factory=dict)
    """By priority, where that is more than `slots`: how many there would be without the lower priorities."""
    summarised: frozenset[int] = frozenset()
    """The pipelines that ranks send no elements for. A step that only they get takes no slot."""
    summaries_suffice: frozenset[int] = frozenset()
    """The pipelines that ask for no elements. They may commit a step before any of those have arrived."""

    def within(self, slots: int) -> "Budget":
        """The same for ranks that report room for only so many steps, since no plan knows their particles."""
        if self.reservations is None or slots >= self.slots:
            return self
        claims = self.reservations.demand.claims
        lowest = min((claim.priority for claim in claims if claim.spec.reads_particles), default=inf)
        higher = {claim.priority: self.slots for claim in claims if claim.priority > lowest}
        return dataclasses.replace(self, slots=slots, own_slots=higher | self.own_slots)

    @property
    def particle_readers(self) -> dict[int, int]:
        """The priority of each pipeline that skips a step whose particles lack room. A peek raises."""
        claims = self.reservations.demand.claims if self.reservations else ()
        readers = (claim for claim in claims if claim.spec.reads_particles)
        return {claim.pipeline: claim.priority for claim in readers if claim.priority != PEEK_PRIORITY}

    @property
    def unreserved_bytes(self) -> int:
        """As in `RunState`."""
        if (reservations := self.reservations) is None:
            return FOREVER
        floating = np.maximum(0, reservations.lendable - reservations.reserved)[NOW]
        return int((floating + reservations.loads.tasks)[reservations.loads.working].min())


def plan(placement: Placement, demand: Demand) -> Budget:
    """Works out what the jobs reserve on the workers, and how many steps the ranks' buffers hold."""
    return budget_of(Reservations(placement, demand))


def budget_of(reservations: Reservations) -> Budget:
    placement, demand = reservations.placement, reservations.demand
    slots, tightest_rank = demand.fewest_slots(demand.whole + demand.summed)
    beyond_ranks = _why_beyond_ranks(demand, slots, tightest_rank)
    shortfall = reservations.shortfall()
    if not shortfall and weights.crowds_out_second_copies(placement, demand):
        shortfall = (
            "only one worker has room for the results and the jobs' documents, so nothing would have a "
            "second copy. Raise another worker's --memory-limit, or publish less."
        )
    credits = 0 if beyond_ranks else _credits(reservations)
    return Budget(
        reservations,
        credits,
        shortfall or beyond_ranks,
        not shortfall,
        reservations.fit(NOW) and not beyond_ranks,
        credits > 0 and reservations.loads.fit(reservations.tasks, reservations.loads.tasks, NOW),
        *_shared_slots(slots, demand),
        demand.summarised,
        demand.summaries_suffice,
    )


def _credits(reservations: Reservations) -> int:
    if reservations.fit(NOW):
        floating = reservations.steps_in(reservations.lendable - reservations.reserved, AFTER_LOSS)
        return min(MAX_CREDITS, RESERVED_STEPS + floating)
    # More has been lost than was planned for, so the jobs make do with what there is.
    lagged = reservations.total(lags_of(reservations.demand.claims))
    room = reservations.capacity - sum(reservations.fixed.values(), lagged)
    return min(RESERVED_STEPS, reservations.steps_in(room, NOW))


def has_time_to_copy_all(run: Run) -> bool:
    """Whether every rank could copy all its fields within `put_timeout`."""
    held_bytes = np.zeros(run.size)
    for layout in (layout for layout in run.layouts.values() if not (layout.static or layout.columns)):
        sizes = (layout.blocks.stops - layout.blocks.starts).prod(axis=1)
        held_bytes += np.bincount(layout.blocks.ranks, sizes, run.size) * np.dtype(layout.dtype).itemsize
    return bool(held_bytes.max() <= run.put_timeout_s * COPY_BYTES_PER_S)


def _why_beyond_ranks(demand: Demand, slots: int, rank: int) -> str:
    """Why the analyses are too much for the ranks, of which `rank` has the fewest slots. Empty if not."""
    run = demand.run
    if (depth := max((claim.spec.depth for claim in demand.claims), default=0)) > MAX_LAG:
        return f"it lags by {depth} steps, and the limit is {MAX_LAG}. Use a scan."
    if slots < 1:
        return (
            f"rank {rank} would copy {_mb(demand.whole[rank] + demand.summed[rank])} a step, and its "
            f"buffer_bytes is {run.buffer_bytes[rank]}. Raise that, or read less."
        )
    passed_bytes = max(demand.whole.max(), demand.passed.max())
    blocks = _most_further_blocks(run) if demand.claims else 0
    picking_s = (demand.most_parts + blocks) / PARTS_PER_S + demand.most_listed / LISTED_PER_S
    # The two are not added up, or a lower job's boxes could leave an alert no time for its pass.
    if (needed_s := passed_bytes / COPY_BYTES_PER_S) > run.put_timeout_s:
        work = f"copy {_mb(passed_bytes)}"
    elif (needed_s := picking_s) > run.put_timeout_s:
        work = f"cut out {demand.most_parts:,} boxes and pick {demand.most_listed:,} elements by lists"
        work = f"check {blocks:,} further blocks, {work}" if blocks else work
    else:
        return ""
    return (
        f"a rank would {work} a step, which may not fit in its put_timeout of "
        f"{run.put_timeout_s:g} s. Make that {ceil(round(needed_s * 1e3, 6)) / 1e3:g} s, or read less."
    )


def _most_further_blocks(run: Run) -> int:
    """The most blocks that one rank has beyond one of each array. `put` checks each, whether read or not."""
    changing = (layout for layout in run.layouts.values() if not layout.static)
    counts = (np.bincount(layout.blocks.ranks, minlength=run.size).clip(min=1) - 1 for layout in changing)
    return int(sum(counts, np.zeros(run.size, int)).max())


def _shared_slots(slots: int, demand: Demand) -> tuple[int, dict[int, int]]:
    """Keeps the lower priorities from taking the ranks' room that the higher ones would have without them.

    A rank holds `MOST_STEPS` of all kinds, so steps with elements leave half to the summaries above them.
    """
    priorities = {claim.priority for claim in demand.claims}
    bulky = {claim.priority for claim in demand.claims if claim.pipeline not in demand.summarised}
    summarised = {claim.priority for claim in demand.claims if claim.pipeline in demand.summarised}
    most = MOST_STEPS // 2 if bulky and summarised and max(summarised) > min(bulky) else MOST_STEPS
    slots, own_slots = min(most, slots), {}
    for priority in sorted(priorities)[1:]:
        own = min(most, demand.fewest_slots(demand.piece_from(priority))[0])
        if own > slots:
            own_slots[priority] = own
    return slots, own_slots


def _mb(size_bytes: float) -> str:
    return f"{size_bytes / 1e6:,.1f} MB"
