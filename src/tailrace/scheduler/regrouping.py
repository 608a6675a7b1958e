"""The end of a seal: choosing the serving workers, and placing the ranks and pipelines on them."""

from msgspec.structs import replace

from tailrace.protocol.control.placement import Member, Placement
from tailrace.protocol.state_machine import Machine
from tailrace.protocol.wire import messages as m
from tailrace.scheduler.jobs.registry import JobRegistry
from tailrace.scheduler.leadership.entries import stand_in_hosts
from tailrace.scheduler.leadership.log import Log
from tailrace.scheduler.membership.absent_workers import AbsentWorkers, departed_workers
from tailrace.scheduler.membership.workers import Membership
from tailrace.scheduler.phases import Appending, Running
from tailrace.scheduler.placement import assignment


class Regrouping:
    def __init__(
        self, machine: Machine, membership: Membership, absences: AbsentWorkers, registry: JobRegistry
    ) -> None:
        self._machine, self._membership = machine, membership
        self._absences, self._registry = absences, registry

    def prepare(self, before: Placement, reports: dict[str, m.Report], log: Log) -> Appending:
        """Works out the epoch that follows the log's latest entry. Workers without a report are dropped."""
        membership, absences, registry = self._membership, self._absences, self._registry
        ticks, entry = self._machine.ticks, log.head
        absences.regroup(before, reports.keys())
        has_worked = registry.admission.run_state.complete

        def as_placed(members: list[Member]) -> list[Member]:
            """Gives some workers the limits and the places that they would have if they alone served."""
            given = {member.id: member for member in members}
            reporting = [worker.member for worker in membership.workers.values() if worker.report]
            everyone = assignment.with_limits([given.get(member.id, member) for member in reporting])
            limited = [member for member in everyone if member.id in given]
            return assignment.keeping_places(before, limited)

        serving, benched = membership.select(
            before,
            absences.pairs,
            ticks,
            has_worked=has_worked,
            has_room=lambda members: registry.has_room_on(before, as_placed(members)),
        )
        # A new run or leg can begin ahead of a stalled log, but only if joins and retirements go on waiting.
        former = {member.id for member in before.members}
        is_new_run = registry.run is not None and registry.run.id != before.run
        puts_off_change = log.is_stalled and is_new_run and bool(former) and former <= reports.keys()
        if puts_off_change := puts_off_change and former != {worker.member.id for worker in serving}:
            everyone = [*serving, *benched]
            serving = [worker for worker in everyone if worker.member.id in former]
            benched = [worker for worker in everyone if worker.member.id not in former]
            log.check_soon()
        is_any_kept = membership.crowded and any(worker.leaving for worker in serving)
        registry.successors = as_placed(membership.crowded) if is_any_kept else []
        for worker in [worker for worker in membership.workers.values() if worker.report is None]:
            self._machine.hangup(membership.remove(worker.link).link)
        members = [worker.member for worker in serving], [worker.member for worker in benched]
        returning = [
            own if own.id in former else membership.outages.on_return(own, ticks) for own in members[0]
        ]
        if returning != members[0] and registry.has_room_on(before, as_placed(returning)):
            members = returning, members[1]
        placement = registry.place(
            before,
            entry.epoch,
            members,
            reports,
            membership.detours.apply(ticks),
            {member.id for member in absences.absent},
        )
        placement = replace(
            placement,
            rank_timeout_ticks=entry.leader.rank_timeout_ticks,
            absent=absences.absent,
            departed=departed_workers(before, placement),
            former_holders=sorted(absences.pairs - placement.pairs()),
            cluster=entry.cluster,
            schedulers=[entry.leader.address, *(host.stand_in for host in stand_in_hosts(placement.members))],
            contact_file=entry.leader.contact_file,
        )
        of_run = (report for report in reports.values() if report.placement.run.is_same_run(placement.run))
        closed = frozenset[int]().union(*(report.closed for report in of_run))
        workers = {}
        for worker in (*serving, *benched):
            workers[worker.member.id], worker.report = (worker.link, reports[worker.member.id]), None
        root, _ = workers[placement.members[placement.root].id]
        running = Running(root, awaits_log=puts_off_change)
        return Appending(m.Install(placement, registry.admission.run_state, closed), running, workers)
