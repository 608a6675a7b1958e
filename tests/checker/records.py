"""What the users of one run saw. Clock readings are in seconds."""

import sys
from typing import Any

from msgspec import Struct, field

from tests.checker.sums import Sum


class Put(Struct, array_like=True, gc=False):
    step: int
    time: float
    returned: str
    """The receipt's status as `put` returned."""
    final: str
    """The last status that the receipt was seen to have."""
    nbytes: int = 0
    stall_s: float = 0.0
    started_at: float = 0.0
    queued_s: float = 0.0
    """The part of the stall in which the caller was ready to run, and other programs had its core."""
    fresh_pages: int = 0
    """The caller's page faults."""


class Closed(Struct, frozen=True):
    """The summary that `close` gave."""

    accepted: int
    skipped: int
    undelivered: list[int]
    took_s: float = 0.0
    timeout_s: float = 30.0
    queued_s: float = 0.0
    """As in `Put`."""


class RankLog(Struct):
    rank: int
    puts: list[Put] = field(default_factory=list)
    closed: Closed | None = None
    """None if the rank died. It may then have put more than its log shows."""
    contracted_bytes: int | None = None
    """What the lasting jobs read of this rank on every step, if that is constant."""
    visited_bytes: dict[int, int] = field(default_factory=dict)
    """By step, the most that passing jobs may add."""
    sends_sum: bool = False
    """Whether the lasting job needs only the sum of this rank's chunk."""
    may_send_summary_alone: bool = False
    """Whether an alert has the top priority to itself, and so may get steps that nothing else does."""


class Got(Struct, array_like=True):
    step: int
    time: float | None
    status: str
    value: Any = None
    reason: str | None = ""
    at: float = 0.0
    since: int | None = None


class Reading(Struct):
    """One reader's pass over the results of one analysis. An analysis may have several."""

    analysis: str
    results: list[Got] = field(default_factory=list)
    ended: bool = True
    """Whether the results came to their end, as opposed to the reader giving up."""
    start: int = 0
    """The analysis asks for `range(start, stop, stride)`."""
    stop: int = sys.maxsize
    stride: int = 1
    missed: list[int] = field(default_factory=list)
    """Steps that the reader was told it had fallen behind."""
    priority: int = 0
    """That of the analysis' job."""
    last_step: int | None = None
    """If the job was cancelled, the last step that `cancel` said may include it."""

    def may_include(self, step: int) -> bool:
        stop = self.stop if self.last_step is None else self.last_step + 1
        return step in range(self.start, stop, self.stride)


class Visit(Struct):
    """A job that came and went. Its one analysis has its name."""

    name: str
    sum: Sum
    began_at: float
    ended_at: float = 0.0
    cancelled: bool = False
    refusal: str = ""
    priority: int = 0
    last_step: int | None = None
    """If it was cancelled, the last step that `cancel` said may include it."""


class Record(Struct):
    ranks: list[RankLog]
    """One for every rank of the simulation, in order."""
    readings: list[Reading]
    put_timeout_s: float = 0.2
    visits: list[Visit] = field(default_factory=list)


class Excuses(Struct, frozen=True):
    """What the faults of a run go beyond. By default nothing is excused."""

    lost: bool = False
    """Every copy of something may have died."""
    failed: frozenset[str] = frozenset()
    """Analyses that may fail."""
    suspended: frozenset[str] = frozenset()
    """Analyses that may hang, and so be skipped for steps that their equals get."""
    awake: dict[str, set[int]] = {}
    """By analysis: the steps that were decided while it was not suspended, if the test can know them."""
    undelivered: bool = False
    """Ranks may have closed while the cluster was out of reach."""
    given_up: bool = False
    """An operator ended the run while its ranks went on, so nobody reports the steps that they skip later."""
    queueing: bool = False
    """Other programs share the ranks' cores, so a call's measured wait for a core does not count."""

    def overran(self, took_s: float, queued_s: float, limit_s: float) -> bool:
        return took_s - (queued_s if self.queueing else 0) > limit_s
