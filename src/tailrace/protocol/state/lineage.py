"""A campaign's runs, each linked to the one that it restarted from. These functions change nothing.

A run and those before it are its ancestry, and only their steps count towards its states and rows.
`parents` decides each link. The lists of a cluster and of a directory may each lack some runs.
"""

from collections.abc import Sequence, Set
from functools import reduce

from msgspec.structs import replace

from tailrace.protocol.state import fresh_copies, parents, run_times
from tailrace.protocol.state.legs import NO_LEG, Leg
from tailrace.protocol.state.snapshots import Clock, History, Moment, Segment, surviving, surviving_in

RECENT_SEGMENTS = 256
RECENT_LEGS = 8


def has_added_steps(history: History, segment: Segment) -> bool:
    """Whether some state holds a step of the run. Until one does, the run displaces nothing."""
    return any(s.run == segment.run and s.state_version >= segment.first_step for s in history.snapshots)


def forgetting(segments: Sequence[Segment], name: str) -> list[Segment]:
    """The runs, once the analyst has forgotten the one that `parents.parts_named` finds."""
    named = {part.run for part in parents.parts_named(segments, name)}
    return [replace(run, is_forgotten=True) if run.run in named else run for run in segments]


def without_forgotten(history: History) -> History:
    """Leaves out the states of forgotten runs, except those that other runs have gone on from."""
    if not any(run.is_forgotten for run in history.segments):
        return history
    limits = parents.inherited_steps(history.segments, lambda run: not run.is_forgotten)
    states = [s for s in history.snapshots if s.run not in limits or s.state_version < limits[s.run]]
    return History(history.segments, states)


def lacks_restart(segments: Sequence[Segment], launch: str, first_step: int) -> bool:
    """Whether there are earlier runs, but none that notes where this launch of the simulation began."""
    own = [segment for segment in segments if segment.launch == launch]
    is_noted = any(not segment.unserved or segment.first_step == first_step for segment in own)
    return len(own) < len(segments) and not is_noted


def was_restarted(history: History, sequel: Segment, first_step: int) -> bool:
    """Whether the simulation has been started again since the run that these ranks come from.

    They were then given up for dead, and must not undo that. `first_step` is where they were launched.
    A run that counted from 0, while they had begun later, is taken for another simulation.
    """
    others = [segment for segment in history.segments if segment.run != sequel.run]
    count = next((n + 1 for n in reversed(range(len(others))) if others[n].launch == sequel.launch), 0)
    return bool(count) and any(
        segment.simulation == sequel.simulation
        and (not segment.unserved or segment.arrays == sequel.arrays)
        and (segment.first_step or not first_step)
        and not _is_empty(history, segment)
        for segment in others[count:]
    )


def is_rolled_back(segments: Sequence[Segment], run: Leg) -> bool:
    """Whether the latest run does not go on from that run's last checkpoint."""
    stop = surviving(segments).get(run, -1)
    return any(segment.run == run and stop < segment.last_restart for segment in segments)


def with_run(history: History, new: Segment) -> History:
    """Adds a run after the one that it restarted from. A run that a job has served keeps its place."""
    known = next((segment for segment in history.segments if segment.run == new.run), None)
    # A directory does not say whether a run that has yet to put a step still awaits its first time.
    is_undecided = known and known is history.segments[-1] and _is_empty(history, known)
    if known and not (known.unserved or is_undecided):
        return history
    earlier = [segment for segment in history.segments if segment is not known]
    new = _linked(History(earlier, history.snapshots), _merged(known, new) if known else new)
    return History([*earlier, new], history.snapshots)


def as_orphan(history: History) -> History:
    """The history in which the first time has ruled out the latest run's parent."""
    *earlier, latest = history.segments
    orphan = replace(latest, follows=NO_LEG, is_orphan=True, awaits_time=False)
    return History([*earlier, orphan], history.snapshots)


def decided(history: History, first: Moment | None) -> History:
    """The history once the latest run's first time is known, or that it has none."""
    *earlier, latest = history.segments
    is_ruled_out = (
        latest.awaits_time
        and first
        and run_times.rules_out(history, latest.follows, latest.first_step, first)
    )
    clock = latest.clock.merge(Clock(times=(first,) if first else ()))
    history = History([*earlier, replace(latest, clock=clock, awaits_time=False)], history.snapshots)
    segments = (as_orphan(history) if is_ruled_out else history).segments
    return History(adopting(segments, {latest.adopts_from}), history.snapshots)


def adopting(segments: Sequence[Segment], runs: Set[Leg]) -> list[Segment]:
    """The runs, if the latest adopts states of these.

    If that is one run, an orphan goes on from it. So does a restart whose inferred parent is its ancestor.
    """
    *earlier, latest = segments
    if len(runs) != 1 or runs.isdisjoint(segment.run for segment in earlier):
        return list(segments)
    (run,) = runs
    if latest.is_orphan:
        return [*earlier, replace(latest, follows=run)]
    is_descendant = any(latest.follows.is_same_run(ancestor) for ancestor in surviving_in(earlier, run))
    is_inferred = latest in parents.starts(segments) and not parents.parts_named(
        earlier, latest.stated_parent
    )
    follows = run if is_descendant and is_inferred else latest.follows
    return [*earlier, replace(latest, follows=follows, adopts_from=run)]


def merged_segments(older: History, newer: Sequence[Segment]) -> list[Segment]:
    """The runs of both, in order. One that was noted without the older ones in view is linked to them."""
    known = {segment.run: segment for segment in older.segments}
    by_run = known | {segment.run: _merged(known.get(segment.run, segment), segment) for segment in newer}
    merged: list[Segment] = []
    for run in interleaved(list(known), [segment.run for segment in newer]):
        segment = by_run[run]
        is_unlinked = segment.unserved and (segment.stated_parent or not segment.follows)
        merged.append(_linked(History(merged, older.snapshots), segment) if is_unlinked else segment)
    return merged


def interleaved(older: Sequence[Leg], newer: Sequence[Leg]) -> list[Leg]:
    """The runs of two lists, each of which may lack some. One that only `newer` has goes before its next."""
    runs, known, place = list(older), set(older), len(older)
    for run in reversed(newer):
        if run in known:
            place = runs.index(run)
        else:
            runs.insert(place, run)
    return runs


def without_old_legs(segments: Sequence[Segment], in_use: Set[Leg]) -> list[Segment]:
    """Leaves out the old legs that are not in use, and that add nothing to what is known of their run.

    That is what the clock of a run without legs would hold: its last checkpoints, and a few of its times.
    """
    by_run: dict[str, list[Segment]] = {}
    for segment in segments:
        by_run.setdefault(segment.run.whole_run, []).append(segment)
    needed = {*in_use, *(segment.run for segment in segments[-RECENT_LEGS:])}
    for run, legs in by_run.items():
        needed |= {Leg(run), legs[-1].run}
        clock = reduce(Clock.merge, (leg.clock for leg in legs))
        first_with = {
            fact: leg.run for leg in legs[::-1] for fact in (*leg.clock.checkpoints, *leg.clock.times)
        }
        needed.update(first_with[fact] for fact in (*clock.checkpoints, *clock.times))
    return [segment for segment in segments if segment.run in needed]


def recent(segments: Sequence[Segment], in_use: Set[Leg] = frozenset()) -> list[Segment]:
    """The runs that a cluster keeps in memory: the latest, and the nearest in the last one's ancestry.

    A run may have any number of legs, and they must not push its checkpoints or its ancestors out. So of the
    older legs only the first stays, and those that are `in_use`.
    """
    segments = without_old_legs(segments, in_use)
    ancestors = [run for run in surviving(segments) if not run.is_later]
    ancestry = set(ancestors[:RECENT_SEGMENTS]) | in_use
    older = [segment for segment in segments[:-RECENT_SEGMENTS] if segment.run in ancestry]
    return [*older, *segments[-RECENT_SEGMENTS:]]


def back_to_served(segments: Sequence[Segment]) -> dict[Leg, int]:
    """As `surviving`, for the runs before the latest, as far back as the first that a job has served."""
    unserved, stops = {segment.run for segment in segments if segment.unserved}, {}
    first_steps = {segment.run: segment.first_step for segment in segments}
    for run, stop in list(surviving(segments).items())[1:]:
        if run.is_later and stop <= first_steps[run]:
            continue  # No step of this leg survives.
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
    return [*segments[:count], *(segment for segment in segments[count:] if arrays in ("", segment.arrays))]


def _merged(older: Segment, newer: Segment) -> Segment:
    linked = newer if newer.follows or newer.is_orphan else older
    return replace(
        newer,
        end=max(older.end, newer.end),
        follows=linked.follows,
        is_orphan=linked.is_orphan,
        clock=older.clock.merge(newer.clock),
        unserved=older.unserved and newer.unserved,
        has_ended=older.has_ended or newer.has_ended,
        has_marks=older.has_marks or newer.has_marks,
        is_forgotten=older.is_forgotten or newer.is_forgotten,
        watched=fresh_copies.merged(older.watched, newer.watched),
    )


def _is_empty(history: History, segment: Segment) -> bool:
    """Whether a run has left no time and no state."""
    has_steps = segment.end > segment.first_step and not segment.unserved
    return not (has_steps or segment.clock.times or has_added_steps(history, segment))


def possible_parents(earlier: Sequence[Segment], new: Segment) -> list[Leg]:
    """As `parents.candidates`. Unless the run names a known parent, strangers do not count."""
    is_named = bool(parents.parts_named(earlier, new.stated_parent))
    return parents.candidates(earlier if is_named else without_strangers(earlier, new.arrays), new)


def _linked(before: History, new: Segment) -> Segment:
    """The new run with its parent, which is provisional while it `awaits_time`."""
    own = [s for s in before.segments if s.launch == new.launch != "" and s.first_step <= new.first_step]
    if own:  # These very ranks have redistributed, or have outlived a cluster.
        follows, is_orphan = own[-1].run, False
        is_unconfirmed = bool(own[0].follows) and not any(
            part.clock.times or has_added_steps(before, part) for part in own
        )
    else:
        found = possible_parents(before.segments, new)
        follows = found[0] if len(found) == 1 else NO_LEG
        is_orphan = not follows and any(run.first_step < new.first_step for run in before.segments)
        is_unconfirmed = bool(follows)
    awaits_time = is_unconfirmed and not parents.parts_named(before.segments, new.stated_parent)
    new = replace(new, follows=follows, is_orphan=is_orphan, awaits_time=awaits_time)
    if not new.clock.times:
        return new
    return decided(History([*before.segments, new], before.snapshots), new.clock.times[0]).segments[-1]
