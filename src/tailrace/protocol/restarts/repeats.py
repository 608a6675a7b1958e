"""A code may write the output of its checkpoint again as it restarts, and the ADIOS2 engine cannot tell.

The campaign's states can. If they are from just after the run's first step, and not from just before it, they
hold that step already. The recipe then begins with the next. If there are both, the time of its first
output shows whether that is one that an earlier run has written between two steps.
"""

from msgspec.structs import replace

from tailrace.protocol.control.placement import JobEntry
from tailrace.protocol.state import lineage
from tailrace.protocol.state.snapshots import History, Segment, usable
from tailrace.protocol.wire.documents import Run


def first_new_step(run: Run, history: History) -> int:
    """The step from which the run supersedes the campaign's earlier ones."""
    if not run.may_repeat:
        return run.first_step
    for segment in history.segments:
        if segment.run == run.id and not segment.unserved:
            return segment.first_step

    def analyses_that_go_on(step: int) -> set[str]:
        segment = lineage.new_segment(run.id, step, run.layouts, run.launch, run.simulation)
        restarted, names = lineage.with_run(history, segment), {state.analysis for state in history.snapshots}
        return {name for name in names if any(state.is_exact_for(step) for state in usable(restarted, name))}

    before, after = analyses_that_go_on(run.first_step), analyses_that_go_on(run.first_step + 1)
    repeats_an_extra = any(
        (run.first_step + 1, run.first_time) in segment.clock.extras or _repeats_the_stop(run, segment)
        for segment in history.segments
        if not _took_a_stop_for_regular(segment, run.first_step, history)
    )
    return run.first_step + (repeats_an_extra or after > before)


def _repeats_the_stop(run: Run, earlier: Segment) -> bool:
    """Whether the run's first output is the irregular last one of an earlier run, where it was a step later.

    The engine marks the step before such an output as a checkpoint, but never the output itself.
    """
    stop, clock = run.first_step + 1, earlier.clock
    same_time = [moment.step for moment in clock.times if moment.time == run.first_time]
    return same_time == [stop] and clock.times[-1].step == stop and clock.checkpoints[-1:] == (stop,)


def _took_a_stop_for_regular(segment: Segment, step: int, history: History) -> bool:
    """Whether the run's output at this step only repeated the one with which another had stopped."""
    stops = {
        other.clock.times[-1]
        for other in history.segments
        if other is not segment and other.clock.times and other.clock.checkpoints[-1:] == (step,)
        if other.end == step + 1 and other.clock.times[-1] in other.clock.extras
    }
    return (
        segment.first_step == step
        and segment.end <= step + 2
        and not stops.isdisjoint(segment.clock.times[:1])
    )


def beginning_at(job: JobEntry, step: int) -> JobEntry:
    """The job with pipelines that ask for no earlier step."""
    pipelines = [
        replace(pipeline, steps=replace(pipeline.steps, start=pipeline.steps.between(step).start))
        for pipeline in job.pipelines
    ]
    return replace(job, pipelines=pipelines)
