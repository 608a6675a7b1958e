"""What a feed tells its reader. A `job` is the id of what an analyst has submitted."""

from dataclasses import dataclass
from typing import TypeAlias

from tailrace.client.feed.sections import Section
from tailrace.client.result import Result
from tailrace.protocol.control.endings import EndReason
from tailrace.protocol.state.legs import Leg


@dataclass(frozen=True, slots=True)
class Began:
    """The job has a program for a further run or leg."""

    job: int
    run: Leg
    analyses: tuple[str, ...]
    """All that the program has, whether or not the feed reads them."""


@dataclass(frozen=True, slots=True)
class Refused:
    """The job has no program for this run or leg. It may get one later, or serve the next."""

    job: int
    run: Leg
    reason: str


@dataclass(frozen=True, slots=True)
class Published:
    section: Section
    result: Result


@dataclass(frozen=True, slots=True)
class Missed:
    """The cluster no longer retains the results of these steps."""

    section: Section
    steps: range


@dataclass(frozen=True, slots=True)
class Overtaken:
    """A later section goes on from the step `before`, although this one still owes results.

    Those come out of order from now on, which `Section.is_late` says.
    """

    section: Section
    before: int


@dataclass(frozen=True, slots=True)
class Superseded:
    """The analysis has come to a section with another history, as after a restart.

    A run that never gives a result hides nothing, so a reader that shows results waits for its first.
    """

    section: Section
    stops: dict[str, int]
    """By whole run: the step before which its results still count. Those of other runs do not."""


@dataclass(frozen=True, slots=True)
class Replaced:
    """Another job has been submitted under the name, and the feed follows that too."""

    job: int
    successor: int


@dataclass(frozen=True, slots=True)
class Restored:
    """A new cluster has taken the job on. The old one's unread results are gone, and a new run follows."""

    job: int


@dataclass(frozen=True, slots=True)
class JobEnded:
    """The job has given all that it ever will."""

    job: int
    reason: EndReason
    """Why the job's last run was cut short. It is false if that run was closed."""
    is_forgotten: bool = False
    """The cluster dropped the job before it was read to its end, or another cluster has taken its place."""


FeedEvent: TypeAlias = (
    Began | Refused | Published | Missed | Overtaken | Superseded | Replaced | Restored | JobEnded
)
