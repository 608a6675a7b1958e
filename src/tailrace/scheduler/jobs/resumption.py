"""Where a pipeline resumes in a new epoch, judging by the workers' reports on the sealed one."""

from collections.abc import Mapping, Set
from operator import attrgetter

from msgspec.structs import replace

from tailrace.protocol.control.jobs import FOREVER
from tailrace.protocol.control.placement import FORFEIT, Pipeline, Placement, Watermark
from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.wire.messages import Report

RETAINED_FENCES = 16

_step = attrgetter("step")


def resumed(
    pipeline: Pipeline,
    before: Placement,
    reports: Mapping[str, Report],
    run_state: RunState,
    verdicts_unknown: bool,
    silent: Set[str],
    epoch: int,
) -> Pipeline:
    """Resumes after the last record that every surviving coordinator holds, as an analyst may have seen it.

    A record that one of them lacks was never visible. Building on it would rest on a single copy.
    Without any coordinator, nobody knows what has been published. The pipeline then waits while one of them
    is merely `silent`, and otherwise forfeits its state.
    """
    run_state, cursor = run_state.seen_by(pipeline), run_state.cursors.get(pipeline.id)
    coordinators = pipeline.silent_coordinators or [
        before.members[place].id for place in pipeline.coordinators
    ]
    has_waited = pipeline.silent_coordinators and run_state.schedule.epoch == before.epoch
    left_at = min(pipeline.left_at, run_state.rerouted) if has_waited else pipeline.left_at
    pipeline = replace(pipeline, silent_coordinators=[], left_at=FOREVER)
    if pipeline.ended:
        return _fenced(pipeline, pipeline.resume, epoch)
    committed = max(pipeline.resume, cursor.watermark if cursor else Watermark(), key=_step)
    held = [
        report.watermarks.get(pipeline.id, Watermark())
        if report.placement.epoch >= pipeline.fences[-1][0]
        else Watermark()
        for coordinator in coordinators
        if (report := reports.get(coordinator))
    ]
    resume = max(committed, min(held, key=_step, default=committed), key=_step)
    if held and not verdicts_unknown:
        if run_state.schedule.epoch >= pipeline.fences[-1][0]:  # The next epoch will know of no such bound.
            pipeline = replace(pipeline, forfeited=min(pipeline.forfeited, run_state.rerouted))
        return _fenced(pipeline, resume, epoch)
    if cursor is None:
        return _fenced(pipeline, pipeline.resume, epoch)
    if not (verdicts_unknown or silent.isdisjoint(coordinators)):
        return replace(pipeline, resume=resume, silent_coordinators=coordinators, left_at=left_at)
    forfeited = max(run_state.schedule.reached + 1, run_state.schedule.after_promised)
    if not verdicts_unknown:
        forfeited = min(forfeited, max(left_at, pipeline.forfeited))
    forfeited_from = pipeline.forfeited_from if resume.step < pipeline.forfeited else resume.step
    pipeline = replace(pipeline, forfeited=forfeited, forfeited_from=forfeited_from)
    return _fenced(pipeline, replace(resume, state_version=FORFEIT), epoch)


def _fenced(pipeline: Pipeline, resume: Watermark, epoch: int) -> Pipeline:
    """Fences at one step merge, so a worker that the pipeline waits for finds its own, however late."""
    first, *later = pipeline.fences
    fences = [first, *later[:-1]] if later and later[-1][1] == resume.step else pipeline.fences
    return replace(pipeline, resume=resume, fences=[*fences, (epoch, resume.step)][-RETAINED_FENCES:])
