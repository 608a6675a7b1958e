"""Noticing that a run may have been put together from the ranks of two simulations.

Ranks that neither a name nor a launcher vouches for form a run as soon as each number is there, since that is
all that a single simulation shows. A further process may then claim one of those numbers. If it was started
after the run's first step, it cannot have been computing with the run's ranks, and so waits for its turn.
Otherwise nobody knows whose it is. The run is then aborted, and its ranks and their rivals are refused.

All times here are on this scheduler's monotonic clock.
"""

from math import inf

from tailrace.protocol.control import endings
from tailrace.protocol.control.beginnings import Beginnings
from tailrace.protocol.state.legs import whole_run
from tailrace.protocol.wire.documents import Run
from tailrace.protocol.wire.messages import Join, LobbyReport
from tailrace.scheduler.flow.admission import Admission
from tailrace.scheduler.membership.rendezvous import Rendezvous


class Splices:
    def __init__(self, rendezvous: Rendezvous) -> None:
        self._rendezvous = rendezvous
        self._claimants, self._runs = Beginnings(), Beginnings()
        self._now = -inf
        self._unstarted_at = -inf
        """The latest time at which this scheduler has seen a run that had yet to put a step."""

    def begin_run(self, run: Run) -> None:
        if run.unvouched:
            self._runs.hear({run.id: 0.0})

    def hear(self, report: LobbyReport) -> None:
        self._claimants.hear(report.claimant_ages_s)
        self._runs.hear(report.run_ages_s)

    def advance(self, now: float) -> None:
        self._now = now
        self._claimants.advance(now)
        self._runs.advance(now)

    def watch(self, run: Run | None, admission: Admission) -> None:
        if self._claimants.at:
            self._claimants.keep_only(self._rendezvous.instances())
        if run is None or run.unvouched is None or (progress := admission.progress) is None:
            return
        schedule, ranks = admission.run_state.schedule, progress.ranks
        if schedule.reached == run.first_step and not (run.earlier_legs or schedule.aborted):
            self._unstarted_at = self._now
        self._runs.keep_only({whole_run(run.id)})
        unstarted_at = max([self._unstarted_at, *self._runs.at.values()])
        rivals = [
            join
            for join in self._rendezvous.strays(run.unvouched.launch)
            if (claimant := join.place.claimant)
            and self._claimants.at.get(join.instance, inf) <= unstarted_at
            and _would_fit(join, run)
            and claimant.process != run.unvouched.processes[join.rank]
        ]
        if not rivals:
            return
        if progress.present and ranks.putting and not (ranks.left or ranks.disconnected):
            admission.abort(endings.CONTESTED)
        elif schedule.aborted == endings.CONTESTED and ranks.left and not ranks.gone:
            # Only the answer of the run's ranks shows that the others are not the restart of a dead run.
            self._rendezvous.contest(run.unvouched.launch, rivals)


def _would_fit(join: Join, run: Run) -> bool:
    return join.rank < join.size == run.size and join.first_step == (run.earlier_legs or run).first_step
