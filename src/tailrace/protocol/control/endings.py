"""How a run has ended, judged only by what its ranks said and what their machines showed.

A run is `closed` if every rank said so. It is `aborted` if a rank reported a failure, or died while its
machine was in reach. Anything else is `unconfirmed`: a rank exited with its bridge open, or went away where
its last words could not be heard. The cluster treats that like an abort, so both travel as an `EndReason`.
"""

from typing import Literal, TypeAlias

from msgspec import Struct

RunEnding: TypeAlias = Literal["closed", "aborted", "unconfirmed"]
UNSURE_FILE = (
    "only some ranks have put something into a file, so they disagree on whether it is a step: "
    "call BeginStep and EndStep on all ranks, in each file that holds one"
)


class EndReason(Struct, frozen=True, array_like=True, gc=False):
    """Why a run was not closed. `NO_REASON` is false, and stands for a run that is open or was closed."""

    ending: RunEnding
    text: str = ""
    exit: str = ""
    """If the end is unconfirmed since a rank has exited with its bridge open: that fact, in words."""

    def __bool__(self) -> bool:
        return self.ending != "closed"

    def __str__(self) -> str:
        return self.text

    @property
    def may_go_on(self) -> bool:
        """Whether the ranks have only fallen silent, and so may still put steps and write checkpoints."""
        return self.ending == "unconfirmed" and not self.exit

    @property
    def is_abort(self) -> bool:
        return self.ending == "aborted"

    @property
    def description(self) -> str:
        """Completes a sentence whose subject is the run."""
        return f"{'was aborted' if self.is_abort else 'has no confirmed end'}: {self}"

    def warning(self, job_name: str) -> str:
        """The error of a command that has followed a job to the end of such a run."""
        verb = "stop" if self.is_abort else "may stop"
        return f"the results of job {job_name!r} {verb} short, because its run {self.description}"


NO_REASON = EndReason("closed")
SET_ASIDE = EndReason(
    "aborted", "the ranks redistributed their blocks while this job was set aside: submit it again"
)
LEFT_BEHIND = EndReason(
    "aborted",
    "the ranks redistributed their blocks while this job was on its way to the workers: submit it again",
)
"""The reason of a job that ends at a redistribution, although its run goes on."""


def unconfirmed(cause: str, exit: str) -> EndReason:
    return EndReason("unconfirmed", f"the run may be complete, but {cause}", exit)


def last_words(rank: int, failure: str | None) -> EndReason:
    """The reason that a rank gives as it leaves. `failure` is None if it cannot tell whether it failed."""
    if failure is None:
        return unconfirmed(cause := f"rank {rank} exited without closing its bridge", cause)
    return EndReason("aborted", f"rank {rank} failed: {failure}") if failure else NO_REASON


def unstated_step(step: int) -> str:
    """The failure of a rank that no longer knows which step the simulation is at."""
    return (
        f"the put of step {step} was refused, so the next must state its number: "
        f"step={step} to try again, or step={step + 1} to go on. In C, call tailrace_step before the put"
    )


def refused_from(step: int, refusal: str) -> EndReason:
    """The reason of a job that was refused for the last leg of its run."""
    cause = f"the ranks redistributed their blocks before step {step}, and the job was refused: {refusal}"
    return EndReason("aborted", cause)


def graver(first: EndReason, second: EndReason) -> EndReason:
    """The first of two reasons counts, unless only the second shows that the run was cut short."""
    return second if second.is_abort and not first.is_abort else first or second


def of_replaced_cluster(job_name: str) -> str:
    return f"Job {job_name!r} goes on in a new cluster. Any unread results of the old one are gone."
