"""What a member's home does: it gives the cluster its jobs, opens it to the ranks, and stops it at last."""

import secrets
import time
from collections.abc import Mapping
from contextlib import suppress
from functools import partial
from math import inf
from pathlib import Path

from msgspec.structs import replace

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
from tailrace.protocol.control.endings import NO_REASON, EndReason
from tailrace.protocol.control.placement import Placement
from tailrace.protocol.state.legs import whole_run
from tailrace.recording.members import MemberRecordings
from tailrace.worker.cluster.departure import irreplaceable_data

SCHEDULER, JOB, CANCEL = "scheduler", "job ", "cancel "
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
        self._given_file = cluster / "given.json"
        self._given: dict[str, PoolJob] = {}
        """By name: each job that the pool has begun to submit to this cluster, and has not finished with."""
        self._description = pool.description(key)
        self._described: dict[tuple[str, str], EndReason] = {}
        """By job and run: the run's ending, once the job's directory has that and the member's parameters."""
        self._report = pool.report(key)
        self._client: Client | None = None
        self.is_open = self._files.cluster.resolve() == cluster
        self.is_idle = False
        """Whether the cluster only stays for results that are in its memory alone."""
        self.is_deserted = False
        """Whether it has no simulation, and none of the workers that it had, so that it can only wait."""
        self.has_ended = False
        self._offered_at: float | None = None
        """When the jobs were first given to the cluster."""
        self._due_at: float | None = None
        """Since when the cluster could be stopped. A watch that is stuck holds its place only for a while."""

    def turn(
        self, seat: MemberSeat, jobs: Mapping[str, PoolJob], is_leaving: bool, *, is_cut_off: bool = False
    ) -> None:
        """A machine that is leaving starts no scheduler, but its cluster keeps its jobs and recorders."""
        if is_leaving and not self.is_open:  # No rank has seen the cluster, so the member may get another.
            self.has_ended = True
            return
        if is_leaving != storage.exists(leaving := roles.leaving_file(self._contact_file)):
            with suppress(OSError):  # A full disk must not keep the cluster from its recorders.
                leaving.touch() if is_leaving else leaving.unlink()
        is_requested = storage.exists(self._files.request)  # A rank takes this back once its run is open.
        try:
            client = self._connected()
            overview = loops.call(client.directory.describe_once())
        except ClusterError:
            self.is_idle = self.is_deserted = False
            if not is_leaving:  # It refuses to start while another scheduler answers.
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
        silent_s = min((silence.seconds for silence in overview.absent), default=0.0)
        self.is_deserted = overview.is_learning and not is_requested and silent_s >= folder.SILENT_S
        if overview.is_learning or not self._description:
            return
        if is_cut_off and not (self.is_open or client.directory.placement.run):
            self._stop(client, client.directory.placement)  # Its workers cannot gather, so it makes way.
            return
        # Another machine may have been home during a pause. Whatever the placement has is in these files.
        self._given = folder.read(self._given_file, dict[str, PoolJob]) or {}
        if any(jobs.get(name) != job for name, job in self._given.items()):
            jobs = self._pool.jobs()
        placement, name = client.directory.placement, self._description.name
        wanted = {job.name: job for job in jobs.values() if not job.is_cancelled and job.is_for(name)}
        active = {listing.name: listing for listing in listings.submitted(placement) if listing.is_active}
        served = [*self._given.values(), *wanted.values()]  # A cancelled job's results need their name too.
        errors = self._serve_jobs(client, wanted, active)
        if placement.run:
            errors = self._describe(client, placement, served) | errors
        if not self.is_open and len(placement.members) >= max(1, len(seat.workers)):
            self._open_if_ready(wanted, active, errors)
        is_over = not (overview.open_run or is_requested)
        holding = self._unsaved(placement, wanted) if is_over else ""
        in_memory = (listing for listing in listings.submitted(placement) if not listing.recorded)
        self.is_idle = is_over and not holding and any(in_memory)
        saved = {
            job.id: active[name].saved for name, job in wanted.items() if name in active and not job.keep
        }
        saved = self._report.saved | {job: directory for job, directory in saved.items() if directory}
        self._note(replace(self._report, holding=holding, errors=errors, saved=saved))
        if is_over and not holding and (seat.is_wanted_back or not self.is_idle):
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
            if (job := active.get(watcher.job)) and not job.recorded and job.programs_in(placement.run)
        )

    def close(self) -> None:
        if self._client:
            self._client.close()

    def _connected(self) -> Client:
        if self._client is None:
            contact.read(self._contact_file)
            self._client = Client(self._contact_file, timeout=PATIENCE_S)
        return self._client

    def _describe(self, client: Client, placement: Placement, jobs: list[PoolJob]) -> dict[str, str]:
        """A launch's parameters count once it has become a run. Returns the errors by job."""
        leg, run = placement.run, placement.run.whole_run
        endings = (listing.run_endings.get(run) for listing in listings.submitted(placement))
        ending = next(filter(None, endings), NO_REASON)
        if storage.exists(given := self._files.launch(loops.call(client.directory.run(leg)).launch)):
            given.replace(self._pool.description_file(self._files.key))
            self._description = self._pool.description(self._files.key)
        errors = {}
        for job in jobs:
            if self._description and job.keep and self._described.get((job.id, run)) != ending:
                try:
                    MemberRecordings(job.keep).describe(self._description, run, ending)
                    self._described[job.id, run] = ending
                except (OSError, ValueError) as error:
                    errors[job.name] = f"the member's parameters cannot be recorded: {error}"
        return errors

    def _serve_jobs(
        self, client: Client, wanted: Mapping[str, PoolJob], active: Mapping[str, Listing]
    ) -> dict[str, str]:
        """Returns the errors by job. One that somebody has submitted to the member itself is left alone."""
        assert self._description
        given, running, errors = dict(self._given), self._processes.running(), {}
        member = self._pool.path, self._contact_file, self._description.name
        for name, job in self._given.items():
            if name in wanted and wanted[name].id == job.id:
                continue
            if name in active and job.keep:
                work = partial(
                    roles.cancel_job, self._contact_file, job, self._description.name, active[name].id
                )
                self._processes.start(CANCEL + name, work, task=job.id)
            elif name in active and (own := client.job(name)).id == active[name].id:
                own.cancel()
            if name in active or not running.isdisjoint([JOB + name, CANCEL + name]):
                continue
            if job.keep and not self._is_done(job):
                work = partial(roles.finish_job, self._contact_file, job, self._description.name)
                self._processes.start(JOB + name, work, self._error_file(job), f"rest of {job.id}")
                if error := folder.read(self._error_file(job), str):
                    errors[name] = error
            else:
                del given[name]
        given = dict(wanted) | given
        if given != self._given:
            contact.write(self._given_file, given)
            self._given = given
        listed = {listing.name for listing in listings.submitted(client.directory.placement)}
        for name, job in wanted.items():
            if name in listed and name not in active and self._is_done(job):
                errors[name] = "it was cancelled in this member"
                continue
            is_served = name in active and (job.keep is None or JOB + name in running)
            if not is_served and given[name].id == job.id:
                work = partial(roles.run_job, *member, job, self._report.saved.get(job.id))
                self._processes.start(JOB + name, work, self._error_file(job), job.id)
            if is_served and (refusal := active[name].refusal):
                errors[name] = refusal.reason
            elif not is_served and (error := folder.read(self._error_file(job), str)):
                errors[name] = error
            elif name not in active and self.is_open:
                errors.setdefault(name, "it has yet to start")
        return errors

    def _is_done(self, job: PoolJob) -> bool:
        return storage.exists(roles.done_file(self._contact_file, job))

    def _error_file(self, job: PoolJob) -> Path:
        return self._cluster / f"error-{job.id}.json"

    def _open_if_ready(
        self, wanted: Mapping[str, PoolJob], active: Mapping[str, Listing], errors: dict[str, str]
    ) -> None:
        """All jobs should get the first step. But one that stays silent holds up no higher priority."""
        self._offered_at = self._offered_at or time.monotonic()
        ready = {
            name for name, job in wanted.items() if name in active and (active[name].recorder or not job.keep)
        }
        awaited = [job for name, job in wanted.items() if name not in ready and name not in errors]
        if time.monotonic() >= self._offered_at + folder.SILENT_S:
            errors |= {job.name: "it has yet to start" for job in awaited}
            highest = max((wanted[name].priority for name in ready), default=-inf)
            awaited = [job for job in awaited if job.priority >= highest]
        if awaited:
            return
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
        if run := client.status().run:
            jobs = listings.submitted(placement)
            early = {job.name for job in jobs if whole_run(run.id) in job.whole_runs}
            late = sorted({job.name for job in jobs} - early)
            self._note(replace(self._report, run=run, cluster=self._cluster.name, late_jobs=late))
        if loops.call(client.directory.stop_cluster(placement.version)):
            self.has_ended = True
            self._files.cluster.unlink(missing_ok=True)

    def _unsaved(self, placement: Placement, wanted: Mapping[str, PoolJob]) -> str:
        """Names what stopping the cluster would lose."""
        for name, job in self._given.items():
            is_cancelled = name not in wanted or wanted[name].id != job.id
            if job.keep and is_cancelled:
                return f"results of the cancelled job {name!r} that its recorder has yet to write"
            if job.keep and placement.run and (job.id, placement.run.whole_run) not in self._described:
                return f"its parameters, which the directory of job {name!r} lacks"
        to_keep = {name for name, job in wanted.items() if job.keep}
        kept = (own for own in listings.submitted(placement) if own.is_active and own.name in to_keep)
        pipelines = (own for listing in kept for job in listing.programs.values() for own in job.pipelines)
        recorded = {*placement.recorded_pipelines(frozenset()), *(pipeline.id for pipeline in pipelines)}
        return irreplaceable_data(placement, recorded, with_lags=False)
