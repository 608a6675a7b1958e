"""How far the present run and a job's analyses have come, as the root of the relay tree tells it.

A recorder needs this beside the results, to know when there are new states to save.
"""

from collections.abc import Iterable
from typing import NamedTuple

from tailrace.protocol.control.endings import NO_REASON, EndReason
from tailrace.protocol.control.placement import JobEntry, Pipeline, Placement, Watermark
from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.state.legs import NO_LEG, Leg
from tailrace.protocol.wire.messages import WorkerStats


class Headway(NamedTuple):
    """How far one pipeline has come."""

    first: int | None
    """Its first step, or None if it has yet to start."""
    end: int
    """The step at which its results end, as far as that is known."""
    watermark: Watermark
    is_suspended: bool
    has_open_steps: bool
    """Whether it holds steps, or is offered some, that it has yet to commit."""


def is_loading(placement: Placement, root: WorkerStats, program: JobEntry) -> bool:
    """Whether the program is to serve the present run, but has yet to start."""
    assert root.run_state
    is_fed = any(job.id == program.id for job in placement.fed())
    return is_fed and not (root.run_state.has_started(program) or root.run_state.has_ended)


class RunProgress:
    def __init__(self) -> None:
        self.run = NO_LEG
        """The present run or leg."""
        self.checkpoint: int | None = None
        """The run's latest checkpoint that every followed state has passed."""
        self._run_state = RunState()
        self._awaited: set[int] = set()
        """The run's later checkpoints."""
        self._aborted: dict[str, EndReason] = {}
        """The reason of each whole run that was seen to end without being closed."""

    def see(self, placement: Placement, root: WorkerStats | None, programs: Iterable[JobEntry]) -> None:
        """Takes the root's answer to a probe, if it gave one. `programs` are those of the followed jobs."""
        if placement.run != self.run:
            self.run, self._run_state, self.checkpoint, self._awaited = placement.run, RunState(), None, set()
        if root and root.run_state and root.version == placement.version:
            self._run_state = root.run_state
            present = (program for program in programs if program.run.is_same_run(self.run))
            self._pass_checkpoints(root.checkpoint, [own for program in present for own in program.pipelines])
            if reason := root.run_state.schedule.aborted:
                self._aborted[self.run.whole_run] = reason

    @property
    def accepted(self) -> int:
        """How many steps of the present run or leg were admitted."""
        return self._run_state.accepted

    @property
    def is_retiring(self) -> bool:
        """Whether the cluster offers no further step, since all its workers are leaving."""
        return self._run_state.is_retiring

    @property
    def may_offer_steps(self) -> bool:
        """Whether a run is open, and the cluster has a worker that stays."""
        return bool(self.run) and self._run_state.is_open and not self.is_retiring

    def has_ended(self, run: Leg) -> bool:
        """It answers for the whole run that a leg belongs to."""
        return not run.is_same_run(self.run) or self._run_state.has_ended

    def why_aborted(self, run: Leg) -> EndReason:
        return self._aborted.get(run.whole_run, NO_REASON)

    def of(self, pipeline: Pipeline) -> Headway:
        run_state = self._run_state
        watermark, end = run_state.watermark_of(pipeline), run_state.end_of(pipeline)
        cursor = run_state.cursors.get(pipeline.id)
        held = run_state.steps_of(pipeline.id) if watermark.step < end else ()
        has_open_steps = any(watermark.step <= step < end for step in held)
        is_suspended = cursor is not None and cursor.suspended
        return Headway(run_state.first_of(pipeline), end, watermark, is_suspended, has_open_steps)

    def _pass_checkpoints(self, latest: int | None, pipelines: list[Pipeline]) -> None:
        run_state = self._run_state
        cursors = [run_state.cursors[own.id] for own in pipelines if own.past and own.id in run_state.cursors]
        open_steps = [step for cursor in cursors if not cursor.suspended for step in cursor.uncommitted()]
        settled = min([run_state.schedule.decided, *open_steps])
        # The root knows only the latest, and several may have come since the last look.
        known = {mark.step - 1 for cursor in cursors for mark in cursor.watermark.checkpoints}
        known |= set() if latest is None else {latest}
        self._awaited |= {step for step in known if self.checkpoint is None or step > self.checkpoint}
        if passed := {step for step in self._awaited if step < settled}:
            self.checkpoint, self._awaited = max(passed), self._awaited - passed
