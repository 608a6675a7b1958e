"""Follows a job's analyses, and appends their results to a recording."""

import errno
import os
from collections.abc import Callable, Iterator, Mapping
from itertools import chain
from pathlib import Path
from typing import Any, Self

from msgspec.structs import replace

from tailrace import storage
from tailrace.client import Job, Result
from tailrace.client.columns import fields_of
from tailrace.client.job import Results
from tailrace.client.streams import merged, with_gaps
from tailrace.errors import ResultsMissed
from tailrace.protocol.control.jobs import Steps
from tailrace.recording import manifest, stores
from tailrace.recording.archive import Archive
from tailrace.recording.manifest import MISSED, Contents, RecordedRun

LOCK = "recording.lease"
BATCH_ROWS = 4096
BATCH_BYTES = 16 << 20
UNRECORDED = "the run before the restart ended before this result was recorded"
REPLACED = "its job was replaced before this result was recorded"
MOST_GAP_ROWS = 100_000
"""A longer gap comes from a wrong `first_step`, and only its beginning is marked."""


class Recorder:
    """The only writer of a directory. If it is killed, another goes on where it stopped.

    It does the same itself after the disk was full or failed: it starts again from what is committed.
    """

    def __init__(self, directory: str | os.PathLike[str]) -> None:
        self._directory = Path(directory).expanduser()
        self._lock: storage.WriterLock | None = None
        self.manifest = Contents(manifest.FORMAT)
        try:
            self.note(format=manifest.FORMAT)
        except BaseException:
            self.close()
            raise

    def note(self, **changes: Any) -> None:
        """Changes fields of the manifest."""
        self._persist(lambda lock: self._write_manifest(lock, replace(self.manifest, **changes)))

    def record(
        self, job: Job, first_step: int = 0, follows: str = "", asked: Mapping[str, Steps] = {}
    ) -> None:
        """Appends what is not yet recorded of the job's run, and returns once the job's results end.

        `first_step` is the number of the run's first put. Earlier runs are superseded from that step on.
        `follows` is the run that it restarted from, by default the latest that is recorded.
        `asked` has the steps of each analysis that does not ask for all.
        """
        self._persist(lambda lock: self._record(lock, job, RecordedRun(job.run, first_step, follows), asked))

    def close(self) -> None:
        if self._lock:
            self._lock.release()
        self._lock = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _persist(self, write: Callable[[storage.WriterLock], None]) -> None:
        def attempt() -> None:
            lock = self._lock if self._lock and self._lock.is_held() else self._take_directory()
            try:
                write(lock)
            except OSError:
                if lock.is_held():
                    raise
                raise OSError(errno.ESTALE, "its lock has lapsed") from None

        storage.despite_disk_faults(attempt, f"The recording in {self._directory} is held up")

    def _take_directory(self) -> storage.WriterLock:
        directory = self._directory
        self.close()
        directory.mkdir(parents=True, exist_ok=True)
        try:
            self._lock = storage.WriterLock(directory / LOCK, wait=False)
        except storage.LockedError:
            raise OSError(f"another recorder is writing to {directory}: stop it, or use another") from None
        try:
            if storage.exists(directory / manifest.FILE_NAME):
                self.manifest = manifest.read(directory)
            elif foreign := stores.paths(directory):
                raise ValueError(
                    f"{directory} has {foreign[0].name}, but is no recording: use another directory"
                )
        except OSError:
            self.close()  # The next try must not write a manifest in place of one that it has not read.
            raise
        return self._lock

    def _write_manifest(self, lock: storage.WriterLock, contents: Contents) -> None:
        manifest.write(lock, contents)
        self.manifest = contents

    def _record(
        self, lock: storage.WriterLock, job: Job, run: RecordedRun, asked: Mapping[str, Steps]
    ) -> None:
        if all(each.id != run.id for each in self.manifest.runs):
            self._write_manifest(lock, replace(self.manifest, runs=[*self.manifest.runs, run]))
        if self.manifest.runs[-1].id != run.id:
            return
        archives = {name: Archive(lock, path) for name, path in stores.by_analysis(self._directory).items()}
        for name in job.analyses:
            archives[name] = archives.get(name) or Archive.create(
                lock, stores.new_path(self._directory, name), name
            )
        for archive in archives.values():
            archive.supersede(self.manifest.runs)
        streams = {}
        for name in job.analyses:
            steps = asked.get(name, Steps())
            if gap := self._gap_before_run(archives[name], steps):
                archives[name].append(gap, {}, "")
            archives[name].note_schema(job.schema(name))
            start = archives[name].next_step(run.id)
            streams[name] = _batches(job.results(name, start=start), run.id, steps, start)
        for name, batch in merged(streams):
            archives[name].append(batch, job.labels(name), job.definition(name))

    def _gap_before_run(self, archive: Archive, asked: Steps) -> list[Result]:
        """A row for each step before the latest run's first that the run before it left unrecorded."""
        runs, last = self.manifest.runs, archive.last_surviving_step()
        earlier = list(manifest.surviving(runs))[1:]
        if last is None or not earlier:
            return []
        return _missed(asked.between(last + 1, runs[-1].first_step), UNRECORDED, earlier[0])


def _batches(results: Results, run: str, asked: Steps, start: int) -> Iterator[list[Result]]:
    """Waits for one result, and adds those that are published already. So a slow disk gets larger writes.

    If an earlier job has recorded the run up to `start`, the steps between that and this job's are marked.
    """
    for first in with_gaps(results):
        batch: list[Result] = []
        size_bytes = 0
        if start:
            stop = first.steps[0] if isinstance(first, ResultsMissed) else first.step
            batch, start = _missed(asked.between(start, stop), REPLACED, run), 0
        for each in chain([first], _so_far(results)):
            if isinstance(each, ResultsMissed):
                batch += _missed(each.steps, "no longer retained", run)
            else:
                batch.append(each)
                size_bytes += sum(getattr(field.value, "nbytes", 0) for field in fields_of(each.value, {}))
            if len(batch) >= BATCH_ROWS or size_bytes >= BATCH_BYTES:
                break
        yield batch


def _so_far(results: Results) -> Iterator[Result | ResultsMissed]:
    """A gap ends `so_far`, so it is called again after each."""
    while True:
        try:
            yield from results.so_far()
            return
        except ResultsMissed as missed:
            yield missed


def _missed(steps: range, reason: str, run: str) -> list[Result]:
    return [Result(step, None, MISSED, reason=reason, run=run) for step in steps[:MOST_GAP_ROWS]]
