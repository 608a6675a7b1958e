"""Which run a restart goes on from. These functions change nothing.

Each run follows the one that put the step before its first. A run and those before it are its ancestry,
and a restart goes on in the ancestry of the latest run. So what a rollback has superseded stays superseded,
however little is known of the run that rolled back.

There are two exceptions, for runs that began at the wrong step. A run drops out if its clock shows that.
And a run that counted from 0 may have forgotten its first step, so the runs before it remain candidates.
Such a clock may also be that of a new phase, which counts afresh on purpose. So where the clocks matter, the
restart's own first time has the last word.
"""

import hashlib
from collections.abc import Iterator, Mapping, Sequence
from math import inf
from operator import attrgetter, itemgetter

from msgspec.structs import replace

from tailrace.protocol.arrays.declaration import Layout
from tailrace.protocol.state.snapshots import (
    KEPT_CHECKPOINTS,
    Clock,
    History,
    Moment,
    Segment,
    Snapshot,
    furthest,
    surviving,
    surviving_in,
    usable,
)

RECENT_SEGMENTS = 256
TIME_STEP_SLACK = 4
"""How many times longer than its average a time step may be, where one run's clock goes on from another's."""


def new_segment(run: str, first_step: int, layouts: Mapping[str, Layout], launch: str) -> Segment:
    """A run as it forms."""
    arrays = sorted((name, layout.shape, layout.dtype) for name, layout in layouts.items())
    digest = hashlib.sha256(repr(arrays).encode()).hexdigest()[:16]
    return Segment(run, first_step, first_step, arrays=digest, unserved=True, launch=launch)


def lacks_restart(segments: Sequence[Segment], launch: str, first_step: int) -> bool:
    """Whether there are earlier runs, but none that notes where this launch of the simulation began."""
    own = [each for each in segments if each.launch == launch]
    is_noted = any(not each.unserved or each.first_step == first_step for each in own)
    return len(own) < len(segments) and not is_noted


def was_restarted(history: History, sequel: Segment, first_step: int) -> bool:
    """Whether the simulation has been started again since the run that these ranks come from.

    They were then given up for dead, and must not undo that. `first_step` is where they were launched.
    A run that counted from 0, while they had begun later, is taken for another simulation.
    """
    others = [each for each in history.segments if each.run != sequel.run]
    count = next((n + 1 for n in reversed(range(len(others))) if others[n].launch == sequel.launch), 0)
    return bool(count) and any(
        (not each.unserved or each.arrays == sequel.arrays)
        and (each.first_step or not first_step)
        and not _is_empty(history, each)
        for each in others[count:]
    )


def with_run(history: History, new: Segment) -> History:
    """Adds a run after the one that it restarted from. A run that a job has served keeps its place."""
    known = next((each for each in history.segments if each.run == new.run), None)
    if known and not known.unserved:
        if known is not history.segments[-1] or _moments(history, known):
            return history
        # It has no time yet, and a directory does not keep its rivals.
        before = History(history.segments[:-1], history.snapshots)
        return History([*before.segments, _with_rivals(before, known)], history.snapshots)
    earlier = [each for each in history.segments if each is not known]
    *earlier, new = _linked(History(earlier, history.snapshots), new)
    return History([*earlier, _merged(known, new) if known else new], history.snapshots)


def undecided(segments: Sequence[Segment], segment: Segment) -> Segment:
    """The run whose predecessor this one's first time decides. As a rule it is that run itself."""
    return next((each for each in segments if each.run == segment.decides_for), segment)


def following(history: History, predecessor: str) -> History:
    """The history in which the latest run, or the one that it decides for, is known to follow that one."""
    *earlier, latest = history.segments
    run, segments = undecided(earlier, latest).run, [*earlier, replace(latest, rivals=(), long_shots=())]
    return History(
        [replace(s, follows=predecessor) if s.run == run else s for s in segments], history.snapshots
    )


def predecessor_by_time(history: History, first: Moment) -> str:
    """Of the runs that the latest may follow, the one whose clock leads nearest to its first known time.

    A long shot counts only if its clock can lead there, and that of the best of the others cannot.
    """
    latest = history.segments[-1]
    heir = undecided(history.segments, latest)
    moments = {run: _moments_of(history, run) for run in (heir.follows, *latest.rivals)}
    likely = [run for run in moments if run not in latest.long_shots]
    pace = max((_time_step(moments[run]) for run in likely if moments[run]), default=0.0)
    errors = {run: _clock_error(own, heir.first_step, first, pace) for run, own in moments.items()}
    if errors[heir.follows] == inf:
        return heir.follows
    best = min(likely, key=errors.__getitem__)
    fitting = [
        run for run in latest.long_shots if _fits_only(moments[run], moments[best], heir.first_step, first)
    ]
    return min(fitting, key=errors.__getitem__, default=best)


def merged_segments(older: History, newer: Sequence[Segment]) -> list[Segment]:
    """The runs of both, in order. One that was noted without the older ones in view is linked to them."""
    known = {each.run: each for each in older.segments}
    by_run = known | {each.run: _merged(known.get(each.run, each), each) for each in newer}
    merged: list[Segment] = []
    for run in interleaved(list(known), [each.run for each in newer]):
        segment = by_run[run]
        if segment.unserved and not segment.follows:
            merged = _linked(History(merged, older.snapshots), segment)
        else:
            merged.append(segment)
    return merged


def interleaved(older: Sequence[str], newer: Sequence[str]) -> list[str]:
    """The runs of two lists, each of which may lack some. One that only `newer` has goes before its next."""
    runs, known, place = list(older), set(older), len(older)
    for run in reversed(newer):
        if run in known:
            place = runs.index(run)
        else:
            runs.insert(place, run)
    return runs


def recent(segments: Sequence[Segment]) -> list[Segment]:
    """The runs that a cluster keeps in memory: the latest, and the nearest in the last one's ancestry."""
    ancestry = set(list(surviving(segments))[:RECENT_SEGMENTS])
    older = [each for each in segments[:-RECENT_SEGMENTS] if each.run in ancestry]
    return [*older, *segments[-RECENT_SEGMENTS:]]


def back_to_served(segments: Sequence[Segment]) -> dict[str, int]:
    """As `surviving`, for the runs before the latest, as far back as the first that a job has served."""
    unserved, stops = {each.run for each in segments if each.unserved}, {}
    for run, stop in list(surviving(segments).items())[1:]:
        stops[run] = stop
        if run not in unserved:
            break
    return stops


def without_strangers(segments: Sequence[Segment], arrays: str = "") -> list[Segment]:
    """Leaves out the last runs that the recipe did not serve, if they are of another simulation.

    That shows in their arrays, which are not the given ones, or by default those of the last served run.
    """
    count = next((n + 1 for n in reversed(range(len(segments))) if not segments[n].unserved), 0)
    arrays = arrays or (segments[count - 1].arrays if count else "")
    return [*segments[:count], *(each for each in segments[count:] if arrays in ("", each.arrays))]


def before_latest_start(segments: Sequence[Segment]) -> Sequence[Segment]:
    """The runs before the first in the latest run's ancestry, if that one counted from 0."""
    stops = surviving(segments)
    place = next((n for n, each in enumerate(segments) if each.run in stops), 0)
    return segments[:place] if place and not segments[place].first_step else []


def is_ambiguous(segments: Sequence[Segment], run: str, step: int) -> bool:
    """Whether the run counted from 0, although an earlier run has a checkpoint at the step.

    It may have been meant to start over, or to restart there. A later restart at that step could mean either.
    """
    place = next((n for n, each in enumerate(segments) if each.run == run and not each.first_step), 0)
    return any(step in each.clock.checkpoints for each in segments[:place])


def worth_keeping(history: History, analysis: str, checkpoints: int) -> list[Snapshot]:
    """The states that stay in memory: those at the analysis' last checkpoints, and its latest.

    With room for all checkpoints, as many superseded states stay, since the run that superseded them may have
    begun at the wrong step. Those from before a run that counted from 0 come first. One that was rolled back
    goes once there may be another checkpoint in its place, unless the latest run's clock shows a mistake.
    """
    segments = list(history.segments)
    while len(segments) > 1 and segments[-1].unserved:  # Such a run has made no state that needs the room.
        segments.pop()
    history = History(segments, history.snapshots)
    alive = usable(history, analysis)
    kept = furthest(alive, checkpoints)
    if checkpoints < KEPT_CHECKPOINTS:
        return kept
    marks = Clock().merge(Clock(tuple(each.step for each in alive if each.is_checkpoint)))
    earlier = {run for stops in _ancestries(before_latest_start(history.segments)) for run in stops}
    others = [
        each
        for each in sorted(history.snapshots, key=attrgetter("state_version", "step"))
        if each.analysis == analysis and each not in alive
    ]
    spare = [each for each in others if each.run in earlier] or [
        each
        for each in others
        if not marks.may_have_checkpoint(each.step)
        or _should_have_begun_at(history, history.segments[-1], each.step)
    ]
    return furthest(spare, checkpoints) + kept


def true_origins(history: History) -> set[Snapshot]:
    """The states that runs of the latest's ancestry should have gone on from, to judge by their clocks.

    Such a state is the last checkpoint before the run's first time, and is for another step than its first.
    It counts if the clock goes straight on from it, and for the latest run in any case.
    """
    stops, found = surviving(history.segments), set()
    for segment in (s for s in history.segments[-RECENT_SEGMENTS:] if s.run in stops and s.follows):
        if not (own := _moments(history, segment)):
            continue
        pace = _time_step(own)
        began = own[0].time - pace * (own[0].step - segment.first_step)
        earlier = surviving_in(history.segments, segment.follows)
        nearest: dict[str, tuple[float, int, Snapshot]] = {}
        for state in (each for each in history.snapshots if each.is_checkpoint):
            time = state.times.last
            if time is not None and time <= began and state.state_version < earlier.get(state.run, 0):
                new = (time, state.step, state)
                nearest[state.analysis] = max(nearest.get(state.analysis, new), new, key=itemgetter(0, 1))
        for time, step, state in nearest.values():
            goes_on = began - time <= TIME_STEP_SLACK * pace * (step - state.state_version)
            if not state.is_exact_for(segment.first_step) and (goes_on or segment is history.segments[-1]):
                found.add(state)
    return found


def _merged(older: Segment, newer: Segment) -> Segment:
    return replace(
        newer,
        end=max(older.end, newer.end),
        follows=newer.follows or older.follows,
        clock=older.clock.merge(newer.clock),
        unserved=older.unserved and newer.unserved,
    )


def _ancestries(segments: Sequence[Segment]) -> Iterator[dict[str, int]]:
    """As `surviving`, for the latest run and then for the last before each start from step 0."""
    while segments:
        yield surviving(segments)
        segments = before_latest_start(segments)


def _linked(before: History, new: Segment) -> list[Segment]:
    """The runs and the new one, which names its predecessor, and any rivals unless its times are known."""
    new = _with_rivals(before, replace(new, follows=_predecessor(before, new)))
    history = History([*before.segments, new], before.snapshots)
    if new.rivals and new.clock.times:
        history = following(history, predecessor_by_time(history, new.clock.times[0]))
    return history.segments


def _with_rivals(before: History, new: Segment) -> Segment:
    """A run that follows empty ones has their choice to make, unless it has one of its own."""
    if (own := _with_rivals_of(before, new, new)).rivals:
        return own
    by_run, heir = {each.run: each for each in before.segments}, new
    while (earlier := by_run.pop(heir.follows, None)) and _is_empty(before, earlier):
        heir = earlier
    return own if heir is new else _with_rivals_of(_before(before, heir), heir, new)


def _with_rivals_of(before: History, heir: Segment, new: Segment) -> Segment:
    likely = _rivals(before, heir)
    long_shots = tuple(each for each in _long_shots(before, heir) if each not in likely)
    decides_for = heir.run if heir is not new and (likely or long_shots) else ""
    return replace(new, rivals=likely + long_shots, long_shots=long_shots, decides_for=decides_for)


def _is_empty(history: History, segment: Segment) -> bool:
    """Whether a run has left no time and no state, so that nothing is built on its choice of predecessor."""
    return (segment.unserved or segment.end == segment.first_step) and not _moments(history, segment)


def _has_guessed(history: History, segment: Segment) -> bool:
    return _is_empty(history, segment) and bool(_with_rivals(_before(history, segment), segment).rivals)


def _before(history: History, segment: Segment) -> History:
    return History(history.segments[: history.segments.index(segment)], history.snapshots)


def _predecessor(history: History, new: Segment) -> str:
    """The run that put the step before the new run's first, as far as can be told without its own times."""
    step = new.first_step
    segments = without_strangers(history.segments, new.arrays)
    followed = {each.follows for each in segments}
    segments = [s for s in segments if s.run in followed or not _should_have_begun_at(history, s, step)]
    return _last_before(history, segments, step)


def _rivals(history: History, new: Segment) -> tuple[str, ...]:
    """The other runs that the new one would follow if every odd clock showed a mistake, or if none did."""
    step, segments = new.first_step, without_strangers(history.segments, new.arrays)
    # A run that ended before its first time has only guessed whom it follows, and is no evidence.
    while segments and (last := segments[-1]).first_step >= step and not _moments(history, last):
        if last.first_step > step and not _has_guessed(history, last):
            break
        segments.pop()
    doubted: set[str] = set()
    for each in segments:
        if each.follows in doubted or _should_have_begun_at(history, each, step):
            doubted.add(each.run)
    trusted = [each for each in segments if each.run not in doubted]
    return tuple(
        sorted({_last_before(history, own, step) for own in (segments, trusted)} - {"", new.follows})
    )


def _long_shots(history: History, new: Segment) -> Iterator[str]:
    """The runs from before a start at step 0 that have a checkpoint for the new one at a distant time.

    What started at 0 may have been a trial, after which the simulation goes on from that checkpoint.
    """
    step, segments = new.first_step, without_strangers(history.segments, new.arrays)
    followed = _moments_of(history, new.follows)
    for stops in _ancestries(before_latest_start(segments)):
        for run in [each for each in segments if each.first_step < step <= stops.get(each.run, 0)][-1:]:
            moments = _moments(history, run)
            for last in [each for each in moments if each.step < step][-1:]:
                first = Moment(step, last.time + _time_step(moments) * (step - last.step))
                if _can_restart(history, run, step) and _fits_only(moments, followed, step, first):
                    yield run.run


def _fits_only(moments: list[Moment], others: list[Moment], restart: int, first: Moment) -> bool:
    """Whether a restart's first known time can come from the one clock, and cannot from the other."""
    if not (moments and others and (own_pace := _time_step(moments))):
        return False

    def fits(clock: list[Moment], pace: float) -> bool:
        # The time at the checkpoint lies between the known ones around it.
        earlier = [each.time for each in clock if each.step < restart]
        later = next((each for each in clock if each.step >= restart - 1), clock[-1])
        steps = first.step - min(later.step, restart - 1)
        return (
            max(earlier[-1:], default=-inf) - pace
            <= first.time
            <= later.time + TIME_STEP_SLACK * pace * steps
        )

    return fits(moments, own_pace) and not fits(others, max(own_pace, _time_step(others)))


def _last_before(history: History, segments: Sequence[Segment], step: int) -> str:
    """Which of these runs put the step before this one.

    Each ancestry has one such run. The latest gives way to an earlier one only if that has a checkpoint there
    and it has none, or if it never came so far.
    """
    candidates: list[Segment] = []
    for stops in _ancestries(segments):
        own = [each for each in segments if each.run in stops and each.first_step < step]
        if own and not candidates and stops[own[-1].run] <= own[-1].end:
            return own[-1].run  # Another run has gone on from it, so it was no mistake.
        candidates += own[-1:]
    if certain := [each for each in candidates if _can_restart(history, each, step)]:
        candidates = [each for each in candidates if each in certain or each.clock.may_have_checkpoint(step)]
    return max(candidates, key=lambda each: min(each.end, step)).run if candidates else ""


def _can_restart(history: History, segment: Segment, step: int) -> bool:
    """Whether the run is known to have had a checkpoint for the step, or to have ended there."""
    return (
        step in segment.clock.checkpoints
        or step == segment.end
        or any(each.run == segment.run and each.is_exact_for(step) for each in history.snapshots)
    )


def _should_have_begun_at(history: History, segment: Segment, step: int) -> bool:
    """Whether a run's clock goes on from another run's checkpoint for the step, though its numbers do not."""
    if segment.first_step >= step or not (own := _moments(history, segment)):
        return False
    for other in history.segments:
        if other.run != segment.run and other.first_step < step and _can_restart(history, other, step):
            before = [each for each in _moments(history, other) if each.step < step]
            if before and own[0].step <= before[-1].step:
                steps_between = step - before[-1].step + own[0].step - segment.first_step
                longest = TIME_STEP_SLACK * steps_between * max(_time_step(own), _time_step(before))
                # A true rollback that repeats the other run's last step gives it about the same time.
                shortest = 0.0 if own[0].step < before[-1].step else _time_step(before) / 2
                is_new_start = len(before) > 1 and own[0].time <= before[0].time
                goes_on = (
                    longest and not is_new_start and shortest <= own[0].time - before[-1].time <= longest
                )
                if goes_on and _fits_better(history, segment, other.run, step):
                    return True
    return False


def _fits_better(history: History, segment: Segment, run: str, step: int) -> bool:
    """Whether a first time fits a restart at that run's step clearly better than at the segment's own.

    Where a clock has stood still it fits both, and the first step that was given is believed.
    """
    own = _moments(history, segment)
    first, pace = own[0], _time_step(own)
    followed = _moments_of(history, segment.follows)
    as_given = inf
    if kept := [each for each in followed if each.step < segment.first_step]:
        # The time step may change at a rollback, so the first time is late only by the fastest known pace.
        last, abandoned = kept[-1], followed[len(kept) :][:1]
        fastest = max(pace, _time_step(kept[-2:]), _time_step([last, *abandoned]))
        as_given = max(0.0, first.time - last.time - fastest * (first.step - last.step))
    renumbered = Moment(first.step - segment.first_step + step, first.time)
    return as_given - _clock_error(_moments_of(history, run), step, renumbered, pace) > pace / 2


def _clock_error(moments: list[Moment], restart: int, first: Moment, other_pace: float) -> float:
    """How far a restart's first known time is from where the clock with these moments leads."""
    if not (before := [each for each in moments if each.step < restart][-1:]):
        return inf
    # Between two known moments, the clock is taken to have run evenly. One alone shows no pace.
    after = [each for each in moments if each.step >= restart][:1]
    pace = _time_step(before + after if after else moments) if len(moments) > 1 else other_pace
    return abs(before[0].time + pace * (first.step - before[0].step) - first.time)


def _moments_of(history: History, run: str) -> list[Moment]:
    return [each for segment in history.segments if segment.run == run for each in _moments(history, segment)]


def _moments(history: History, segment: Segment) -> list[Moment]:
    """All that is known of a run's times, by step. Earlier releases noted them only in the states."""
    known = dict(segment.clock.times)
    for state in (each for each in history.snapshots if each.run == segment.run):
        for step, time in (state.since, state.times.first), (state.state_version, state.times.last):
            if step is not None and time is not None and step >= segment.first_step:
                known.setdefault(step, time)
    return sorted(map(Moment._make, known.items()))


def _time_step(moments: list[Moment]) -> float:
    first, last = moments[0], moments[-1]
    return max(0.0, last.time - first.time) / max(1, last.step - first.step)
