"""Which pipelines hang, and which of those to suspend so that the others can go on."""

from collections.abc import Collection, Sequence, Set

from msgspec.structs import replace

from tailrace.protocol.control.jobs import MOST_STEPS
from tailrace.protocol.control.placement import JobEntry, Live, Pipeline
from tailrace.protocol.control.run_state import RunState


def hung(run_state: RunState, jobs: Sequence[JobEntry], stuck: Set[int]) -> set[int]:
    """The pipelines that are stuck or still suspended, and those that wait for such a one's state."""
    found = {pipeline for pipeline, cursor in run_state.cursors.items() if cursor.suspended}
    found.update(stuck, _late_pipelines(jobs))
    if not found:
        return found
    pipelines = [pipeline for job in jobs for pipeline in job.pipelines]
    if found & (waiting := held_up(run_state)):  # Replacements wait for those, and maybe for each other.
        found |= waiting & {pipeline.id for pipeline in pipelines if pipeline.past and pipeline.past.awaits}
    found |= successors(jobs, found - held_up(run_state))
    return found | {pipeline.id for pipeline in pipelines if pipeline.lender in found}


def marked(run_state: RunState, hanging: Set[int]) -> RunState:
    """The run state in which the cursors of just these pipelines say that they hang."""
    changed = {
        pipeline: replace(cursor, is_hung=not cursor.is_hung)
        for pipeline, cursor in run_state.cursors.items()
        if cursor.is_hung != (pipeline in hanging)
    }
    return replace(run_state, cursors=run_state.cursors | changed) if changed else run_state


def successors(jobs: Sequence[JobEntry], hanging: Set[int]) -> set[int]:
    """The present leg's pipelines without state whose analyses hang in an earlier leg.

    Each would hang too, and hold an executor and its steps. One with a state waits for that instead.
    """

    def analysis(job: JobEntry, pipeline: Pipeline) -> tuple[int, str, str]:
        return job.version, job.run.whole_run, pipeline.name

    own = [(job, pipeline) for job in jobs for pipeline in job.pipelines if not pipeline.left_out]
    hung = {analysis(job, pipeline) for job, pipeline in own if pipeline.draining and pipeline.id in hanging}
    present = ((job, pipeline) for job, pipeline in own if isinstance(pipeline.phase, Live))
    return {pipeline.id for job, pipeline in present if analysis(job, pipeline) in hung and not pipeline.past}


def held_up(run_state: RunState) -> set[int]:
    """The pipelines that only wait for a recorder. They go on with it, even if they count as hung."""
    return {pipeline for pipeline, cursor in run_state.cursors.items() if cursor.is_held_up}


def in_the_way(
    run_state: RunState, running: Sequence[JobEntry], hanging: Set[int], full: Collection[int]
) -> list[int]:
    """Returns the hung pipelines whose backlog is keeping steps from a pipeline that could use them.

    A `full` priority does that to itself and those below. The backlog that a time window allows does it to
    every priority, because each run state lists it, and so becomes slow to make and to read.
    """
    cursors = run_state.cursors
    priorities = {pipeline.id: job.priority for job in running for pipeline in job.pipelines}
    others = [priority for pipeline, priority in priorities.items() if pipeline not in hanging]
    return [
        pipeline
        for pipeline in hanging & priorities.keys() & cursors.keys()
        if others and not cursors[pipeline].suspended
        if (priorities[pipeline] in full and priorities[pipeline] >= min(others))
        or len(cursors[pipeline].uncommitted()) > MOST_STEPS
    ]


def outlasting_a_run(run_state: RunState, jobs: Sequence[JobEntry], running: Sequence[JobEntry]) -> list[int]:
    """A hang that was suspended, or outlasts a whole run, must pile up no more steps at the others' cost."""
    late = _late_pipelines(jobs)
    known = late.keys() | {pipeline for pipeline, cursor in run_state.cursors.items() if cursor.suspended}
    has_others = any(pipeline.id not in late for job in running for pipeline in job.pipelines)
    return [pipeline for pipeline, awaited in late.items() if has_others and awaited in known]


def _late_pipelines(jobs: Sequence[JobEntry]) -> dict[int, int]:
    """Each pipeline that waits for its state from the run before, and the one that is to make it."""
    runs = {pipeline.id: job.run for job in jobs for pipeline in job.pipelines}
    return {
        pipeline.id: pipeline.past.awaits
        for job in jobs
        for pipeline in job.pipelines
        if pipeline.past and runs.get(pipeline.past.awaits, job.run) != job.run
    }
