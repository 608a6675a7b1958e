"""Placing ranks by the bytes that they really send, which with particles may be far more than planned.

Progress reports must not grow with the ranks, so they name only the fullest worker. That tells when a new
epoch would help. The bytes of each rank then come with the workers' reports on the seal.
"""

from collections.abc import Iterable

import numpy as np

from tailrace.protocol.control.placement import Placement
from tailrace.protocol.control.step_timings import TimingSummary
from tailrace.protocol.wire.messages import Report
from tailrace.scheduler.jobs.registry import JobRegistry


class HotRanks:
    def __init__(self, registry: JobRegistry) -> None:
        self._registry = registry
        self._sent_bytes: dict[int, int] = {}
        """By rank: what it sent for a step when the ranks were last placed."""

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
        registry.sent_bytes = {}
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
