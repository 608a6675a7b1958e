"""A code may write the output of its checkpoint again as it restarts, and the ADIOS2 engine cannot tell.

The campaign's states can. They hold the run's first step already if they are from just after it, where it had
exactly the time that it has now. If there are states from just before it too, the step is simply taken again.
"""

from msgspec.structs import replace

from tailrace.protocol.control.placement import JobEntry
from tailrace.protocol.restarts.segments import new_segment
from tailrace.protocol.state import lineage
from tailrace.protocol.state.snapshots import History, usable
from tailrace.protocol.wire.documents import Run


def first_new_step(run: Run, history: History) -> int:
    """The step from which the run supersedes the campaign's earlier ones."""
    if not run.may_repeat:
        return run.first_step
    for segment in history.segments:
        if segment.run == run.id and not segment.unserved:
            return segment.first_step

    def restarted_at(step: int) -> History:
        return lineage.with_run(history, new_segment(run, step))

    def analyses_that_go_on(step: int) -> set[str]:
        restarted, names = restarted_at(step), {state.analysis for state in history.snapshots}
        return {name for name in names if any(state.is_exact_for(step) for state in usable(restarted, name))}

    before, after = analyses_that_go_on(run.first_step), analyses_that_go_on(run.first_step + 1)
    return run.first_step + (after > before and _has_had_first_step(history, run))


def _has_had_first_step(history: History, run: Run) -> bool:
    """An irregular output with which a run has stopped has the next step's number, but another time."""
    known = {(state.state_version, state.times.last) for state in history.snapshots}
    # A state that has only lags knows no time.
    known |= {moment for segment in history.segments for moment in segment.clock.times}
    return (run.first_step, run.first_time) in known


def beginning_at(job: JobEntry, step: int) -> JobEntry:
    """The job with pipelines that ask for no earlier step."""
    pipelines = [
        replace(pipeline, steps=replace(pipeline.steps, start=pipeline.steps.between(step).start))
        for pipeline in job.pipelines
    ]
    return replace(job, pipelines=pipelines)
