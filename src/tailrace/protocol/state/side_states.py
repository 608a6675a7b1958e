"""The states outside the latest run's ancestry that a later restart may still want.

Memory has room for a few of them, and a directory keeps them all.
"""

from collections.abc import Sequence, Set
from itertools import takewhile
from operator import attrgetter, itemgetter

from tailrace.protocol.state import legs, parents
from tailrace.protocol.state.snapshots import (
    KEPT_CHECKPOINTS,
    Clock,
    History,
    Segment,
    Snapshot,
    furthest,
    surviving,
    surviving_in,
    surviving_states,
)


def worth_keeping(history: History, analysis: str, checkpoints: int) -> list[Snapshot]:
    """The states that stay in memory: those at the analysis' last checkpoints, and its latest.

    With room for all checkpoints, as many side states stay. The states that were rolled back have what is
    left of that room, until there may be another checkpoint in their place.
    """
    segments = list(history.segments)
    while len(segments) > 1 and segments[-1].unserved:  # Such a run has made no state that needs the room.
        segments.pop()
    own = [state for state in history.snapshots if state.analysis == analysis]
    history = History(segments, own)
    alive = surviving_states(history, analysis)
    kept = furthest(alive, checkpoints)
    others = _ascending([state for state in history.snapshots if state not in alive])
    if checkpoints < KEPT_CHECKPOINTS or not others:
        return kept
    marks = Clock().merge(Clock(tuple(state.step for state in alive if state.is_checkpoint)))
    rolled_back = furthest((s for s in others if not marks.may_have_checkpoint(s.step)), checkpoints)
    side_states = [state for state in (*wanted(history), *reversed(rolled_back)) if state not in kept]
    ids = list(dict.fromkeys(state.id for state in side_states))[: checkpoints + 1]
    return [state for state in side_states if state.id in ids] + kept


def wanted(history: History) -> list[Snapshot]:
    """The side states, those first that are likeliest to be asked for."""
    # The analyst may yet adopt one of an orphan's candidates.
    stops = surviving(history.segments)
    orphans = [s.run for s in reversed(history.segments) if s.is_orphan and not s.follows]
    return [
        *(state for run in orphans if run in stops for state in candidates_of(history, run)),
        *_true_origins(history),
        *_forgotten_origins(history),
        *_last_states(history, _heads(history.segments)),
        *(state for run in orphans if run not in stops for state in candidates_of(history, run)),
    ]


def wanted_on_disk(history: History) -> list[Snapshot]:
    """The side states, and the last states of each run that the simulation may yet return to.

    Those are the latest run of each name, even if another has gone on from it, and each run that a trial has
    rolled back. A rollback may be a trial until it has come as far as the run that it supersedes.
    """
    segments, root_of = history.segments, parents.roots(history.segments)
    runs = _latest_by_name(segments)
    furthest_later: dict[tuple[str, str], int] = {}
    for segment in reversed(segments):
        simulation = root_of[segment.run], segment.simulation
        if segment.last_restart > furthest_later.get(simulation, 0):
            runs.add(segment.run)
        furthest_later[simulation] = max(segment.end, furthest_later.get(simulation, 0))
    return [*wanted(history), *_last_states(history, runs - {segment.run for segment in segments[-1:]})]


def candidates_of(history: History, run: str) -> list[Snapshot]:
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
        own = _ascending([state for state in before if state.state_version < stops.get(state.run, 0)])
        found += [state for state in {s.analysis: s for s in own}.values() if state not in found]
    return sorted(found, key=lambda state: earlier[state.run])


def _latest_by_name(segments: Sequence[Segment]) -> set[str]:
    """The latest run of each name in each tree."""
    root_of = parents.roots(segments)
    return set({(root_of[s.run], s.simulation): s.run for s in segments}.values())


def _heads(segments: Sequence[Segment]) -> set[str]:
    """The latest run of every other tree and name, unless another has gone on from its last checkpoint."""
    last_restarts = {segment.run: segment.last_restart for segment in segments}
    continued = {s.follows for s in segments if s.first_step >= last_restarts.get(s.follows, 0)}
    return _latest_by_name(segments) - continued - {segment.run for segment in segments[-1:]}


def _last_states(history: History, heads: Set[str]) -> list[Snapshot]:
    """The last states in the ancestry of each of these runs. Their last checkpoints come first."""
    segments = history.segments
    ranked: list[tuple[float, Snapshot]] = []
    for head in (segment.run for segment in reversed(segments) if segment.run in heads):
        stops = surviving_in(segments, head)
        own = _ascending(
            [state for state in history.snapshots if state.state_version < stops.get(state.run, 0)]
        )
        for analysis in dict.fromkeys(state.analysis for state in own):
            *marked, end = furthest((state for state in own if state.analysis == analysis), KEPT_CHECKPOINTS)
            ranked += enumerate([*marked[-1:], end, *marked[:-1]])
            # A run that was never restarted may itself be the mistake, so it leaves the others a place.
            if _is_furthest(segments, head, heads):
                # Unless the others may be mistakes, each of them first keeps its last checkpoint.
                rank = -1 if _may_be_forgotten(segments, head) else 0.5
                ranked += [
                    (rank, state)
                    for state in (end, *reversed(marked))
                    if state.is_checkpoint or len(stops) > 1
                ]
    return [*{id(state): state for _, state in sorted(ranked, key=lambda pair: pair[0])}.values()]


def _is_furthest(segments: Sequence[Segment], run: str, heads: Set[str]) -> bool:
    """Whether a run has come further than its namesakes among the heads."""
    own = next(segment for segment in segments if segment.run == run)
    ends = [s.end for s in segments if s.run in heads and s is not own and s.simulation == own.simulation]
    return own.end > max(ends, default=own.end)


def _may_be_forgotten(segments: Sequence[Segment], run: str) -> bool:
    """Whether a later namesake that counts from 0 may have been meant to go on from that run."""
    old, *later = segments[[segment.run for segment in segments].index(run) :]
    return any(not new.first_step and new.simulation == old.simulation for new in later)


def _true_origins(history: History) -> list[Snapshot]:
    """The states that runs of the latest's ancestry should have gone on from, to judge by their times.

    Such a state is the parent's last checkpoint before the run's first time, if the run gave a first step
    that lies before that checkpoint or after the parent's end.
    """
    stops, found = surviving(history.segments), []
    ends = {segment.run: segment.end for segment in history.segments}
    marked = _ascending([s for s in history.snapshots if s.is_checkpoint and s.times.last is not None])
    for segment in (s for s in history.segments if s.run in stops and s.clock.times):
        first = segment.clock.times[0]
        last = {
            s.analysis: s for s in marked if s.run == segment.follows and (s.times.last or 0) <= first.time
        }
        found += [
            state
            for state in last.values()
            if state.state_version >= first.step or ends.get(state.run, 0) < segment.first_step
        ]
    return found


def _forgotten_origins(history: History) -> list[Snapshot]:
    """The states that the latest runs should have gone on from, if only their steps count from 0."""
    latest = takewhile(
        lambda run: not run.first_step or legs.is_later_leg(run.run), reversed(history.segments)
    )
    for run in (run for run in latest if run.clock.times and not run.first_step):
        first = run.clock.times[0]
        namesakes = {other.run for other in history.segments if other.simulation == run.simulation}
        passed = [
            (last, state)
            for state in history.snapshots
            if (began := state.times.first) is not None and (last := state.times.last) is not None
            if began < last <= first.time and state.state_version > first.step and state.run in namesakes
        ]
        if passed:
            nearest = {state.analysis: state for _, state in sorted(passed, key=itemgetter(0))}
            return [state for state in nearest.values() if _may_be_forgotten(history.segments, state.run)]
    return []


def _ascending(states: list[Snapshot]) -> list[Snapshot]:
    return sorted(states, key=attrgetter("state_version", "step"))
