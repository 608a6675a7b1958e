"""How steering values enter the run state, which takes them to rank 0 and outlives the scheduler."""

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


def with_value(run_state: RunState, name: str, numbers: Numbers, is_engine: bool) -> RunState:
    """The ADIOS2 engine acts on the first true value, so in its runs no later one replaces that."""
    values = run_state.schedule.steering
    if is_engine and name in values and values[name].is_true:
        return run_state
    return replace(run_state, schedule=replace(run_state.schedule, steering=values | {name: numbers}))


def take_settings(run_state: RunState, progress: ProgressReport, is_engine: bool = False) -> RunState:
    """Takes in the settings that lie beyond their pipelines' watermarks.

    The same progress report then moves those watermarks on. So each setting counts once, and an old one never
    replaces a later value that was given by hand. Nor does it replace the value of a later step, which
    another job may have given while this one was behind. Only a true value for the ADIOS2 engine does.
    """
    fresh = sorted(
        (setting.step, pipeline, setting)
        for pipeline, setting in progress.pipelines.settings.items()
        if pipeline in run_state.cursors and setting.step >= run_state.cursors[pipeline].watermark.step
    )
    for step, _, setting in fresh:
        if step >= run_state.steered_at.get(setting.name, step) or (is_engine and setting.numbers.is_true):
            run_state = replace(run_state, steered_at=run_state.steered_at | {setting.name: step})
            run_state = with_value(run_state, setting.name, setting.numbers, is_engine)
    return run_state
