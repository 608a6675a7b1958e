"""How a rank finds its run. It asks a worker, which passes the questions on to the scheduler in batches."""

from typing import Annotated, TypeAlias

from msgspec import Meta
from msgspec.structs import replace

from tailrace.protocol.arrays.assembly import PackedDeclaration
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state_machine import Link, Message
from tailrace.protocol.wire.messages.bounds import (
    MAX_RANKS,
    RankNumber,
    Step,
)
from tailrace.protocol.wire.places import ProcessPlace

ID_CHARACTERS = 16
"""A rank's instance begins with this many random characters, which it keeps from run to run."""
UNKNOWN_ID = "not-yet-in-a-run"
"""The `Bridge.id` of a rank that has yet to hear rank 0's. It is as long as any other, and no run has it."""


class ListWorkers(Message):
    """From a rank to the scheduler, if it knows no worker that answers."""


class WorkerList(Message):
    """Answers `ListWorkers`."""

    addresses: list[str]


class Join(Message):
    instance: str
    cohort: Leg
    """The rank's latest run. Only ranks that come from the same run form a new one together."""
    rank: RankNumber
    size: Annotated[int, Meta(gt=0, le=MAX_RANKS)]
    declared: PackedDeclaration
    buffer_bytes: int | None
    put_timeout_s: float
    machine: str = ""
    first_step: Step = 0
    unreachable: str = ""
    """The address of a primary that the rank has not heard for a long time."""
    simulation: str = ""
    """The name that the user has given to the simulation, if any. It lasts through restarts."""
    launch_id: str = ""
    """What the ranks of one start have in common. Ranks form a run only if this and the name are the same."""
    follows: str = ""
    """The `Bridge.id` of the run that the simulation restarts from, if it says so. Only rank 0 does."""
    place: ProcessPlace = ProcessPlace()
    redistributions: int = 0
    """How often the rank has called `redistribute`. `declared` has its latest blocks."""
    leg_end: Step | None = None
    """If it asks for its run's next leg: the step at which it has stopped. No earlier one is pending."""
    may_repeat: bool = False
    """Whether `first_step` may be that of the checkpoint which the simulation has restarted from."""
    earlier_cohort: Leg | None = None
    """Its cohort before, until an admitted step or an abort shows that the latest run was no false start."""
    first_time: float | None = None
    """With `may_repeat`: the simulation's time at its first output."""
    faults: dict[str, str] | None = None
    """Why the rank has left some arrays out. If it is None, an array that does not add up is fatal."""
    left_over: tuple[str, ...] = ()
    """Static arrays that the rank has kept from its last run. They count if no rank declares them anew."""
    steering: tuple[str, ...] | None = None
    """The only steering names that the simulation listens to. None stands for any."""
    listener: str = ""
    """Names a program that goes on through several runs, so that each is steered by the ones before it."""
    accepted: Annotated[int, Meta(ge=0)] = 0
    """How many of its steps have been accepted so far, by whichever cluster."""
    unsure_files: int = 0
    """How many ADIOS2 files it has taken for a step, or for none, although other ranks may not have."""
    is_paced: bool = False
    """Whether it waits for the highest priority before each step, for however long that takes."""


class Directions(Message):
    """Answers `Join`: the rank's run, and the workers that it should connect to."""

    run: Leg
    epoch: int
    holders: list[str]
    """The addresses of the rank's primary and of its standby."""
    redistributions: int = 0
    """As in the run's document. It tells the rank which of its declarations the run has."""
    launch: str = ""
    """As in the run's document. The rank gives it to the simulation as `Bridge.id`."""
    fence: int = 0
    """As in the log's latest entry. No run of an earlier epoch comes back."""
    faults: dict[str, str] = {}
    """As in the run's document, for rank 0 only."""


class Wait(Message):
    """From the scheduler: why a rank or a worker cannot be taken on yet."""

    reason: str
    fatal: bool = False
    """Whether the cause is a mistake, such as clashing declarations, so that waiting will not help."""
    is_crowded: bool = False
    """Whether it comes from a worker that has no file for the rank's link, and now hangs up."""
    earliest_leg: int = 0
    """No leg with fewer redistributions can begin, since another rank has gone past it or has left.

    Only the ranks of the ADIOS2 engine are told, as each of those decides for itself whether to wait.
    """

    @property
    def awaited(self) -> str:
        """The words that follow "waiting for"."""
        return f"a mistake to be mended: {self.reason}" if self.fatal else self.reason


JoinsByOutline: TypeAlias = list[tuple[bytes, dict[Link, Join]]]
"""The outline is most of a declaration and the same on most ranks, so a batch has each only once."""


class LobbyReport(Message):
    """From a worker to the scheduler: the ranks that have come and gone since its last such report."""

    came: JoinsByOutline
    left: list[Link] = []
    unanswered: frozenset[Link] = frozenset()
    """All the links whose machines have stopped answering."""
    roll_call: int | None = None
    """The one that this report answers."""

    def joins(self) -> dict[Link, Join]:
        return {
            link: _with_outline(join, outline) for outline, joins in self.came for link, join in joins.items()
        }


class LobbyAnswers(Message):
    """From the scheduler to a worker: answers, each with the links that it is for."""

    answers: list[tuple[Directions | Wait, list[Link]]]
    roll_call: int
    """The worker returns this number at once, in a report."""


def by_outline(joins: dict[Link, Join]) -> JoinsByOutline:
    grouped: dict[bytes, dict[Link, Join]] = {}
    for link, join in joins.items():
        grouped.setdefault(join.declared.outline, {})[link] = _with_outline(join, b"")
    return list(grouped.items())


def _with_outline(join: Join, outline: bytes) -> Join:
    return replace(join, declared=replace(join.declared, outline=outline))


AboutJoining: TypeAlias = ListWorkers | WorkerList | Join | Directions | Wait
AboutLobbies: TypeAlias = LobbyReport | LobbyAnswers
