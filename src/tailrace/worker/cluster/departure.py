"""When a worker that has been told to stop may go.

It stays while another worker could take the data, which is any worker that is neither dead nor leaving too.
The scheduler normally knows whether there is one. Without a scheduler nothing can be handed over, so the
worker asks its peers whether it is worth waiting for the next. That is how a whole cluster stops quickly.
"""

from tailrace.protocol.control.placement import Member
from tailrace.protocol.state_machine import Ending, Link, Machine, Message
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import messages as m
from tailrace.worker.view import View


class Departure:
    def __init__(self, machine: Machine) -> None:
        self.is_wanted = False
        self.is_released = False
        """Whether the scheduler has said in this epoch that it counts on this worker for nothing."""
        self._machine = machine
        self._probes: dict[Link, str] = {}
        self._ruled_out: set[str] = set()
        """The peers that are dead or leaving. Neither is ever taken back."""
        self._newcomers: dict[str, Member] = {}
        """The workers that have waited for a scheduler since the last placement, and so are not in it."""
        self._stayer = ""
        """The peer that last answered that it stays."""
        self._unanswered_ticks = 0
        """For how long no scheduler has answered."""
        self._empty_ticks = 0
        """For how long the worker has been on the bench with nothing."""
        self._lonely_ticks = 0
        """For how long the worker has asked its peers, and none has answered that it stays."""
        self._has_scheduler_ended = False

    @property
    def lacks_scheduler(self) -> bool:
        return self._unanswered_ticks > TIMEOUTS.retry

    def begin(self) -> None:
        """The wait for a scheduler begins anew, which leaves time to hear of one, or of new workers."""
        self.is_wanted, self._unanswered_ticks = True, min(self._unanswered_ticks, 1)

    def install(self) -> None:
        self.is_released, self._newcomers = False, {}

    def hear_of(self, newcomers: list[Member]) -> None:
        for member in newcomers:
            if member.id not in self._newcomers:
                self._newcomers[member.id], self._lonely_ticks = member, 0

    def has_takers(self, view: View) -> bool:
        """Whether the cluster may need this worker's data, and a known worker may be there to take it."""
        is_needed = view.placement.jobs and not (view.placement.closing or self.is_released)
        return bool(is_needed and self._takers(view))

    def may_go(self, view: View, is_empty: bool) -> bool:
        if self.is_released or view.placement.closing or not view.epoch:
            return True
        # A scheduler that has not heard of the handover would go on waiting for this worker's silent standby.
        if is_empty:
            return bool(self._unanswered_ticks) or self._empty_ticks > TIMEOUTS.failover
        if self._unanswered_ticks <= TIMEOUTS.failover:
            return False
        return self._is_abandoned(view) or not self.has_takers(view)

    def scheduler_heard(self) -> None:
        self._unanswered_ticks = self._lonely_ticks = 0
        self._has_scheduler_ended = False

    def scheduler_closed(self, ending: Ending) -> None:
        self._has_scheduler_ended = self._has_scheduler_ended or ending is not Ending.UNKNOWN

    def watch(self, view: View, *, has_scheduler: bool, is_empty: bool) -> None:
        self._empty_ticks = self._empty_ticks + 1 if is_empty else 0
        if has_scheduler:
            return
        self._unanswered_ticks += 1
        if not self.is_wanted:
            return
        if self._lonely_ticks % TIMEOUTS.uneasy == 0:
            self._ask(self._takers(view))
        self._lonely_ticks += 1

    def owns(self, link: Link) -> bool:
        return link in self._probes

    def answered(self, link: Link, message: Message) -> None:
        self._machine.hangup(link)
        name = self._probes.pop(link)
        if isinstance(message, m.WorkerStats) and message.member == name and not message.leaving:
            self._stayer, self._lonely_ticks = name, 1
        else:
            self._ruled_out.add(name)

    def closed(self, link: Link, ending: Ending) -> None:
        name = self._probes.pop(link)
        if ending is Ending.REFUSED:
            self._ruled_out.add(name)

    def _is_abandoned(self, view: View) -> bool:
        """Whether the scheduler has ended, and only workers that it may have missed already are left.

        This is how a batch job that has lost a node stops its cluster, and it must not wait for that node.
        """
        serving = set() if view.is_sealed else {each.id for each in view.placement.members}
        has_serving_taker = any(each.id in serving for each in self._takers(view))
        return self._has_scheduler_ended and self._lonely_ticks > TIMEOUTS.rejoin and not has_serving_taker

    def _takers(self, view: View) -> list[Member]:
        """The other workers that may be alive and staying. Silence is no evidence against that."""
        others = [each for place, each in enumerate(view.workers) if place != view.me]
        others += [*view.placement.absent, *self._newcomers.values()]
        return [each for each in others if each.id not in self._ruled_out]

    def _ask(self, takers: list[Member]) -> None:
        """One peer that stays is reason enough to wait, so the others are asked only without one."""
        stayers, self._stayer = [each for each in takers if each.id == self._stayer], ""
        asked = set(self._probes.values())
        for member in stayers or takers:
            if member.id not in asked:
                link = self._machine.dial(member.address)
                self._probes[link] = member.id
                self._machine.send(link, m.Probe())
