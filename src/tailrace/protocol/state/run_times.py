"""How well a restart's first time fits the times of an earlier run."""

from collections.abc import Sequence, Set
from enum import IntEnum
from itertools import pairwise
from math import inf, isfinite

from tailrace.protocol.state.snapshots import History, Moment, surviving_in

LONGEST_STEP = 20
"""A restart's time step may be this many times the longest that its parent is known to have taken."""
ROUNDING, CLEAR_MISS = 0.001, 0.25
"""In time steps: how far a time may be from the expected one and still be it, and from where on it is not."""


class Fit(IntEnum):
    CONTRADICTS = 0
    """The time has gone back, or has leapt ahead."""
    DIFFERS = 1
    """It would take another time step."""
    UNKNOWN = 2
    EXACT = 3


def fit(moments: Sequence[Moment], first_step: int, first: Moment, restarts: Set[int] = frozenset()) -> Fit:
    """`moments` are the earlier run's, and `first` is the first that is known of the restart.

    `restarts` are the first steps of the earlier run and its ancestors. A leap to one is no time step.
    """
    paces = paces_of(moments)
    before = [moment for moment in moments if moment.step < first_step]
    if not before or min(paces, default=0) < 0:  # A clock that runs backwards tells nothing.
        return Fit.UNKNOWN
    # The time at the checkpoint lies between the known ones around it.
    last, later = before[-1], next((m for m in moments if m.step >= first_step - 1), before[-1])
    longest, steps = max(paces, default=0.0), max(1, first.step - min(later.step, first_step - 1))
    own_paces = [pace for pace, end in zip(paces, moments[1:], strict=True) if end.step not in restarts]
    earliest = last.time - max(own_paces, default=longest)
    if not earliest <= first.time <= later.time + LONGEST_STEP * steps * (longest or inf):
        return Fit.CONTRADICTS
    if not paces:
        return Fit.UNKNOWN
    pace = paces[max(0, moments.index(later) - 1)]
    error = abs(last.time + pace * (first.step - last.step) - first.time)
    if error <= ROUNDING * pace:
        return Fit.EXACT
    # With uneven time steps the pace misleads, and the run may itself have put that step at that time.
    return Fit.DIFFERS if error > CLEAR_MISS * pace and first not in moments else Fit.UNKNOWN


def is_even(moments: Sequence[Moment]) -> bool:
    """Whether one time step leads through all of these."""
    paces = paces_of(moments)
    return not paces or max(paces) - min(paces) <= ROUNDING * max(paces)


def may_pass_through(moments: Sequence[Moment], moment: Moment) -> bool:
    """Whether a run with these times may have had that one too."""
    before = [known for known in moments if known.step <= moment.step][-2:]
    after = [known for known in moments if known.step > moment.step][:2]
    if not (before and after):
        return True
    (pace,) = paces_of([before[-1], after[0]])
    beside = [three for three in ([*before, after[0]], [before[-1], *after]) if len(three) == 3]
    if before[-1].step == moment.step or any(map(is_even, beside)):
        expected = before[-1].time + pace * (moment.step - before[-1].step)
        return abs(expected - moment.time) <= ROUNDING * abs(pace)
    return before[-1].time <= moment.time <= after[0].time


def paces_of(moments: Sequence[Moment]) -> list[float]:
    return [(b.time - a.time) / (b.step - a.step) for a, b in pairwise(moments)]


def moments_of(history: History, run: str) -> list[Moment]:
    """All that is known of the times of a run and its ancestors, by step. Their states add to the clocks."""
    if all(segment.run != run for segment in history.segments):
        return []
    stops, known = surviving_in(history.segments, run), {}
    for state in history.snapshots:
        for step, time in (state.since, state.times.first), (state.state_version, state.times.last):
            if step is not None and time is not None and isfinite(time) and step < stops.get(state.run, 0):
                known[step] = time
    for segment in history.segments:
        known |= {step: time for step, time in segment.clock.times if step < stops.get(segment.run, 0)}
    return _without_strays(sorted(map(Moment._make, known.items())))


def _without_strays(moments: list[Moment]) -> list[Moment]:
    """Leaves out a time that is out of order if the next step's is known, since the two give no time step."""
    strays = {
        moment
        for before, moment, after in zip(moments, moments[1:], moments[2:], strict=False)
        if after.step == moment.step + 1 and not before.time < moment.time <= after.time
    }
    return [moment for moment in moments if moment not in strays]
