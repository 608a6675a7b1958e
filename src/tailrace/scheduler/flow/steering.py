"""How steering values enter the run state, which takes them to rank 0 and outlives the scheduler."""

from collections.abc import Mapping

from msgspec.structs import replace

from tailrace.protocol.arrays.declaration import MOST_NAME_BYTES
from tailrace.protocol.control.progress_report import ProgressReport
from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.control.steering import Numbers
from tailrace.protocol.wire.messages import Steer

NO_RUN = "no simulation is running, and a value belongs to one run"


def why_refused(request: Steer, run_state: RunState) -> str:
    if not run_state.is_open:
        return NO_RUN
    if not (request.numbers.is_valid and 0 < len(request.name) <= MOST_NAME_BYTES):
        return "the request has no name, or no number or small array"
    return ""


def with_values(run_state: RunState, values: Mapping[str, Numbers]) -> RunState:
    return replace(
        run_state, schedule=replace(run_state.schedule, steering={**run_state.schedule.steering, **values})
    )


def take_settings(run_state: RunState, progress: ProgressReport) -> RunState:
    """Takes in the settings that lie beyond their pipelines' watermarks.

    The same progress report then moves those watermarks on. So each setting counts once, and an old one never
    replaces a later value that was given by hand. Nor does it replace the value of a later step, which
    another job may have given while this one was behind.
    """
    fresh = sorted(
        (setting.step, pipeline, setting)
        for pipeline, setting in progress.pipelines.settings.items()
        if pipeline in run_state.cursors and setting.step >= run_state.cursors[pipeline].watermark.step
    )
    for step, _, setting in fresh:
        if step >= run_state.steered_at.get(setting.name, step):
            run_state = replace(run_state, steered_at=run_state.steered_at | {setting.name: step})
            run_state = with_values(run_state, {setting.name: setting.numbers})
    return run_state
