"""Which saved states stay in a directory. These functions change nothing."""

from collections import defaultdict
from collections.abc import Iterable, Set
from functools import partial
from itertools import takewhile
from typing import TypeAlias

from msgspec.structs import replace

from tailrace.protocol.state import lineage, parents, side_states, snapshots
from tailrace.protocol.state.legs import NO_LEG, Leg
from tailrace.protocol.state.snapshots import KEPT_CHECKPOINTS, History, Snapshot

DEFAULT_CHECKPOINTS = 100
DEFAULT_BYTES = 50 * 10**9

_Place: TypeAlias = tuple[int, Leg]
"""A step and a run. The states of all analyses in one place stay or go together."""


def to_keep(history: History, lines: Set[int], room_bytes: int | None) -> list[Snapshot]:
    """Thins the states out until they fit the room. `lines` are those of the states that are being saved.

    A run that follows no other may have a wrong first step, so the states from before it neither count nor
    go. Nor do the `side_states`. Of the states that were rolled back, only those of `lines` go, and none goes
    until the run that rolled back has added a step to a state.
    The last states of an analysis that was changed or removed neither count nor go.
    """
    states = _with_shared_checkpoints(history.snapshots)
    completed = History(history.segments, states)
    protected = {*side_states.wanted_on_disk(completed), *_before_first_times(completed)}
    useful = protected.union(_without_passed_ends(states))
    states = [state for state in states if state in useful]
    stops = snapshots.surviving(history.segments)
    runs = [segment.run for segment in history.segments]
    earlier, root_of = set(takewhile(lambda run: run not in stops, runs)), parents.roots(history.segments)
    undone = {run for run in runs if run not in earlier and root_of[run] != root_of[runs[-1]]}

    survives = partial(Snapshot.survives, stops=stops)

    if any(latest.awaits_time for latest in history.segments[-1:]):
        return history.snapshots  # It is not yet known which states it supersedes.
    at_work = next((run for run in reversed(history.segments) if lineage.has_added_steps(history, run)), None)
    before = snapshots.surviving_in(history.segments, at_work.run if at_work else NO_LEG)
    protected.update(
        s for s in states if s.run in stops and stops[s.run] <= s.state_version < before.get(s.run, 0)
    )
    fixed = _latest(filter(survives, states))
    protected.update(state for state in fixed if state.line not in lines)
    places: dict[_Place, list[Snapshot]] = defaultdict(list)
    for state in sorted((state for state in states if state not in protected), key=lambda state: state.step):
        if survives(state) or (state.line in lines and state.run not in earlier) or state.run in undone:
            places[state.step, state.run].append(state)
    # A restart needs the other analyses' states beside a slow one's latest.
    latest_places = {(state.step, state.run) for state in fixed if state.line in lines}
    fixed.update(state for state in states if (state.step, state.run) in latest_places and survives(state))
    # The place that a slow analysis comes to next goes last, or its latest state would stand alone.
    fronts = {state.line: state.step for state in sorted(fixed, key=lambda s: s.step) if state.line in lines}
    ahead = [place for place, own in places.items() if any(map(survives, own))]
    awaited = {p for front in fronts.values() for p in [p for p in ahead if p[0] > front][:1]}
    gone: set[Snapshot] = set()
    while not _fits(places, room_bytes) and (
        removable := [p for p in places if not fixed.issuperset(places[p])]
    ):
        superseded = [place for place in removable if not any(map(survives, places[place]))]
        # In a tighter room the older checkpoints need that place more.
        if 3 * len(removable) > 2 * len(places):
            removable = [place for place in removable if place not in awaited] or removable
        place = superseded[0] if superseded else _least_missed(removable, places)
        gone |= set(places[place]) - fixed
        places[place] = [state for state in places[place] if state in fixed]
        if not places[place]:
            del places[place]
    return [state for state in states if state not in gone]


def _before_first_times(history: History) -> list[Snapshot]:
    """The states that the latest's restarts would have gone on from, had their first steps fitted.

    Such a state is the parent's last checkpoint before the run's first time, if the run gave a first step
    that lies before that checkpoint or after the parent's end. It stays, so that the step can be corrected.
    """
    stops, found = snapshots.surviving(history.segments), []
    ends = {segment.run: segment.end for segment in history.segments}
    marked = snapshots.ascending(s for s in history.snapshots if s.is_checkpoint and s.times.last is not None)
    for run in (run for run in parents.starts(history.segments) if run.run in stops and run.clock.times):
        first = run.clock.times[0]
        last = {s.analysis: s for s in marked if s.run == run.follows and (s.times.last or 0) <= first.time}
        found += [
            state
            for state in last.values()
            if state.state_version >= first.step or ends.get(state.run, 0) < run.first_step
        ]
    return found


def _with_shared_checkpoints(states: list[Snapshot]) -> list[Snapshot]:
    """An analysis that skipped a checkpoint's step marks it only later, if at all, but another may have."""
    marks = {(state.run, state.step) for state in states if state.is_checkpoint}
    own = {(state.line, state.run, state.step) for state in states if state.is_checkpoint}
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
    furthest: dict[tuple[int, Leg], int] = {}
    for state in states:
        furthest[state.line, state.run] = max(state.step, furthest.get((state.line, state.run), 0))
    last_runs = {state.line: state.run for state in states}
    # The end of the run before stays, in case the present run was started with the wrong first step.
    before = {state.line: state.run for state in states if state.run != last_runs[state.line]}
    return [
        state
        for state in states
        if state.is_checkpoint
        or (
            state.step == furthest[state.line, state.run]
            and state.run in (last_runs[state.line], before.get(state.line))
        )
    ]


def _latest(states: Iterable[Snapshot]) -> set[Snapshot]:
    """The states that always stay: each line's latest, and those at its last checkpoints."""
    by_line: dict[int, list[Snapshot]] = defaultdict(list)
    for state in snapshots.ascending(states):
        by_line[state.line].append(state)
    return {state for line in by_line.values() for state in snapshots.furthest(line, KEPT_CHECKPOINTS)}


def _fits(places: dict[_Place, list[Snapshot]], room_bytes: int | None) -> bool:
    size_bytes = sum({state.id: state.size_bytes for own in places.values() for state in own}.values())
    if room_bytes is None:
        return len(places) <= DEFAULT_CHECKPOINTS and size_bytes <= DEFAULT_BYTES
    return size_bytes <= room_bytes


def _least_missed(removable: list[_Place], places: dict[_Place, list[Snapshot]]) -> _Place:
    """The place whose loss leaves the shortest stretch of steps without a state. The oldest goes last.

    That is judged for each analysis, since one may lack states where the others have them.
    """
    by_line: dict[int, list[_Place]] = defaultdict(list)
    for place, states in places.items():
        for line in {state.line for state in states}:
            by_line[line].append(place)
    gaps: dict[_Place, int] = {}
    for own in by_line.values():
        for before, place, after in zip(own, own[1:], own[2:], strict=False):
            gaps[place] = max(gaps.get(place, 0), after[0] - before[0])
    return min((place for place in removable if place in gaps), key=gaps.__getitem__, default=removable[0])
