"""A scheduler that does not lead, deciding when to claim the cluster.

A claim is always safe, since the log lets only the latest go on. But it stops the scheduler before it, so one
that is itself cut off should make none. A stand-in therefore first calls the workers of the latest entry.
If several then claim the cluster at once, the log picks one.

A few workers each keep a stand-in. A scheduler that somebody has started becomes one too if it is replaced,
as during a pause, and takes the lead back once it reaches every worker.
"""

from abc import abstractmethod
from collections.abc import Set

from msgspec.structs import replace

from tailrace.protocol.control.placement import Member
from tailrace.protocol.state_machine import Ending, Link, Machine, Message, Payload
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire.messages import CouldLead, Leading, Probe, Vacancy, WorkerStats
from tailrace.scheduler.leadership.entries import Entry, Leader
from tailrace.scheduler.leadership.log import Log
from tailrace.scheduler.leadership.sides import is_majority, lacks_half

NO_ENTRY = Entry(0, "", Leader("", "", None, 0), 0)


class Canvass:
    """One round of calls to the workers of an entry."""

    def __init__(self, machine: Machine, entry: Entry) -> None:
        self.entry = entry
        self.calls = {machine.dial(member.address): member for member in entry.roster.sample}
        """The calls that are still open."""
        self.answers: dict[str, WorkerStats] = {}
        self.silent = {member.id for member in entry.roster.sample}
        """The workers that have neither answered nor refused."""
        self.doubted: set[str] = set()
        """Those whose pulses some worker misses."""
        self.quiet_ticks = 0
        self._machine = machine
        for link in self.calls:
            machine.send(link, Probe(with_run_state=False))

    @property
    def is_conclusive(self) -> bool:
        """Whether further answers are not worth waiting for.

        Only the stand-ins' hosts get heartbeats, and the leader's own host is likely to be lost with it.
        """
        if not self.calls or self.quiet_ticks >= TIMEOUTS.suspect_report:
            return True
        leader, hosts = self.entry.leader, self.entry.roster.stand_in_hosts
        awaited = self.silent - self.doubted
        is_awaited = any(host.id in awaited and host.stand_in != leader.address for host in hosts)
        return not (is_awaited or self.lacks_half)

    @property
    def lacks_half(self) -> bool:
        members = self.entry.roster.sample
        return lacks_half([member for member in members if member.id in self.answers], members)

    def hear(self, link: Link, stats: WorkerStats) -> None:
        self._machine.hangup(link)
        self.silent.discard(called := self.calls.pop(link).id)
        if stats.member == called:
            self.answers[called], self.quiet_ticks = stats, 0
            self.doubted.update(stats.doubted)

    def closed(self, link: Link, ending: Ending) -> None:
        called = self.calls.pop(link)
        if ending is Ending.REFUSED:
            self.silent.discard(called.id)


class StandIn(Machine):
    def __init__(self, latest: Entry) -> None:
        super().__init__()
        self.log = Log(self, latest)
        self._claim: Entry | None = None
        self._canvass: Canvass | None = None
        self._leader = latest.leader
        self._waited_ticks = 0
        """For how long it has wanted to replace the log's present leader."""

    @property
    def won(self) -> Entry | None:
        """Its claim, if that is the latest. The shell then runs a scheduler, until the log names another."""
        return self._claim if self._claim and self._claim.leader == self.log.latest.leader else None

    @property
    @abstractmethod
    def is_over(self) -> bool:
        """Whether the process should end."""

    @abstractmethod
    def wants_to_lead(self) -> bool: ...

    @abstractmethod
    def _claim_after(self, canvass: Canvass) -> Entry | None:
        """The claim to append, if the answers so far call for one."""

    def receive(self, link: Link, message: Message, payload: Payload) -> None:
        if self._canvass and isinstance(message, WorkerStats):
            self._canvass.hear(link, message)

    def closed(self, link: Link, ending: Ending) -> None:
        if self._canvass and link in self._canvass.calls:
            self._canvass.closed(link, ending)

    def watch(self, heard: Set[Link]) -> None:
        is_waiting = self.wants_to_lead() and not self.log.is_stalled
        self._waited_ticks = self._waited_ticks + 1 if is_waiting else 0
        if canvass := self._canvass:
            canvass.quiet_ticks += 1
            if canvass.quiet_ticks >= (TIMEOUTS.suspect if canvass.calls else TIMEOUTS.beat):
                self._end_canvass()

    def advance(self, now: float) -> None:
        entry = self.log.latest
        if entry.leader != self._leader:
            self._leader, self._waited_ticks = entry.leader, 0
        is_standing = self.wants_to_lead() and not (self.won or self.log.pending)
        if self._canvass and not (is_standing and self._canvass.entry is entry):
            self._end_canvass()
        if not is_standing:
            return
        canvass = self._canvass = self._canvass or Canvass(self, entry)
        if canvass.is_conclusive and (claim := self._claim_after(canvass)):
            self._claim = claim
            self.log.append(claim)

    def _end_canvass(self) -> None:
        for link in self._canvass.calls if self._canvass else ():
            self.hangup(link)
        self._canvass = None


class WorkersStandIn(StandIn):
    def __init__(self, worker: Member, worker_link: Link, *, can_write: bool) -> None:
        super().__init__(NO_ENTRY)
        self._worker, self._worker_link = worker, worker_link
        self._can_write = can_write
        self._has_worker = True
        self._vacancy: Vacancy | None = None
        self._told_at = 0

    @property
    def is_over(self) -> bool:
        return not self._has_worker

    def receive(self, link: Link, message: Message, payload: Payload) -> None:
        if isinstance(message, Vacancy):
            if not self._vacancy or self._vacancy.leader != message.leader:
                self.log.read_soon()
            self._vacancy, self._told_at = message, self.ticks
        elif isinstance(message, Leading):
            self._vacancy = None
        super().receive(link, message, payload)

    def closed(self, link: Link, ending: Ending) -> None:
        self._has_worker &= link != self._worker_link
        super().closed(link, ending)

    def watch(self, heard: Set[Link]) -> None:
        could_lead = self._can_write and not self.log.is_stalled
        if could_lead and self.ticks % TIMEOUTS.beat == 0:  # Its worker counts on it while these come.
            self.send(self._worker_link, CouldLead(self.log.latest.roster.epoch))
        if self.ticks - self._told_at > TIMEOUTS.beat:
            self._vacancy = None
        super().watch(heard)

    def wants_to_lead(self) -> bool:
        """A log that lacks the worker's own epoch may be a mere copy, in which a claim would stop nobody."""
        roster = self.log.latest.roster
        if self._vacancy is None or roster.epoch < self._vacancy.epoch:
            return False
        hosts = roster.members if self._vacancy.is_abandoned else roster.stand_in_hosts
        return any(host.id == self._worker.id for host in hosts)

    def _claim_after(self, canvass: Canvass) -> Entry | None:
        assert self._vacancy
        entry, answers = canvass.entry, canvass.answers.values()
        was_heard = self._vacancy.leader == entry.leader.id
        if not was_heard and self._waited_ticks < TIMEOUTS.failover:
            return None  # Another has only just claimed the cluster.
        if any(stats.running and stats.heard_leader == entry.leader.id for stats in answers):
            return None
        has_ranks = any(stats.hears_ranks for stats in answers)
        is_deserted = any(stats.has_open_run for stats in answers) and not (
            has_ranks or self._vacancy.is_abandoned
        )
        if is_deserted and not (was_heard or entry.leader.is_stand_in):
            return (
                None  # Out of reach of its ranks and of a scheduler that somebody has started, it is cut off.
            )
        if self._vacancy.is_early and canvass.silent.isdisjoint(canvass.doubted):
            return None  # The admitted steps go on without a scheduler, so only a lost worker is urgent.
        # Any scheduler among the silent workers would by then have begun an epoch without this one.
        is_left_over = (
            self._vacancy.is_abandoned and self._waited_ticks >= TIMEOUTS.minority + TIMEOUTS.failover
        )
        if is_majority(entry.roster.sample, canvass.silent) and not is_left_over:
            return None
        # As in a seal, the side with the ranks goes first. Without any, the scheduler's own side does.
        is_preferred = is_left_over or not canvass.lacks_half or has_ranks
        if not is_preferred and self._waited_ticks < TIMEOUTS.rejoin + TIMEOUTS.failover:
            return None
        leader = replace(
            entry.leader,
            id=f"{self._worker.id}.{entry.epoch}",
            address=self._worker.stand_in,
            is_stand_in=True,
            is_left_over=is_left_over,
        )
        has_crashed = was_heard and self._vacancy.has_ended and not entry.is_idle
        return replace(entry.claimed_by(leader), crashes=entry.crashes + has_crashed)


class ReplacedScheduler(StandIn):
    def __init__(self, own: Entry, latest: Entry) -> None:
        """`own` is the first claim of this process."""
        super().__init__(latest)
        self._own = own
        self._has_led_in_vain = False
        """Whether it has taken the lead back and begun no epoch, as when the workers cannot reach it."""

    def advance(self, now: float) -> None:
        if claim := self.won:
            self._has_led_in_vain = self.log.latest.roster.epoch < claim.epoch
        super().advance(now)

    @property
    def is_over(self) -> bool:
        """Whether somebody has started another scheduler, or has stopped the cluster."""
        entry = self.log.latest
        is_awaited = entry.leader.is_stand_in and entry.cluster == self._own.cluster and entry.roster.members
        return not (self.won or is_awaited)

    def wants_to_lead(self) -> bool:
        return not self.is_over

    def _claim_after(self, canvass: Canvass) -> Entry | None:
        """Refusals from most machines may come from a firewall, so they are believed only after a minute."""
        if canvass.silent or self._waited_ticks < (
            TIMEOUTS.firewall if canvass.lacks_half else TIMEOUTS.failover
        ):
            return None
        answers, leader = canvass.answers.values(), canvass.entry.leader
        if self._has_led_in_vain and any(stats.heard_leader == leader.id for stats in answers):
            self._waited_ticks = 0
            return None
        own = self._own.leader
        return canvass.entry.claimed_by(replace(own, id=f"{own.id}.{canvass.entry.epoch}"))
