"""Between a worker and the scheduler."""

from typing import TypeAlias

from tailrace.protocol.control.jobs import Timestamp
from tailrace.protocol.control.placement import Member, Placement, Watermark
from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.state_machine import Message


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


class Report(Message):
    """Answers `Seal`. The worker does nothing more under its old placement."""

    epoch: int
    placement: Placement
    """Only its heading. A scheduler that lacks the rest sends one worker a `Fetch` with its name."""
    run_state: RunState
    watermarks: dict[int, Watermark]
    documents: list[str]
    suspects: list[str]
    timestamps: list[Timestamp] = []
    """The timestamps that it holds, for jobs that drain beside the next run."""
    delivered: frozenset[int] = frozenset()
    """The steps of which it holds a replicated copy. A worker that is then benched can say so only here."""
    closed: frozenset[int] = frozenset()
    """The ranks whose machines have closed their control links to it."""
    in_touch: list[str] = []
    """Some of the workers that it still heard, which shows the sides of a cut."""
    is_cut_off: bool = False
    """Whether it has sent `CutOff`, to this scheduler or an earlier one, and no `Healed` since."""
    hears_ranks: bool = False
    """Whether it has lately heard from any rank."""
    sent_bytes: dict[int, int] = {}
    """By rank of its own: what that has lately sent for a step."""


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


class Pull(Message):
    """Asks for what a `Redirect` stands for. The answer is those messages, in order."""

    names: list[str]


class Accuse(Message):
    """The sender has lost touch with these workers."""

    epoch: int
    suspects: list[str]
    is_heard: bool = False
    """Whether a suspect is still heard, so that only one of its links is at fault."""


class LookFor(Message):
    """Asks a sealed worker to probe one that the scheduler misses, and to accuse it if it stays silent."""

    epoch: int
    member: Member


class Unreachable(Message):
    """From a standby: the ranks of these machines reach it, but not their primary."""

    epoch: int
    primary: int
    machines: list[str]


class Drained(Message):
    """Others hold everything that a benched worker held.

    The worker says so and the scheduler repeats it, or the scheduler tells one whose handover has stalled.
    """

    epoch: int


class CutOff(Message):
    """From a benched worker: a serving worker does not answer its probes."""

    epoch: int


class Healed(Message):
    """From a benched worker: a serving worker was out of its reach, and now answers."""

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
    | Accuse
    | LookFor
    | Unreachable
    | Drained
    | CutOff
    | Healed
    | Stalled
    | Fetch
    | Fetched
)
