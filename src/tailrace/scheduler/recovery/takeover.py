"""A new scheduler learning from the workers what an earlier one had decided.

The log says which epoch to build on, and which workers served in it. Their reports have the rest.
"""

from collections.abc import Mapping, Set
from concurrent.futures import Future

from tailrace.protocol.control.job_records import JobVersion
from tailrace.protocol.control.placement import Placement
from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.state_machine import Link, Machine, Payload
from tailrace.protocol.timeouts import TIMEOUTS, less_excused
from tailrace.protocol.wire.messages import Fetch, Report
from tailrace.scheduler.broadcast import Broadcast
from tailrace.scheduler.flow import skips
from tailrace.scheduler.jobs.registry import JobRegistry
from tailrace.scheduler.jobs.supervisor import Supervisor
from tailrace.scheduler.leadership.entries import Entry
from tailrace.scheduler.membership.workers import Membership
from tailrace.scheduler.recovery import suspect_jobs
from tailrace.scheduler.recovery.reports import age, newest_of
from tailrace.scheduler.recovery.sealing import Sealing


class _Restoration:
    """Opens an earlier scheduler's documents away from the event loop, into a registry of its own."""

    def __init__(
        self,
        placement: Placement,
        run_state: RunState,
        packed: Mapping[str, Payload],
        suspects: list[JobVersion],
    ) -> None:
        self.version = placement.name, run_state.schedule.version
        self.outcome = Future[JobRegistry]()
        self._arguments = *suspect_jobs.setting_aside(placement, run_state, suspects), dict(packed)

    def run(self) -> None:
        try:
            (registry := JobRegistry()).restore(*self._arguments)
        except Exception as error:  # It is raised again in the loop, where it counts as a crash.
            self.outcome.set_exception(error)
        else:
            self.outcome.set_result(registry)


class Takeover:
    def __init__(
        self,
        machine: Machine,
        membership: Membership,
        registry: JobRegistry,
        supervisor: Supervisor,
        broadcast: Broadcast,
    ) -> None:
        self._machine, self._membership, self._registry = machine, membership, registry
        self._supervisor, self._broadcast = supervisor, broadcast
        self._is_inherited = False
        """Whether the sealed placement is an earlier scheduler's."""
        self._asked: dict[str, Link] = {}
        """The documents that are still missing, each with the worker that was asked for it."""
        self._silent_ticks = 0
        self._restoration: _Restoration | None = None
        self._suspects: list[str] = []
        """The names of the jobs that are to sit out the next run."""

    @property
    def is_under_way(self) -> bool:
        return bool(self._asked or self._restoration)

    def catch_up(
        self, reports: Mapping[str, Report], placement: Placement, run_state: RunState, entry: Entry
    ) -> tuple[Placement, RunState] | None:
        """Returns the workers' placement and run state if those are newer, once it has opened their jobs."""
        source, newest, its_run_state = newest_of(reports, entry.cluster)
        if newest.epoch == placement.epoch:  # What an earlier report has taught may be the newer half.
            newest = max(placement, newest, key=lambda known: known.revision)
            its_run_state = max(run_state, its_run_state, key=lambda known: known.schedule.version)
        own_age = age(placement, run_state.schedule.serial, entry.cluster)
        if age(newest, its_run_state.schedule.serial, entry.cluster) <= own_age:
            self._asked, self._restoration = {}, None
            return None
        if encoded := self._registry.documents.pop(newest.name, b""):
            self._broadcast.inherit(encoded)
        # A report has only a heading, so the whole placement is fetched first, and then its documents.
        whole = {known.name: known for known in (self._broadcast.placement, placement)}.get(newest.name)
        missing = whole.documents() - self._registry.documents.keys() if whole else {newest.name}
        self._asked = {name: link for name, link in self._asked.items() if name in missing}
        worker = self._membership.find(source)
        for name in sorted(missing):
            if worker and self._asked.get(name) not in self._membership.workers:
                self._asked[name] = worker.link
                self._machine.send(worker.link, Fetch(name))
        if missing or not whole:
            return None
        suspects = suspect_jobs.suspects(whole, entry.crashes)
        if not (restored := self._restored(whole, its_run_state, suspects)):
            return None
        self._is_inherited, self._restoration = True, None
        self._registry.take_over(restored)
        self._suspects = [job.name for job in suspects]
        self.refuse_suspects()
        for job in suspects:
            self._membership.news.append(
                f"job {job.name!r} is {suspect_jobs.SET_ASIDE}. Start a scheduler to try it again"
            )
        return whole, its_run_state

    def refuse_suspects(self) -> None:
        """Keeps the suspect jobs out of one run: the open one, or else the next. Call it as a run opens."""
        for name in self._suspects:
            suspect_jobs.refuse_unstarted(self._registry, self._supervisor, name)
        if self._registry.open_run:
            self._suspects = []

    def _restored(
        self, placement: Placement, run_state: RunState, suspects: list[JobVersion]
    ) -> JobRegistry | None:
        """None while that is being worked on."""
        if not (
            self._restoration and self._restoration.version == (placement.name, run_state.schedule.version)
        ):
            self._restoration = _Restoration(placement, run_state, self._registry.documents, suspects)
            self._machine.delegate(self._restoration.run)
        return self._restoration.outcome.result() if self._restoration.outcome.done() else None

    def watch(self, heard: Set[Link]) -> None:
        """Drops a silent source. Another worker has the documents too, or this one will come back."""
        asked = set(self._asked.values()) & self._membership.workers.keys()
        self._silent_ticks = self._silent_ticks + 1 if asked and asked.isdisjoint(heard) else 0
        sources = (self._membership.workers[link].member.id for link in asked)
        excused_ticks = max((self._machine.excuses.get(name, 0) for name in sources), default=0)
        self._silent_ticks = less_excused(self._silent_ticks, excused_ticks)
        if self._silent_ticks > TIMEOUTS.suspect:
            self._machine.hangup(self._membership.remove(min(asked)).link)
            self._silent_ticks = 0

    def conclude(self, placement: Placement, reports: Mapping[str, Report], seal: Sealing) -> None:
        """Tells admission what the earlier scheduler may have decided with the workers that are missing."""
        admission, may_miss_verdicts = self._registry.admission, seal.may_miss_verdicts(placement)
        if self._is_inherited:
            admission.reasons.interruption = skips.TAKEOVER
            admission.doubt_offers(seal.doubted_before(placement))
        if self._is_inherited and placement.run and may_miss_verdicts and not admission.run_state.vacated:
            admission.forget_verdicts()
        elif self._is_inherited and placement.run:  # Even if the root is here, an earlier root may not be.
            theirs = [report for report in reports.values() if report.placement.run == placement.run]
            admission.inherit_offers({step for report in theirs for step in report.delivered})
        self._is_inherited = False
