"""Which saved states stay in a directory. These functions change nothing."""

from collections import defaultdict
from collections.abc import Iterable, Set
from itertools import dropwhile
from typing import TypeAlias

from msgspec.structs import replace

from tailrace.protocol.state import lineage, snapshots
from tailrace.protocol.state.snapshots import KEPT_CHECKPOINTS, History, Snapshot

DEFAULT_CHECKPOINTS = 100
DEFAULT_BYTES = 50 * 10**9

_Place: TypeAlias = tuple[int, str]
"""A step and a run. The states of all analyses in one place stay or go together."""


def to_keep(history: History, lines: Set[int], room_bytes: int | None) -> list[Snapshot]:
    """Thins the states out until they fit the room. `lines` are those of the states that are being saved.

    A run that counted from 0 may have forgotten its first step, so the states from before it neither count
    nor go. The states of such a run itself do, once a restart has passed it over. Of the states that were
    rolled back, only those of `lines` go. A state that a run with a wrong first step should have gone on from
    stays too. Only the run's times show that, so nothing that it supersedes goes until they are known.
    """
    states = _without_passed_ends(_with_shared_checkpoints(history.snapshots))
    stops = snapshots.surviving(history.segments)
    earlier = {segment.run for segment in lineage.before_latest_start(history.segments)}
    later = dropwhile(lambda segment: segment.run not in stops, history.segments)
    undone = {segment.run for segment in later if not segment.first_step and segment.run not in stops}

    def survives(state: Snapshot) -> bool:
        return state.state_version < stops.get(state.run, 0)

    spared = lineage.true_origins(history)
    for latest in history.segments[-1:]:
        if latest.rivals:  # It is not yet known which states it supersedes.
            return history.snapshots
        if not latest.clock.times and all(each.run != latest.run for each in states):
            spared.update(each for each in states if each.run in stops and not survives(each))
    places: dict[_Place, list[Snapshot]] = defaultdict(list)
    for state in sorted((each for each in states if each not in spared), key=lambda each: each.step):
        if survives(state) or (state.line in lines and state.run not in earlier) or state.run in undone:
            places[state.step, state.run].append(state)
    fixed = _latest(filter(survives, states))
    # A restart needs the other analyses' states beside a slow one's latest.
    latest_places = {(each.step, each.run) for each in fixed if each.line in lines}
    fixed.update(each for each in states if (each.step, each.run) in latest_places and survives(each))
    partial = _partial_places([each for each in states if each.line in lines and survives(each)], places)
    gone: set[Snapshot] = set()
    while not _fits(places, room_bytes) and (spare := [p for p in places if not fixed.issuperset(places[p])]):
        useless = [place for place in spare if not any(map(survives, places[place]))]
        useless += [place for place in spare if place in partial]
        place = useless[0] if useless else _least_missed(spare, [p for p in places if p not in partial])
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


def _partial_places(states: list[Snapshot], places: dict[_Place, list[Snapshot]]) -> set[_Place]:
    """The places that lack the state of an analysis which has passed them, and so serve no restart whole."""
    steps: dict[int, list[int]] = defaultdict(list)
    for state in states:
        steps[state.line].append(state.step)
    return {
        (step, run)
        for line, own in steps.items()
        for step, run in places
        if min(own) < step < max(own) and step not in own
    }


def _fits(places: dict[_Place, list[Snapshot]], room_bytes: int | None) -> bool:
    size_bytes = sum({each.id: each.size_bytes for own in places.values() for each in own}.values())
    if room_bytes is None:
        return len(places) <= DEFAULT_CHECKPOINTS and size_bytes <= DEFAULT_BYTES
    return size_bytes <= room_bytes


def _least_missed(spare: list[_Place], ascending: list[_Place]) -> _Place:
    """The place that leaves the shortest stretch of steps without a state. The oldest goes last."""
    gaps = {
        place: after[0] - before[0]
        for before, place, after in zip(ascending, ascending[1:], ascending[2:], strict=False)
    }
    return min((place for place in spare if place in gaps), key=gaps.__getitem__, default=spare[0])
