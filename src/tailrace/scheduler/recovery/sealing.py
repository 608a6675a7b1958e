"""The phase between two epochs, and the rule for when it has heard enough to end.

The log lets only one side of a cut go on. Which side that should be is decided here. A side with most of the
failure groups leaves out a silent worker within a second. Any other may itself be the one that is cut off,
and if it went on, the simulation would stall with the other side. So it waits for `Timeouts.rejoin`, in which
the others can return or take the log first, unless its workers miss them too and it reaches a rank.
A minority waits for `Timeouts.minority`, and until a rank or a new worker shows that it is not cut off.

A scheduler that has only empty workers is a new cluster. It waits until each old worker that may hold a last
copy is dead or given up, however long that takes. It then goes on from the disk, and the log fences the rest.
"""

from collections.abc import Set

from tailrace.protocol.control.jobs import FOREVER
from tailrace.protocol.control.placement import Member, Placement
from tailrace.protocol.state_machine import Link, Machine
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire.messages import Ping, Report, Seal
from tailrace.scheduler.leadership.log import Log
from tailrace.scheduler.leadership.sides import is_majority, lacks_half
from tailrace.scheduler.membership.absent_workers import AbsentWorkers
from tailrace.scheduler.membership.workers import Membership, Worker
from tailrace.scheduler.recovery.reports import installed_epochs


class Sealing:
    """Asks the workers for their reports. Each `placement` below is the latest that the scheduler knows."""

    def __init__(
        self,
        machine: Machine,
        membership: Membership,
        absences: AbsentWorkers,
        log: Log,
        *,
        is_first: bool = False,
    ) -> None:
        """`is_first` says that this scheduler has yet to install an epoch."""
        self._is_first = is_first
        self.reaches_rank = False
        """Whether a rank of the run has been heard since the seal."""
        self._machine, self._membership, self._absences, self._log = machine, membership, absences, log
        self._began_at = machine.ticks
        self._reported_at = machine.ticks
        """The tick of the latest report, or of the latest request for one."""
        self._pinged: set[Link] = set()
        self._stalled_at = self._looked_at = 0

    @property
    def awaits_rank(self) -> bool:
        return bool(self._pinged) and not self.reaches_rank

    @property
    def is_unanswered(self) -> bool:
        return self._quiet_ticks >= TIMEOUTS.suspect and not self._membership.reports()

    def unheard_hosts(self) -> frozenset[str]:
        """The ids of the stand-ins' workers whose reports are long overdue."""
        hosts = self._log.latest.roster.stand_in_hosts if self._quiet_ticks >= TIMEOUTS.stall else []
        return frozenset(host.id for host in self._missing(hosts))

    def ask_all(self, seal: Seal, placement: Placement) -> None:
        """Forgets any reports so far, and seals every worker."""
        stopped = self._membership.stopped(placement)
        for worker in self._membership.workers.values():
            worker.report = None
            self.ask(worker, seal)
            if worker.member.id in stopped:
                self._membership.unreported.discard(worker.link)
        self._reported_at = self._machine.ticks

    def ask(self, worker: Worker, seal: Seal) -> None:
        self._reported_at, worker.is_taken_up = self._machine.ticks, True
        self._membership.unreported.add(worker.link)
        self._machine.send(worker.link, seal)

    def hear(self, worker: Worker, report: Report) -> None:
        worker.report = report
        worker.answered_at = self._reported_at = self._machine.ticks
        self._membership.note(worker, report.reach, self._machine.ticks)
        self._membership.unreported.discard(worker.link)
        self._absences.found(worker.member.id)

    def note_delay(self) -> None:
        """A worker is not silent, but its seal waits behind a large message or other work."""
        if self._machine.ticks - self._began_at < TIMEOUTS.late_report:
            self._reported_at = self._machine.ticks

    def is_worth_a_look(self) -> bool:
        """Going through all reports is costly, so it is done once in a tick, and when the last has come."""
        before, self._looked_at = self._looked_at, self._machine.ticks
        return before != self._looked_at or not self._membership.unreported

    def has_expected_reports(self, placement: Placement) -> bool:
        """Whether every report has come that a scheduler in touch with its workers would wait for."""
        membership = self._membership
        expected = {member.id for member in placement.members + self._log.latest.roster.members}
        expected -= self._absences.refusing
        expected |= {worker.member.id for worker in membership.workers.values()}
        expected -= membership.departed | membership.reports().keys() | membership.stopped(placement)
        if expected and self._quiet_ticks >= TIMEOUTS.suspect_report:
            expected -= self._suspects(placement, "")
        allowance_ticks = membership.allowance_ticks(expected, self._machine.ticks)
        return not expected or self._quiet_ticks >= TIMEOUTS.report + allowance_ticks

    def look_for_the_missing(self, placement: Placement, rank_machines: Set[str], has_ranks: bool) -> None:
        """Probes the workers that have not reported, and pings the ranks if those may be with them.

        `rank_machines` has the machines from which ranks are connected to the scheduler.
        """
        if not self._membership.reports():  # While nobody answers, the silence counts against none.
            return
        self._absences.believes_refusals = not self._may_be_walled_off(placement, rank_machines)
        self._absences.miss(self._missing(placement.members + placement.benched + self._ahead_of(placement)))
        if self._is_out_of_touch(placement):
            self._membership.broken.clear()  # Those links broke in the same trouble.
        membership, reports = self._membership, self._membership.reports()
        # Workers that only a cut would bench do reach the scheduler, so they are on its side.
        benched = membership.benched(reports, (), (), placement, self._machine.ticks)
        side = [
            worker
            for worker in membership.workers.values()
            if worker.report and worker.member.id not in benched
        ]
        if has_ranks and lacks_half([worker.member for worker in side], self._missing(placement.members)):
            for link in sorted({worker.link for worker in side} - self._pinged):
                self._pinged.add(link)
                self._machine.send(link, Ping())
        else:
            self._pinged.clear()

    def may_end(self, placement: Placement) -> bool:
        """Whether to go on without the workers that are still missing."""
        if self._log.is_stalled:  # The other side may be unable to take the log either.
            self._stalled_at = self._machine.ticks
        if (self.awaits_rank or self._is_out_of_touch(placement)) and self._waited_ticks < TIMEOUTS.rejoin:
            return False
        return bool(self._membership.reports()) and not self.awaited(placement)

    def replaces_cluster(self, placement: Placement) -> bool:
        """Whether no report tells of a job or of the log's latest epoch, so that the next builds on none."""
        return not placement.revision and bool(self._ahead_of(placement))

    def awaited(self, placement: Placement) -> list[Member]:
        """The silent workers without which the cluster cannot safely go on."""
        if ahead := self._silent(self._ahead_of(placement)):
            return ahead
        silent = self._silent(placement.members)
        are_most = placement.documents() and is_majority(placement.members, {member.id for member in silent})
        is_in_touch = self._absences.believes_refusals and self._waited_ticks >= TIMEOUTS.minority
        may_go_on = is_in_touch and not (self._is_first and self.may_miss_verdicts(placement))
        return silent if are_most and not may_go_on else []

    def may_miss_verdicts(self, placement: Placement) -> bool:
        """Whether steps may have been decided that no report tells of. Only serving workers vote on each."""
        return bool(self._ahead_of(placement)) or self._missing(placement.members) == placement.members

    def doubted_before(self, placement: Placement) -> int:
        """A missing worker may have told a rank that an open offer with a lower id was agreed to.

        That takes a yes from every serving worker. And until a seal, every verdict passes through the root.
        """
        roster, reports = self._log.latest.roster, self._membership.reports()
        if self.may_miss_verdicts(placement):
            return FOREVER
        if not self._missing(placement.members + roster.members):
            return 0
        voters = {
            worker: report
            for worker, member in enumerate(placement.members)
            if (report := reports.get(member.id)) and report.placement.epoch == placement.epoch
        }
        root = voters.get(placement.root)
        if root and root.was_running and roster.epoch <= placement.epoch:
            return 0
        return min((report.voted_before for report in voters.values()), default=FOREVER)

    @property
    def _quiet_ticks(self) -> int:
        return self._machine.ticks - self._reported_at

    @property
    def _waited_ticks(self) -> int:
        """For how long the other side could have returned, or have taken the log."""
        before_claim = TIMEOUTS.minority if self._is_first and self._log.latest.leader.is_left_over else 0
        return before_claim + min(self._quiet_ticks, self._machine.ticks - self._stalled_at)

    def _suspects(self, placement: Placement, *others: str) -> set[str]:
        """The workers that are missed by one which has served and has reported, or by one of the `others`."""
        witnesses = self._membership.reports().keys() & {member.id for member in placement.members}
        cuts = self._membership.cuts(placement, self._machine.ticks, TIMEOUTS.uneasy)
        missed = {peer for name, peer in cuts if name in witnesses or name in others}
        return missed | self._membership.stopped(placement)

    def _missing(self, members: list[Member]) -> list[Member]:
        find = self._membership.find
        return [member for member in members if not ((worker := find(member.id)) and worker.report)]

    def _silent(self, members: list[Member]) -> list[Member]:
        absent = {member.id for member in self._absences.absent}
        return self._missing([member for member in members if member.id in absent])

    def _ahead_of(self, placement: Placement) -> list[Member]:
        """The holders in a later epoch that may have begun, if the log has one that no report tells of."""
        if self._log.latest.roster.epoch <= placement.epoch:
            return []
        installed = installed_epochs(self._membership.reports())
        roster = self._log.latest.in_force(installed)
        return roster.holders if roster.epoch > max([placement.epoch, *installed.values()]) else []

    def _may_be_walled_off(self, placement: Placement, rank_machines: Set[str]) -> bool:
        """Whether most machines are missing, and no link shows that any other can reach the remaining ones.

        A firewall that answers with resets is then likelier than so many deaths at once. It would also have
        ended every link to the outside, by the time that each has carried a message.
        """
        reports = self._membership.reports()
        here = {worker.member.machine for worker in self._membership.workers.values() if worker.report}
        missing = {member.id for member in placement.members if member.machine not in here}
        if not (placement.documents() and is_majority(placement.members, missing)):
            return False
        inside = {member.machine for member in placement.members if member.id in reports}
        return here | rank_machines <= inside or self._quiet_ticks <= TIMEOUTS.reminder + TIMEOUTS.beat

    def _is_out_of_touch(self, placement: Placement) -> bool:
        """Whether the scheduler's own links may be why workers are silent, since no other has missed them."""
        silent = {member.id for member in self._silent(placement.members)}
        if not silent or is_majority(placement.members, self._membership.reports().keys()):
            return False
        return silent.isdisjoint(self._suspects(placement))
