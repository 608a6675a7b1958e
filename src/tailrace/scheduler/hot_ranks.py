"""Placing ranks by the bytes that they really send, which with particles may be far more than planned.

Progress reports must not grow with the ranks, so they name only the fullest worker. That tells when a new
epoch would help. The bytes of each rank then come with the workers' reports on the seal.

Particles that overflow one worker wait on their ranks, until those have moved or the run state says that
they will not. No move takes the room from a higher priority to give it to a lower one.
"""

from collections import Counter
from collections.abc import Iterable, Mapping

import numpy as np

from tailrace.protocol.control import particle_rooms
from tailrace.protocol.control.placement import Placement
from tailrace.protocol.control.step_timings import TimingSummary
from tailrace.protocol.state.legs import NO_LEG
from tailrace.protocol.wire.messages import Report
from tailrace.scheduler.jobs.registry import JobRegistry

MOST_UNTRIED_STEPS = 32
"""While moves are of no use, ever more steps pass before the next is considered, up to this many."""
DOMINANT = 1024
"""To place the ranks by one priority's particles alone, their bytes count this many times."""


class HotRanks:
    def __init__(self, registry: JobRegistry) -> None:
        self._registry = registry
        self._sent_bytes: dict[int, int] = {}
        """By rank: what it sent for a step when the ranks were last placed."""
        self._particle_bytes: dict[int, dict[int, int]] = {}
        """The same by priority, for their rooms for particles."""
        self.is_step_waiting = False
        """Whether a step's particles lack room, and should find it once the ranks have moved."""
        self._moved_for = (NO_LEG, -1)
        """The run and the latest step for which they have."""
        self._untried_steps = 1

    @property
    def knows_particles(self) -> bool:
        return bool(self._particle_bytes)

    def watch(self, placement: Placement) -> None:
        """Decides on a step whose particles lack room, once every rank has said how many it has."""
        admission, self.is_step_waiting = self._registry.admission, False
        progress, spread_before = admission.progress, admission.run_state.spread_before
        if (
            progress is None
            or not spread_before <= (step := progress.crowding.step) < progress.room.measured_before
        ):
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
        placed_by, registry.sent_bytes, self.is_step_waiting = registry.sent_bytes, {}, False
        if registry.run is None or registry.run.id != before.run:
            self._sent_bytes, self._particle_bytes = {}, {}
            return
        for report in reports:
            if report.placement.epoch == before.epoch:
                self._sent_bytes |= report.sent_bytes
                for priority, sizes in report.particle_bytes.items():
                    self._particle_bytes.setdefault(priority, {}).update(sizes)
        demand = registry.demand()
        if (demand.with_sent(self._sent_bytes).loads() > demand.piece).any():
            registry.sent_bytes = self._best_sizes(before, placed_by)

    def keeps_rooms(self, before: Placement, after: Placement, *, above: float) -> bool:
        """Whether the priorities above this one still have room for their particles after a move."""
        had, have = self._have_room(before), self._have_room(after)
        return all(have[priority] >= had[priority] for priority in had if priority > above)

    def _best_sizes(self, before: Placement, placed_by: Mapping[int, int]) -> Mapping[int, int]:
        """The sizes to place the ranks by. The reservations come first, and then each priority's room."""
        registry = self._registry

        def merits(sizes: Mapping[int, int]) -> list[bool]:
            registry.sent_bytes = sizes
            placement, budget = registry.preview(before)
            return [budget.fits, budget.is_covered, *self._have_room(placement).values()]

        if all(merits(self._sent_bytes)):
            return self._sent_bytes
        by_one_priority = (
            {rank: DOMINANT * size_bytes for rank, size_bytes in sizes.items()}
            for _, sizes in sorted(self._particle_bytes.items(), reverse=True)
        )
        choices: list[Mapping[int, int]] = [self._sent_bytes, placed_by, *by_one_priority, {}]
        return max(choices, key=merits)

    def _have_room(self, placement: Placement) -> dict[int, bool]:
        """For each priority that reads particles, from the highest down: whether they fit on every worker."""
        claims = self._registry.demand().claims
        readers = particle_rooms.readers_among([(claim.priority, claim.spec) for claim in claims])
        workers = range(len(placement.members) if readers else 0)
        rooms = [particle_rooms.of_worker(placement, worker, readers).sizes for worker in workers]
        verdicts = {}
        for priority in (own.priority for own in readers):
            needed = Counter[int]()
            for rank, size_bytes in self._particle_bytes.get(priority, {}).items():
                needed[placement.primaries[rank]] += size_bytes
            verdicts[priority] = all(needed[worker] <= rooms[worker][priority] for worker in workers)
        return verdicts
