"""Which workers there are, and which of them are fit to serve.

One that does not answer a seal is left out. Of those that answer but cannot reach each other, or their
ranks, the one to blame is benched, for longer on each occasion.
"""

from collections.abc import Iterable
from dataclasses import dataclass

from tailrace.protocol.machine import Link
from tailrace.protocol.messages import Report
from tailrace.protocol.placement import Member
from tailrace.scheduler.blame import RANKS, Blame, Dispute
from tailrace.scheduler.patience import Patience

NAMED = 3
MEMORY_TICKS = 300
FIRST_BENCH_TICKS = 30
MAX_BENCH_TICKS = 450


@dataclass(slots=True)
class Worker:
    link: Link
    member: Member
    leaving: bool
    report: Report | None = None


class Roster:
    def __init__(self) -> None:
        self.workers: dict[Link, Worker] = {}
        self.departed: set[str] = set()
        """Their links closed, so there is no point in waiting for them."""
        self.evictions = 0
        self.patience = Patience()
        self.news: list[str] = []
        """Evictions in words, for the shell to log and clear."""
        self._charges: set[Dispute] = set()
        self._history: dict[Dispute, int] = {}
        self._bench: dict[str, tuple[int, int]] = {}
        """The tick until which a worker is benched, and for how long it was."""
        self._serving: list[str] = []
        self._newcomers: set[str] = set()

    def find(self, member_id: str) -> Worker | None:
        return next((worker for worker in self.workers.values() if worker.member.id == member_id), None)

    def accuse(self, accuser: str, suspects: Iterable[str]) -> None:
        """A benched worker's word counts for nothing. An empty accuser is the scheduler itself."""
        if accuser in ("", RANKS) or accuser in self._serving:
            self._charges.update((accuser, suspect) for suspect in suspects)

    def awaited(self, members: Iterable[Member], *, even_suspects: bool) -> bool:
        """Whether a report may still come. A deaf worker suspects all, so an accuser has to answer too."""
        reported = {worker.member.id for worker in self.workers.values() if worker.report}
        expected = {member.id for member in members} - self.departed
        expected |= {worker.member.id for worker in self.workers.values()}
        if not even_suspects:
            credible = {"", RANKS, *reported}
            expected -= {suspect for accuser, suspect in self._charges if accuser in credible}
        return not expected <= reported

    def is_due_back(self, member: Member, ticks: int) -> bool:
        worker = self.find(member.id)
        return worker is not None and not worker.leaving and not self._is_benched(member.id, ticks)

    def select(self, ticks: int) -> tuple[list[Worker], list[Worker]]:
        """Splits the workers that reported into those that serve and those on the bench."""
        here = {worker.member.id: worker for worker in self.workers.values() if worker.report}
        self._history = {pair: at for pair, at in self._history.items() if ticks - at < MEMORY_TICKS}
        self._bench = {name: term for name, term in self._bench.items() if ticks - term[0] < MAX_BENCH_TICKS}
        disputes = sorted(pair for pair in self._charges if pair[0] in {RANKS, *here} and pair[1] in here)
        self._history |= dict.fromkeys(disputes, ticks)
        if disputes and len(here) > 1:
            self.patience.evicted(ticks)
            self._settle(disputes, here, ticks)
        for name in self._serving:
            if name not in here and name not in self.departed:
                self._evict(name, ticks, "it did not answer the scheduler")
        staying = [worker for worker in here.values() if not worker.leaving] or list(here.values())
        serving = [worker for worker in staying if not self._is_benched(worker.member.id, ticks)] or staying
        names = [worker.member.id for worker in serving]
        chosen = set(names)
        self._newcomers, self._serving = chosen - set(self._serving), names
        self._charges.clear()
        self.departed.clear()
        return serving, [worker for name, worker in here.items() if name not in chosen]

    def _settle(self, disputes: list[Dispute], here: dict[str, Worker], ticks: int) -> None:
        machines = {name: worker.member.machine for name, worker in here.items()}
        blame = Blame(disputes, self._history, machines, set(self._serving), self._newcomers)
        for name, (until, term) in self._bench.items():
            if blame.clears(name):
                self._bench[name] = (min(until, ticks), term)
        named = sorted(
            here[other].member.address if other in here else "its ranks" for other in blame.against
        )
        more = f" and {len(named) - NAMED} more" if len(named) > NAMED else ""
        self._evict(blame.culprit, ticks, f"it lost touch with {', '.join(named[:NAMED])}{more}")
        deserted = {name for name, worker in here.items() if worker.report and worker.report.deserted}
        for name in sorted(blame.accomplices(deserted)):
            if not self._is_benched(name, ticks):
                self._evict(name, ticks, "its machine lost touch with others")

    def _evict(self, name: str, ticks: int, reason: str) -> None:
        term = min(MAX_BENCH_TICKS, 3 * self._bench[name][1]) if name in self._bench else FIRST_BENCH_TICKS
        self._bench[name] = (ticks + term, term)
        self.evictions += 1
        worker = self.find(name)
        self.news.append(
            f"evicted the worker at {worker.member.address if worker else 'a lost link'}: {reason}"
        )

    def _is_benched(self, name: str, ticks: int) -> bool:
        return name in self._bench and ticks < self._bench[name][0]
