"""What a member's home does: it gives the cluster its jobs, opens it to the ranks, and stops it at last."""

import secrets
import time
from collections.abc import Mapping
from functools import partial
from pathlib import Path

from tailrace import storage
from tailrace.client import Client
from tailrace.client.feed import listings
from tailrace.client.feed.listings import Listing
from tailrace.errors import ClusterError
from tailrace.net import contact, loops
from tailrace.pool import folder, roles
from tailrace.pool.folder import MemberReport, PoolFolder, PoolJob
from tailrace.pool.processes import Processes
from tailrace.pool.seating import MemberSeat
from tailrace.protocol.control.placement import Placement
from tailrace.recording.members import MemberRecordings
from tailrace.worker.cluster.departure import irreplaceable_data

SCHEDULER, JOB = "scheduler", "job "
PATIENCE_S = 5.0


class Home:
    """All that it must remember is in files, since another machine's may take over at any moment."""

    def __init__(
        self,
        pool: PoolFolder,
        key: str,
        cluster: Path,
        processes: Processes,
        host: str,
        lost_timeout_s: float | None,
    ) -> None:
        self._pool, self._files, self._processes, self._host = pool, pool.member(key), processes, host
        self._cluster, self._contact_file = cluster, cluster / "contact.json"
        self._lost_timeout_s = lost_timeout_s
        self._given_file = cluster / "jobs.json"
        self._given = folder.read(self._given_file, dict[str, str]) or {}
        """By name: the id of each job that the pool has begun to submit to this cluster."""
        self._description = pool.description(key)
        self._described: set[str] = set()
        """The jobs whose directories have the member's present description."""
        self._report = pool.report(key)
        self._client: Client | None = None
        self.is_open = self._files.cluster.resolve() == cluster
        self.is_idle = False
        """Whether the cluster only stays for results that are in its memory alone."""
        self.has_ended = False
        self._due_at: float | None = None
        """Since when the cluster could be stopped. A watch that is stuck holds its place only for a while."""

    def turn(self, seat: MemberSeat, jobs: Mapping[str, PoolJob], may_start: bool) -> None:
        self.is_idle = False
        is_requested = storage.exists(self._files.request)  # A rank takes this back once its run is open.
        try:
            client = self._connected()
            overview = loops.call(client.directory.describe_once())
        except ClusterError:
            if may_start:  # It refuses to start while another scheduler answers.
                storage.make_folders(self._cluster)
                work = partial(
                    roles.run_scheduler,
                    self._contact_file,
                    self._host,
                    len(seat.workers),
                    self._lost_timeout_s,
                )
                self._processes.start(SCHEDULER, work)
            return
        if overview.is_learning or not self._description:
            return
        placement, name = client.directory.placement, self._description.name
        wanted = {job.name: job for job in jobs.values() if not job.is_cancelled and job.is_for(name)}
        active = {listing.name: listing for listing in listings.submitted(placement) if listing.is_active}
        if placement.run:
            self._describe(loops.call(client.directory.run(placement.run)).launch, wanted)
        errors = self._serve_jobs(client, wanted, active, may_start)
        has_workers = len(placement.members) >= max(1, len(seat.workers))
        ready = {
            name for name, job in wanted.items() if name in active and (active[name].recorder or not job.keep)
        }
        if not self.is_open and has_workers and wanted.keys() <= ready | errors.keys():
            self._open()
        holding = ""
        if not (overview.open_run or is_requested):
            holding = _unsaved(placement, wanted)
            self.is_idle = not holding and any(not listing.saved for listing in listings.submitted(placement))
        self._note(MemberReport(self._report.run, holding, errors))
        if not (overview.open_run or is_requested or holding) and (seat.is_wanted_back or not self.is_idle):
            self._due_at = self._due_at or time.monotonic()
            if time.monotonic() >= self._due_at + folder.SILENT_S or not self._is_being_read(
                placement, active
            ):
                self._stop(client, placement)
        else:
            self._due_at = None

    def _is_being_read(self, placement: Placement, active: Mapping[str, Listing]) -> bool:
        """Whether a watch has yet to print results that no directory has."""
        return any(
            watcher.finished_runs.get(self._cluster.name) != str(placement.run)
            for watcher in self._pool.watchers()
            if (job := active.get(watcher.job)) and not job.saved and job.programs_in(placement.run)
        )

    def close(self) -> None:
        if self._client:
            self._client.close()

    def _connected(self) -> Client:
        if self._client is None:
            contact.read(self._contact_file)
            self._client = Client(self._contact_file, timeout=PATIENCE_S)
        return self._client

    def _describe(self, launch: str, wanted: Mapping[str, PoolJob]) -> None:
        """A launch's parameters count once it has become a run, so they never label another's results."""
        if storage.exists(given := self._files.launch(launch)):
            given.replace(self._pool.description_file(self._files.key))
            self._description, self._described = self._pool.description(self._files.key), set()
        for job in wanted.values():
            if self._description and job.keep and job.id not in self._described:
                MemberRecordings(job.keep).describe(self._description)
                self._described.add(job.id)

    def _serve_jobs(
        self, client: Client, wanted: Mapping[str, PoolJob], active: Mapping[str, Listing], may_start: bool
    ) -> dict[str, str]:
        """Returns the errors by job. One that somebody has submitted to the member itself is left alone."""
        assert self._description
        given, running, errors = dict(self._given), self._processes.running(), {}
        for name, job_id in self._given.items():
            if name in wanted and wanted[name].id == job_id:
                continue
            if name in active:
                client.job(name).cancel()
            elif JOB + name not in running:  # Its recorder has written the rest.
                del given[name]
        given = {name: job.id for name, job in wanted.items()} | given
        if given != self._given:
            contact.write(self._given_file, given)
            self._given = given
        for name, job in wanted.items():
            error_file = self._cluster / f"error-{job.id}.json"
            is_served = name in active and (job.keep is None or JOB + name in running)
            if not is_served and may_start and given[name] == job.id:
                work = partial(
                    roles.run_job, self._pool.path, self._contact_file, job, self._description.name
                )
                self._processes.start(JOB + name, work, error_file)
            if is_served and (refusal := active[name].refusal):
                errors[name] = refusal.reason
            elif not is_served and (error := folder.read(error_file, str)):
                errors[name] = error
        return errors

    def _open(self) -> None:
        draft = self._files.cluster.with_name(f"draft-{secrets.token_hex(8)}")
        draft.symlink_to(Path("..", "..", self._cluster.relative_to(self._pool.path)))
        draft.replace(self._files.cluster)
        self.is_open = True

    def _note(self, report: MemberReport) -> None:
        if report != self._report:
            contact.write(self._pool.report_file(self._files.key), report)
            self._report = report

    def _stop(self, client: Client, placement: Placement) -> None:
        """The scheduler refuses if a run or a job has come since `placement`, so nothing accepted is lost."""
        self._note(MemberReport(client.status().run or self._report.run, "", self._report.errors))
        if loops.call(client.directory.stop_cluster(placement.version)):
            self.has_ended = True
            self._files.cluster.unlink(missing_ok=True)


def _unsaved(placement: Placement, wanted: Mapping[str, PoolJob]) -> str:
    """Names what stopping the cluster would lose."""
    to_keep = {name for name, job in wanted.items() if job.keep}
    kept = (
        listing
        for listing in listings.submitted(placement)
        if listing.recorder or (listing.is_active and listing.name in to_keep)
    )
    recorded = {
        own.id for listing in kept for program in listing.programs.values() for own in program.pipelines
    }
    return irreplaceable_data(placement, recorded)
