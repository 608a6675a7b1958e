"""The phase between two epochs, and the rule for when it has heard enough to end.

A seal normally leaves out a silent worker within a second. If too few workers answer, the fault may be the
scheduler's own. It is then out of touch, as a new scheduler is, and gives every worker time to return.
"""

from collections.abc import Set

from msgspec.structs import replace

from tailrace.protocol.control.placement import Member, Placement
from tailrace.protocol.state_machine import Machine
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire.messages import Report, Seal
from tailrace.scheduler.membership.absent_workers import AbsentWorkers
from tailrace.scheduler.membership.workers import Membership, Worker
from tailrace.scheduler.recovery.reports import is_majority, may_miss_results
from tailrace.scheduler.recovery.takeover import Takeover


class Sealing:
    """Asks the workers for their reports. Each `placement` below is that of the epoch that is sealed."""

    def __init__(
        self, machine: Machine, membership: Membership, absences: AbsentWorkers, takeover: Takeover
    ) -> None:
        self._machine, self._membership = machine, membership
        self._absences, self._takeover = absences, takeover
        self._reported_at = machine.ticks
        """The tick of the latest report, or of the latest request for one."""
        self._placements: dict[tuple[int, int], Placement] = {}
        """By version, the placements that have been seen, which no further report needs to repeat."""
        self._is_out_of_touch = False

    def ask_all(self, epoch: int, placement: Placement) -> None:
        """Forgets any reports so far, and seals every worker."""
        self._placements[placement.version] = placement
        for worker in self._membership.workers.values():
            worker.report = None
            self.ask(worker, epoch)
        self._reported_at = self._machine.ticks

    def ask(self, worker: Worker, epoch: int) -> None:
        self._reported_at = self._machine.ticks
        self._machine.send(worker.link, Seal(epoch, list(self._placements)))

    def hear(self, worker: Worker, report: Report) -> None:
        placement = self._placements.setdefault(report.placement.version, report.placement)
        worker.report, self._reported_at = replace(report, placement=placement), self._machine.ticks
        worker.is_cut_off = report.is_cut_off
        self._membership.accuse(worker.member.id, report.suspects)

    def inherit(self, placement: Placement) -> None:
        """Notes that the placement is an earlier scheduler's, so that nothing is known of its workers."""
        self._absences.inherit(placement)
        self._is_out_of_touch = True

    def has_expected_reports(self, placement: Placement) -> bool:
        """Whether every report has come that a scheduler in touch with its workers would wait for."""
        # A closing rank does not wait long for its next primary.
        grace_ticks = min(TIMEOUTS.report, TIMEOUTS.suspect_report * placement.timeout_factor)
        expected = self._membership.expects_reports(
            placement.members, even_suspects=self._quiet_ticks < grace_ticks
        )
        return not expected or self._quiet_ticks >= TIMEOUTS.report * placement.timeout_factor

    def look_for_the_missing(self, placement: Placement, epoch: int, rank_machines: Set[str]) -> None:
        """Probes the workers that have not reported, and asks the ranks whether those went on alone.

        `rank_machines` has the machines from which ranks are connected to the scheduler.
        """
        self._absences.believes_refusals = not self._may_be_walled_off(placement, rank_machines)
        if reports := self._membership.reports():  # While nobody answers, the silence counts against none.
            self._absences.miss(self._missing(placement))
        if not self._is_in_touch(placement, reports.keys()):
            self._is_out_of_touch = True
        if self._takeover.may_be_outdated(placement):
            self._takeover.check_ranks(placement, epoch)
        if self._is_out_of_touch:
            # The accusations date from the same trouble. Any that still holds will be made again.
            self._membership.drop_charges()

    def may_end(self, placement: Placement, are_ranks_given_up: bool) -> bool:
        """Whether it is safe to go on without the workers that are still missing."""
        if self._is_out_of_touch and self._quiet_ticks < TIMEOUTS.rejoin and self._more_may_come(placement):
            return False
        if self._takeover.awaits_ranks(placement) and not are_ranks_given_up:
            return False
        return bool(self._membership.reports()) and not self.awaited(placement)

    def awaited(self, placement: Placement) -> list[Member]:
        """The silent workers without which the cluster cannot safely go on."""
        reported = self._membership.reports().keys()
        missing = {member.id for member in placement.members} - reported
        silent = [member for member in self._absences.absent if member.id in missing]
        if silent and (
            (placement.documents() and is_majority(placement, {member.id for member in silent}))
            or may_miss_results(placement, reported)
            or self._takeover.may_be_outdated(placement)
        ):
            return silent
        return []

    @property
    def _quiet_ticks(self) -> int:
        return self._machine.ticks - self._reported_at

    def _missing(self, placement: Placement) -> list[Member]:
        reports = self._membership.reports()
        return [member for member in placement.members + placement.benched if member.id not in reports]

    def _may_be_walled_off(self, placement: Placement, rank_machines: Set[str]) -> bool:
        """Whether most machines are missing, and no link shows that any other can reach the remaining ones.

        A firewall that answers with resets is then likelier than so many deaths at once. It would also have
        ended every link to the outside, by the time that each has carried a message.
        """
        reports = self._membership.reports()
        here = {each.member.machine for each in self._membership.workers.values() if each.report}
        missing = {member.id for member in placement.members if member.machine not in here}
        if not (placement.documents() and is_majority(placement, missing)):
            return False
        inside = {member.machine for member in placement.members if member.id in reports}
        return here | rank_machines <= inside or self._quiet_ticks <= TIMEOUTS.reminder + TIMEOUTS.beat

    def _more_may_come(self, placement: Placement) -> bool:
        # A later placement may have workers of which this scheduler has never heard.
        return self._takeover.may_be_outdated(placement) or any(
            member.id not in self._absences.dead for member in self._missing(placement)
        )

    def _is_in_touch(self, placement: Placement, reported: Set[str]) -> bool:
        """Whether those that have not reported are to blame for that, and not the scheduler's own links."""
        silent = {member.id for member in placement.members} - reported
        is_borne_out = is_majority(placement, reported) or self._membership.is_any_accused(silent)
        return not silent or (is_borne_out and not self.awaited(placement))
