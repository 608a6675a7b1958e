"""The jobs' records and their programs, as the next placement will list them."""

from collections import defaultdict
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from tailrace.protocol.control.job_records import JobRecord, JobVersion, VersionEnding
from tailrace.protocol.control.placement import JobEntry, Pipeline, Placement
from tailrace.protocol.state.snapshots import History, Snapshot

NUMBER_TAKEN = "its number is taken. Submit it again."
NAME_TAKEN = "a job of that name is running. Cancel it, choose another name, or pass replace=True."
"""The refusals that recipes and plain jobs have in common."""


class JobTable:
    """Every change goes through this class, which counts it. So none can stay unknown to the workers."""

    def __init__(self, placement: Placement) -> None:
        self._revision = placement.revision
        self._jobs = {job.id: job for job in placement.jobs}
        self._records = {record.name: record for record in placement.records}
        self._versions = {version.id: version for version in placement.job_versions()}
        self._unfinished = {job.id: job for job in placement.jobs if not job.is_over}
        self._by_name: dict[str, dict[int, JobEntry]] = {}
        """`_versions`, `_unfinished` and `_by_name` are only indexes of `_records` and `_jobs`."""
        for job in placement.jobs:
            self._by_name.setdefault(job.name, {})[job.id] = job
        self._changed = dict.fromkeys(self._records)

    @property
    def revision(self) -> int:
        return self._revision

    @property
    def jobs(self) -> Mapping[int, JobEntry]:
        """The programs. One moves to the end when it stops, so the longest stopped is forgotten first."""
        return self._jobs

    @property
    def unfinished(self) -> Mapping[int, JobEntry]:
        return self._unfinished

    @property
    def records(self) -> Mapping[str, JobRecord]:
        return self._records

    @property
    def versions(self) -> Mapping[int, JobVersion]:
        return self._versions

    def record(self, name: str) -> JobRecord:
        return self._records.get(name) or JobRecord(name)

    def latest_version(self, version_id: int) -> JobVersion | None:
        """That version, unless it has ended or another is proposed in its place."""
        version = self._versions.get(version_id)
        return version if version and self._records[version.name].is_latest(version) else None

    def programs(self, name: str) -> list[JobEntry]:
        return list(self._by_name.get(name, {}).values())

    def history(self, version: JobVersion) -> History:
        return self.record(version.name).history(version)

    def take_changed(self) -> list[str]:
        """The names whose records or programs have changed since the last call."""
        changed, self._changed = self._changed, {}
        return list(changed)

    def awaits_recorder(self, job: JobEntry) -> bool:
        """Whether the program is over, but has yet to be recorded or streamed. It must be kept whole."""
        if job.is_recorded or not job.has_served:
            return False
        latest = self.record(job.name).latest
        return job.is_stream or (latest is not None and job.version in latest.recorded)

    def surplus_jobs(self, most: int) -> set[int]:
        """The stopped programs before the last few. Each line that goes on has its own few.

        To an analyst the legs of a job are one job. So they count as one, and the last few of them stay.
        So do the legs whose captures no recorder has saved, until later captures have dropped those.
        """
        at_work = {job.version for job in self._unfinished.values()}
        lines = {other.line for other in self._versions.values() if not other.ending or other.id in at_work}
        stopped = [job for job in self._jobs.values() if job.is_over and not job.is_peek]
        by_line: dict[int, dict[tuple[int, str], list[JobEntry]]] = defaultdict(dict)
        for job in reversed(stopped):
            line = self._versions[job.version].line
            own = by_line[line if line in lines else 0]
            own.setdefault((job.version, job.run.whole_run), []).append(job)
        return {
            job.id
            for runs in by_line.values()
            for run, of_run in enumerate(runs.values())
            for leg, job in enumerate(of_run)
            if run >= most or (leg >= most and not _has_unsaved_captures(job))
            if not self.awaits_recorder(job)
        }

    def put(self, job: JobEntry, is_new: bool = False) -> None:
        """Adds or changes a program. One that is new, or has another state, is marked with the new revision.

        So is one that is to count as new, which then starts only once every worker has heard of the change.
        """
        old = self._jobs.get(job.id)
        if job == old:
            return
        self._count_change(job.name)
        named = self._by_name.setdefault(job.name, {})
        if is_new or old is None or old.state != job.state:
            job = replace(job, revision=self._revision)
            if job.is_over:
                del self._jobs[job.id], named[job.id], self._unfinished[job.id]
        self._jobs[job.id] = named[job.id] = job
        if not job.is_over:
            self._unfinished[job.id] = job

    def put_pipelines(self, job_id: int, pipelines: list[Pipeline]) -> None:
        self.put(replace(self._jobs[job_id], pipelines=pipelines))

    def remove(self, job_id: int) -> None:
        """Forgets a program, and with it a version that is nothing but that program."""
        job = self._jobs.pop(job_id)
        self._unfinished.pop(job_id, None)
        del self._by_name[job.name][job_id]
        if not self._by_name[job.name]:
            del self._by_name[job.name]
        self._count_change(job.name)
        if self._versions[job.version].is_one_program:
            self.remove_version(job.version)

    def add_version(self, version: JobVersion) -> None:
        """It serves at once if no other version of its name does. Otherwise it is proposed."""
        record, version = self.record(version.name), replace(version, revision=self._revision + 1)
        self._versions[version.id] = version
        self._put_record(replace(record, versions=[*record.versions, version]))

    def put_version(self, version: JobVersion) -> None:
        if version != self._versions[version.id]:
            self._versions[version.id], record = version, self._records[version.name]
            self._put_record(replace(record, versions=[self._versions[own.id] for own in record.versions]))

    def end_version(self, version_id: int, ending: VersionEnding) -> None:
        """It gets no further program. Once no version of its line is left, the line's states go."""
        version = replace(self._versions[version_id], ending=ending, revision=self._revision + 1)
        self.put_version(version)
        self.put_history(version, self.history(version))

    def remove_version(self, version_id: int) -> None:
        record = self._records[self._versions.pop(version_id).name]
        versions = [version for version in record.versions if version.id != version_id]
        lines = {version.line for version in versions}
        histories = {line: history for line, history in record.histories.items() if line in lines}
        self._put_record(JobRecord(record.name, versions, histories))

    def put_history(self, version: JobVersion, history: History) -> None:
        """A line whose versions have all ended keeps no state."""
        record = self._records[version.name]
        if all(other.line != version.line for other in record.living):
            history = History(history.segments)
        if history != record.history(version):
            self._put_record(replace(record, histories=record.histories | {version.line: history}))

    def keep_states(self, version: JobVersion, states: Iterable[Snapshot]) -> None:
        history = self.history(version)
        self.put_history(version, History(history.segments, [*history.snapshots, *states]))

    def _put_record(self, record: JobRecord) -> None:
        self._count_change(record.name)
        if record.versions:
            self._records[record.name] = replace(record, revision=self._revision)
        else:
            del self._records[record.name]

    def _count_change(self, name: str) -> None:
        self._revision += 1
        self._changed[name] = None


def _has_unsaved_captures(job: JobEntry) -> bool:
    indices = (pipeline.resume.capture_index for pipeline in job.pipelines)
    return not job.is_recorded and any(index and index.events for index in indices)
