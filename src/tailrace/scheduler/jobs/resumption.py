"""Where a pipeline resumes in a new epoch, judging by the workers' reports on the sealed one."""

from collections.abc import Mapping
from operator import attrgetter

from msgspec.structs import replace

from tailrace.protocol.control.placement import FORFEIT, Pipeline, Placement, Watermark
from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.wire.messages import Report

_step = attrgetter("step")


def resumed(
    pipeline: Pipeline,
    before: Placement,
    reports: Mapping[str, Report],
    run_state: RunState,
    verdicts_unknown: bool,
) -> Pipeline:
    """Resumes after the last record that every surviving coordinator holds, as an analyst may have seen it.

    A record that one of them lacks was never visible. Building on it would rest on a single copy.
    Without any coordinator the state is forfeited.
    """
    run_state, cursor = run_state.seen_by(pipeline), run_state.cursors.get(pipeline.id)
    if pipeline.ended:
        return pipeline
    committed = max(pipeline.resume, cursor.watermark if cursor else Watermark(), key=_step)
    held = [
        report.watermarks.get(pipeline.id, Watermark())
        if report.placement.epoch == before.epoch
        else Watermark()
        for coordinator in pipeline.coordinators
        if (report := reports.get(before.members[coordinator].id))
    ]
    resume = max(committed, min(held, key=_step, default=committed), key=_step)
    if held and not verdicts_unknown:
        return replace(pipeline, resume=resume)
    if cursor is None:
        return pipeline
    forfeited = max(run_state.schedule.reached + 1, run_state.schedule.after_promised)
    return replace(pipeline, resume=replace(resume, state_version=FORFEIT), forfeited=forfeited)
