"""Who holds how much of the workers' memory at one moment, and whether one more step may be lent.

Each job name has an account, with the room for steps that the job has reserved. What an account holds beyond
that room is a loan. A reservation is never shared, since any job may hang while the others move on. Loans
are: jobs that borrow room for the same elements of the same step are charged once between them.
"""

from collections.abc import Collection, Iterable, Mapping, Sequence, Set
from dataclasses import dataclass, replace
from functools import cached_property
from heapq import nlargest
from typing import NamedTuple

import numpy as np

from tailrace.protocol.control.jobs import FOREVER
from tailrace.protocol.control.placement import JobEntry, Pieces, Pipeline
from tailrace.protocol.state.legs import Leg
from tailrace.scheduler.placement.demand import STEPS_BESIDE_A_HANG, Bytes, Need, Tiling, lags_of
from tailrace.scheduler.placement.loads import AFTER_LOSS, NOW, Load
from tailrace.scheduler.placement.memory_plan import Reservations

STATES = -1
"""A draining pipeline's states are booked like a step with this number."""


@dataclass(frozen=True, slots=True)
class Holder:
    """A pipeline, and the steps that it holds."""

    job: JobEntry
    pipeline: Pipeline
    lagged_steps: list[int]
    open_steps: list[int]
    """The steps that are on offer to the pipeline or that it has yet to commit, oldest first."""
    is_halted: bool
    """Whether it is suspended, drains, or waits for the state of one that drains."""
    is_hung: bool


class Holding(NamedTuple):
    """What some pipelines hold of one step."""

    run: Leg
    step: int
    load: Load
    whole: Load
    """What the step takes if all pipelines hold it."""


class Account:
    """The pipelines of one job name. Halted ones keep what they hold, and the others get the rest."""

    def __init__(self, holders: Sequence[Holder], plan: Reservations, cut_for: Mapping[int, Tiling]) -> None:
        self._plan, self._cut_for = plan, cut_for
        halted = [holder for holder in holders if holder.is_halted]
        active = {holder.pipeline.id: holder for holder in holders if not holder.is_halted}
        claims = [claim for claim in plan.demand.claims if claim.pipeline in active]
        self.room = plan.steps.get(holders[0].job.name, plan.nothing)
        kept, moving = self._holdings(halted), self._holdings(active.values())
        self.holdings = self._holdings(holders) if halted else moving
        self.halted_load = self._sum(kept)

        # The active pipelines' lags come first, and then a least window. The halted ones may fill the rest.
        window, lag_room = plan.demand.window_of(claims), plan.total(lags_of(claims))
        least_window = min(window.steps, STEPS_BESIDE_A_HANG) * plan.price(active)
        left = self.room - lag_room - self.halted_load
        window_room = np.clip(left, least_window, plan.total([window]))
        # Only the newest steps are in that room, or a small pipeline could fill it and then hang. What a step
        # takes beyond its present price is a loan too.
        in_window = np.minimum(window_room, self._newest(active, window.steps))
        under_way = self._holdings(replace(holder, lagged_steps=[]) for holder in active.values())
        in_lags = np.minimum(lag_room, self._sum(moving) - self._sum(under_way))
        self.active_loans = beyond(moving, in_window + in_lags)
        self.halted_loans = beyond(kept, np.maximum(0, self.room - lag_room - least_window))
        is_provided_for = len(halted) == 1 and len({holder.job.id for holder in holders}) == 1
        self.is_short = not is_provided_for and bool(kept) and not plan.loads.fit(least_window, left)
        """Whether the least window needs more than is reserved, which is enough for one hung analysis."""

    def _newest(self, holders: Mapping[int, Holder], count: int) -> Load:
        """The present price of these pipelines' newest steps."""
        steps = nlargest(count, {step for holder in holders.values() for step in holder.open_steps})
        return self._plan.total(
            Need(1, [pipeline for pipeline, holder in holders.items() if step in holder.open_steps])
            for step in steps
        )

    def _sum(self, holdings: Iterable[Holding]) -> Load:
        return sum((holding.load for holding in holdings), self._plan.nothing)

    def _holdings(self, holders: Iterable[Holder]) -> list[Holding]:
        """What these pipelines hold together, oldest step first."""
        by_step: dict[tuple[Leg, int], list[Pipeline]] = {}
        for holder in holders:
            for step in holder.lagged_steps + holder.open_steps:
                by_step.setdefault((holder.job.run, step), []).append(holder.pipeline)
        holdings, prices = [], {}
        for (run, step), pipelines in sorted(by_step.items()):
            # Most steps are alike, and a price takes a pass over all ranks.
            kind = step == STATES, self._cut_for.get(step), *(pipeline.id for pipeline in pipelines)
            if kind not in prices:
                prices[kind] = self._price(step, pipelines)
            holdings.append(Holding(run, step, *prices[kind]))
        return holdings

    def _price(self, step: int, pipelines: Sequence[Pipeline]) -> tuple[Load, Load]:
        plan, of_ranks = self._plan, self._plan.loads.of_ranks
        if not (backlogs := [pipeline.draining.backlog for pipeline in pipelines if pipeline.draining]):
            ids, demand = {pipeline.id for pipeline in pipelines}, self._cut_for.get(step, plan.demand)
            demand = demand if ids <= demand.pipelines else plan.demand
            return plan.price(ids, demand), plan.price(demand.pipelines, demand)
        whole = by_rank(backlogs[0].run_pieces)
        if step == STATES:  # No two pipelines share those.
            states = np.full(len(whole), sum(backlog.state_bytes for backlog in backlogs) / len(whole))
            return of_ranks(states), plan.nothing + FOREVER
        apart = sum(by_rank(backlog.pieces) for backlog in backlogs)
        return of_ranks(np.minimum(apart, by_rank(backlogs[0].job_pieces))), of_ranks(whole)


class Books:
    def __init__(
        self, holders: Iterable[Holder], plan: Reservations, cut_for: Mapping[int, Tiling], waiting: Set[int]
    ) -> None:
        """`cut_for` has the steps that ranks cut for other jobs than these. `waiting` is as in `Ledger`."""
        self._plan, self._cut_for, self._waiting = plan, cut_for, waiting
        self.holders = {holder.pipeline.id: holder for holder in holders if holder.job.id not in waiting}
        self._known: dict[str, Account] = {}
        """The accounts that have been worked out since their pipelines last got a step."""

    @cached_property
    def crowded_out(self) -> Set[int]:
        """The healthy pipelines whose own job's hung analyses hold their room. Their equals need not wait.

        A job that merely drains will have its room back soon, so its equals skip the same steps as it does.
        """
        with_hung = {holder.job.name for holder in self.holders.values() if holder.is_hung}
        return {pipeline for pipeline in self._short if self.holders[pipeline].job.name in with_hung}

    @cached_property
    def _short(self) -> Set[int]:
        """The pipelines whose own job's halted ones hold their room."""
        with_halted = {holder.job.name for holder in self.holders.values() if holder.is_halted}
        short = {name for name in with_halted if self.account(name).is_short}
        if not short or self.is_balanced():
            return frozenset()
        return {pipeline for pipeline, holder in self.holders.items() if holder.job.name in short}

    def lend(self, step: int, pipelines: Collection[int], extra_steps: int = 0) -> bool:
        """Books a step for these pipelines of one priority, if there is room for all of them.

        There must be room for `extra_steps` more like it too, unless the pipelines have no step to work on.
        """
        if not self.holders.keys() >= {*pipelines} or any(map(self._is_full_stream, pipelines)):
            return False
        has_work = any(self.holders[pipeline].open_steps for pipeline in pipelines)
        trial = self._with([step, *range(FOREVER - extra_steps * has_work, FOREVER)], pipelines)
        if not (trial._is_ample() or trial._allows(pipelines, self)):
            return False
        booked = self._with([step], pipelines) if extra_steps else trial
        self.holders, self._known = booked.holders, booked._known
        return True

    def account(self, name: str) -> Account:
        if name not in self._known:
            own = [holder for holder in self.holders.values() if holder.job.name == name]
            self._known[name] = Account(own, self._plan, self._cut_for)
        return self._known[name]

    def accounts(self) -> dict[str, Account]:
        return {holder.job.name: self.account(holder.job.name) for holder in self.holders.values()}

    def is_balanced(self) -> bool:
        """Whether the reservations and the loans fit together, but for the jobs that wait for theirs."""
        return self._plan.loads.fit(self.reserved() + self._loans(), self._plan.capacity)

    def reserved(self) -> Load:
        """What the jobs have reserved, but for those that are waiting or are being replaced."""
        plan = self._plan
        idle = {claim.job_name for claim in plan.demand.claims}
        idle -= {claim.job_name for claim in plan.demand.claims if claim.job not in self._waiting}
        fixed = self._fixed(but={holder.job.replaces for holder in self.holders.values()})
        return sum((room for name, room in plan.steps.items() if name not in idle), fixed)

    def together(self, holdings: Iterable[Holding]) -> Load:
        """The sum of several accounts' holdings, in which no step counts for more than the whole of it."""
        by_step: dict[tuple[Leg, int], Load] = {}
        for run, step, load, whole in holdings:
            known = by_step.get((run, step))
            by_step[run, step] = load if known is None else np.maximum(known, np.minimum(whole, known + load))
        return sum(by_step.values(), self._plan.nothing)

    def _is_full_stream(self, pipeline: int) -> bool:
        """A stream gets no loan, since its reader could keep that from a new job for any time."""
        return len(self.holders[pipeline].open_steps) >= self._plan.demand.stream_windows.get(
            pipeline, FOREVER
        )

    def _fixed(self, but: Set[int | None] = frozenset()) -> Load:
        fixed = (
            load for job, load in self._plan.fixed.items() if job not in self._waiting and job not in but
        )
        return sum(fixed, self._plan.nothing)

    def _loans(self) -> Load:
        accounts = self.accounts().values()
        return self.together(
            loan for account in accounts for loan in account.active_loans + account.halted_loans
        )

    def _with(self, steps: list[int], pipelines: Collection[int]) -> "Books":
        """The books as they would be if these pipelines got these steps."""
        books = Books(self.holders.values(), self._plan, self._cut_for, self._waiting)
        books._known, books._halted_load = dict(self._known), self._halted_load
        for holder in map(self.holders.__getitem__, pipelines):
            books.holders[holder.pipeline.id] = replace(
                holder, open_steps=sorted({*holder.open_steps, *steps})
            )
            books._known.pop(holder.job.name, None)
        return books

    def _is_ample(self) -> bool:
        """A quick answer for the usual case: the floating memory alone would hold every step twice.

        What halted pipelines hold counts three times, which is the most that `_allows` makes of it.
        """
        plan, halted_load = self._plan, self._halted_load
        present = (holder for holder in self.holders.values() if not holder.pipeline.draining)
        steps = {step for holder in present for step in holder.lagged_steps + holder.open_steps}
        free = plan.lendable - plan.reserved - 3 * halted_load
        if ((free < 0) & (halted_load > 0)).any():
            return False
        # A step that ranks have cut for earlier jobs may take more than a new one.
        prices = [plan.price(tiling.pipelines, tiling) for tiling in {plan.demand, *self._cut_for.values()}]
        fitting = free // np.maximum(1, np.max(prices, axis=0))
        return 2 * len(steps) <= max(0, int(fitting[AFTER_LOSS, plan.loads.working].min()))

    @cached_property
    def _halted_load(self) -> Load:
        """What the halted pipelines held as the round began."""
        names = {holder.job.name for holder in self.holders.values() if holder.is_halted}
        return sum((self.account(name).halted_load for name in names), self._plan.nothing)

    def _allows(self, pipelines: Collection[int], before: "Books") -> bool:
        """Whether these pipelines may have what the books now give them."""
        plan = self._plan
        takers = [self.holders[pipeline] for pipeline in pipelines if pipeline not in plan.demand.summarised]
        if not takers:
            return True
        step = plan.price(pipelines)
        # This fails only once more has been lost than the reservations provide for.
        held = self.together(holding for account in self.accounts().values() for holding in account.holdings)
        if ((self._fixed() + held > plan.capacity) & (step > 0))[NOW].any():
            return False
        borrowed = self._borrowed_by(takers, before._short)
        # A loan cannot be called in, so each further step must leave as much free as is borrowed already.
        # That is for new jobs to reserve, or for a higher priority to borrow if there is one.
        bulky = (holder for n, holder in self.holders.items() if n not in plan.demand.summarised)
        is_lower = any(
            holder.job.priority > takers[0].job.priority and not holder.is_halted for holder in bulky
        )
        taken = plan.reserved + self._loans()
        is_over = taken > plan.lendable
        is_over |= taken + borrowed - step > (plan.lendable if is_lower else plan.capacity)
        return not (is_over & (borrowed > before._borrowed_by(takers, before._short)))[AFTER_LOSS].any()

    def _borrowed_by(self, takers: Sequence[Holder], short: Set[int]) -> Load:
        loans: list[Holding] = []
        for name, is_halted in {(holder.job.name, holder.is_halted) for holder in takers}:
            loans += self.account(name).halted_loans if is_halted else self.account(name).active_loans
        for name in {holder.job.name for holder in takers if holder.pipeline.id in short}:
            loans += beyond(self.account(name).holdings, self.account(name).room)
        return self.together(loans)


def beyond(holdings: Iterable[Holding], room: Load) -> list[Holding]:
    """The parts of these holdings that are left over once the oldest have filled the room."""
    left_over = []
    for holding in holdings:
        inside = np.minimum(room, holding.load)
        if (rest := holding.load - inside).any():
            left_over.append(holding._replace(load=rest))
        room = room - inside
    return left_over


def by_rank(pieces: Pieces) -> Bytes:
    sizes, counts = zip(*pieces, strict=True)
    return np.repeat(np.array(sizes, np.float64), counts)


def as_pieces(sizes: Bytes) -> Pieces:
    starts = np.flatnonzero(np.diff(sizes, prepend=-1))
    counts = np.diff(starts, append=len(sizes))
    return tuple(zip(sizes[starts].astype(int).tolist(), counts.tolist(), strict=True))
