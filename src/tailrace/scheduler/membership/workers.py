"""Which workers there are, and which of them are fit to serve.

One that does not answer a seal is left out. Of those that answer but cannot reach each other, the one to
blame is benched, for longer on each occasion. One that cannot load a running job is benched while that runs.
"""

from collections import Counter
from collections.abc import Iterable, Sequence, Set
from dataclasses import dataclass, field

from tailrace.protocol.control.placement import Member, Placement
from tailrace.protocol.state_machine import Link
from tailrace.protocol.wire.messages import Report
from tailrace.scheduler.membership.blocklist import Blocklist
from tailrace.scheduler.membership.fault_attribution import Blame, Dispute
from tailrace.scheduler.membership.timeout_factor import TimeoutFactor

NAMED = 3
DISPUTE_TICKS = 300
"""For this long, a dispute between two workers counts towards the blame for later ones."""


def name_workers(members: Sequence[Member]) -> str:
    names = sorted(member.name for member in members)
    more = f" and {len(names) - NAMED} more" if len(names) > NAMED else ""
    return f"worker{'s' * (len(names) != 1)} {', '.join(names[:NAMED])}{more}"


@dataclass(slots=True)
class Worker:
    link: Link
    member: Member
    leaving: bool
    report: Report | None = None
    registered_epoch: int = 0
    """The latest epoch that it had heard of when it came to this scheduler."""
    errors: dict[int, str] = field(default_factory=dict)
    """By pipeline: why it cannot load the program."""
    is_veteran: bool = False
    """Whether it was already serving before the epoch in which it last failed to load a program."""


class Membership:
    def __init__(self) -> None:
        self.workers: dict[Link, Worker] = {}
        self.departed: set[str] = set()
        """The ids of the workers whose links have closed. A seal does not wait for their reports."""
        self.evictions = 0
        self.timeout_factor = TimeoutFactor()
        self.blocklist = Blocklist()
        self.news: list[str] = []
        """Evictions in words, for the shell to log and clear."""
        self._accusations: set[Dispute] = set()
        self._history: dict[Dispute, int] = {}
        self._serving: list[str] = []
        self._newcomers: set[str] = set()

    def find(self, member_id: str) -> Worker | None:
        return next((worker for worker in self.workers.values() if worker.member.id == member_id), None)

    def reports(self) -> dict[str, Report]:
        return {worker.member.id: worker.report for worker in self.workers.values() if worker.report}

    def accuse(self, accuser: str, suspects: Iterable[str]) -> None:
        """Records accusations, ignoring those of benched workers. An empty `accuser` is the scheduler."""
        if not accuser or accuser in self._serving:
            self._accusations.update((accuser, suspect) for suspect in suspects)

    def is_any_accused(self, names: Set[str]) -> bool:
        """Whether a worker that has reported has lost touch with one of these."""
        reported = self.reports()
        return any(accuser in reported and suspect in names for accuser, suspect in self._accusations)

    def drop_charges(self) -> None:
        self._accusations.clear()

    def disqualify(self, worker: Worker, pipeline: int, error: str) -> None:
        if pipeline not in worker.errors:
            worker.errors[pipeline], worker.is_veteran = error, worker.member.id not in self._newcomers
            self.news.append(f"worker {worker.member.name} cannot run a job, and gets no work: {error}")

    def errors(self, serving: Iterable[Worker]) -> dict[int, str]:
        """Returns, by pipeline, why one of the serving workers cannot load its program.

        Such a worker still serves if the job is at fault, or if no other worker is fit.
        """
        return {pipeline: error for worker in serving for pipeline, error in worker.errors.items()}

    def expects_reports(self, members: Iterable[Member], *, even_suspects: bool) -> bool:
        """Whether a report may still come.

        An accusation counts only once its accuser has reported, because a worker that is cut off accuses
        everybody.
        """
        reported = self.reports().keys()
        expected = {member.id for member in members} - self.departed
        expected |= {worker.member.id for worker in self.workers.values()}
        if not even_suspects:
            expected -= {
                suspect for accuser, suspect in self._accusations if not accuser or accuser in reported
            }
        return not expected <= reported

    def would_change(self, placement: Placement, ticks: int, some_absent: bool) -> bool:
        """Whether a new epoch would have other workers serve, other timeouts, or other pipelines fail."""
        if self.timeout_factor.factor(ticks) < placement.timeout_factor:
            return True
        placed = {member.id for member in placement.members + placement.benched}
        workers = [worker for worker in self.workers.values() if worker.member.id in placed]
        pipelines = {pipeline.id: pipeline for job in placement.running() for pipeline in job.pipelines}
        serving = self._fit(workers, ticks, pipelines.keys())
        failing = {pipeline.id for pipeline in pipelines.values() if pipeline.error}
        if not some_absent and self.errors(serving).keys() & pipelines.keys() != failing:
            return True
        return {worker.member.id for worker in serving} != {member.id for member in placement.members}

    def select(self, ticks: int, pipelines: Set[int]) -> tuple[list[Worker], list[Worker]]:
        """Splits the workers that reported into those that serve these pipelines and those on the bench."""
        here = {worker.member.id: worker for worker in self.workers.values() if worker.report}
        self._history = {pair: at for pair, at in self._history.items() if ticks - at < DISPUTE_TICKS}
        disputes = sorted(pair for pair in self._accusations if pair[0] in here and pair[1] in here)
        self._history |= dict.fromkeys(disputes, ticks)
        if disputes and len(here) > 1:
            self.timeout_factor.evicted(ticks)
            self._settle(disputes, here, ticks)
        for name in self._serving:
            if name not in here and name not in self.departed:
                self._evict(name, ticks, "it did not answer the scheduler")
        for worker in here.values():
            worker.errors = {
                pipeline: error for pipeline, error in worker.errors.items() if pipeline in pipelines
            }
        serving = self._fit(list(here.values()), ticks, pipelines)
        names = [worker.member.id for worker in serving]
        chosen = set(names)
        self._newcomers, self._serving = chosen - set(self._serving), names
        self._accusations.clear()
        self.departed.clear()
        return serving, [worker for name, worker in here.items() if name not in chosen]

    def _fit(self, workers: list[Worker], ticks: int, pipelines: Set[int]) -> list[Worker]:
        """Returns the workers that can load the pipelines, are not leaving, and are not benched.

        A condition that no worker meets is ignored, so that some worker always serves.
        """
        benched = self.blocklist.avoided(ticks)
        unfit = {worker.link: worker.errors.keys() & pipelines for worker in workers}
        # If several veterans cannot load a pipeline, the fault is the job's, and its steps fail instead.
        failures = Counter(
            pipeline for worker in workers if worker.is_veteran for pipeline in unfit[worker.link]
        )
        workers = [
            worker for worker in workers if all(failures[n] > 1 for n in unfit[worker.link])
        ] or workers
        workers = [worker for worker in workers if not worker.leaving] or workers
        return [worker for worker in workers if worker.member.id not in benched] or workers

    def _settle(self, disputes: list[Dispute], here: dict[str, Worker], ticks: int) -> None:
        machines = {name: worker.member.machine for name, worker in here.items()}
        blame = Blame(disputes, self._history, machines, set(self._serving), self._newcomers)
        for name in filter(blame.clears, sorted(self.blocklist.avoided(ticks))):
            self.blocklist.release(name, ticks)
        others = name_workers([here[other].member for other in blame.against])
        self._evict(blame.culprit, ticks, f"it lost touch with {others}")
        for name in sorted(blame.accomplices() - self.blocklist.avoided(ticks)):
            self._evict(name, ticks, "its machine lost touch with others")

    def _evict(self, name: str, ticks: int, reason: str) -> None:
        self.blocklist.bench(name, ticks)
        self.evictions += 1
        worker = self.find(name)
        self.news.append(
            f"evicted the worker at {worker.member.address if worker else 'a lost link'}: {reason}"
        )
