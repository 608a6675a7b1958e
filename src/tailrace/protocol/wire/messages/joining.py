"""Between a rank and the scheduler."""

from typing import Annotated, TypeAlias

from msgspec import Meta

from tailrace.protocol.arrays.declaration import Block
from tailrace.protocol.state_machine import Message
from tailrace.protocol.wire.messages.bounds import (
    MAX_RANKS,
    RankNumber,
    Step,
)
from tailrace.protocol.wire.places import Place


class Join(Message):
    instance: str
    cohort: str
    """The rank's latest run. Only ranks that come from the same run form a new one together."""
    rank: RankNumber
    size: Annotated[int, Meta(gt=0, le=MAX_RANKS)]
    blocks: dict[str, Block | list[Block]]
    buffer_bytes: int | None
    put_timeout_s: float
    machine: str = ""
    first_step: Step = 0
    unreachable: str = ""
    """The address of a primary that the rank has not heard for a long time."""
    simulation: str = ""
    """Only ranks with the same name form a run together."""
    place: Place = Place()
    is_named: bool = False
    """Whether `simulation` is the user's own name, which may outlast the launch."""


class Directions(Message):
    """Answers `Join`: the rank's run, and the workers that it should connect to."""

    run: str
    epoch: int
    holders: list[str]
    """The addresses of the rank's primary and of its standby."""


class Wait(Message):
    """From the scheduler: why a rank or a worker cannot be taken on yet."""

    reason: str
    fatal: bool = False
    """Whether the cause is a mistake, such as clashing declarations, so that waiting will not help."""

    @property
    def awaited(self) -> str:
        """The words that follow "waiting for"."""
        return f"a mistake to be mended: {self.reason}" if self.fatal else self.reason


AboutJoining: TypeAlias = Join | Directions | Wait
