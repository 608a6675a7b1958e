"""Placing ranks by the bytes that they really send, which with particles may be far more than planned.

Progress reports must not grow with the ranks, so they name only the fullest worker. That tells when a new
epoch would help. The bytes of each rank then come with the workers' reports on the seal.

Particles that overflow one worker wait on their ranks, until those have moved or the run state says that
they will not.
"""

from collections.abc import Iterable

import numpy as np

from tailrace.protocol.control.placement import Placement
from tailrace.protocol.control.step_timings import TimingSummary
from tailrace.protocol.wire.messages import Report
from tailrace.scheduler.jobs.registry import JobRegistry

MOST_UNTRIED_STEPS = 32
"""While moves are of no use, ever more steps pass before the next is considered, up to this many."""


class HotRanks:
    def __init__(self, registry: JobRegistry) -> None:
        self._registry = registry
        self._sent_bytes: dict[int, int] = {}
        """By rank: what it sent for a step when the ranks were last placed."""
        self.is_step_waiting = False
        """Whether a step's particles lack room, and should find it once the ranks have moved."""
        self._moved_for = ("", -1)
        """The run and the latest step for which they have."""
        self._untried_steps = 1

    def watch(self, placement: Placement) -> None:
        """Decides on a step whose particles lack room, once every rank has said how many it has."""
        admission, self.is_step_waiting = self._registry.admission, False
        progress, spread_before = admission.progress, admission.run_state.spread_before
        if progress is None or not spread_before <= (step := progress.crowding.step) < progress.low:
            return
        crowding, share = progress.crowding, max(placement.weights) / sum(placement.weights)
        may_fit = max(share * crowding.size_bytes, crowding.largest_rank_bytes) <= crowding.room_bytes
        if may_fit and self._moved_for != (placement.run, step):
            self.is_step_waiting = True
            return
        has_recurred = spread_before > 0 and step < spread_before + self._untried_steps
        self._untried_steps = min(MOST_UNTRIED_STEPS, 2 * self._untried_steps) if has_recurred else 1
        admission.keep_ranks_in_place(step + self._untried_steps)

    def fair_share(self, timings: TimingSummary, placement: Placement) -> float:
        """The share of its bytes that the fullest worker would keep, if the ranks were placed again."""
        fullest, loads = timings.fullest, self._registry.demand().with_sent(self._sent_bytes).loads()
        if not (fullest.size_bytes and loads.any()):
            return 1.0
        placed_share = loads[np.equal(placement.primaries, fullest.worker)].sum() / loads.sum()
        return max(float(placed_share) * timings.size_bytes, fullest.largest_rank_bytes) / fullest.size_bytes

    def take_reports(self, reports: Iterable[Report], before: Placement) -> None:
        """Has the next placement follow the reported bytes, unless the jobs' reservations forbid that."""
        registry = self._registry
        if self.is_step_waiting and (progress := registry.admission.progress):
            self._moved_for = before.run, progress.crowding.step
        registry.sent_bytes, self.is_step_waiting = {}, False
        if registry.run is None or registry.run.id != before.run:
            self._sent_bytes = {}
            return
        for report in reports:
            if report.placement.epoch == before.epoch:
                self._sent_bytes |= report.sent_bytes
        demand = registry.demand()
        if (demand.with_sent(self._sent_bytes).loads() > demand.piece).any():
            as_planned, registry.sent_bytes = registry.preview(before)[1], self._sent_bytes
            as_sent = registry.preview(before)[1]
            if (as_sent.fits, as_sent.is_covered) < (as_planned.fits, as_planned.is_covered):
                registry.sent_bytes = {}
