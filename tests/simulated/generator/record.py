"""What the simulation and the analysts have done and seen. The judge gets this, and nothing else."""

from dataclasses import dataclass, field
from typing import NamedTuple

USED = ("ok", "warmup")


@dataclass
class Put:
    token: int
    """A number that no other step of any run has. The step's data is made of it."""
    time: float
    leg: int
    is_checkpoint: bool
    was_awaited: bool
    """Whether `wait_for_analysis` had returned True on every rank."""
    must_reach_all: bool
    """Whether it was put in the calm at the end, with ample time for every job."""
    verdicts: list[str] = field(default_factory=list)
    """What each rank was told in the end."""
    started: frozenset["Job"] = field(default=frozenset(), repr=False)
    """The jobs for which the status showed a first step in this run, as the step was put."""

    @property
    def is_accepted(self):
        return set(self.verdicts) == {"accepted"}


@dataclass(eq=False)
class Run:
    number: int
    day: int
    """Each day has a cluster of its own."""
    name: str
    first_step: int
    parent: "Run | None"
    """The run that wrote its checkpoint. None if it counts from 0, or if no cluster has seen that run."""
    names_parent: bool
    """Whether it passes `follows`."""
    forgotten: frozenset["Run"]
    """The runs that an analyst had told the cluster to forget before this one began."""
    saved: frozenset[tuple[str, int, str]]
    """What the recorder had saved before it began: each state's run id, checkpoint and analysis."""
    ids: set[str] = field(default_factory=set)
    """Its id in results, and the text that a restart passes as `follows`."""
    bridge_id: str = ""
    puts: dict[int, Put] = field(default_factory=dict)
    is_killed: bool = False

    @property
    def end(self):
        return self.first_step + len(self.puts)

    def path(self):
        """By step: the run that has put it, on the simulation's way to this run's end."""
        before = self.parent.path() if self.parent else {}
        earlier = {step: run for step, run in before.items() if step < self.first_step}
        return earlier | dict.fromkeys(self.puts, self)

    def __repr__(self):
        return f"run {self.number}"


class Result(NamedTuple):
    run: str
    """The id of the whole run, without the leg."""
    step: int
    status: str
    time: float | None = None
    value: object = None
    since: int | None = None
    reason: str = ""


@dataclass(eq=False)
class Job:
    """One call of `submit` or `stream`. A recipe and its replacements have one name."""

    name: str
    kind: str
    """It is "recipe", "dict", "visitor" or "stream". A visitor is a dict that is cancelled."""
    day: int
    priority: int
    first_run: int
    """The number of the first run that began after it was submitted."""
    latest_put: Put | None = None
    """The last step that the latest run had put when it was submitted."""
    edition: tuple = ()
    refusals: list[str] = field(default_factory=list)
    is_faulty: bool = False
    """Whether it is meant to be refused, or to hang."""
    ending: str | None = None
    """How its last run ended, in the job's own word. It is noted only for jobs that last until then."""
    results: dict[str, list[Result]] = field(default_factory=dict)
    """By analysis, as they were read while the job ran."""
    read_again: dict[str, list[Result]] = field(default_factory=dict)
    """The same, as far as the cluster still has them at the end of the day."""


@dataclass
class Record:
    runs: list[Run] = field(default_factory=list)
    jobs: list[Job] = field(default_factory=list)
    has_even_clock: bool = True
    has_faults: bool = False
    days_without_last_save: set[int] = field(default_factory=set)
    """The days whose cluster was lost before the recorder had saved its end."""
