"""A worker's link to the scheduler."""

from tailrace.protocol.state_machine import SCHEDULER, Link, Machine, Message, Payload, Use
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire.messages import Downloading, Reach, Register, Report


class SchedulerLink:
    def __init__(self, machine: Machine) -> None:
        self.link: Link | None = None
        self.reach_link: Link | None = None
        """The root's second link, for `Reach` alone.

        Behind a deep queue, TCP sends nothing new on a link whose last message is still unacknowledged.
        """
        self._reach = Reach()
        self._reach_went_on: Link | None = None
        """What the scheduler was last told, and the link that this took."""
        self.stale_ticks = 0
        """The ticks since the worker last ran an epoch with a scheduler that had answered it."""
        self._machine = machine
        self._answered = False
        self._dial_at = self._missed_in = 0
        self._told: list[Message] = []
        self._ignored_ticks = 0
        """The ticks since it lost a peer or asked to leave, which a scheduler answers with a seal."""
        self._unheard_ticks = 0
        """The ticks for which the scheduler has owed a run state, and has sent nothing."""

    def dial_if_due(self, register: Register) -> None:
        if self.link is None and self._machine.ticks >= self._dial_at:
            self.link = self._machine.dial(SCHEDULER, Use.SCHEDULER_LINK)
            self._dial_at = self._machine.ticks + TIMEOUTS.retry
            self.tell(register)

    def heard(self) -> None:
        self._answered, self._unheard_ticks = True, 0

    def note_download(self) -> None:
        """Part of a large message has come. Whatever the scheduler owes may be waiting behind it."""
        if self._answered:
            self._unheard_ticks = self._ignored_ticks = 0
            self.tell(Downloading())

    def note_postponed_seal(self) -> None:
        """The scheduler has heard that the worker wants to leave, and will seal later."""
        self._ignored_ticks = 0

    def closed(self) -> None:
        self.link, self._answered, self._told = None, False, []
        self.dial_reach_link(None)

    def note_missed(self, epoch: int) -> bool:
        """Notes that a scheduler misses this worker in an epoch. Returns whether to give up the link.

        After a cut, TCP may take many seconds to try the old connection again, while a new one opens at once.
        """
        is_news, self._missed_in = epoch > self._missed_in, max(epoch, self._missed_in)
        return is_news and self._answered

    @property
    def is_answered(self) -> bool:
        """Whether a scheduler has spoken on the present link."""
        return self._answered

    @property
    def is_dead(self) -> bool:
        """Whether the scheduler may have gone with its machine, which closes no link."""
        return self._answered and max(self._ignored_ticks, self._unheard_ticks) > TIMEOUTS.stall

    def watch(self, running: bool, *, owes_run_state: bool, has_lost_peer: bool) -> None:
        self._unheard_ticks = self._unheard_ticks + 1 if owes_run_state else 0
        self.stale_ticks = 0 if running and self._answered else self.stale_ticks + 1
        expects_seal = has_lost_peer or any(isinstance(message, Register) for message in self._told)
        self._ignored_ticks = self._ignored_ticks + 1 if expects_seal and self._answered else 0

    def tell(self, message: Message, payload: Payload = b"") -> None:
        if self.link is not None:
            self._machine.send(self.link, message, payload)

    def dial_reach_link(self, address: str | None) -> None:
        """Replaces `reach_link`, or without an address just drops it."""
        if self.reach_link is not None:
            self._machine.hangup(self.reach_link)
            self.reach_link_closed()
        self.reach_link = self._machine.dial(address) if address else None

    def reach_link_closed(self) -> None:
        if self._reach_went_on == self.reach_link:  # It may not have arrived.
            self.tell(self._reach)
        self.reach_link = None

    def report(self, report: Report) -> None:
        self._reach, self._reach_went_on = report.reach, self.link
        self.tell(report)

    def tell_reach(self, reach: Reach) -> None:
        """Tells the scheduler if this is news. Who is heard matters only while somebody is not."""
        if _gist(reach) != _gist(self._reach) and (link := self.reach_link or self.link) and self._answered:
            self._reach, self._reach_went_on = reach, link
            self._machine.send(link, reach)

    def tell_once(self, message: Message) -> None:
        """Sends the message unless it has gone out on this link, in this epoch."""
        if self.link is not None and message not in self._told:
            self._told.append(message)
            self.tell(message)

    def forget_told(self) -> None:
        self._told = []


def _gist(reach: Reach) -> object:
    cut = (reach.silent.keys(), reach.heard, reach.hears_ranks) if reach.silent else None
    pulses = reach.missed_pulses.keys(), reach.stopped
    return cut, pulses, reach.round_trip_ticks, reach.install_ticks, reach.has_able_stand_in
