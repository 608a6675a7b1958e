"""Steps that are admitted only provisionally, until their particles have found room.

A pipeline *depends* on the readers of particles that have its own priority or a higher one. Each step that it
leases is at first provisional, and it does not begin that step. The lease becomes firm once those readers'
particles have room on the workers. If some never will, the lease is withdrawn, and the step is skipped as
any other is: for the whole priority, and for those below it. Nobody depends on a suspended pipeline.

Ranks accept a step only once it is firm for some pipeline. If it is withdrawn from all, they call it skipped.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from tailrace.protocol.control.placement import JobEntry
from tailrace.protocol.control.room_votes import RoomVotes
from tailrace.protocol.control.run_state import RunState, Skip
from tailrace.scheduler.flow import skips


class Settled(NamedTuple):
    run_state: RunState
    withdrawn: set[int]
    """The steps that no pipeline gets after all."""


class Dependencies:
    def __init__(self, jobs: Sequence[JobEntry] = (), readers: Mapping[int, int] = {}) -> None:
        """`readers` has the priority of each pipeline that reads particles."""
        self._priorities = {pipeline.id: job.priority for job in jobs for pipeline in job.pipelines}
        self._readers = readers
        self._dependent = {
            pipeline.id
            for job in jobs
            if readers and not job.is_over and job.priority <= max(readers.values())
            for pipeline in job.pipelines
            if not pipeline.draining
        }

    def firm_too_early(self, run_state: RunState) -> dict[int, set[int]]:
        """By pipeline: the coming steps that it was promised before it came to depend on a reader.

        Its executors have begun those, so only a new epoch can make them provisional.
        """
        return {
            pipeline: steps
            for pipeline in self._dependent & run_state.cursors.keys()
            for cursor in [run_state.cursors[pipeline]]
            if (steps := {step for step in cursor.firm if step >= run_state.schedule.reached})
        }

    def at_new_epoch(self, run_state: RunState) -> RunState:
        return self._listed(_with_provisional(run_state, self.firm_too_early(run_state)))

    def follow(self, before: RunState, run_state: RunState) -> RunState:
        """Makes the leases provisional that are new since `before`."""
        if not self._dependent:
            return run_state
        new = {
            pipeline: set(run_state.cursors[pipeline].leased).difference(old.leased if old else ())
            for pipeline in self._dependent & run_state.cursors.keys()
            for old in [before.cursors.get(pipeline)]
        }
        return self._listed(_with_provisional(run_state, new))

    def settle(self, run_state: RunState, votes: RoomVotes) -> Settled:
        """Makes firm or withdraws the leases of the steps that every rank has put."""
        known_before = min(votes.measured_before, run_state.schedule.decided)
        cursors, latest_skip = dict(run_state.cursors), run_state.latest_skip
        open_leases = {
            (step, pipeline)
            for pipeline, cursor in cursors.items()
            for step in cursor.provisional
            if step < known_before
        }
        deciding = {(step, pipeline) for step, pipeline in open_leases if pipeline in self._readers}
        refusals = [refusal for refusal in votes.refusals if refusal[:2] in deciding]
        waiting = votes.waiting & deciding

        def depends(pipeline: int, reader: int, was_suspended: bool = False) -> bool:
            is_apart = was_suspended or run_state.cursors[reader].suspended
            return pipeline == reader or (
                not is_apart and self._priorities.get(pipeline, 0) <= self._readers[reader]
            )

        firm, withdrawn = set[int](), set[int]()
        for step, pipeline in sorted(open_leases):
            cursor = cursors[pipeline]
            reasons = (
                refusal.reason
                for refusal in refusals
                if refusal.step == step and depends(pipeline, refusal.pipeline, refusal.was_suspended)
            )
            if reason := next(reasons, ""):
                skip = Skip(step, step + 1, reason)
                leased = [other for other in cursor.leased if other != step]
                cursor = replace(cursor, leased=leased, skips=skips.with_skip(cursor.skips, skip))
                latest_skip = latest_skip if latest_skip and latest_skip.stop > skip.stop else skip
                withdrawn.add(step)
            elif any(other == step and depends(pipeline, reader) for other, reader in waiting):
                continue
            else:
                firm.add(step)
            provisional = [other for other in cursor.provisional if other != step]
            cursors[pipeline] = replace(cursor, provisional=provisional)

        schedule = run_state.schedule
        still_open = [step for step in schedule.provisional if step not in firm]
        schedule = replace(schedule, provisional=still_open)
        run_state = self._listed(
            replace(run_state, schedule=schedule, cursors=cursors, latest_skip=latest_skip)
        )
        return Settled(run_state, withdrawn.intersection(still_open) - {*run_state.schedule.provisional})

    def _listed(self, run_state: RunState) -> RunState:
        """Brings `Schedule.provisional` up to date. A step that ranks have reached can only leave it."""
        schedule = run_state.schedule
        if not (self._dependent or schedule.provisional):
            return run_state
        cursors = [cursor for cursor in run_state.cursors.values() if not cursor.is_draining]
        steps = {offer.step for offer in schedule.offers if not self._dependent.isdisjoint(offer.readers)}
        steps = steps.union(*(cursor.provisional for cursor in cursors))
        steps = steps.difference(*(cursor.firm for cursor in cursors))
        listed = sorted(step for step in steps if step >= schedule.reached or step in schedule.provisional)
        return replace(run_state, schedule=replace(schedule, provisional=listed))


def _with_provisional(run_state: RunState, steps: Mapping[int, set[int]]) -> RunState:
    """Adds these steps, by pipeline. Those that have gone to a job's replacement are dropped."""
    changed = {}
    for pipeline, new in steps.items():
        cursor = run_state.cursors[pipeline]
        own = (step for step in new.union(cursor.provisional) if step < cursor.end or step in cursor.leased)
        changed[pipeline] = replace(cursor, provisional=sorted(own))
    return replace(run_state, cursors=run_state.cursors | changed)
