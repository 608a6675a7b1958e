"""When a worker that has been told to retire may go.

While the cluster holds something that exists nowhere else, the worker stays until others have taken all its
copies, however long that takes. It goes on serving if nobody else can. At other times it hands the results
of finished jobs to a peer that is there. It waits with them as long as it hears a peer that is not retiring,
and otherwise no longer than the cluster needs to get over one fault.
"""

from collections.abc import Container, Iterable

from tailrace.protocol.control.placement import Member, Placement
from tailrace.protocol.state_machine import Link, Machine
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire.messages import Probe, WorkerStats
from tailrace.worker.view import View


def irreplaceable_data(placement: Placement, followed: Container[int], *, with_lags: bool = True) -> str:
    """Names what would be lost if all workers left now. `followed` has the pipelines with a recorder.

    Unless `with_lags`, it leaves out the lags and windows that a restart could only have spared a warm-up.
    """
    for job in placement.jobs:
        version = placement.job_version(job.version)
        has_next_leg = version and version.may_get_more_of(job.run)
        if not job.is_over or job.state_holders or has_next_leg:
            return f"the data of job {job.name!r}, which has yet to finish"
        if job.has_served and not job.is_recorded and job.pipelines[0].id in followed:
            return f"results of job {job.name!r} that its recorder has yet to write"
        if job.has_served and not job.is_recorded and job.is_stream:
            return f"steps of stream {job.name!r} that are yet to be read"
    for record in placement.records:
        for version in record.living:
            states = [own for own in record.history(version).snapshots if with_lags or own.signature.shapes]
            if any(state.held and state.id not in version.saved_states for state in states):
                return f"an unsaved state of job {record.name!r}"
    return ""


class Departure:
    def __init__(self, machine: Machine) -> None:
        self.is_wanted = False
        self.is_released = False
        """Whether the scheduler has said in this epoch that it counts on this worker for nothing."""
        self.probes: set[Link] = set()
        """The links on which peers have yet to say whether they stay."""
        self._machine = machine
        self._is_placed = False
        """Whether a placement has come since the worker asked to leave."""
        self._waited_ticks = 0
        """For how long in all its handover has stood still, since a peer last said that it stays."""
        self._is_postponed = False
        self._has_staying_peer: bool | None = None
        """Whether a peer has said in this epoch that it stays. It is None until the peers are asked."""

    def install(self, placement: Placement) -> None:
        """An epoch ahead of the log has had to keep this worker, and so is no answer to its request."""
        self._is_postponed = self.is_wanted and bool(placement.ahead_of)
        self.is_released, self._is_placed = False, self.is_wanted and not self._is_postponed
        self._has_staying_peer = None

    def postpone(self) -> None:
        """The epoch without this worker has to wait, so leaving now would stop the peers that stay."""
        self._is_postponed = True

    def watch(self, view: View, *, is_sending: bool, has_results: bool, has_scheduler: bool) -> None:
        """Once a handover of results is overdue, asks the workers whether they stay, a few in each tick.

        With neither a scheduler nor a stand-in, it asks them all at once.
        """
        if self.is_wanted and not has_scheduler and self._has_staying_peer is None:
            self._has_staying_peer = False
            self._probe(view.workers)
        if not self.is_wanted or (is_sending and self._is_placed):
            return
        self._waited_ticks += 1
        overdue_ticks = self._waited_ticks - TIMEOUTS.failover
        if (has_results or self._is_postponed) and 0 <= overdue_ticks < TIMEOUTS.failover:
            self._probe(view.workers[overdue_ticks :: TIMEOUTS.failover])

    def _probe(self, workers: Iterable[Member]) -> None:
        for worker in workers:
            self.probes.add(link := self._machine.dial(worker.address))
            self._machine.send(link, Probe())

    def hear(self, probe: Link, stats: WorkerStats) -> None:
        """A peer that stays begins the wait anew, and the other answers are then not needed."""
        done = {probe}
        if not stats.is_leaving:
            self._has_staying_peer, self._waited_ticks, done = True, 0, self.probes
        for link in sorted(done):
            self._machine.hangup(link)
            self.probes.remove(link)

    def is_handing_over(self, view: View, *, has_scheduler: bool) -> bool:
        """Whether a handover is under way that waits for nobody who has yet to start.

        It ends with the scheduler's release, or that would go on waiting for this worker's silent standby.
        """
        has_no_taker = self._is_placed and view.serving and not self._is_postponed
        are_all_leaving = self._has_staying_peer is False and not self.probes
        is_answered = (has_scheduler or not are_all_leaving) and self._waited_ticks <= TIMEOUTS.rejoin
        return bool(view.epoch) and is_answered and not (self.is_released or has_no_taker)
