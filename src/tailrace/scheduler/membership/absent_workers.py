"""Which workers may still hold the last copy of something, and whether those are alive.

Everything that is safe lies on a primary and its standby. While both of such a pair are away, nothing may be
declared lost. Silence never ends that wait. It ends when the worker's machine refuses a connection, or an
operator gives the worker up.
"""

from collections.abc import Callable, Container, Iterable, Set

from tailrace.protocol.control.placement import Member, Placement
from tailrace.protocol.control.status import Silence
from tailrace.protocol.state_machine import TICK_S, Ending, Link, Machine, Message
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import messages as m
from tailrace.scheduler.leadership.entries import Leader
from tailrace.scheduler.membership.workers import name_workers

REMEMBERED = 64
"""Absent workers that nobody waits for are still named in the status, up to this many."""


class AbsentWorkers:
    def __init__(self, machine: Machine, leader: Leader, epoch: Callable[[], int]) -> None:
        """If the leader has `lost_timeout_ticks`, a worker that is absent for that long is given up."""
        self.pairs: set[tuple[str, str]] = set()
        """The pairs of primary and standby of every epoch since all copies were last in their places."""
        self.dead: set[str] = set()
        """Members of the present placement that are known to be dead, or were given up."""
        self.refusing: set[str] = set()
        """Those whose machines have refused a probe since the last placement, believed or not."""
        self.believes_refusals = False
        """False while the refusals may come from a firewall that has cut this scheduler off."""
        self._machine, self._leader, self._epoch = machine, leader, epoch
        self._absent: dict[str, tuple[Member, int]] = {}
        """By member id, each absent worker and the tick at which it was first missed."""
        self._probes: dict[Link, str] = {}

    @property
    def absent(self) -> list[Member]:
        return [member for member, _ in self._absent.values()]

    def silences(self, returned: Container[str] = ()) -> list[Silence]:
        """Leaves out the workers that have `returned`, and only wait for an epoch."""
        ticks, silent = self._machine.ticks, (own for n, own in self._absent.items() if n not in returned)
        return [Silence("worker", member.name, (ticks - at) * TICK_S) for member, at in silent]

    def inherit(self, placement: Placement) -> None:
        self.pairs = set(placement.former_holders)
        self.miss(placement.absent)

    def miss(self, members: Iterable[Member]) -> None:
        for member in members:
            if member.id not in self._absent and member.id not in self.dead:
                self._absent[member.id] = (member, self._machine.ticks)
                self._probe(member)

    def found(self, member_id: str) -> None:
        self._absent.pop(member_id, None)

    def give_up(self, member_id: str) -> None:
        if self._absent.pop(member_id, None):
            self.dead.add(member_id)

    def give_up_by_name(self, name: str) -> str:
        """Acts for an operator. Returns the refusal, if no silent worker or machine has that name."""
        named = [member for member in self.absent if name in (member.name, member.address, member.machine)]
        for member in named:
            self.give_up(member.id)
        silent = name_workers(self.absent) if self.absent else "no worker"
        return "" if named else f"no silent worker is called {name!r}; the cluster misses {silent}"

    def drained(self, member_id: str) -> None:
        """Forgets the pairs of a worker that has handed over all of its data."""
        self.pairs = {pair for pair in self.pairs if member_id not in pair}

    def holders(self, placement: Placement) -> set[tuple[str, str]]:
        """The two holders of any data, under this placement or an earlier one."""
        return self.pairs | placement.pairs() if placement.jobs else self.pairs

    def regroup(self, before: Placement, present: Set[str]) -> None:
        """Records the old placement's pairs, and which of its workers are missing from the new one."""
        self.pairs = self.holders(before)
        self.miss(member for member in before.members + before.benched if member.id not in present)
        paired = {name for pair in self.pairs for name in pair}
        for name in [*present, *[name for name in self._absent if name not in paired][:-REMEMBERED]]:
            self._absent.pop(name, None)
        self.dead.clear()
        self.refusing.clear()
        self.believes_refusals = True

    def awaited(self, placement: Placement) -> list[Member]:
        """The living workers of the pairs of which neither serves."""
        if not (self.pairs and (self._absent or placement.benched)):
            return []
        serving = {member.id for member in placement.members}
        needed = {name for pair in self.pairs if serving.isdisjoint(pair) for name in pair}
        return [member for member in self.absent + placement.benched if member.id in needed]

    def is_long_gone(self, member: Member) -> bool:
        ticks = self._machine.ticks
        return member.id in self._absent and ticks - self._absent[member.id][1] >= TIMEOUTS.rejoin

    def has_lost_coordinators(self, placement: Placement) -> bool:
        """Whether some pipeline waits for coordinators that are now known to be dead."""
        awaited = (pipeline.silent_coordinators for job in placement.running() for pipeline in job.pipelines)
        return any(pair and self._absent.keys().isdisjoint(pair) for pair in awaited)

    def settle(self, placement: Placement) -> None:
        """Forgets the pairs that are no longer waited for.

        Call it once the serving workers have moved all of their data to its new holders.
        """
        awaited = {member.id for member in self.awaited(placement)}
        serving = {member.id for member in placement.members}
        self.pairs = {
            pair for pair in self.pairs if serving.isdisjoint(pair) and not awaited.isdisjoint(pair)
        }

    def owns(self, link: Link) -> bool:
        return link in self._probes

    def answered(self, link: Link, message: Message) -> None:
        self._machine.hangup(link)
        member_id = self._probes.pop(link)
        if isinstance(message, m.WorkerStats) and message.member != member_id:
            # Another process has its port.
            self.give_up(member_id)

    def closed(self, link: Link, ending: Ending) -> None:
        member_id = self._probes.pop(link)
        if ending is Ending.REFUSED:
            self.refusing.add(member_id)
            if self.believes_refusals:
                self.give_up(member_id)

    def watch(self) -> None:
        """The second probe comes just after a living worker would have dialled again by itself."""
        ticks, limit = self._machine.ticks, self._leader.lost_timeout_ticks
        probed = set(self._probes.values())
        for member, since in list(self._absent.values()):
            if limit is not None and ticks - since >= limit:
                self.give_up(member.id)
            elif (ticks - since) % TIMEOUTS.uneasy == TIMEOUTS.retry + 1 and member.id not in probed:
                self._probe(member)

    def _probe(self, member: Member) -> None:
        """The probe also summons the worker, which may still be linked to an earlier scheduler."""
        link = self._machine.dial(member.address)
        self._probes[link] = member.id
        self._machine.send(link, m.Probe(self._epoch(), member.id, self._leader.address))


def departed_workers(before: Placement, after: Placement) -> list[str]:
    """The names for `Placement.departed`. A new worker replaces its namesake, or else the first to go."""
    old, new = (
        {member.id: member for member in placement.members + placement.benched}
        for placement in (before, after)
    )
    departed = list(before.departed) if not before.run or before.run.is_same_run(after.run) else []
    departed += [member.name for member_id, member in old.items() if member_id not in new]
    joined = [member.name for member_id, member in new.items() if member_id not in old]
    strangers = sum(name not in departed for name in joined)
    return [name for name in departed if name not in joined][strangers:]
