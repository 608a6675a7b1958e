"""Whether a restart's first time rules out the run that it seems to follow. Time never chooses a run."""

from collections.abc import Sequence
from itertools import pairwise
from math import inf, isfinite

from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state.snapshots import History, Moment, surviving_in

LONGEST_STEP = 20
"""A restart's time step may be this many times the longest that its parent is known to have taken."""


def rules_out(history: History, parent: Leg, first_step: int, first: Moment) -> bool:
    """Whether the time has gone back by more than a time step since the checkpoint, or has leapt ahead.

    `first` is the first time that is known of the restart.
    """
    moments = _moments_of(history, parent)
    paces = _paces_of(moments)
    before = [moment for moment in moments if moment.step < first_step]
    if not before or min(paces, default=0) < 0:  # A clock that runs backwards tells nothing.
        return False
    # The time at the checkpoint lies between the known ones around it.
    last, later = before[-1], next((m for m in moments if m.step >= first_step - 1), before[-1])
    longest, steps = max(paces, default=0.0), max(1, first.step - min(later.step, first_step - 1))
    restarts = _restarts(history, parent)  # A leap to one of those is no time step.
    own_paces = [pace for pace, end in zip(paces, moments[1:], strict=True) if end.step not in restarts]
    earliest = last.time - max(own_paces, default=longest)
    return not earliest <= first.time <= later.time + LONGEST_STEP * steps * (longest or inf)


def _restarts(history: History, run: Leg) -> set[int]:
    """The first step with a time, of the run and of each of its ancestors."""
    ancestry = {leg for leg in surviving_in(history.segments, run) if not leg.is_later}
    return {s.clock.times[0].step for s in history.segments if s.run in ancestry and s.clock.times}


def _paces_of(moments: Sequence[Moment]) -> list[float]:
    return [(b.time - a.time) / (b.step - a.step) for a, b in pairwise(moments)]


def _moments_of(history: History, run: Leg) -> list[Moment]:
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
