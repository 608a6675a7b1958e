"""What becomes of a state that weighs steps by time, when the simulation's time goes back.

A time that goes back begins a new average. That step starts from the analysis' state less the slots that
follow the clock, so lags, windows and other scans go on. If the step fails or is lost, the state's coverage
notes it, and the new average begins with the next step that makes a state. Each timestamp says where the
time last went back, so a step that the analysis is not given counts too.

The task drivers and the coordinator all ask these functions, so they agree on a step's starting state.
"""

from collections.abc import Callable
from math import isfinite
from typing import Any, TypeVar

from msgspec.structs import replace

from tailrace.protocol.control.jobs import StateMap, Timestamp
from tailrace.protocol.control.placement import RESUMED, Watermark
from tailrace.protocol.state.coverage import Coverage
from tailrace.protocol.state.snapshots import RestoreSource, Snapshot, Times, joined_remarks

F = TypeVar("F", bound=Callable[..., Any])


def following(f: F) -> F:
    """Marks a scan's function as one whose state needs times that do not go back."""
    f.follows_clock = True  # type: ignore[attr-defined]
    return f


def is_following(f: object) -> bool:
    return getattr(f, "follows_clock", False) is True


def reversal(watermark: Watermark, past: RestoreSource | None, now: Timestamp | None) -> int | None:
    """A step after the state's last, and up to this timestamp's, at which the time has gone back.

    That is not known until the pipeline's origin is settled.
    """
    if past and past.awaits:
        return None
    last_step, latest, coverage = watermark.state_version, watermark.times.last, watermark.coverage
    if last_step == RESUMED and past and (origin := past.origin):
        last_step, latest, coverage = origin.state_version, origin.times.last, past.covering(coverage)
    if coverage.went_back is not None or now is None:
        return coverage.went_back
    # The first rank knows nothing of the times of an earlier run.
    if (rise := now.rise) and last_step is not None and 0 <= last_step < rise.step:
        is_behind = latest is not None and rise.undercuts(last_step, latest)
        if rise.is_reversal or is_behind:
            return rise.step
    return now.step if latest is not None and isfinite(now.time) and now.time < latest else None


def starting_state(
    watermark: Watermark, past: RestoreSource | None, states: StateMap, now: Timestamp | None
) -> tuple[int | None, list[int]]:
    """The state that the timestamp's step starts from: its version, and the slots to leave out of it.

    The version of the initial state is None.
    """
    if not states.follows_clock or reversal(watermark, past, now) is None:
        return watermark.state_version, []
    return (watermark.state_version, states.clock_slots) if states.clock_slots else (None, [])


def after_first_step(watermark: Watermark, states: StateMap, step: int, time: float, turn: int) -> Watermark:
    """The watermark once this step has begun a new average, because of the `reversal` at `turn`."""
    cause = f"since the simulation's time went back at step {turn}"
    if states.has_other_scans:
        remark = f"starts its time averages afresh, {cause}. Its other scans go on"
        remark, coverage = joined_remarks(watermark.remark, remark), Coverage(watermark.coverage.gaps)
    else:
        remark, coverage = f"starts afresh, {cause}", Coverage()
    times = Times(time, time) if isfinite(time) else Times()
    return replace(watermark, state_version=step, since=step, times=times, remark=remark, coverage=coverage)


def with_unseen_reversal(state: Snapshot, went_back: int | None) -> Snapshot:
    """Notes a step of the state's run whose time went back, if a restart from the state could follow it.

    The latest state also serves a restart beyond its `step`. One before the reversal forgets the note.
    """
    if went_back is None or state.coverage.went_back is not None:
        return state
    is_between = state.state_version < went_back and (went_back < state.step or not state.is_checkpoint)
    return replace(state, coverage=state.coverage._replace(went_back=went_back)) if is_between else state


def after_failure(watermark: Watermark, turn: int) -> Watermark:
    """The watermark once a step has made no state, although the time has gone back at the step `turn`."""
    if watermark.coverage.went_back is not None:
        return watermark
    return replace(watermark, coverage=watermark.coverage._replace(went_back=turn))
