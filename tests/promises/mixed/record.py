"""What the ranks put and were told, and what the analysts got back."""

from msgspec import Struct, field


class Step(Struct):
    salt: int
    particles: int
    is_checkpoint: bool
    leg: int
    put_at: float
    """When the ranks were told to compute and put it."""
    verdicts: dict[int, bool] = field(default_factory=dict)
    """Whether it was accepted, by rank. A rank for which it is pending has no entry."""
    put_s: dict[int, float] = field(default_factory=dict)
    queued_s: dict[int, float] = field(default_factory=dict)
    """How long each rank's threads waited for a core while it computed and put the step."""
    sent_share: dict[int, float] = field(default_factory=dict)
    """What each Python rank sent, as a share of its blocks' bytes."""
    bridge_id: str = ""
    """What rank 0 would store in a checkpoint here, if it is a Python rank."""


class Run(Struct):
    size: int
    first_step: int
    id: str = ""
    is_closed: bool = False
    steps: dict[int, Step] = field(default_factory=dict)
    earlier_ids: list[str] = field(default_factory=list)
    """Those that it had on clusters that have been replaced."""
    at_risk: set[int] = field(default_factory=set)
    """What a whole cluster's sudden end may cost: the steps between its last save and the next's first."""

    @property
    def ids(self) -> list[str]:
        return [*self.earlier_ids, self.id]

    def is_accepted(self, step: int) -> bool:
        return sum(self.steps[step].verdicts.values()) == self.size


class Got(Struct):
    run: str
    step: int
    status: str
    reason: str
    value: list[float] | None
    at: float


class Reading(Struct):
    source: str
    """The recipe's name, or `dict`, `stream` or `recording`."""
    analysis: str
    priority: int
    results: list[Got] = field(default_factory=list)
    is_cancelled: bool = False


class Record(Struct):
    repeats: int
    """The field's width, in patterns."""
    runs: list[Run] = field(default_factory=list)
    readings: list[Reading] = field(default_factory=list)
    faults: list[tuple[str, float, float]] = field(default_factory=list)
    troubles: list[str] = field(default_factory=list)
    """Exceptions that users got, and waits that ran out."""
    events: list[dict] | None = None
    """What `--notify` told of the job `safety`, if it was asked to."""
