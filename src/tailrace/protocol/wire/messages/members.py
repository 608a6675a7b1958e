"""Between a worker and the scheduler."""

from typing import NamedTuple, TypeAlias

from msgspec import msgpack

from tailrace.protocol.control.jobs import FOREVER, Timestamp
from tailrace.protocol.control.placement import Member, Placement, Watermark
from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.state_machine import Message
from tailrace.protocol.timeouts import STOPPED_PULSES


class Register(Message):
    """A worker introduces itself to the scheduler, or says that it wants to leave."""

    member: Member
    epoch: int
    """The least epoch that it can be sealed with, or 0 if it has never been sealed."""
    leaving: bool
    cluster: str = ""
    """The cluster of its placement, if it has had one."""
    cluster_in_file: str = ""
    """The cluster that its contact file named when it was last read. The shell fills it in."""


class Dismissed(Message):
    """Answers `Register`: the worker's cluster has ended, so it may only join this one empty."""


class Seal(Message):
    """Has a worker stop work under its placement and send a `Report`, to prepare for this epoch."""

    epoch: int
    placement: str = ""
    serial: int = -1
    """The name of the scheduler's placement, and the serial of its run state under that."""
    time_of_day: float = 0.0
    """By the scheduler's machine. The shell fills it in, and the workers' clock of the lulls begins there."""


class Reach(Message):
    """What a worker has measured of the network. It tells the scheduler whenever that changes."""

    member: str = ""
    measured_at: int = 0
    """The worker's own tick, which orders messages that came on different links."""
    silent: dict[str, int] = {}
    """The peers that it does not hear, each with the ticks for which it has not."""
    heard: list[str] = []
    """Some of the peers that it does hear, which shows the sides of a cut."""
    hears_ranks: bool = False
    round_trip_ticks: int = 0
    install_ticks: int = 0
    """How long its latest placement took to install. It sends no heartbeat in that time."""
    has_able_stand_in: bool = False
    """Whether it keeps a stand-in that can write the leadership log."""
    garbled: list[str] = []
    """The peers from which some link has, for a while, brought nothing but damaged bytes."""
    missed_pulses: dict[str, int] = {}
    """The workers whose pulses it misses, each with how many it has."""
    epoch: int = 0
    """The epoch in which those were due."""

    @property
    def stopped(self) -> set[str]:
        return {name for name, missed in self.missed_pulses.items() if missed >= STOPPED_PULSES}


class PackedRunState(NamedTuple):
    """A new scheduler gets a run state from each of thousands of workers, and opens only the latest."""

    serial: int
    encoded: bytes

    @staticmethod
    def of(run_state: RunState) -> "PackedRunState":
        return PackedRunState(run_state.schedule.serial, msgpack.encode(run_state))

    def opened(self) -> RunState:
        return msgpack.decode(self.encoded, type=RunState)


class Report(Message):
    """Answers `Seal`. The worker does nothing more under its old placement."""

    epoch: int
    placement: Placement
    """Only its heading. A scheduler that lacks the rest sends one worker a `Fetch` with its name."""
    run_state: PackedRunState
    """It is empty if the seal shows that the scheduler has as late a one."""
    watermarks: dict[int, Watermark]
    documents: list[str]
    reach: Reach
    timestamps: list[Timestamp] = []
    """The timestamps that it holds, for jobs that drain beside the next run."""
    delivered: frozenset[int] = frozenset()
    """The steps of which it holds a replicated copy. A worker that is then benched can say so only here."""
    closed: frozenset[int] = frozenset()
    """The ranks whose machines have closed their control links to it."""
    particle_bytes: dict[int, dict[int, int]] = {}
    """By priority and rank: what a step has needed of the room for particles, if one came in this epoch."""
    sent_bytes: dict[int, int] = {}
    """By rank of its own: what that has lately sent for a step."""
    voted_before: int = FOREVER
    """If it has served under that placement: no offer with this id or a higher one has had its yes there."""
    was_running: bool = False
    """Whether it is this seal that has stopped it, and not an earlier one."""


class Install(Message):
    """Starts a new epoch on a worker."""

    placement: Placement
    run_state: RunState
    closed: frozenset[int] = frozenset()
    """As in the reports. The workers that saw these ranks die may be about to leave."""


class Amend(Message):
    """A planned change of the jobs. The epoch goes on, and no work is voided."""

    placement: Placement


class Difference(Message):
    """Payload: an `Install` or an `Amend`, which travel only in this form. See `differences.py`."""

    placement: str
    base: str
    """The name of the placement that the receiver must have, if it needs any."""

    @property
    def name(self) -> str:
        """What a `Pull` calls it."""
        return f"{self.placement} after {self.base}"


class Redirect(Message):
    """Stands for these documents or this `Difference`, which the worker is to pull from a peer."""

    source: str
    """The peer's address."""
    names: list[str]
    is_to_scheduler: bool = False
    """Whether the source is the scheduler itself, which is asked on a further link."""


class Pull(Message):
    """Asks for what a `Redirect` stands for. The answer is those messages, in order."""

    names: list[str]


class Downloading(Message):
    """From a worker: a large message of the scheduler's is still coming, and later ones wait behind it."""


class Broken(Message):
    """Links from the sender to these workers have closed or stalled, so the epoch cannot go on."""

    epoch: int
    peers: list[str]


class Unreachable(Message):
    """From a standby or the scheduler: the ranks of these machines reach it, but not their primary.

    It first goes to the primary, which takes out the machines that no move would help, and sends it back.
    """

    epoch: int
    primary: int
    machines: list[str]
    is_firm: bool
    """As in `Complaint`."""


class Drained(Message):
    """Others hold everything that a benched worker held.

    The worker says so and the scheduler repeats it, or the scheduler tells one whose handover has stalled.
    """

    epoch: int


class Stalled(Message):
    """From a benched worker that wants to leave: it has lost touch with a worker that is to take its data."""

    epoch: int


class Fetch(Message):
    """Asks for a document by its name."""

    name: str


class Fetched(Message):
    """Payload: the document, or nothing if it is unknown. Workers get new ones ahead of their placement."""

    name: str


AboutMembers: TypeAlias = (
    Register
    | Dismissed
    | Seal
    | Report
    | Difference
    | Redirect
    | Pull
    | Downloading
    | Reach
    | Broken
    | Unreachable
    | Drained
    | Stalled
    | Fetch
    | Fetched
)
