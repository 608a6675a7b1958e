"""Trying a step elsewhere if it has overrun its deadline on one machine alone, which may be sick.

A worker holds such a step back, and reports it. The scheduler then either relieves that machine, or declares
the step *overdue*, so that it fails. The analysis may be to blame after all, and the other jobs should pay
little for that. So only one machine is relieved at a time, and none for a pipeline whose step has lately
overrun in its new place too.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable

from tailrace.protocol.control.placement import NO_SPEED, Placement
from tailrace.protocol.control.progress_report import Overrun
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.scheduler.trials import EXCUSE_TICKS


class Overruns:
    """All mappings are by pipeline."""

    def __init__(self) -> None:
        self.relieved = frozenset[int]()
        """The workers that are to give up their work."""
        self.overdue: dict[int, int] = {}
        """The latest step that is to fail."""
        self._heard_at: dict[int, int] = {}
        self._moved: dict[int, int] = {}
        """The latest step that was given a try elsewhere."""
        self._excused_until: dict[int, int] = {}

    def end_epoch(self) -> None:
        self.relieved, self.overdue, self._heard_at = frozenset(), {}, {}

    def judge(
        self,
        overruns: Iterable[Overrun],
        placement: Placement,
        can_spare: Callable[[frozenset[int]], bool],
        ticks: int,
    ) -> None:
        undecided: dict[int, list[Overrun]] = defaultdict(list)
        for overrun in sorted(overruns):
            if overrun.step > self.overdue.get(overrun.pipeline, -1):
                undecided[overrun.pipeline].append(overrun)
        self._heard_at = {pipeline: self._heard_at.get(pipeline, ticks) for pipeline in undecided}
        for pipeline, own in undecided.items() if not self.relieved else ():
            if any(overrun.step == self._moved.get(pipeline) for overrun in own):
                self._excused_until[pipeline] = ticks + EXCUSE_TICKS
            suspects = (
                _lone_machine(own, placement) if ticks >= self._excused_until.get(pipeline, 0) else None
            )
            if suspects and ticks < self._heard_at[pipeline] + TIMEOUTS.uneasy:
                continue  # Other machines may be about to overrun too.
            if suspects and can_spare(suspects):
                self.relieved, self._moved[pipeline] = suspects, own[0].step
                return
            self.overdue = self.overdue | {pipeline: own[-1].step}


def _lone_machine(overruns: list[Overrun], placement: Placement) -> frozenset[int] | None:
    """The workers of the machine that has overrun, unless another has too or is relieved already."""
    members, speeds = placement.members, placement.speeds
    relieved = {worker for worker, speed in enumerate(speeds) if speed == NO_SPEED}
    overran = {overrun.worker for overrun in overruns}
    machine, *others = {members[worker].machine for worker in overran | relieved}
    if others or overran & relieved:
        return None
    return frozenset(worker for worker, member in enumerate(members) if member.machine == machine)
