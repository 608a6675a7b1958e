"""The ledger of the workers' memory during one run.

A job's reservation (`placement/memory_plan.py`) is never lent. The rest floats, and is lent step by step
(`books.py`). A new job whose reservation is still out on loan waits until that is paid back, and nothing more
of it is lent meanwhile. What pipelines hold is read from the run state, so a successor has the same books.
"""

from collections.abc import Collection, Iterable, Sequence, Set
from dataclasses import replace

import numpy as np

from tailrace.protocol.control.placement import EarlierCut, JobEntry, Pieces
from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.state.legs import Leg
from tailrace.scheduler.flow.books import STATES, Books, Holder, as_pieces, by_rank
from tailrace.scheduler.placement.demand import Bytes, Demand, Tiling
from tailrace.scheduler.placement.memory_plan import Reservations


class Ledger:
    def __init__(self) -> None:
        self.waiting: set[int] = set()
        """The jobs whose reservations are not free yet. They get no step, and no static array."""
        self._plan: Reservations | None = None
        self._jobs: dict[int, JobEntry] = {}
        self._cut_for: dict[int, Tiling] = {}
        """By step: how ranks cut it into tiles, where that was for earlier jobs."""

    def inherit(self, draining: Iterable[JobEntry]) -> None:
        """Notes the jobs of earlier runs, whose `backlog` counts before this run has a plan."""
        self._jobs = {job.id: job for job in draining}

    def earlier_cuts(self) -> list[EarlierCut]:
        """For the placement. It leaves out those that the present jobs' tiles would price alike."""
        if self._plan is None:
            return []
        cuts, present = [], self._plan.demand
        for earlier in dict.fromkeys(self._cut_for.values()):
            left = earlier.pipelines & present.pipelines
            then, now = (
                {readers: as_pieces(sizes) for readers, sizes in tiling.seen_by(left).items()}
                for tiling in (earlier, present)
            )
            if then != now:
                steps = sorted(step for step, tiling in self._cut_for.items() if tiling is earlier)
                cuts.append(EarlierCut(steps, list(then.items())))
        return cuts

    def recall(self, cuts: Iterable[EarlierCut], ranks: int) -> None:
        """Notes how steps were cut under an earlier scheduler."""
        for steps, tiles in cuts:
            sizes = {readers: by_rank(pieces) for readers, pieces in tiles}
            self._cut_for |= dict.fromkeys(steps, Tiling(frozenset[int]().union(*sizes), sizes, ranks))

    def adopt(
        self, plan: Reservations, jobs: Sequence[JobEntry], newcomers: Set[int], run_state: RunState
    ) -> None:
        """Takes a new plan for these running jobs. The `newcomers` need room that they never had."""
        if self._plan:
            self.forget_old_cuts(run_state)  # The new plan may lack the job that a step was cut again for.
            holders: dict[int, list[int]] = {}
            for pipeline in self._plan.demand.pipelines:
                for step in run_state.steps_of(pipeline):
                    holders.setdefault(step, []).append(pipeline)
            self._cut_for = {
                step: old
                for step, pipelines in holders.items()
                for old in [self._demand_of(step, pipelines)]
                if not (isinstance(old, Demand) and old.pipelines == plan.demand.pipelines)
                # A rank keeps the sums that it has voted for, but may have no room to make further ones.
                if step in run_state.schedule.leased or not plan.demand.sends_more(old, pipelines)
            }
        self.waiting = {job for job in newcomers if job in self.waiting or job not in self._jobs}
        self._plan, self._jobs = plan, {job.id: job for job in jobs}
        self.settle(run_state)

    def settle(self, run_state: RunState, hung: Set[int] = frozenset()) -> None:
        """Gives the waiting jobs their reservations as far as those are free, the highest priority first."""
        self.forget_old_cuts(run_state)
        for job in sorted(
            self.waiting, key=lambda job: (-self._jobs[job].priority, self._jobs[job].revision)
        ):
            if self._books(self._holders(run_state, hung), self.waiting - {job}).is_balanced():
                self.waiting.remove(job)

    def books(self, run_state: RunState, hung: Set[int] = frozenset()) -> Books:
        """The books for one round of offers. A hung pipeline is offered steps until it is suspended."""
        holders = [
            replace(holder, is_hung=True) if holder.pipeline.id in hung else holder
            for holder in self._holders(run_state)
        ]
        return self._books(holders, self.waiting)

    def blockers(self, job: int, run_state: RunState, hung: Set[int]) -> list[str] | None:
        """None if a waiting job will get its reservation. Else the jobs whose hung analyses prevent it."""
        holders = [
            holder if holder.pipeline.id in hung else replace(holder, lagged_steps=[], open_steps=[])
            for holder in self._holders(run_state, hung)
        ]
        books = self._books(holders, self.waiting - {job})
        if books.is_balanced():
            return None
        return [
            name for name, account in books.accounts().items() if books.together(account.halted_loans).any()
        ]

    def backlog(self, run_state: RunState) -> list[Bytes]:
        """One copy of all the steps that are held, by rank of each run."""
        by_step: dict[tuple[Leg, int], list[Holder]] = {}
        for holder in self._holders(run_state):
            for step in {*holder.lagged_steps, *holder.open_steps} - {STATES}:
                by_step.setdefault((holder.job.run, step), []).append(holder)
        by_run: dict[Leg, Bytes] = {}
        for (run, step), holders in by_step.items():
            if backlogs := [
                holder.pipeline.draining.backlog for holder in holders if holder.pipeline.draining
            ]:
                apart = sum(by_rank(backlog.pieces) for backlog in backlogs)
                sizes = np.minimum(apart, by_rank(backlogs[0].run_pieces))
            else:
                pipelines = [holder.pipeline.id for holder in holders]
                sizes = self._demand_of(step, pipelines).pinned_by(pipelines)
            by_run[run] = by_run.get(run, 0) + sizes
        return list(by_run.values())

    def pieces_of(self, pipelines: Collection[int], run_state: RunState) -> Pieces:
        """The most that any step of these pipelines takes. They note it as they begin to drain."""
        steps = {step for pipeline in pipelines for step in run_state.steps_of(pipeline)}
        demands = {self._demand_of(step, pipelines) for step in steps or [0]}
        demands |= {self._cut_for[step] for step in steps & self._cut_for.keys()}
        return as_pieces(np.max([demand.pinned_by(pipelines) for demand in demands], axis=0))

    def forget_old_cuts(self, run_state: RunState) -> None:
        """It has to see each new offer, since an invitation that is agreed to may leave no trace."""
        self._cut_for = {
            step: old
            for step, old in self._cut_for.items()
            if not (run_state.schedule.is_expired(step) or self._is_cut_again(step, run_state))
        }

    def _is_cut_again(self, step: int, run_state: RunState) -> bool:
        """Whether ranks may have cut the step for a later pipeline too. Those tiles outlast its lease.

        A rank that has voted yes has done so even if the offer is declined, or the job starts after it.
        """
        later = self._plan.demand.pipelines - self._cut_for[step].pipelines if self._plan else set()
        is_held = any(step in run_state.steps_of(pipeline) for pipeline in later)
        return is_held or not later.isdisjoint(run_state.schedule.declined.get(step, ()))

    def _demand_of(self, step: int, pipelines: Collection[int]) -> Tiling:
        """The demand that prices a step for these pipelines. One that they joined later is cut again."""
        assert self._plan
        earlier = self._cut_for.get(step)
        return earlier if earlier and earlier.pipelines.issuperset(pipelines) else self._plan.demand

    def _books(self, holders: Sequence[Holder], waiting: Set[int]) -> Books:
        assert self._plan
        return Books(holders, self._plan, self._cut_for, waiting)

    def _holders(self, run_state: RunState, hung: Set[int] = frozenset()) -> list[Holder]:
        holders = []
        for job in self._jobs.values():
            for pipeline in job.pipelines:
                cursor, end = run_state.cursors.get(pipeline.id), run_state.end_of(pipeline)
                held = cursor.leased if cursor and cursor.is_draining else run_state.steps_of(pipeline.id)
                # Steps that were promised beyond the pipeline's end never come.
                steps = sorted(step for step in held if step < end)
                committed = cursor.watermark.step if cursor else 0
                lagged = [STATES] * bool(pipeline.draining) + [step for step in steps if step < committed]
                awaited = run_state.cursors.get(pipeline.past.awaits) if pipeline.past else None
                is_hung = bool(cursor and cursor.suspended) or pipeline.id in hung
                is_halted = is_hung or bool(pipeline.draining or (awaited and awaited.is_draining))
                open_steps = [step for step in steps if step >= committed]
                holders.append(Holder(job, pipeline, lagged, open_steps, is_halted, is_hung))
        return holders
