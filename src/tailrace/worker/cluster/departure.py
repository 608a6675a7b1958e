"""When a worker that has been told to retire may go.

While the cluster holds something that exists nowhere else, the worker stays until others have taken all its
copies, however long that takes. It goes on serving if nobody else can. At other times it hands the results
of finished jobs to a peer that is there, and waits no longer than the cluster needs to get over one fault. It
judges both from its own placement, and so needs to know neither who else is leaving nor who may yet come.
"""

from collections.abc import Container

from tailrace.protocol.control.placement import Placement
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.worker.view import View


def irreplaceable_data(placement: Placement, followed: Container[int]) -> str:
    """Names what would be lost if all workers left now. `followed` has the pipelines with a recorder."""
    for job in placement.jobs:
        if not job.is_over or job.holds_states:
            return f"the data of job {job.name!r}, which has yet to finish"
        if job.has_served and not job.is_recorded and job.pipelines[0].id in followed:
            return f"results of job {job.name!r} that its recorder has yet to write"
    for campaign in placement.campaigns:
        if any(state.held and state.id not in campaign.saved_states for state in campaign.history.snapshots):
            return f"an unsaved state of job {campaign.name!r}"
    return ""


class Departure:
    def __init__(self) -> None:
        self.is_wanted = False
        self.is_released = False
        """Whether the scheduler has said in this epoch that it counts on this worker for nothing."""
        self._is_placed = False
        """Whether a placement has come since the worker asked to leave."""
        self._waited_ticks = 0
        """For how long in all its handover has stood still."""

    def install(self) -> None:
        self.is_released, self._is_placed = False, self.is_wanted

    def watch(self, *, is_sending: bool) -> None:
        if self.is_wanted and not (is_sending and self._is_placed):
            self._waited_ticks += 1

    def is_handing_over(self, view: View, *, has_scheduler: bool) -> bool:
        """Whether a handover is under way that waits for nobody who has yet to start.

        It ends with the scheduler's release, or that would go on waiting for this worker's silent standby.
        """
        has_no_taker = self._is_placed and view.serving
        is_answered = has_scheduler and self._waited_ticks <= TIMEOUTS.rejoin
        return bool(view.epoch) and is_answered and not (self.is_released or has_no_taker)
