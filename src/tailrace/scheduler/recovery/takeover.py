"""A scheduler learning from the workers what an earlier one had decided.

The latest placement that the workers report need not be the latest that there is: the missing workers may
have gone on with the earlier scheduler. A majority of workers rules that out, and so do the ranks if they are
all still with this placement. Otherwise the scheduler waits until the missing workers return or are dead.
It then keeps the analyses' states, unless the ranks show that they had moved on.

If only benched workers report that placement, nobody knows what its coordinators have published. But an epoch
that begins in doubt publishes nothing until a rank comes, so the ranks are asked whether any has.
"""

from collections.abc import Mapping, Set
from enum import Enum

from tailrace.protocol.control.placement import Placement
from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.state_machine import Link, Machine
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire.messages import CheckedRanks, CheckEpoch, Fetch, Report
from tailrace.scheduler.jobs.registry import JobRegistry
from tailrace.scheduler.membership.rendezvous import Rendezvous
from tailrace.scheduler.membership.workers import Membership
from tailrace.scheduler.recovery.reports import age, is_majority, newest_of


class Predecessor(Enum):
    """What became of the earlier scheduler. A value is the ticks that its workers need to find this one."""

    NONE = TIMEOUTS.report
    """No contact file is replaced, so any workers are already dialling this scheduler's address."""
    ENDED = TIMEOUTS.failover
    SILENT = TIMEOUTS.dead_link
    """It has closed no link, so its workers notice nothing until they can read the new contact file."""


class Takeover:
    def __init__(
        self, machine: Machine, membership: Membership, registry: JobRegistry, rendezvous: Rendezvous
    ) -> None:
        self.inherited = False
        """Whether the sealed placement is an earlier scheduler's."""
        self._machine, self._membership, self._registry = machine, membership, registry
        self._rendezvous = rendezvous
        self._asked: dict[str, Link] = {}
        """The documents that are still missing, each with the worker that was asked for it."""
        self._silent_ticks = 0
        self._check = CheckEpoch(0, 0)
        self._checked: dict[Link, CheckedRanks | None] = {}
        """The workers that were asked about their ranks, each with its latest answer."""

    @property
    def is_fetching(self) -> bool:
        return bool(self._asked)

    def catch_up(
        self, reports: Mapping[str, Report], placement: Placement, run_state: RunState, cluster: str
    ) -> tuple[Placement, RunState] | None:
        """Returns the workers' placement and run state if those are newer, once it has their documents."""
        source, newest, its_run_state = newest_of(reports, cluster)
        if newest.epoch == placement.epoch:  # What an earlier report has taught may be the newer half.
            newest = max(placement, newest, key=lambda each: each.revision)
            its_run_state = max(run_state, its_run_state, key=lambda each: each.schedule.version)
        if age(newest, its_run_state, cluster) <= age(placement, run_state, cluster):
            self._asked.clear()
            return None
        missing = newest.documents() - self._registry.documents.keys()
        self._asked = {name: link for name, link in self._asked.items() if name in missing}
        worker = self._membership.find(source)
        for name in sorted(missing):
            if worker and self._asked.get(name) not in self._membership.workers:
                self._asked[name] = worker.link
                self._machine.send(worker.link, Fetch(name))
        if missing:
            return None
        self.inherited, self._checked = True, {}
        self._registry.restore(newest, its_run_state)
        return newest, its_run_state

    def watch(self, heard: Set[Link]) -> None:
        """Drops a silent source. Another worker has the documents too, or this one will come back."""
        asked = set(self._asked.values()) & self._membership.workers.keys()
        self._silent_ticks = self._silent_ticks + 1 if asked and asked.isdisjoint(heard) else 0
        if self._silent_ticks > TIMEOUTS.suspect:
            self._machine.hangup(self._membership.workers.pop(min(asked)).link)
            self._silent_ticks = 0

    def may_be_outdated(self, placement: Placement) -> bool:
        """Whether the missing workers could have gone on under a later placement."""
        if not self.inherited:
            return False
        reporters = [worker for worker in self._membership.workers.values() if worker.report]
        if {member.id for member in placement.members} <= {worker.member.id for worker in reporters}:
            return False
        # A worker that answered an earlier scheduler's seal may have helped it to a later placement.
        unsealed = {worker.member.id for worker in reporters if worker.registered_epoch <= placement.epoch}
        if is_majority(placement, unsealed):
            return False
        # A rank that has died may have gone over to the missing workers first, who then went on publishing.
        stayed = self._ranks().stayed
        return not stayed or len(stayed) < len(placement.primaries)

    def check_ranks(self, placement: Placement, epoch: int) -> None:
        """Has the workers ask their ranks whether those are still with this placement, or an earlier one."""
        latest = placement.epoch - 1 if self._is_last_seen_in_doubt(placement) else placement.epoch
        if (check := CheckEpoch(epoch, latest)) != self._check:
            self._check, self._checked = check, {}
        for link, worker in self._membership.workers.items():
            if link not in self._checked and worker.report and worker.report.placement.run == placement.run:
                self._checked[link] = None
                self._machine.send(link, check)

    def note_checked(self, link: Link, answer: CheckedRanks) -> None:
        if link in self._checked and answer.check == self._check:
            self._checked[link] = answer

    def awaits_ranks(self, placement: Placement) -> bool:
        """Whether a rank may yet say if steps were admitted under a later placement.

        That takes every rank's vote, so one that has stayed settles it. Ranks that have yet to dial any of
        these workers show nothing either way. To show that none came to this placement takes them all.
        """
        if not self.may_be_outdated(placement):
            return False
        if self._has_any_stayed(placement):
            return self._is_last_seen_in_doubt(placement) and self._is_any_silent()
        is_open = placement.run and not self._registry.admission.run_state.vacated
        if is_open and not (self._ranks().closed or self._has_any_moved_on(placement)):
            return True
        return self._is_any_silent()

    def never_began(self, placement: Placement) -> bool:
        """Whether the ranks have shown that nothing was published under this placement.

        Its doubt would also have ended with the death of the workers that it missed, so one must be alive.
        """
        reported, serving = self._membership.reports(), {member.machine for member in placement.members}
        return (
            self._is_last_seen_in_doubt(placement)
            and self._check.latest_known < placement.epoch
            and not self.may_be_outdated(placement)
            and any(member.id in reported and member.machine not in serving for member in placement.absent)
        )

    def conclude(self, placement: Placement, reports: Mapping[str, Report]) -> None:
        """Tells admission what the earlier scheduler may have decided with the workers that are missing."""
        admission = self._registry.admission
        have_moved_on = self._has_any_moved_on(placement) and not self._has_any_stayed(placement)
        # Only serving workers vote on every step. Without one, this very epoch may have gone on unseen.
        has_no_voter = all(member.id not in reports for member in placement.members) and bool(placement.run)
        if (
            self.may_be_outdated(placement)
            and (have_moved_on or has_no_voter)
            and not admission.run_state.vacated
        ):
            admission.forget_verdicts()
        elif self.inherited and placement.run:  # Even if the root is here, an earlier root may not be.
            theirs = [report for report in reports.values() if report.placement.run == placement.run]
            admission.inherit_offers({step for report in theirs for step in report.delivered})
        self.inherited, self._checked = False, {}

    def _is_last_seen_in_doubt(self, placement: Placement) -> bool:
        """Whether no serving worker reports, and all that is known is that their epoch began in doubt."""
        is_in_doubt = self.inherited and self._registry.admission.run_state.is_in_doubt
        return is_in_doubt and self._membership.reports().keys().isdisjoint(
            member.id for member in placement.members
        )

    def _is_any_silent(self) -> bool:
        answers = (answer for link, answer in self._checked.items() if link in self._membership.workers)
        return any(answer is None or answer.silent for answer in answers)

    def _has_any_stayed(self, placement: Placement) -> bool:
        """A rank that hears none of its holders comes to the scheduler, and so can say it there."""
        epochs = self._rendezvous.epochs_of(self._registry.run)
        return bool(self._ranks().stayed) or any(each <= placement.epoch for each in epochs)

    def _has_any_moved_on(self, placement: Placement) -> bool:
        epochs = self._rendezvous.epochs_of(self._registry.run)
        return self._ranks().moved_on or any(each > placement.epoch for each in epochs)

    def _ranks(self) -> CheckedRanks:
        """The workers' answers, added up."""
        answers, none = [answer for answer in self._checked.values() if answer], frozenset[int]()
        return CheckedRanks(
            self._check,
            none.union(*(answer.stayed for answer in answers)),
            none.union(*(answer.closed for answer in answers)),
            none.union(*(answer.silent for answer in answers)),
            any(answer.moved_on for answer in answers),
        )
