"""What `client.status()` shows. Its figures come from the workers, at no cost to the scheduler."""

from typing import Literal

from msgspec import Struct

from tailrace.protocol.control.endings import NO_REASON, EndReason, RunEnding
from tailrace.protocol.control.jobs import Steps

NAMED_WORKERS = 4
"""The most workers that one line for an operator names."""
LAST_COPIES = "which may hold the only copies of some data"
"""It ends `Status.waiting_for` while the cluster waits for silent workers."""


class WorkerStatus(Struct, frozen=True):
    name: str
    address: str
    machine: str
    state: Literal["serving", "benched", "unreachable"]
    ranks: int = 0
    memory_bytes: int = 0
    """The store, its pieces and its executors together."""
    memory_limit_bytes: int = 0
    received_bytes: int = 0
    """The bytes of pieces that the worker has received since it started."""
    cpu_s: float = 0.0
    """The CPU time of the store and its executors since the worker started."""
    damaged_frames: int = 0
    """How often bytes were damaged on their way to or from the worker, and so were sent again."""
    rack: str = ""
    """Empty if the worker was given none."""
    cores: float = 0.0
    """How many cores the store and its executors have kept busy. This and the next two cover 10 s."""
    received_bytes_per_s: float = 0.0
    receiving_share: float = 0.0
    """The share of the time in which some piece was on its way to the worker."""
    share: float = 1.0
    """How much of its usual share of the ranks it gets. It is less once the worker has been slow or hung."""


class AnalysisStatus(Struct, frozen=True):
    name: str
    steps: Steps
    committed: int
    """Every step before this one is published."""
    suspended: bool = False
    """It hangs, and is given no new steps so that the others can go on."""
    resumed: str = ""
    """For a recipe's analysis with state: where that came from in this run, in words."""
    behind: int = 0
    """How many of its steps have been put, and have no result yet."""
    step_s: float = 0.0
    """How long a recent step has taken on `slowest_worker`, without the waits for its inputs.

    Times are 0 until it has finished three steps. Analyses that share their work each show all of its cost.
    """
    slowest_worker: str = ""
    step_cpu_s: float = 0.0
    """The CPU time of a recent step, on all workers together."""
    step_bytes: int = 0
    """The elements that the ranks send it for a step. Summaries are too small to count."""
    memory_bytes: int = 0
    """The memory of the analysis' executors, on all workers together."""


class JobStatus(Struct, frozen=True):
    name: str
    run: str
    state: Literal["waiting", "refused", "starting", "running", "finished", "cancelled"]
    """A recipe is waiting while it has no run, and refused while it has one that it cannot serve."""
    first_step: int | None
    contract_bytes: int
    """Read on a step that every analysis of the job asks for."""
    contract_share: float
    """Those bytes over the bytes of all declared arrays."""
    analyses: list[AnalysisStatus]
    priority: int = 0
    id: int = 0
    reason: str = ""
    """Why it was refused, or why it waits whether or not there is a run."""


class ArrayStatus(Struct, frozen=True):
    name: str
    shape: tuple[int, ...]
    dtype: str


class RunStatus(Struct, frozen=True):
    id: str
    state: Literal["running", "ended", "aborted"]
    ranks: int
    arrays: list[ArrayStatus]
    step: int
    """The step that the fastest rank puts next."""
    accepted: int
    skipped: int
    stall_s: float
    """The slowest rank's time in its latest put that was not skipped."""
    reason: str = ""
    """Why the run counts as aborted. If its end is only unconfirmed, this says that it may be complete."""
    first_step: int = 0
    started: float = 0.0
    """In Unix time."""
    period_s: float = 0.0
    """The usual time between its latest steps, or 0 until that is known."""
    simulation: str = ""
    """The simulation's name, if it has one."""
    is_unconfirmed: bool = False
    """Whether it counts as aborted only because its end is not confirmed."""
    faults: dict[str, str] = {}
    """By array: why it is not served, although the simulation writes it."""

    @property
    def end_reason(self) -> EndReason:
        ending: RunEnding = "unconfirmed" if self.is_unconfirmed else "aborted"
        return EndReason(ending, self.reason) if self.reason else NO_REASON

    @property
    def steps_put(self) -> int:
        """How many steps the fastest rank has put in this run."""
        return self.step - self.first_step


class Silence(Struct, frozen=True):
    """A worker or a rank that has not been heard lately. A rank may only be busy, with the GIL held."""

    role: Literal["worker", "rank"]
    name: str
    """A worker's name, or a rank's number."""
    seconds: float


class Diagnosis(Struct, frozen=True):
    """The analysis that is most to blame for an overload, and the worker that holds it up."""

    job: str
    analysis: str
    worker: str
    """Empty if no worker is known to be slow."""
    finding: str
    advice: str


class Status(Struct, frozen=True):
    state: Literal["healthy", "overloaded", "degraded", "recovering"]
    """Overloaded: an analysis has fallen behind, or steps are being skipped.

    Recovering: work or copies are on their way to other workers.
    Degraded: losing one more worker, or one of several machines or racks, would lose data or stop the jobs.
    """
    epoch: int
    waiting_for: str
    """What must happen before steps can flow, in words. Empty while they can."""
    run: RunStatus | None
    jobs: list[JobStatus]
    workers: list[WorkerStatus]
    bottleneck: str = ""
    """Why steps are being skipped, or else why an analysis is behind. Empty if neither is so."""
    silent: list[Silence] = []
    degradation: str = ""
    """Why the cluster could not go on after the loss of one more worker, machine or rack, if it could not."""
    departed: list[str] = []
    """The names of the workers that have gone during this run, and that no new worker has replaced."""
    diagnosis: Diagnosis | None = None
    waiting_simulations: list[str] = []
    """The names of those whose ranks wait for a run. An empty name stands for all that have none."""

    @property
    def overload(self) -> list[str]:
        """What is slow and what to do about it, in lines for an operator."""
        slow, lines = self.diagnosis, []
        if slow:
            headline = f"Slow: job {slow.job!r}" + (f", on worker {slow.worker}" if slow.worker else "")
            lines += [headline, f"Why: {slow.finding}", slow.advice and f"What to do: {slow.advice}"]
        relieved = [worker.name for worker in self.workers if worker.share < 1]
        if relieved and self.run and self.run.state == "running":
            names = ", ".join(relieved[:NAMED_WORKERS]) + " and others" * (len(relieved) > NAMED_WORKERS)
            lines += [
                f"Slow or hung: worker {names}",
                "Ranks have moved away from there, until it is tried again.",
            ]
        if self.bottleneck and not (slow and slow.finding == self.bottleneck):
            lines.append(f"Steps are being skipped: {self.bottleneck}")
        return [line for line in lines if line]


class SchedulerStatistics(Struct, frozen=True):
    """Totals since the scheduler started. Messages and bytes are counted at its sockets."""

    messages_in: int
    messages_out: int
    bytes_in: int
    bytes_out: int
    epochs: int
    evictions: int
