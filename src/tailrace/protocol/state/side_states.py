"""The states outside the latest run's line, which a later restart may still want.

A *line* is a run with the runs of its own name that it has gone on from. A line's new checkpoints take the
places of its own older ones, and of no others. So the last checkpoints of other lines stay in memory until
they are saved or forgotten, and the latest line has the places that are left, which may be none.
If a simulation marks no checkpoint, the end of its line counts as one.

As on disk, a run that was rolled back is owed this only until a later one has come as far.
All other states stay only while a place is free.
"""

from collections.abc import Sequence, Set
from itertools import takewhile
from operator import attrgetter
from typing import NamedTuple

from msgspec.structs import replace

from tailrace.protocol.state import lineage, parents
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state.snapshots import (
    KEPT_CHECKPOINTS,
    History,
    Segment,
    Snapshot,
    ascending,
    furthest,
    surviving_in,
    surviving_states,
    usable,
)

ALL_VERSIONS = 5
"""An analysis has places for this many states beside its latest, or for one if its states are large."""
NO_PLACE = (
    "cannot be restarted from this run's checkpoints, since those of earlier runs fill its memory. "
    "Submit it with --keep, or free a place with job.save(path) or job.forget(run)"
)

StateId = tuple[int, int]


class _Shares(NamedTuple):
    """How an analysis' places are shared out."""

    checkpoints: int
    """The places of the latest run's line."""
    side_states: list[Snapshot]
    """The states in the other places."""


def unheard_marks(history: History) -> list[Snapshot]:
    """An analysis hears of a checkpoint with its next step. These are the entries of those that had none."""
    known = {(state.analysis, state.run, state.step) for state in history.snapshots if state.is_checkpoint}
    marks = {run.run: run.clock.checkpoints for run in history.segments}
    return [
        replace(state, step=step, is_checkpoint=True)
        for state in history.snapshots
        for step in marks.get(state.run, ())
        if state.is_exact_for(step) and (state.analysis, state.run, step) not in known
    ]


def checkpoint_places(history: History, analysis: str, checkpoints: int, saved: Set[StateId]) -> int:
    """At how many checkpoints the latest run keeps the analysis' state. Alone it would be `checkpoints`."""
    return _shared_out(_of_analysis(history, analysis), checkpoints, saved).checkpoints


def worth_keeping(
    history: History, analysis: str, checkpoints: int, saved: Set[StateId] = frozenset()
) -> list[Snapshot]:
    """The analysis' states that stay in memory. Those with an id among the `saved` are on disk too."""
    history = _of_analysis(history, analysis)
    if not history.segments:
        return []
    latest, shares = history.segments[-1], _shared_out(history, checkpoints, saved)
    own = _marked(_line(history, latest.run), shares.checkpoints)
    kept = [*shares.side_states, *own, *_latest(history, analysis)]
    if lineage.has_added_steps(history, latest):
        return kept
    # A run that has made no state needs no place, so it displaces nothing.
    ids = {state.id for state in kept}
    rest = ascending(state for state in history.snapshots if state.id not in ids)
    return _first([*kept, *reversed(rest)], _places(checkpoints) + 1)


def _latest(history: History, analysis: str) -> list[Snapshot]:
    """The last state's furthest entry, and the one that is furthest for the latest run.

    Those differ if a parent had skipped steps beyond the restart, which count only in its own run.
    """
    states = surviving_states(history, analysis)
    runs = {state.run for state in usable(history, analysis)[-1:]}
    return [*dict.fromkeys([state for state in states if state.run in runs][-1:] + states[-1:])]


def _places(checkpoints: int) -> int:
    return ALL_VERSIONS if checkpoints == KEPT_CHECKPOINTS else 1


def _shared_out(history: History, checkpoints: int, saved: Set[StateId]) -> _Shares:
    own = _line(history, history.segments[-1].run) if history.segments else []
    others = [state for state in history.snapshots if state.held and state not in own]
    if not (others := _latest_of_lines(history, others, checkpoints)):
        return _Shares(checkpoints, [])
    places, order = _places(checkpoints), {run.run: place for place, run in enumerate(history.segments)}
    unsaved = [state for state in others if state.id not in saved]
    wanted = _restart_states(history, checkpoints, own)
    marked = [*_marked(own, 1), *(state for state in unsaved if state in wanted)]
    # The oldest lines come first, in case the analysis has fewer places than it had.
    marked.sort(key=lambda state: min(order.get(run, 0) for run in _runs_in_line(history, state.run)))
    offered = [state for state in unsaved if _fits_an_orphan(state, history.segments)]
    owed = [state for state in _first([*marked, *offered], places) if state not in own]
    checkpoints = min(checkpoints, places - len({state.id for state in owed}))
    spare = sorted(others, key=lambda state: (state in unsaved, order.get(state.run, -1), state.step))
    return _Shares(checkpoints, _first([*owed, *reversed(spare)], places - checkpoints))


def _restart_states(history: History, checkpoints: int, own: list[Snapshot]) -> list[Snapshot]:
    """The states at the last checkpoints of each line that the simulation may yet return to."""
    marking = parents.marking_runs(history.segments) | {run.run for run in history.segments if run.has_marks}
    found, own_ids = list[Snapshot](), {state.id for state in own}
    for run in _runs_to_return_to(history.segments):
        line = _line(history, run)
        marks = _marked(line, checkpoints)
        is_end_due = line and line[-1].id not in {*own_ids, *(state.id for state in marks)}
        if is_end_due and marking.isdisjoint(_runs_in_line(history, run)):
            marks = [*marks, line[-1]][-checkpoints:]
        found += marks
    return found


def _runs_to_return_to(segments: Sequence[Segment]) -> set[Leg]:
    """The earlier runs from whose last checkpoints the simulation may yet restart.

    Those are the latest run of each name in each tree, even if another has gone on from it, and each run
    that was rolled back, until a later one that is not forgotten has come as far.
    """
    root_of = parents.roots(segments)
    runs = set({(root_of[segment.run], segment.simulation): segment.run for segment in segments}.values())
    furthest_later: dict[tuple[Leg, str], int] = {}
    for segment in reversed(segments):
        simulation = root_of[segment.run], segment.simulation
        if segment.last_restart > furthest_later.get(simulation, 0):
            runs.add(segment.run)
        if not segment.is_forgotten:
            furthest_later[simulation] = max(segment.end, furthest_later.get(simulation, 0))
    return runs - {segment.run for segment in segments[-1:]}


def _fits_an_orphan(state: Snapshot, segments: Sequence[Segment]) -> bool:
    """Whether a later run has restarted at its step, and the analyst has yet to say from which run."""
    later = takewhile(lambda run: run.run != state.run, reversed(segments))
    orphans = (run for run in later if run.is_orphan and not (run.follows or run.is_forgotten))
    return any(state.is_exact_for(run.first_step) for run in orphans)


def _of_analysis(history: History, analysis: str) -> History:
    return History(history.segments, [state for state in history.snapshots if state.analysis == analysis])


def _runs_in_line(history: History, run: Leg) -> dict[Leg, int]:
    """As `surviving_in`. A forgotten run is in the line of each run that has gone on from it."""
    by_run = {segment.run: segment for segment in history.segments}
    if run not in by_run:
        return {run: 0}
    return {
        earlier: stop
        for earlier, stop in surviving_in(history.segments, run).items()
        if by_run[earlier].simulation == by_run[run].simulation or by_run[earlier].is_forgotten
    }


def _line(history: History, run: Leg) -> list[Snapshot]:
    """The states of the line that ends with this run, the furthest last."""
    stops = _runs_in_line(history, run)
    return ascending(state for state in history.snapshots if state.survives(stops))


def _latest_of_lines(history: History, states: list[Snapshot], checkpoints: int) -> list[Snapshot]:
    """Leaves out the states that their own line has left behind. The furthest come first."""
    lines = (_line(history, run) for run in dict.fromkeys(state.run for state in states))
    passed = [state for line in lines for state in line if state not in furthest(line, checkpoints)]
    return ascending(state for state in states if state not in passed)[::-1]


def _marked(line: list[Snapshot], count: int) -> list[Snapshot]:
    """The states at the last few checkpoints."""
    return furthest(line, count)[:-1] if count else []


def _first(states: list[Snapshot], count: int) -> list[Snapshot]:
    """As many as fit into this many places. Entries with one id share a place."""
    ids = list(dict.fromkeys(state.id for state in states))[:count]
    return [state for state in dict.fromkeys(states) if state.id in ids]


def wanted_on_disk(history: History) -> list[Snapshot]:
    """The candidates of each orphan, and the last states of each run that the simulation may return to."""
    segments = history.segments
    orphans = (segment.run for segment in segments if segment.is_orphan and not segment.follows)
    wanted = [state for run in orphans for state in candidates_of(history, run)]
    for run in _runs_to_return_to(segments):
        stops = surviving_in(segments, run)
        own = ascending(state for state in history.snapshots if state.survives(stops))
        for analysis in {state.analysis for state in own}:
            wanted += furthest((state for state in own if state.analysis == analysis), KEPT_CHECKPOINTS)
    return wanted


def candidates_of(history: History, run: Leg) -> list[Snapshot]:
    """The states that earlier runs have left for this one's first step, the latest run's first.

    If there are none, those that come nearest to it stand in.
    Each run that it may have followed adds its last state before that step.
    """
    place = [segment.run for segment in history.segments].index(run)
    earlier = {segment.run: place - n for n, segment in enumerate(history.segments[:place])}
    step = history.segments[place].first_step
    before = [state for state in history.snapshots if state.run in earlier and state.state_version < step]
    nearest = {state.analysis: min(state.step, step) for state in sorted(before, key=attrgetter("step"))}
    found = [state for state in before if state.step >= nearest[state.analysis]]
    runs = history.segments[:place]
    for rival in parents.candidates(runs, history.segments[place]):
        stops = surviving_in(runs, rival)
        own = ascending([state for state in before if state.survives(stops)])
        found += [state for state in {s.analysis: s for s in own}.values() if state not in found]
    return sorted(found, key=lambda state: earlier[state.run])
