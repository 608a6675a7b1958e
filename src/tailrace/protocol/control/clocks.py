"""What becomes of a state that weighs steps by time, when the simulation's time goes back.

One such step may have a stray time, or be the first of a new clock, and only the next step tells which. So it
runs from the initial state, and its state is kept beside the old one. The step fails, as no value is known to
be right. If the next step is behind too, it goes on from the new state, and otherwise from the old one.
A new clock may pass the old one with its second step, so in that case every later value names the stray step.

That takes memory for one more version of the state. A large state has none, so its new clock counts from the
second step. It would otherwise need half as much memory again, for the sake of one step.

An analysis may have other scans beside those that follow the clock. They must neither lose their steps nor
take in the one that failed. So there the second step goes on from the old state, less the slots that follow
the clock.

The task drivers and the coordinator all ask these functions, so they agree on a step's starting state.
"""

from collections.abc import Callable
from math import nan
from typing import Any, TypeVar

from msgspec.structs import replace

from tailrace.protocol.control.jobs import StateMap
from tailrace.protocol.control.placement import RESUMED, NewClock, Watermark
from tailrace.protocol.state.coverage import Coverage
from tailrace.protocol.state.snapshots import RestoreSource, Times, joined_remarks

AFTER_NEW_CLOCK = "starts afresh, since the simulation's time went back and stayed there"
AVERAGES_AFTER_NEW_CLOCK = (
    "starts its time averages afresh, since the simulation's time went back and stayed there. "
    "Its other scans go on"
)

F = TypeVar("F", bound=Callable[..., Any])


def following(f: F) -> F:
    """Marks a scan's function as one whose state needs times that do not go back."""
    f.follows_clock = True  # type: ignore[attr-defined]
    return f


def is_following(f: object) -> bool:
    return getattr(f, "follows_clock", False) is True


def went_back(time: float, latest: float) -> str:
    return f"a time average needs times that do not go back, but {time:g} follows {latest:g}"


def keeps_second_state(steps_at_once: int) -> bool:
    """Whether a new clock's first state is kept. Only an analysis with a small state runs steps at once."""
    return steps_at_once > 1


def _latest_time(watermark: Watermark, past: RestoreSource | None) -> float | None:
    if watermark.times.last is None and watermark.state_version == RESUMED and past and past.origin:
        return past.origin.times.last
    return watermark.times.last


def is_behind(watermark: Watermark, past: RestoreSource | None, time: float | None) -> bool:
    latest = _latest_time(watermark, past)
    return time is not None and latest is not None and time < latest


def starting_state(
    watermark: Watermark, past: RestoreSource | None, states: StateMap, time: float | None
) -> tuple[int | None, list[int]]:
    """The state that a step at this time starts from: its version, and the slots to leave out of it.

    The version of the initial state is None. Until a pipeline's origin is settled, no step is behind it.
    """
    if (past and past.awaits) or not (states.follows_clock and is_behind(watermark, past, time)):
        return watermark.state_version, []
    if states.clock_slots:
        return watermark.state_version, states.clock_slots
    return watermark.new_clock.state_version if watermark.new_clock else None, []


def _begun_before_restart(watermark: Watermark, past: RestoreSource | None) -> NewClock | None:
    """A new clock whose first step was the last that the origin saw. That step's state was not kept."""
    if watermark.state_version != RESUMED or not (past and past.origin) or past.coverage.stray is None:
        return None
    is_open = past.coverage.stray > past.origin.state_version and not past.coverage.is_stray_settled
    return NewClock(nan, None) if is_open else None


def after_step_behind(
    watermark: Watermark, past: RestoreSource | None, states: StateMap, step: int, time: float, *, keep: bool
) -> tuple[Watermark, str]:
    """The watermark once such a step has made its state, and why the step fails all the same, if it does."""
    if (first := watermark.new_clock or _begun_before_restart(watermark, past)) is None:
        latest = _latest_time(watermark, past)
        assert latest is not None
        failure = f"{went_back(time, latest)}. If the next step is behind too, the analysis begins again"
        new_clock = NewClock(time, step if keep and not states.clock_slots else None)
        coverage = watermark.coverage._replace(stray=step, is_stray_settled=False)
        return replace(watermark, new_clock=new_clock, coverage=coverage), failure
    if states.clock_slots:
        remark = joined_remarks(watermark.remark, AVERAGES_AFTER_NEW_CLOCK)
        watermark = replace(watermark, remark=remark, coverage=Coverage(watermark.coverage.gaps))
    else:
        watermark = replace(watermark, remark=AFTER_NEW_CLOCK, coverage=Coverage())
    since, first_time = (step, time) if first.state_version is None else (first.state_version, first.time)
    times = Times(first_time, time)
    return replace(watermark, state_version=step, since=since, times=times, new_clock=None), ""


def after_refusal(watermark: Watermark, state_time: float) -> Watermark:
    """The watermark once the state itself has refused a step's time, as being before `state_time`.

    Either the new clock has gone back in its turn, or the watermark lacked the state's time, which format 1
    did not save.
    """
    if watermark.new_clock:
        return replace(watermark, new_clock=None, coverage=watermark.coverage._replace(is_stray_settled=True))
    return replace(watermark, times=Times(watermark.times.first, state_time))
