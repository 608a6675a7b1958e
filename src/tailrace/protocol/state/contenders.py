"""The runs that a restart's first time speaks for, although the steps point to another, the *favourite*.

With uneven time steps no pace leads exactly to that time, so it proves nothing. It can still raise a doubt,
and the restart then follows neither run.
"""

from fractions import Fraction
from itertools import dropwhile
from math import isclose, isfinite

from tailrace.protocol.state import legs
from tailrace.protocol.state.run_times import (
    CLEAR_MISS,
    ROUNDING,
    Fit,
    fit,
    may_pass_through,
    moments_of,
    paces_of,
)
from tailrace.protocol.state.snapshots import History, Moment, Segment, surviving_in

UNLIKELY_STEP = 4
"""A restart's time step is seldom more than this many times the longest that its parent is known to have."""
LIKELY_FACTOR = 2
"""It is usually within this factor of its parent's last."""


def contenders(history: History, new: Segment, first: Moment, favourite: str) -> list[str]:
    """Those of the new run's long shots that it may follow as well."""
    step, ancestry = new.first_step, surviving_in(history.segments, favourite).keys()
    expected = _times_of(history, favourite)
    if first.step < step or _has_had(expected, step, first):
        return []
    later = {run.run for run in dropwhile(lambda run: run.run != favourite, history.segments)}

    def contends(run: Segment) -> bool:
        times = _times_of(history, run.run)
        is_member = ancestry.isdisjoint(surviving_in(history.segments, run.run)) and not run.is_dismissed
        if (
            is_member
            and run.run in later
            and not (run.clock.checkpoints or _is_marked(history, favourite, step, first, run))
            and have_parted(times, expected)
        ):
            return _may_lead_to(times, step, first)  # Any of its steps may have been a checkpoint.
        return _is_much_likelier(times, expected, step, first)

    others = (run for run in history.segments if run.run in new.long_shots and run.run != favourite)
    return [run.run for run in others if run.end >= step and run.grid in ((), new.grid) and contends(run)]


def _is_marked(history: History, favourite: str, step: int, first: Moment, other: Segment) -> bool:
    """Whether the favourite has a mark at the step that speaks for it, against another run without any.

    A restart leaves a mark too. That says nothing if the simulation has no marks but those, and the restart
    came before the other run and had another first time.
    """
    runs = history.segments
    if not any(run.run == favourite and step in run.clock.checkpoints for run in runs):
        return False
    family = set(surviving_in(runs, favourite))
    for run in runs:
        if run.follows in family:
            family.add(run.run)
    own = [run for run in runs if run.run in family]
    starts = {run.first_step for run in own if not legs.is_later_leg(run.run)}
    restarts = [run for run in own if run.first_step == step and run.clock.times]
    return (
        not restarts
        or any(not starts.issuperset(run.clock.checkpoints) for run in own)
        or any(runs.index(run) > runs.index(other) or run.clock.times[0] == first for run in restarts)
    )


def _times_of(history: History, run: str) -> dict[int, float]:
    """By step, in order: the run's `moments_of`, and the landmarks of its ancestry."""
    stops, times = surviving_in(history.segments, run), dict(moments_of(history, run))
    for segment in history.segments:
        times |= {step: time for step, time in segment.clock.landmarks if step < stops.get(segment.run, 0)}
    return dict(sorted(times.items()))


def _has_had(times: dict[int, float], step: int, first: Moment) -> bool:
    """Whether the run had that very time at the same step, or at the checkpoint, which some codes repeat."""
    return first.time in (times.get(first.step), times.get(step - 1))


def have_parted(times: dict[int, float], expected: dict[int, float]) -> bool:
    """Whether a run began about when the favourite did, and then had other times.

    One that began later has forgotten its `first_step`. One with the same times is the same simulation.
    """
    shared = [step for step in times if step in expected]
    if len(shared) < 3 or times[shared[0]] >= expected[shared[2]]:
        return False
    (pace,) = paces_of([Moment(step, expected[step]) for step in (shared[0], shared[-1])])
    return any(abs(times[step] - expected[step]) > ROUNDING * abs(pace) for step in shared)


def _may_lead_to(times: dict[int, float], step: int, first: Moment) -> bool:
    moments = [*map(Moment._make, times.items())]
    return fit(moments, step, first) is not Fit.CONTRADICTS and any(
        may_pass_through(moments, Moment(own_step, first.time)) for own_step in (first.step, step - 1)
    )


def _is_much_likelier(times: dict[int, float], expected: dict[int, float], step: int, first: Moment) -> bool:
    """Whether a run had another time at the checkpoint than the favourite, and the restart goes on from it.

    A rollback's own restarts come through here too, so a fit that may be chance does not count.
    """
    own, other = (
        [Moment(*known) for known in clock.items() if known[0] < step] for clock in (times, expected)
    )
    if min(len(own), len(other)) < 2 or not own[-1].step == other[-1].step == step - 1:
        return False
    longest = max(paces_of(other))
    if abs(own[-1].time - other[-1].time) <= ROUNDING * longest or longest <= 0:
        return False
    is_round = isclose(first.time, float(f"{first.time:.6g}"), rel_tol=1e-12)
    last_pace, pace = paces_of([*own[-2:], first])
    may_meet = is_round or last_pace <= 0 or _is_simple((own[-1].time - other[-1].time) / last_pace)
    if _has_had(times, step, first) and not may_meet:
        return True
    (favourites_pace,) = paces_of([other[-1], first])
    is_likely = last_pace / LIKELY_FACTOR < pace < last_pace * LIKELY_FACTOR
    return is_likely and not -CLEAR_MISS * longest <= favourites_pace <= UNLIKELY_STEP * longest


def _is_simple(ratio: float) -> bool:
    """Whether two spans of time may be multiples of one unit, in single or in double precision."""
    return not isfinite(ratio) or any(
        abs(Fraction(ratio).limit_denominator(most_parts) - ratio) < tolerance
        for most_parts, tolerance in ((16, 1e-4), (1024, 1e-9))
    )
