"""A campaign's runs, each linked to the one that it restarted from. These functions change nothing.

A run and those before it are its ancestry, and only their steps count towards its states and rows.
`parents` decides each link. The lists of a cluster and of a directory may each lack some runs.
"""

import hashlib
from collections.abc import Mapping, Sequence, Set
from math import prod

from msgspec.structs import replace

from tailrace.protocol.arrays.declaration import Layout
from tailrace.protocol.state import legs, parents
from tailrace.protocol.state.snapshots import (
    Clock,
    History,
    Moment,
    Segment,
    Snapshot,
    surviving,
    surviving_in,
    usable,
)

RECENT_SEGMENTS = 256


def new_segment(
    run: str, first_step: int, layouts: Mapping[str, Layout], launch: str, simulation: str
) -> Segment:
    """A run as it forms."""
    arrays = sorted(
        # The shape of particles is the number of ranks, which a restart may change.
        (name, (), "particles") if layout.columns else (name, layout.shape, layout.dtype)
        for name, layout in layouts.items()
    )
    return Segment(
        run,
        first_step,
        first_step,
        arrays=hashlib.sha256(repr(arrays).encode()).hexdigest()[:16],
        unserved=True,
        launch=launch,
        simulation=simulation,
        grid=max((shape for _, shape, _ in arrays), key=prod, default=()),
    )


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
        (not segment.unserved or segment.arrays == sequel.arrays)
        and (segment.first_step or not first_step)
        and not parents.is_empty(history, segment)
        for segment in others[count:]
    )


def is_rolled_back(segments: Sequence[Segment], run: str) -> bool:
    """Whether the latest run does not go on from that run's last checkpoint."""
    stop = surviving(segments).get(run, -1)
    return any(segment.run == run and stop < segment.last_restart for segment in segments)


def with_run(history: History, new: Segment) -> History:
    """Adds a run after the one that it restarted from. A run that a job has served keeps its place."""
    known = next((segment for segment in history.segments if segment.run == new.run), None)
    # A directory does not keep the candidates of a run that has yet to put a step.
    is_undecided = known and known is history.segments[-1] and parents.is_empty(history, known)
    if known and not (known.unserved or is_undecided):
        return history
    earlier = [segment for segment in history.segments if segment is not known]
    new = _linked(History(earlier, history.snapshots), _merged(known, new) if known else new)
    return History([*earlier, new], history.snapshots)


def outcomes(segment: Segment) -> list[str]:
    """Each parent that the run may turn out to have, the present one first. An orphan's is empty."""
    others = (*segment.candidates, *segment.long_shots, "") if segment.awaits_time else ()
    return list(dict.fromkeys([segment.parent, *others]))


def with_parent(history: History, parent: str) -> History:
    """The history in which that is decided for the latest run."""
    *earlier, latest = history.segments
    if latest.awaits_time:
        latest = replace(latest, follows=parent, is_orphan=not parent, candidates=(), long_shots=())
    return History([*earlier, latest], history.snapshots)


def usable_by_outcome(history: History, analysis: str) -> list[list[Snapshot]]:
    """For each parent that the latest run may have, the likeliest first: the states that it could use."""
    return [usable(with_parent(history, parent), analysis) for parent in outcomes(history.segments[-1])]


def decided(history: History, first: Moment | None) -> History:
    """As `with_parent`, once the latest run's first time is known, or that it has none."""
    *earlier, latest = history.segments
    timed = replace(latest, clock=latest.clock.merge(Clock(times=(first,) if first else ())))
    history = with_parent(
        History([*earlier, timed], history.snapshots), parents.choose(history, latest, first)
    )
    return History(adopting(history.segments, dict([latest.adopts_from])), history.snapshots)


def adopting(segments: Sequence[Segment], last_steps: Mapping[str, int]) -> list[Segment]:
    """The runs, if the latest adopts states of these, which hold the steps up to those.

    One such run settles what nothing else has. It also undoes a rollback that has put no step.
    """
    *earlier, latest = segments
    if len(last_steps) != 1 or last_steps.keys().isdisjoint(segment.run for segment in earlier):
        return list(segments)
    ((run, last_step),) = last_steps.items()
    if latest.is_orphan and not latest.awaits_time:
        return _dismissing_others([*earlier, replace(latest, follows=run)], latest.run)
    if latest.follows and not latest.awaits_time and _is_hidden_by_empty_runs(segments, run, last_step):
        latest = replace(latest, follows=run)
    return [*earlier, replace(latest, adopts_from=(run, last_step))]


def _is_hidden_by_empty_runs(segments: Sequence[Segment], run: str, step: int) -> bool:
    """Whether that run's step is superseded, and following that run would cost the latest no step."""
    *earlier, latest = segments
    now, then = surviving(segments), surviving([*earlier, replace(latest, follows=run)])
    with_steps = (own for own in earlier if own.run in now and own.end > own.first_step)
    return now.get(run, 0) <= step < latest.first_step and all(
        then.get(own.run, 0) >= min(own.end, now[own.run]) for own in with_steps
    )


def _dismissing_others(segments: Sequence[Segment], run: str) -> list[Segment]:
    """The runs, once the analyst has said that the campaign is to go on from this one."""
    stops = surviving_in(segments, run)
    return [replace(segment, is_dismissed=segment.run not in stops) for segment in segments]


def beside_directory(saved: History, held: Sequence[Segment], saved_run: str) -> list[Segment]:
    """As `merged_segments`, for a directory that has once listed the `saved_run`.

    If it no longer does, an older copy has taken its place. That may be a backup, or be meant to undo the
    runs that repeated its last steps. Both stay possible: those runs count only where the copy cannot serve.
    """
    merged = merged_segments(saved, held)
    runs, listed = [segment.run for segment in merged], [segment.run for segment in saved.segments]
    if listed and saved_run in runs and saved_run not in listed:
        count, in_copy = runs.index(saved_run) + 1, surviving(saved.segments)
        now = surviving(merged[:count])
        if any(now.get(s.run, s.first_step) < min(s.end, in_copy.get(s.run, 0)) for s in saved.segments):
            return [*_dismissing_others(merged[:count], listed[-1]), *merged[count:]]
    return merged


def merged_segments(older: History, newer: Sequence[Segment]) -> list[Segment]:
    """The runs of both, in order. One that was noted without the older ones in view is linked to them."""
    known = {segment.run: segment for segment in older.segments}
    by_run = known | {segment.run: _merged(known.get(segment.run, segment), segment) for segment in newer}
    merged: list[Segment] = []
    for run in interleaved(list(known), [segment.run for segment in newer]):
        segment = by_run[run]
        is_unlinked = segment.unserved and not segment.follows
        merged.append(_linked(History(merged, older.snapshots), segment) if is_unlinked else segment)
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


def recent(segments: Sequence[Segment], in_use: Set[str] = frozenset()) -> list[Segment]:
    """The runs that a cluster keeps in memory: the latest, and the nearest in the last one's ancestry.

    A run may have any number of legs, and they must not push its checkpoints or its ancestors out. So of the
    older legs only the first stays, and those that are `in_use`.
    """
    ancestors = [run for run in surviving(segments) if not legs.is_later_leg(run)]
    ancestry = set(ancestors[:RECENT_SEGMENTS]) | in_use
    older = [segment for segment in segments[:-RECENT_SEGMENTS] if segment.run in ancestry]
    return [*older, *segments[-RECENT_SEGMENTS:]]


def back_to_served(segments: Sequence[Segment]) -> dict[str, int]:
    """As `surviving`, for the runs before the latest, as far back as the first that a job has served."""
    unserved, stops = {segment.run for segment in segments if segment.unserved}, {}
    first_steps = {segment.run: segment.first_step for segment in segments}
    for run, stop in list(surviving(segments).items())[1:]:
        if legs.is_later_leg(run) and stop <= first_steps[run]:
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
        is_dismissed=older.is_dismissed or newer.is_dismissed,
    )


def _linked(before: History, new: Segment) -> Segment:
    """The new run with its parent. Unless its first time is known, that is provisional."""
    before = History(without_strangers(before.segments, new.arrays), before.snapshots)
    own = [s.run for s in before.segments if s.launch == new.launch != "" and s.first_step < new.first_step]
    if own:  # These very ranks have outlived a cluster.
        return replace(new, follows=own[-1], is_orphan=False)
    likely, long_shots = parents.candidates(before, new)
    new = replace(new, follows="", is_orphan=False, candidates=likely, long_shots=long_shots)
    first = next(iter(new.clock.times), None)
    linked = decided(History([*before.segments, new], before.snapshots), first).segments[-1]
    return linked if first else replace(linked, candidates=likely, long_shots=long_shots)
