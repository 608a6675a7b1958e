"""Which jobs the scheduler has to look at again. One that only takes in step after step is not among them.

A job's record follows from the job table, from the state of the run, and from a few *milestones* of its
pipelines, such as a start, a checkpoint or an end. So it is reviewed when one of those has changed.
"""

from collections.abc import Mapping

from tailrace.protocol.control.placement import RESUMED, Pipeline
from tailrace.protocol.control.run_state import Cursor, RunState
from tailrace.scheduler.jobs.registry import JobRegistry


class RecordChanges:
    def __init__(self, registry: JobRegistry) -> None:
        self._registry = registry
        self._of_run: tuple[object, ...] = ()
        self._cursors: Mapping[int, Cursor] | None = None
        self._milestones: dict[int, list[object]] = {}
        """By unfinished program."""

    def take(self) -> list[str]:
        """The names of the jobs that something has happened to since the last call."""
        table, run_state = self._registry.table, self._registry.admission.run_state
        names = table.take_changed()
        if (of_run := self._state_of_run()) != self._of_run:
            self._of_run, names = of_run, [*table.records, *names]
        if names or run_state.cursors is not self._cursors:
            self._cursors, known = run_state.cursors, self._milestones
            self._milestones = {
                job.id: [_milestones(pipeline, run_state) for pipeline in job.pipelines]
                for job in table.unfinished.values()
            }
            names += [table.jobs[job].name for job, now in self._milestones.items() if now != known.get(job)]
        return list(dict.fromkeys(names))

    def _state_of_run(self) -> tuple[object, ...]:
        run, admission = self._registry.run, self._registry.admission
        run_state, progress = admission.run_state, admission.progress
        clock = progress.clock if progress else None
        return (
            run and run.id,
            run_state.end,
            run_state.schedule.aborted,
            progress and (progress.present, bool(progress.ranks.putting)),
            clock if run_state.has_ended else clock and (bool(clock.times), clock.is_blank),
        )


def _milestones(pipeline: Pipeline, run_state: RunState) -> object:
    if (cursor := run_state.cursors.get(pipeline.id)) is None:
        return None
    watermark = run_state.watermark_of(pipeline)
    # A restart may go on from any step of a pipeline that drains, or that still has an earlier run's state.
    is_ending = cursor.is_draining or watermark.step >= run_state.end_of(pipeline)
    return (
        cursor.first,
        cursor.end,
        watermark.step if is_ending or watermark.state_version == RESUMED else None,
        watermark.state_version is None or min(0, watermark.state_version),
        watermark.checkpoints,
        watermark.copies,
        bool(watermark.capture_index and watermark.capture_index.events),
    )
