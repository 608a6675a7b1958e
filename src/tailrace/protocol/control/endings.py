"""How a run has ended, judged only by what its ranks said and what their machines showed.

A run is `closed` if every rank said so. It is `aborted` if a rank reported a failure, or died while its
machine was in reach. Anything else is `unconfirmed`: a rank exited with its bridge open, or went away where
its last words could not be heard. The cluster treats that like an abort, so both travel as one text, the
reason. That of an unconfirmed end begins with `MAY_BE_COMPLETE`, and a closed run has none.
"""

from typing import Literal, TypeAlias

RunEnding: TypeAlias = Literal["closed", "aborted", "unconfirmed"]

MAY_BE_COMPLETE = "the run may be complete, but "
_EXITED = "exited without closing its bridge"


def ending_of(reason: str) -> RunEnding:
    if not reason:
        return "closed"
    return "unconfirmed" if reason.startswith(MAY_BE_COMPLETE) else "aborted"


def may_go_on(reason: str) -> bool:
    """Whether the ranks have only fallen silent, and so may still put steps and write checkpoints."""
    return ending_of(reason) == "unconfirmed" and not reason.endswith(_EXITED)


def last_words(rank: int, failure: str | None) -> str:
    """The reason that a rank gives as it leaves. `failure` is None if it cannot tell whether it failed."""
    if failure is None:
        return f"{MAY_BE_COMPLETE}rank {rank} {_EXITED}"
    return failure and f"rank {rank} failed: {failure}"


def unstated_step(step: int) -> str:
    """The failure of a rank that no longer knows which step the simulation is at."""
    return (
        f"the put of step {step} was refused, so the next must state its number: "
        f"step={step} to try again, or step={step + 1} to go on. In C, call tailrace_step before the put"
    )


LEFT_BEHIND = (
    "the ranks redistributed their blocks while this job was on its way to the workers: submit it again"
)
"""The reason of a job that ends at a redistribution, although its run goes on."""


def refused_from(step: int, refusal: str) -> str:
    """The reason of a job that was refused for the last leg of its run."""
    return f"the ranks redistributed their blocks before step {step}, and the job was refused: {refusal}"


def graver(first: str, second: str) -> str:
    """The first of two reasons counts, unless only the second shows that the run was cut short."""
    if ending_of(second) == "aborted" and ending_of(first) != "aborted":
        return second
    return first or second


def describe(reason: str) -> str:
    """Completes a sentence whose subject is a run that was not closed."""
    verb = "was aborted" if ending_of(reason) == "aborted" else "has no confirmed end"
    return f"{verb}: {reason}"


def warn_of_results(job_name: str, reason: str) -> str:
    """The error of a command that has followed a job to the end of such a run."""
    verb = "stop" if ending_of(reason) == "aborted" else "may stop"
    return f"the results of job {job_name!r} {verb} short, because its run {describe(reason)}"


def of_replaced_cluster(job_name: str) -> str:
    return f"Job {job_name!r} goes on in a new cluster. Any unread results of the old one are gone."
