"""The ranks' second vote on a step, which says whether its particles have found room.

A rank votes for a step before it knows how many particles that will have. So a step whose particles are read
is admitted only provisionally, and `scheduler/flow/provisional.py` settles it by these votes. A rank takes
none of them back, so that every scheduler comes to the same verdict.
"""

from collections.abc import Iterable
from typing import NamedTuple

from msgspec import Struct

from tailrace.protocol.control.jobs import FOREVER

NOT_OFFERED = -1
"""In place of a step: a rank has yet to tell its primary of this epoch which tiles it holds."""


class Refusal(NamedTuple):
    """Some of the particles that a pipeline reads on a step will never have room."""

    step: int
    pipeline: int
    was_suspended: bool
    """The pipeline was suspended at the time, or those that held its room were. No other skips with it."""
    reason: str


class RoomVotes(Struct, frozen=True, array_like=True):
    """What some ranks say of the steps that they have put. The default stands for no rank at all."""

    measured_before: int = FOREVER
    """They know the sizes of the steps before this one. Whatever is not listed below has room."""
    heard_before: int = FOREVER
    """They have heard the final verdicts on the steps before this one."""
    waiting: frozenset[tuple[int, int]] = frozenset()
    """Each step and pipeline with a tile that waits for room."""
    refusals: tuple[Refusal, ...] = ()

    def adds_to(self, sent: "RoomVotes") -> bool:
        """Whether it settles more. A step counts only once all have measured it, or each would be news."""
        return self._settling() != sent._settling()

    def _settling(self) -> tuple[object, ...]:
        refused = {refusal[:2] for refusal in self.refusals if refusal.step < self.measured_before}
        waiting = {(step, pipeline) for step, pipeline in self.waiting if step < self.measured_before}
        return self.measured_before, waiting, refused


def merged(votes: Iterable[RoomVotes]) -> RoomVotes:
    """Keeps one refusal for each step and pipeline, so that the size does not grow with the ranks."""
    if len(distinct := set(votes)) < 2:
        return distinct.pop() if distinct else RoomVotes()
    refusals = sorted((refusal for vote in distinct for refusal in vote.refusals), reverse=True)
    return RoomVotes(
        min(vote.measured_before for vote in distinct),
        min(vote.heard_before for vote in distinct),
        frozenset().union(*(vote.waiting for vote in distinct)),
        tuple({refusal[:2]: refusal for refusal in refusals}.values()),
    )
