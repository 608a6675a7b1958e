"""Which run a restart goes on from. These functions change nothing, and never guess.

The runs of a campaign form trees: a run that counts from 0 is a root, and a restart is a child of the run
that put the step before its first. Each tree offers one candidate, from the ancestry of its latest run. So
what a rollback has superseded stays superseded, as far as the rollback is known to have come. Beyond that, it
may have been a trial, or have gone on unrecorded. So a run that came further is then its *rival*, and both
are candidates.

The simulation's name and the candidates' steps narrow them down as the restart forms. Its first time then has
the last word. If that leaves none or several, the restart is an orphan, and its analyses start afresh.
"""

from collections.abc import Callable, Iterator, Sequence
from functools import partial
from itertools import permutations
from typing import NamedTuple

from tailrace.protocol.state import legs
from tailrace.protocol.state.contenders import LIKELY_FACTOR, contenders
from tailrace.protocol.state.run_times import Fit, fit, is_even, may_pass_through, moments_of, paces_of
from tailrace.protocol.state.snapshots import History, Moment, Segment, predecessors, surviving_in


class Candidates(NamedTuple):
    likely: tuple[str, ...]
    long_shots: tuple[str, ...]
    """Runs that count only if the first time speaks for them: they were rolled back, or ended too early."""


def candidates(history: History, new: Segment) -> Candidates:
    """The runs that may have put the step before the new one's first."""
    step = new.first_step
    runs = [s for s in history.segments if s.follows or not is_empty(history, s)]
    namesakes = [segment for segment in runs if segment.simulation == new.simulation != ""]
    if _offered(history, namesakes, step):  # A new name says nothing, since each batch job may have its own.
        runs = namesakes
    rivalries = [*_rivalries(history, _since_fresh_start(history, runs, step), step)]
    found = [*_offered(history, runs, step), *(run for rivals in rivalries for run in rivals)]
    offered = likely = [segment for segment in history.segments if segment in found]

    def narrow(is_better: Callable[[Segment], bool]) -> None:
        nonlocal likely
        likely = [*filter(is_better, likely)] or likely

    reach = partial(_reach, history, step)
    narrow(lambda run: reach(run) == step)
    # The end of a run is not known if its cluster was killed, but a later run that came further is nearer.
    narrow(lambda run: all(reach(later) <= reach(run) for later in likely[likely.index(run) :]))
    if any(can_restart(history, run, step) for run in likely):
        narrow(lambda run: run.clock.may_have_checkpoint(step) or can_restart(history, run, step))
    # Steps and checkpoints cannot decide between rivals, since just those may have gone unrecorded.
    undecided = [run for rivals in rivalries if any(run in likely for run in rivals) for run in rivals]
    likely = [run for run in offered if run in likely or run in undecided]
    narrow(lambda run: run.grid in ((), new.grid))
    narrow(lambda run: not run.is_dismissed)
    rolled_back = [run for run in runs if run.first_step < step and can_restart(history, run, step)]
    long_shots = [run.run for run in (*offered, *rolled_back) if run not in likely]
    return Candidates(tuple(run.run for run in likely), tuple(dict.fromkeys(long_shots)))


def choose(history: History, new: Segment, first: Moment | None) -> str:
    """The parent among the new run's candidates, given its first time if it has any. Empty for an orphan."""
    found = list(new.candidates)
    if first:
        runs = (*new.candidates, *new.long_shots)
        fits = _fits(history, runs, new.first_step, first)
        least = Fit.UNKNOWN if Fit.EXACT in fits.values() else Fit.DIFFERS
        reached = {s.run for s in history.segments if s.end >= new.first_step}
        found = [run for run in found if fits[run] >= least] or [
            run for run in new.long_shots if fits[run] >= (least if run in reached else Fit.EXACT)
        ]
        if found and reached.isdisjoint(found):
            # A pace that is carried on past a run's known end may fit by chance. So it rules out no run
            # that is known to have got there.
            found += [run for run in new.candidates if run in reached and fits[run] >= Fit.DIFFERS]
        if len(found) == 1 and fits[found[0]] is not Fit.EXACT:
            found += contenders(history, new, first, found[0])
    return found[0] if len(found) == 1 else ""


def _fits(history: History, runs: Sequence[str], step: int, first: Moment) -> dict[str, Fit]:
    """By run: how the first time of a restart at this step fits.

    With uneven time steps, a pace misses or fits by chance. A miss then counts only beside an exact fit of a
    run that is known to have had another time at the checkpoint. So an uneven run whose own time there is
    forgotten is never ruled out by a miss.

    A run that went on unrecorded may have changed its time step just as one that is known further. So it is
    not ruled out beside that one, unless their times had already parted.
    """
    moments = {run: moments_of(history, run) for run in runs}
    fits = {run: fit(moments[run], step, first, _restarts(history, run)) for run in runs}
    times = {run: dict(moments[run]).get(step - 1) for run in runs}
    segments = [segment for segment in history.segments if segment.run in fits]
    even = {s.run for s in segments if is_even([m for m in moments[s.run] if m.step >= s.first_step])}
    exact = [segment.run for segment in segments if segment.end >= step and fits[segment.run] is Fit.EXACT]
    for run in runs if exact else ():
        is_time_known = times[run] is not None or run in even
        has_rival = any({run, other} <= even or times[other] not in (None, times[run]) for other in exact)
        if fits[run] is Fit.DIFFERS and not (is_time_known and has_rival):
            fits[run] = Fit.UNKNOWN
    last = {run: moments[run][-1] for run in runs if moments[run]}
    for run, other in permutations(last, 2):
        is_known_further = last[run].step < min(last[other].step, step - 1)
        if is_known_further and may_pass_through(moments[other], last[run]):
            fits[run] = max(fits[run], min(fits[other], Fit.UNKNOWN))
    return fits


def _restarts(history: History, run: str) -> set[int]:
    """The first step with a time, of the run and of each of its ancestors."""
    ancestry = {own for own in surviving_in(history.segments, run) if not legs.is_later_leg(own)}
    return {s.clock.times[0].step for s in history.segments if s.run in ancestry and s.clock.times}


def roots(segments: Sequence[Segment]) -> dict[str, str]:
    """By run: the root of its tree."""
    found: dict[str, str] = {}
    for run, follows in predecessors(segments).items():
        found[run] = found.get(follows, follows) or run
    return found


def is_empty(history: History, segment: Segment) -> bool:
    """Whether a run has left no time and no state."""
    has_steps = segment.end > segment.first_step and not segment.unserved
    has_state = any(s.run == segment.run and s.state_version >= segment.first_step for s in history.snapshots)
    return not (has_steps or has_state or segment.clock.times)


def can_restart(history: History, segment: Segment, step: int) -> bool:
    """Whether the run is known to have had a checkpoint for the step, or to have ended there."""
    return (
        step in segment.clock.checkpoints
        or step == segment.end
        or any(state.run == segment.run and state.is_exact_for(step) for state in history.snapshots)
    )


def _reach(history: History, step: int, run: Segment) -> int:
    """How near to the step the run is known to have come."""
    return step if can_restart(history, run, step) else min(run.end, step)


def _by_tree(history: History, runs: Sequence[Segment]) -> list[list[Segment]]:
    """A dismissed run has superseded nothing, so those of a tree count apart from its others."""
    root_of = roots(history.segments)
    trees: dict[tuple[str, bool], list[Segment]] = {}
    for segment in runs:
        trees.setdefault((root_of[segment.run], segment.is_dismissed), []).append(segment)
    return list(trees.values())


def _offered(history: History, runs: Sequence[Segment], step: int) -> list[Segment]:
    """For the latest of these runs in each tree: the last of its ancestry to begin before the step."""
    segments = history.segments
    earlier = {segment.run for segment in segments if segment.first_step < step}
    found = {
        next((run for run in surviving_in(segments, tree[-1].run) if run in earlier), "")
        for tree in _by_tree(history, runs)
    }
    return [segment for segment in segments if segment.run in found]


def _since_fresh_start(history: History, runs: Sequence[Segment], step: int) -> Sequence[Segment]:
    """Leaves out the trees that ended before an orphan began whose own line has come to the step."""
    root_of = roots(history.segments)
    arrived = {
        root_of[run.run] for run in _offered(history, runs, step) if _reach(history, step, run) == step
    }
    start = max((n for n, run in enumerate(runs) if run.is_orphan and run.run in arrived), default=0)
    living = {root_of[run.run] for run in runs[start:]}
    return [run for run in runs if root_of[run.run] in living]


def _has_fed_states(run: Segment) -> bool:
    return not run.unserved and run.end > run.first_step


def _was_corrected(history: History, run: Segment, latest: Segment) -> bool:
    """Whether a restart in the latest run's ancestry began at this run's first time, but at an earlier step.

    One of the two then had a wrong first step. It is this run if the time is a likely one for the other.
    """
    ancestry = surviving_in(history.segments, latest.run)
    for other in (s for s in history.segments if s.run in ancestry and s.clock.times and run.clock.times):
        first = other.clock.times[0]
        if first.time == run.clock.times[0].time and first.step < run.first_step:
            before = [moment for moment in moments_of(history, other.run) if moment.step < other.first_step]
            paces = paces_of([*before[-2:], first])
            if len(paces) == 2 and 0 <= paces[1] < LIKELY_FACTOR * paces[0]:
                return True
    return False


def _rivalries(history: History, runs: Sequence[Segment], step: int) -> Iterator[list[Segment]]:
    """For each tree whose latest run has rivals: that run, and then each earlier one that came further."""
    for *earlier, latest in _by_tree(history, runs):
        rivals, furthest, is_served = [latest], _reach(history, step, latest), _has_fed_states(latest)
        while earlier and furthest < step:
            run = earlier.pop()
            if step < run.first_step >= run.end and is_empty(history, run):
                continue  # Its first step may have been mistyped.
            if step <= run.first_step and _was_corrected(history, run, latest):
                continue
            reach = step if run.first_step >= step else _reach(history, step, run)
            if run.first_step >= step:  # Its ancestry has come to the step, if only unrecorded.
                run = next(iter(_offered(history, [run], step)), latest)
            # Following a rollback that has added no step to any state is right either way.
            if is_served and (reach == step or run.last_restart > furthest):
                rivals.append(run)
                furthest = max(furthest, reach)
            elif not is_served:
                is_served, furthest = _has_fed_states(run), max(furthest, reach)
        if len(rivals) > 1:
            yield rivals
