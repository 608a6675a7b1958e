"""A code may write the output of its checkpoint again as it restarts, and the ADIOS2 engine cannot tell.

The campaign can, since it knows the beat of the earlier runs. A run whose first output comes before the
regular one of its first step has yet to write that. If it comes after, the recipe begins with the next step.

Otherwise the states tell. If they are from just after the run's first step, and not from just before it, they
hold that step already. If there are both and no beat is known, the time of the first output shows whether
that is one that an earlier run has written between two steps.
"""

from msgspec.structs import replace

from tailrace.protocol.control.placement import JobEntry
from tailrace.protocol.state import lineage
from tailrace.protocol.state.snapshots import History, Segment, surviving, usable
from tailrace.protocol.wire.documents import Run


def first_new_step(run: Run, history: History) -> int:
    """The step from which the run supersedes the campaign's earlier ones."""
    if not run.may_repeat:
        return run.first_step
    for segment in history.segments:
        if segment.run == run.id and not segment.unserved:
            return segment.first_step

    def restarted_at(step: int) -> History:
        segment = lineage.new_segment(run, step)
        return lineage.with_run(history, segment)

    def analyses_that_go_on(step: int) -> set[str]:
        restarted, names = restarted_at(step), {state.analysis for state in history.snapshots}
        return {name for name in names if any(state.is_exact_for(step) for state in usable(restarted, name))}

    before, after = analyses_that_go_on(run.first_step), analyses_that_go_on(run.first_step + 1)
    ancestors = _ancestors(restarted_at(run.first_step + 1))
    beats = filter(None, (ancestor.clock.beat for ancestor in ancestors))
    beat = next((beat for beat in beats if beat.since_step <= run.first_step), None)
    if beat and run.first_lead is not None:
        if run.first_lead > beat.lead:
            return run.first_step
        is_past = run.first_lead < beat.lead and _has_checkpoint(run.first_step + 1, ancestors)
        return run.first_step + (is_past or after > before)
    repeats_an_extra = any(
        (run.first_step + 1, run.first_time) in segment.clock.extras or _repeats_the_stop(run, segment)
        for segment in history.segments
        if not _took_a_stop_for_regular(segment, run.first_step, history)
    )
    return run.first_step + (repeats_an_extra or after > before)


def _ancestors(history: History) -> list[Segment]:
    """Those of the latest run, the nearest first."""
    by_run = {segment.run: segment for segment in history.segments}
    return [by_run[run] for run in surviving(history.segments)][1:]


def _has_checkpoint(step: int, runs: list[Segment]) -> bool:
    """Whether one of the runs may have written a checkpoint between this step and the one before."""
    return any(
        run.clock.may_have_checkpoint(step) or any(extra.step == step for extra in run.clock.extras)
        for run in runs
    )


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
