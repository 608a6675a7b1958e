"""Which run a restart goes on from. These functions change nothing.

A restart names a known parent, or else follows the only run that can have written its checkpoint. With none
or several it is an orphan, and its analyses start afresh. `run_times` may still veto a sole candidate.

All parts of one start of the simulation count as one run here. Those are its legs, and the runs that its
ranks formed on later clusters.
"""

import sys
from collections.abc import Callable, Sequence
from functools import reduce

from tailrace.protocol.state.legs import Leg, whole_run
from tailrace.protocol.state.snapshots import Clock, Segment, predecessors


def candidates(earlier: Sequence[Segment], new: Segment) -> list[Leg]:
    """The runs that may have put the step before the new one's first, oldest first."""
    step = new.first_step
    if not step:
        return []
    if named := parts_named(earlier, new.stated_parent):
        return [_part_before(named, step)]
    namesakes = {run.run for run in earlier if run.simulation == new.simulation or run.may_have_any_name}
    limits = inherited_steps(earlier, lambda run: run.run in namesakes and not run.is_forgotten)
    relevant = [
        run for run in _whole_runs(earlier) if step <= limits[run.parts[0].run] and not run.has_put_nothing
    ]
    runs = [run for run in relevant if run.first_step < step]
    # The others have been left for good: a later run has begun at or after their last checkpoint.
    last_ones = [
        run
        for place, run in enumerate(runs)
        if not any(later.first_step >= run.last_checkpoint for later in runs[place + 1 :])
    ]
    marking = marking_runs(earlier)

    def may_have_checkpoint(run: _WholeRun) -> bool:
        if run in last_ones:
            return step <= run.end or not run.has_ended
        has_no_mark = run.parts[0].run in marking and run.knows_marks_up_to(step)
        return step == run.end or (step < run.end and not has_no_mark)

    found = [*filter(may_have_checkpoint, runs)]
    if found:
        # A later restart that stopped short may be a trial, or a rollback that has gone on with no cluster.
        found += [run for run in runs[runs.index(found[-1]) + 1 :] if run in last_ones and run.first_step]
    # Without any, the checkpoint is one that the cluster never heard of, and any line of runs may lead to it.
    # A restart beyond the step shows one such line, and a restart at it may have read the same checkpoint.
    restarts = [run for run in relevant if run.first_step == step or (run.first_step > step and not found)]
    followed = {run.parts[0].follows.whole_run for run in restarts}
    found = found or last_ones
    found += [run for run in runs if any(part.run.whole_run in followed for part in run.parts)]
    # It names a run that nobody saw. That may have gone on from a candidate, but is none of them itself.
    if new.stated_parent and any(step <= run.end for run in found):
        return []
    return [_part_before(run.parts, step) for run in runs if run in found]


def parts_named(segments: Sequence[Segment], name: str) -> list[Segment]:
    """The parts of the run whose bridges had this id, or that has it in any of its legs."""
    named = (run for run in segments if name and (name == run.launch or whole_run(name) == run.run.whole_run))
    start = next(map(_start_of, named), None)
    return [run for run in segments if _start_of(run) == start]


def starts(segments: Sequence[Segment]) -> list[Segment]:
    """The first part of each start of the simulation. The others go on within their launch."""
    return [run.parts[0] for run in _whole_runs(segments)]


def inherited_steps(segments: Sequence[Segment], counts: Callable[[Segment], bool]) -> dict[Leg, int]:
    """By run: the step before which it is in the ancestry of some run that `counts`, or 0."""
    limits = {run.run: sys.maxsize if counts(run) else 0 for run in segments}
    follows = predecessors(segments)
    for run in reversed(segments):
        if (parent := follows[run.run]) in limits:
            limits[parent] = max(limits[parent], min(limits[run.run], run.first_step))
    return limits


def roots(segments: Sequence[Segment]) -> dict[Leg, Leg]:
    """By run: the first of its ancestry."""
    found: dict[Leg, Leg] = {}
    for run, follows in predecessors(segments).items():
        found[run] = found.get(follows, follows) or run
    return found


class _WholeRun:
    def __init__(self, parts: list[Segment]) -> None:
        self.parts = parts
        self.first_step = parts[0].first_step
        clock = reduce(Clock.merge, (part.clock for part in parts))
        self.end = max([*(part.end for part in parts), *clock.checkpoints])
        self.has_ended = parts[-1].has_ended
        if clock.irregular_step is not None:
            self.end, self.has_ended = clock.irregular_step, True
        self.has_put_nothing = self.has_ended and self.end == self.first_step
        self.last_checkpoint = max(1, self.first_step, *clock.checkpoints)

    def knows_marks_up_to(self, step: int) -> bool:
        """Whether a mark of the step before would be known. Each timestamp brings the ranks' last marks."""
        return any(step <= last.step + 1 for part in self.parts for last in part.clock.times[-1:])


def _start_of(part: Segment) -> str:
    """Early formats have no `launch`."""
    return part.launch or part.run.whole_run


def _whole_runs(segments: Sequence[Segment]) -> list[_WholeRun]:
    by_start: dict[str, list[Segment]] = {}
    for part in segments:
        by_start.setdefault(_start_of(part), []).append(part)
    return [*map(_WholeRun, by_start.values())]


def _part_before(parts: Sequence[Segment], step: int) -> Leg:
    return next((part for part in reversed(parts) if part.first_step < step), parts[0]).run


def marking_runs(segments: Sequence[Segment]) -> set[Leg]:
    """The runs of simulations that mark their checkpoints. Any step of another run may have been one.

    A restart leaves a mark in its parent too, which shows nothing of the simulation's habits.
    """
    root_of = roots(segments)
    restarts = {run.first_step for run in starts(segments)}
    marking = {root_of[run.run] for run in segments if not restarts.issuperset(run.clock.checkpoints)}
    return {run for run, root in root_of.items() if root in marking}
