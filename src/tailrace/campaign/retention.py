"""Which saved states stay in a directory. These functions change nothing."""

from collections import defaultdict
from collections.abc import Iterable, Set
from itertools import takewhile
from typing import TypeAlias

from msgspec.structs import replace

from tailrace.protocol.state import parents, side_states, snapshots
from tailrace.protocol.state.snapshots import KEPT_CHECKPOINTS, History, Snapshot

DEFAULT_CHECKPOINTS = 100
DEFAULT_BYTES = 50 * 10**9

_Place: TypeAlias = tuple[int, str]
"""A step and a run. The states of all analyses in one place stay or go together."""


def to_keep(history: History, lines: Set[int], room_bytes: int | None) -> list[Snapshot]:
    """Thins the states out until they fit the room. `lines` are those of the states that are being saved.

    A run that follows no other may have a wrong first step, so the states from before it neither count nor
    go. Nor do the `side_states`. Of the states that were rolled back, only those of `lines` go, and none goes
    until the times of the run that rolled back are known.
    The last states of an analysis that was changed or removed neither count nor go.
    """
    states = _with_shared_checkpoints(history.snapshots)
    protected = set(side_states.wanted(History(history.segments, states)))
    useful = protected.union(_without_passed_ends(states))
    states = [state for state in states if state in useful]
    stops = snapshots.surviving(history.segments)
    runs = [segment.run for segment in history.segments]
    earlier, root_of = set(takewhile(lambda run: run not in stops, runs)), parents.roots(history.segments)
    undone = {run for run in runs if run not in earlier and root_of[run] != root_of[runs[-1]]}

    def survives(state: Snapshot) -> bool:
        return state.state_version < stops.get(state.run, 0)

    for latest in history.segments[-1:]:
        if latest.awaits_time:  # It is not yet known which states it supersedes.
            return history.snapshots
        if not latest.clock.times and all(each.run != latest.run for each in states):
            protected.update(each for each in states if each.run in stops and not survives(each))
    fixed = _latest(filter(survives, states))
    protected.update(each for each in fixed if each.line not in lines)
    places: dict[_Place, list[Snapshot]] = defaultdict(list)
    for state in sorted((each for each in states if each not in protected), key=lambda each: each.step):
        if survives(state) or (state.line in lines and state.run not in earlier) or state.run in undone:
            places[state.step, state.run].append(state)
    # A restart needs the other analyses' states beside a slow one's latest.
    latest_places = {(each.step, each.run) for each in fixed if each.line in lines}
    fixed.update(each for each in states if (each.step, each.run) in latest_places and survives(each))
    # The place that a slow analysis comes to next goes last, or its latest state would stand alone.
    fronts = {each.line: each.step for each in sorted(fixed, key=lambda s: s.step) if each.line in lines}
    ahead = [place for place, own in places.items() if any(map(survives, own))]
    awaited = {p for front in fronts.values() for p in [p for p in ahead if p[0] > front][:1]}
    gone: set[Snapshot] = set()
    while not _fits(places, room_bytes) and (
        removable := [p for p in places if not fixed.issuperset(places[p])]
    ):
        superseded = [place for place in removable if not any(map(survives, places[place]))]
        if 3 * len(removable) > 2 * len(
            places
        ):  # In a tighter room the older checkpoints need that place more.
            removable = [place for place in removable if place not in awaited] or removable
        place = superseded[0] if superseded else _least_missed(removable, places)
        gone |= set(places[place]) - fixed
        places[place] = [each for each in places[place] if each in fixed]
        if not places[place]:
            del places[place]
    return [each for each in states if each not in gone]


def _with_shared_checkpoints(states: list[Snapshot]) -> list[Snapshot]:
    """An analysis that skipped a checkpoint's step marks it only later, if at all, but another may have."""
    marks = {(each.run, each.step) for each in states if each.is_checkpoint}
    own = {(each.line, each.run, each.step) for each in states if each.is_checkpoint}
    completed = []
    for state in states:
        for run, step in () if state.is_checkpoint else sorted(marks):
            if run == state.run and state.is_exact_for(step) and (state.line, run, step) not in own:
                own.add((state.line, run, step))
                completed.append(replace(state, step=step, is_checkpoint=True))
        completed.append(state)
    return completed


def _without_passed_ends(states: list[Snapshot]) -> list[Snapshot]:
    """A state that is at no checkpoint is of use only until its line has gone on from there."""
    furthest: dict[tuple[int, str], int] = {}
    for each in states:
        furthest[each.line, each.run] = max(each.step, furthest.get((each.line, each.run), 0))
    last_runs = {each.line: each.run for each in states}
    # The end of the run before stays, in case the present run was started with the wrong first step.
    before = {each.line: each.run for each in states if each.run != last_runs[each.line]}
    return [
        each
        for each in states
        if each.is_checkpoint
        or (
            each.step == furthest[each.line, each.run]
            and each.run in (last_runs[each.line], before.get(each.line))
        )
    ]


def _latest(states: Iterable[Snapshot]) -> set[Snapshot]:
    """The states that always stay: each line's latest, and those at its last checkpoints."""
    by_line: dict[int, list[Snapshot]] = defaultdict(list)
    for state in sorted(states, key=lambda each: (each.state_version, each.step)):
        by_line[state.line].append(state)
    return {each for own in by_line.values() for each in snapshots.furthest(own, KEPT_CHECKPOINTS)}


def _fits(places: dict[_Place, list[Snapshot]], room_bytes: int | None) -> bool:
    size_bytes = sum({each.id: each.size_bytes for own in places.values() for each in own}.values())
    if room_bytes is None:
        return len(places) <= DEFAULT_CHECKPOINTS and size_bytes <= DEFAULT_BYTES
    return size_bytes <= room_bytes


def _least_missed(removable: list[_Place], places: dict[_Place, list[Snapshot]]) -> _Place:
    """The place whose loss leaves the shortest stretch of steps without a state. The oldest goes last.

    That is judged for each analysis, since one may lack states where the others have them.
    """
    by_line: dict[int, list[_Place]] = defaultdict(list)
    for place, states in places.items():
        for line in {each.line for each in states}:
            by_line[line].append(place)
    gaps: dict[_Place, int] = {}
    for own in by_line.values():
        for before, place, after in zip(own, own[1:], own[2:], strict=False):
            gaps[place] = max(gaps.get(place, 0), after[0] - before[0])
    return min((place for place in removable if place in gaps), key=gaps.__getitem__, default=removable[0])
