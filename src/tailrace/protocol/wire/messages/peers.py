"""Between workers. A message counts only in the epoch that the latest `Hello` on its link has named."""

from enum import IntEnum
from typing import TypeAlias

from tailrace.protocol.control.endings import EndReason
from tailrace.protocol.control.jobs import ResultStatus
from tailrace.protocol.control.placement import Watermark
from tailrace.protocol.control.steering import Numbers
from tailrace.protocol.state.fresh_copies import Copies
from tailrace.protocol.state_machine import Message
from tailrace.protocol.wire.messages.copies import Key, Kind
from tailrace.protocol.wire.states import Listed


class PeerChannel(IntEnum):
    """What a link between two workers carries. Each has a link of its own, so none waits behind another."""

    CONTROL = 0
    """Small messages."""
    RESULTS = 1
    """The large things that a commit waits for, such as partial results and states."""
    TILES = 2
    """The second copies of the simulation's elements, for the highest priority that reads any."""
    LOWER_TILES = 3
    """Those for the others."""

    @property
    def has_grants(self) -> bool:
        return self in (PeerChannel.TILES, PeerChannel.LOWER_TILES)


class Hello(Message):
    """A worker's first message of an epoch on a link to another."""

    epoch: int
    worker: int
    channel: PeerChannel
    is_again: bool = False
    """Whether the link has served an earlier epoch. The other worker then answers with its own `Hello`."""


class Goodbye(Message):
    """Its last message of an epoch on a control link, which stays open. It counts as that link's end."""


class LinkReport(Message):
    """To a primary: its ranks that have a control link to the sender, and those whose machines closed one."""

    open: frozenset[int]
    closed: frozenset[int]
    unanswered: frozenset[int] = frozenset()
    """Those of `open` whose machines have stopped answering, and those of `closed` whose machines had."""
    last_words: dict[int, EndReason] = {}
    """By rank: the `failure` of an end marker that it has left in an earlier leg of the run."""


class Padding(Message):
    """Asks for padding to test a link with. The answer has that as its payload."""


class Echo(Message):
    """A probe. The receiver sends it back with its payload."""


class Alive(Message):
    """Answers `LinkReport`: the primary has heard these ranks since their control links were closed."""

    ranks: frozenset[int]


class Routed(Message):
    """Payload: a `tasks.Value` for that worker's executor."""

    pipeline: int
    step: int
    worker: int
    is_for_caller: bool = False


class Saved(Message):
    """Up a pipeline's tree: a subtree's states or shards of the step are all on two workers."""

    pipeline: int
    step: int
    kind: Kind
    worker: int
    """The sender, which is the top of that subtree."""


class StepEnded(Message):
    """Up a pipeline's tree: how a step came out. Payload: its value, if ok."""

    pipeline: int
    step: int
    status: ResultStatus
    reason: str = ""
    restart: bool = False
    """The carried state is lost too."""
    numbers: Numbers | None = None
    is_behind: bool = False
    reads: bytes = b""
    imports: bytes = b""
    copies: Copies | None = None
    """These five are as in `tasks.Outcome`."""


class NextState(Message):
    """Down a pipeline's tree: which state the next step starts from."""

    pipeline: int
    watermark: Watermark


class Concluded(Message):
    """Down the tree of a pipeline that reads only summaries: it has committed this step."""

    pipeline: int
    step: int


class Committed(Message):
    """Down the relay tree, from a root that has lost the scheduler: how far each pipeline has committed."""

    watermarks: dict[int, Watermark]


class StateCopies(Message):
    """Payload: the packed parts of some partitions' states. Each is an item, and is confirmed as one."""

    pipeline: int
    step: int
    states: list[Listed]

    @property
    def keys(self) -> list[Key]:
        return [Key(Kind.STATE, self.step, listed.partition, self.pipeline) for listed in self.states]


AmongPeers: TypeAlias = (
    Hello
    | Goodbye
    | LinkReport
    | Padding
    | Echo
    | Alive
    | Routed
    | Saved
    | StepEnded
    | NextState
    | Concluded
    | Committed
    | StateCopies
)
