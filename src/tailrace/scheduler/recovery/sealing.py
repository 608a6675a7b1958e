"""The phase between two epochs, and the rule for when it has heard enough to end.

The log lets only one side of a cut go on. Which side that should be is decided here. A side with most of the
failure groups leaves out a silent worker within a second. Any other may itself be the one that is cut off,
and if it went on, the simulation would stall with the other side. So it waits for `Timeouts.rejoin`, in which
the others can return or take the log first, unless its workers miss them too and it reaches a rank.
"""

from collections.abc import Set

from msgspec.structs import replace

from tailrace.protocol.control.placement import Member, Placement
from tailrace.protocol.state_machine import Link, Machine
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire.messages import LookFor, Ping, Report, Seal
from tailrace.scheduler.leadership.log import Log
from tailrace.scheduler.leadership.sides import is_majority, lacks_half
from tailrace.scheduler.membership.absent_workers import AbsentWorkers
from tailrace.scheduler.membership.workers import Membership, Worker
from tailrace.scheduler.recovery.reports import installed_epochs, may_miss_results


class Sealing:
    """Asks the workers for their reports. Each `placement` below is the latest that the scheduler knows."""

    def __init__(self, machine: Machine, membership: Membership, absences: AbsentWorkers, log: Log) -> None:
        self.reaches_rank = False
        """Whether a rank of the run has been heard since the seal."""
        self._machine, self._membership, self._absences, self._log = machine, membership, absences, log
        self._reported_at = machine.ticks
        """The tick of the latest report, or of the latest request for one."""
        self._pinged: set[Link] = set()
        self._looked_for: set[str] = set()
        """The silent workers that another has been asked to probe."""
        self._stalled_at = 0

    @property
    def awaits_rank(self) -> bool:
        return bool(self._pinged) and not self.reaches_rank

    def ask_all(self, epoch: int) -> None:
        """Forgets any reports so far, and seals every worker."""
        for worker in self._membership.workers.values():
            worker.report = None
            self.ask(worker, epoch)
        self._reported_at = self._machine.ticks

    def ask(self, worker: Worker, epoch: int) -> None:
        self._reported_at = self._machine.ticks
        self._machine.send(worker.link, Seal(epoch))

    def hear(self, worker: Worker, report: Report) -> None:
        worker.report, self._reported_at = report, self._machine.ticks
        worker.is_cut_off = report.is_cut_off
        self._absences.found(worker.member.id)
        self._membership.accuse(worker.member.id, report.suspects)

    def add_suspects(self, worker: Worker, suspects: list[str]) -> None:
        """Adds to a worker's report the workers that it has found silent since."""
        if worker.report:
            worker.report = replace(worker.report, suspects=worker.report.suspects + suspects)

    def has_expected_reports(self, placement: Placement) -> bool:
        """Whether every report has come that a scheduler in touch with its workers would wait for."""
        # A closing rank does not wait long for its next primary.
        grace_ticks = min(TIMEOUTS.report, TIMEOUTS.suspect_report * placement.timeout_factor)
        is_early, reports = self._quiet_ticks < grace_ticks, self._membership.reports()
        serving = {member.id: member for member in placement.members + self._log.latest.roster.members}
        # A new scheduler has no accusations on record, so it goes by the reports.
        suspects = {
            suspect for worker in serving.keys() & reports.keys() for suspect in reports[worker].suspects
        }
        members = [member for member in serving.values() if is_early or member.id not in suspects]
        expected = self._membership.expects_reports(members, even_suspects=is_early)
        return not expected or self._quiet_ticks >= TIMEOUTS.report * placement.timeout_factor

    def look_for_the_missing(self, placement: Placement, rank_machines: Set[str], has_ranks: bool) -> None:
        """Probes the workers that have not reported, and pings the ranks if those may be with them.

        `rank_machines` has the machines from which ranks are connected to the scheduler.
        """
        if not self._membership.reports():  # While nobody answers, the silence counts against none.
            return
        self._absences.believes_refusals = not self._may_be_walled_off(placement, rank_machines)
        self._absences.miss(self._missing(placement.members + placement.benched + self._ahead_of(placement)))
        if self._is_out_of_touch(placement):
            # The accusations date from the same trouble. Any that still holds will be made again.
            self._membership.drop_charges()
            self._probe_indirectly(self._silent(placement.members)[0])
        side = self._membership.likely_to_serve(self._machine.ticks)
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
        waited_ticks = min(self._quiet_ticks, self._machine.ticks - self._stalled_at)
        if (self.awaits_rank or self._is_out_of_touch(placement)) and waited_ticks < TIMEOUTS.rejoin:
            return False
        return bool(self._membership.reports()) and not self.awaited(placement)

    def awaited(self, placement: Placement) -> list[Member]:
        """The silent workers without which the cluster cannot safely go on."""
        if ahead := self._silent(self._ahead_of(placement)):
            return ahead
        silent = self._silent(placement.members)
        are_most = placement.documents() and is_majority(placement.members, {member.id for member in silent})
        return silent if are_most or may_miss_results(placement, self._membership.reports().keys()) else []

    def may_miss_verdicts(self, placement: Placement) -> bool:
        """Whether steps may have been decided that no report tells of. Only serving workers vote on each."""
        return bool(self._ahead_of(placement)) or self._missing(placement.members) == placement.members

    @property
    def _quiet_ticks(self) -> int:
        return self._machine.ticks - self._reported_at

    def _probe_indirectly(self, silent: Member) -> None:
        """Asks a worker whether it misses the silent one too. It may have been sealed before it could."""
        if silent.id in self._looked_for:
            return
        self._looked_for.add(silent.id)
        reporters = ((worker.link, worker.report) for worker in self._membership.workers.values())
        link, epoch = next((link, report.epoch) for link, report in reporters if report)
        self._machine.send(link, LookFor(epoch, silent))

    def _missing(self, members: list[Member]) -> list[Member]:
        reports = self._membership.reports()
        return [member for member in members if member.id not in reports]

    def _silent(self, members: list[Member]) -> list[Member]:
        absent = {member.id for member in self._absences.absent}
        return [member for member in self._missing(members) if member.id in absent]

    def _ahead_of(self, placement: Placement) -> list[Member]:
        """The workers of a later epoch that may have begun, if the log has one that no report tells of."""
        installed = installed_epochs(self._membership.reports())
        roster = self._log.latest.in_force(installed)
        return roster.members if roster.epoch > max([placement.epoch, *installed.values()]) else []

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
        reports, silent = (
            self._membership.reports(),
            {member.id for member in self._silent(placement.members)},
        )
        is_borne_out = any(not silent.isdisjoint(report.suspects) for report in reports.values())
        return bool(silent) and not (is_borne_out or is_majority(placement.members, reports.keys()))
