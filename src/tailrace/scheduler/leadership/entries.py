"""The entries of the leadership log. Each says who leads and who serves, and none holds any data.

A scheduler leads from the entry in which it claims the cluster, until another appends one. It appends each
epoch's workers before it installs that epoch. A claim therefore stops every earlier scheduler from beginning
an epoch, and the latest entry names the only workers that can have anything newer. This is Vertical Paxos,
with the shared file system as its master. `tests/model/leadership.py` checks it.

While the log is stalled or full, an epoch with the same workers may begin ahead of it. It publishes
nothing until all of them have taken it up. So a successor that has sealed any one of them either learns of
that epoch, or has stopped it.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from functools import cached_property
from itertools import zip_longest

from msgspec import Struct
from msgspec.structs import replace

from tailrace.protocol.control.failure_groups import FailureGroup, failure_groups
from tailrace.protocol.control.placement import Member, Placement

STAND_INS = 3
SAMPLED_WORKERS = 256
EPOCHS_AHEAD = 1 << 14
"""A leader may use this many epochs beyond its latest entry, so a claim passes over them all."""


def stand_in_hosts(members: Sequence[Member]) -> list[Member]:
    """The workers that keep stand-ins: one in each of a few failure groups, or two in a lone one."""
    able = sorted((member for member in members if member.stand_in), key=lambda member: member.id)
    by_group = dict(zip(failure_groups(able), able, strict=True))
    return [by_group[group] for group in sorted(by_group)[:STAND_INS]] if len(by_group) > 1 else able[:2]


class Leader(Struct, frozen=True):
    """A scheduler, and the options that it was started with."""

    id: str
    """Names one claim, so that no two schedulers ever append equal entries."""
    address: str
    lost_timeout_ticks: int | None
    rank_timeout_ticks: int
    is_stand_in: bool = False
    """Whether a worker keeps it. It has the options of the scheduler that it replaced."""
    contact_file: str = ""
    """The path that it was given, which tells its entries from those of a log that was copied over them."""
    is_left_over: bool = False
    """Whether it has claimed for a minority, after all other schedulers had let their turns pass."""
    all_workers: int = 0
    """How many workers the cluster has, if a pool has said so. Once they have come, no more are awaited."""


class Roster(Struct, frozen=True, dict=True):
    """The workers of one epoch. `Placement` explains the fields."""

    epoch: int = 0
    members: list[Member] = []
    benched: list[Member] = []
    standbys: list[int] = []
    run: str = ""
    absent: list[Member] = []
    """Only those whose copies had yet to be made again when the epoch began."""

    @property
    def holders(self) -> list[Member]:
        """The workers that may hold the last copy of something."""
        return self.members + self.benched + self.absent

    @cached_property
    def stand_in_hosts(self) -> list[Member]:
        """It is asked for on every tick, and sorts all workers."""
        return stand_in_hosts(self.members)

    @cached_property
    def sample(self) -> list[Member]:
        """The workers that a stand-in calls: all of them, or in a large cluster some of each failure group.

        The sides of a cut are weighed by their groups, so those are enough. The stand-ins' hosts are always
        among them, since no others get the scheduler's heartbeats.
        """
        by_group: dict[FailureGroup, list[str]] = defaultdict(list)
        for member, group in zip(self.members, failure_groups(self.members), strict=True):
            by_group[group].append(member.id)
        in_turn = [name for names in zip_longest(*by_group.values()) for name in names if name]
        chosen = {*in_turn[: max(SAMPLED_WORKERS, len(by_group))], *(host.id for host in self.stand_in_hosts)}
        return [member for member in self.members if member.id in chosen]

    def never_began(self, installed: Mapping[str, int]) -> bool:
        """Whether the epoch cannot have published or confirmed anything, now or later.

        `installed` has the epoch of each sealed worker's placement. Both holders of something must have
        taken up an epoch for it to become safe there, and a sealed worker takes up no earlier epoch.
        """
        behind = [installed.get(member.id, self.epoch) < self.epoch for member in self.members]
        pairs = enumerate(self.standbys)
        return bool(behind) and all(behind[worker] or behind[standby] for worker, standby in pairs)


class Entry(Struct, frozen=True):
    number: int
    cluster: str
    leader: Leader
    epoch: int
    """The next epoch, with which this entry's leader may seal the workers. Every entry raises it."""
    roster: Roster = Roster()
    """The latest epoch, which its scheduler may not have lived to install."""
    base: Roster = Roster()
    """The latest earlier epoch that may have begun."""
    has_ended_another: bool = False
    """Whether this cluster took the place of an earlier one in the same log, which is then over for good."""
    crashes: int = 0
    """How many schedulers have ended since one last had the cluster running."""
    first_epoch: int | None = None
    """An epoch of this cluster that no earlier cluster has reached, and that every later one has passed."""
    fence: int = 0
    """The latest epoch that has gone on from the disk. A worker of an earlier one may only join empty."""

    @property
    def is_idle(self) -> bool:
        """Whether its leader has begun an epoch without a run, so that no job is to blame if it ends."""
        return self.epoch == self.roster.epoch + 1 and not self.roster.run

    def follows(self, known: "Entry") -> bool:
        """Whether this is news to a reader of the known entry. A stale read or an old copy is none."""
        return self.epoch > known.epoch and not self.is_unrelated_to(known)

    def is_unrelated_to(self, other: "Entry") -> bool:
        """Whether this comes from another cluster's own log, so that it cannot be the other's successor."""
        files = {self.leader.contact_file, other.leader.contact_file} - {""}
        return self.cluster != other.cluster and len(files) > 1

    def in_force(self, installed: Mapping[str, int]) -> Roster:
        """The epoch that the next must build on. `installed` is as in `Roster.never_began`."""
        return self.base if self.roster.never_began(installed) else self.roster

    def next(self, beyond_epoch: int = 0) -> "Entry":
        return replace(self, number=self.number + 1, epoch=max(self.epoch, beyond_epoch) + 1)

    def claimed_by(self, leader: Leader) -> "Entry":
        return replace(self.next(self.epoch + EPOCHS_AHEAD), leader=leader)

    def emptied_by(self, leader: Leader, cluster: str, least_epoch: int) -> "Entry":
        """The first entry of a new cluster, which builds on nothing."""
        epoch = max(self.claimed_by(leader).epoch, least_epoch)
        return Entry(self.number + 1, cluster, leader, epoch, has_ended_another=True, first_epoch=epoch)

    def installing(self, placement: Placement, installed: Mapping[str, int]) -> "Entry":
        former = {name for pair in placement.former_holders for name in pair}
        absent = [member for member in placement.absent if member.id in former]
        roster = Roster(
            placement.epoch,
            placement.members,
            placement.benched,
            placement.standbys,
            str(placement.run),
            absent,
        )
        return replace(self.next(), roster=roster, base=self.in_force(installed))

    def fencing(self) -> "Entry":
        """This entry's epoch builds on no earlier one, so none may ever build on those again."""
        return replace(self, base=Roster(), fence=self.roster.epoch)

    def stopping(self) -> "Entry":
        """An operator has stopped the workers, so no later scheduler is to wait for them."""
        return replace(self.next(), roster=Roster(), base=Roster())
