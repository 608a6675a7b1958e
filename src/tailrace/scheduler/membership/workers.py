"""Which workers there are, and which of them are fit to serve.

One that does not answer a seal is left out. Of those that answer but cannot reach each other, the one to
blame is benched, for longer on each occasion.
A term does not end while the worker finds the serving ones out of reach.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from tailrace.protocol.control.failure_groups import groups_by_id, with_both_copies
from tailrace.protocol.control.placement import Member, Placement
from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.state_machine import Link
from tailrace.protocol.wire.messages import Report
from tailrace.scheduler.membership.backlog_age import BacklogAge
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
    is_cut_off: bool = False
    """Whether it is benched, and its probes of a serving worker go unanswered."""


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
        self._backlog_age = BacklogAge()
        self._accusations: set[Dispute] = set()
        self.has_worked = False
        """Whether all copies have reached their places in this epoch, so that its links did work."""
        self.has_bad_link = False
        """Whether an accusation is of a single link that has broken or stalled, and not of silence."""
        self._history: dict[Dispute, int] = {}
        self._serving: list[str] = []
        self._newcomers: set[str] = set()
        self._awaited: set[str] = set()
        """The workers that may hold the only copies of something, and do not serve."""
        self._on_trial: set[str] = set()
        """The benched workers that were only silent, or that the last epoch did not need."""
        self._spare: set[str] = set()
        """The benched workers that the second copies of this epoch do not need."""

    def find(self, member_id: str) -> Worker | None:
        return next((worker for worker in self.workers.values() if worker.member.id == member_id), None)

    def reports(self) -> dict[str, Report]:
        return {worker.member.id: worker.report for worker in self.workers.values() if worker.report}

    def accuse(self, accuser: str, suspects: Iterable[str]) -> None:
        """Records accusations, ignoring those of benched workers. An empty `accuser` is the scheduler."""
        if not accuser or accuser in self._serving:
            self._accusations.update((accuser, suspect) for suspect in suspects)

    def likely_to_serve(self, ticks: int) -> list[Worker]:
        """The workers that `select` would choose now, if they had no disputes."""
        reporters = [worker for worker in self.workers.values() if worker.report]
        return self._fit(reporters, ticks)

    def note_healed(self, worker: Worker, placement: Placement, ticks: int) -> None:
        """Ends the terms in its failure group, if the cluster waits for it or another group serves alone."""
        worker.is_cut_off = False
        groups = groups_by_id([*placement.members, *placement.benched, worker.member])
        group, serving = groups[worker.member.id], {groups[member.id] for member in placement.members}
        if worker.member.id in self._awaited or (len(serving) == 1 and group not in serving):
            for member in placement.benched:
                if groups[member.id] == group:
                    self.blocklist.release(member.id, ticks)

    def drop_charges(self) -> None:
        self.has_bad_link = False
        self._accusations.clear()

    def watch(self, run_state: RunState, awaited: Iterable[Member], ticks: int) -> None:
        self._awaited = {member.id for member in awaited}
        self.has_worked = run_state.complete
        self.blocklist.backlog_age_ticks = self._backlog_age.watch(run_state, ticks)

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

    def would_change(self, placement: Placement, ticks: int) -> bool:
        """Whether a new epoch would have other workers serve, or other timeouts."""
        if self.timeout_factor.factor(ticks) < placement.timeout_factor:
            return True
        placed = {member.id for member in placement.members + placement.benched}
        workers = [worker for worker in self.workers.values() if worker.member.id in placed]
        serving = self._fit(workers, ticks)
        return {worker.member.id for worker in serving} != {member.id for member in placement.members}

    def select(self, ticks: int, pairs: Iterable[tuple[str, str]] = ()) -> tuple[list[Worker], list[Worker]]:
        """Splits the workers that reported into those that serve and those on the bench.

        `pairs` has the two holders of any data.
        """
        here = {worker.member.id: worker for worker in self.workers.values() if worker.report}
        self._history = {pair: at for pair, at in self._history.items() if ticks - at < DISPUTE_TICKS}
        disputes = sorted(pair for pair in self._accusations if pair[0] in here and pair[1] in here)
        self._history |= dict.fromkeys(disputes, ticks)
        silenced: set[str] = set()
        if disputes and len(here) > 1:
            self.timeout_factor.evicted(ticks)
            blamed = self._settle(disputes, here, pairs, ticks)
            silenced = blamed if self.has_worked and not self.has_bad_link else silenced
            if not self.has_worked:  # Two workers that fail their tries would recall each other without end.
                self._spare.clear()
        for name in self._serving:
            if name not in here and name not in self.departed:
                self._evict(name, ticks, "it did not answer the scheduler")
                silenced.add(name)
        serving = self._fit(list(here.values()), ticks)
        # A term that cost nothing when it began ends as soon as it would leave the data unsafe.
        for name in self._needed_for_copies(self._spare - silenced, serving):
            self.blocklist.release(name, ticks)
        serving = self._fit(list(here.values()), ticks)
        benched = self.blocklist.avoided(ticks)
        self._on_trial = (silenced | self._spare) & benched
        self._spare = benched.difference(self._needed_for_copies(benched, serving))
        # A silence may be over at any moment, and the data is not safe until such a worker serves again.
        for name in self._needed_for_copies(silenced, serving):
            self.blocklist.shorten(name, ticks)
        names = [worker.member.id for worker in serving]
        chosen = set(names)
        self._newcomers, self._serving = chosen - set(self._serving), names
        self.has_worked = False
        self.drop_charges()
        self.departed.clear()
        return serving, [worker for name, worker in here.items() if name not in chosen]

    def shorten_terms_beside(self, placement: Placement, ticks: int) -> None:
        """A second group may serve and yet be too small for the copies. The others are then needed too."""
        groups = groups_by_id([*placement.members, *(worker.member for worker in self.workers.values())])
        serving = [groups[member.id] for member in placement.members]
        if shared := with_both_copies(serving, placement.standbys):
            for name in sorted(self._on_trial & self._spare):
                if groups.get(name) not in shared:
                    self.blocklist.shorten(name, ticks)
                    self._spare.remove(name)

    def _needed_for_copies(self, names: Iterable[str], serving: Sequence[Worker]) -> list[str]:
        """Those of these workers that would keep one fault from taking both copies, if they served too."""
        groups = groups_by_id([worker.member for worker in self.workers.values()])
        used = {groups[worker.member.id] for worker in serving}
        return sorted(
            name for name in names if len(serving) < 2 or (len(used) < 2 and groups.get(name) not in used)
        )

    def _fit(self, workers: list[Worker], ticks: int) -> list[Worker]:
        """Returns the workers that are not leaving, and are not benched.

        A condition that no remaining worker meets is ignored, so that some worker always serves. Leaving
        comes first, because a worker that still serves hands nothing over.
        """
        # One that is awaited gets its tries, since the cluster might go on without its opponent instead.
        cut_off = {worker.member.id for worker in workers if worker.is_cut_off} - self._awaited
        benched = self.blocklist.avoided(ticks) | cut_off
        workers = [worker for worker in workers if not worker.leaving] or workers
        return [worker for worker in workers if worker.member.id not in benched] or workers

    def _settle(
        self, disputes: list[Dispute], here: dict[str, Worker], pairs: Iterable[tuple[str, str]], ticks: int
    ) -> set[str]:
        """Evicts those who are to blame, and returns them."""
        machines = {name: worker.member.machine for name, worker in here.items()}
        contacts = [(name, peer) for name, report in self.reports().items() for peer in report.in_touch]
        serving = set(self._serving)
        fed = {name for name, report in self.reports().items() if report.hears_ranks}
        blame = Blame(disputes, self._history, machines, serving, self._newcomers, pairs, contacts, fed)
        if blame.culprit not in self._newcomers:  # Nobody can have been benched in a newcomer's place.
            for name in filter(blame.clears, sorted(self.blocklist.avoided(ticks))):
                self.blocklist.release(name, ticks)
        others = name_workers([here[other].member for other in blame.against])
        self._evict(blame.culprit, ticks, f"it lost touch with {others}")
        for name in sorted(accomplices := blame.accomplices() - self.blocklist.avoided(ticks)):
            self._evict(name, ticks, "its machine lost touch with others")
        for name in sorted(outsiders := blame.outsiders() - self.blocklist.avoided(ticks)):
            self._evict(name, ticks, "it lost touch with the workers that go on")
        return {blame.culprit, *accomplices, *outsiders}

    def _evict(self, name: str, ticks: int, reason: str) -> None:
        self.blocklist.bench(name, ticks)
        self.evictions += 1
        worker = self.find(name)
        self.news.append(
            f"evicted the worker at {worker.member.address if worker else 'a lost link'}: {reason}"
        )
