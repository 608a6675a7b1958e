"""What a job's first copies of the analyst's functions follow. See `state.fresh_copies`."""

from collections.abc import Sequence

from msgspec.structs import replace

from tailrace.protocol.control.placement import Pipeline, Placement
from tailrace.protocol.state import fresh_copies
from tailrace.protocol.state.fresh_copies import Copies
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state.snapshots import Segment, surviving_in


def judged(placement: Placement, pipeline: Pipeline, first_step: int, fresh: Copies) -> Copies:
    """The pipeline's first known copies, as the campaign's history shows them. It began at `first_step`."""
    if pipeline.forfeited > first_step:  # Lost coordinators may have known of earlier ones.
        return fresh_copies.in_doubt(fresh)
    job = placement.job_with(pipeline)
    found = placement.record_with(job.version)
    segments = found[0].history(found[1]).segments if found else []
    return in_history(segments, job.run, pipeline, first_step, fresh, job.replaces is not None)


def in_history(
    segments: Sequence[Segment],
    run: Leg,
    pipeline: Pipeline,
    first_step: int,
    fresh: Copies,
    is_replacement: bool = False,
) -> Copies:
    """It goes by the nearest account among the run and its ancestors."""
    by_run = {segment.run: segment for segment in segments}
    if run not in by_run:
        return fresh_copies.in_doubt(fresh) if is_replacement else fresh
    steps = replace(pipeline.steps, start=pipeline.first_asked)
    # No copy has had the steps of this run that came before a job which merely joined it.
    start = first_step if is_replacement else by_run[run].first_step
    for ancestor in surviving_in(segments, run):
        for analysis, end, earlier in by_run[ancestor].watched:
            is_own = ancestor == run and earlier.first_step >= first_step
            if analysis in pipeline.analyses and not is_own:
                unseen = steps.between(end, first_step if ancestor == run else start)
                return fresh_copies.following(earlier, fresh, are_all_steps_known=not unseen)
    return fresh_copies.in_doubt(fresh) if steps.between(0, start) else fresh
