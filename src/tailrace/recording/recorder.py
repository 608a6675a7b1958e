"""Follows a job's analyses, and appends their results to a recording."""

import fcntl
import logging
import os
from collections.abc import Iterator, Mapping
from itertools import chain
from pathlib import Path
from typing import Any, Self, cast

from msgspec.structs import replace

from tailrace.client import Job, Result
from tailrace.client.columns import fields_of
from tailrace.client.job import Results
from tailrace.client.streams import merged, with_gaps
from tailrace.errors import ResultsMissed
from tailrace.protocol.jobs import ResultStatus, Steps
from tailrace.protocol.labels import Labels
from tailrace.recording import manifest
from tailrace.recording.archive import Archive
from tailrace.recording.manifest import Contents, RecordedRun

logger = logging.getLogger("tailrace")

BATCH_ROWS = 4096
BATCH_BYTES = 16 << 20
MISSED = cast(ResultStatus, "missed")
"""The status of a step whose result the cluster had dropped before the recorder came for it."""
UNRECORDED = "the run before the restart ended before this result was recorded"
MOST_GAP_ROWS = 100_000
"""A longer gap comes from a wrong `first_step`, and only its beginning is marked."""


class Recorder:
    """The only writer of a directory. If it is killed, another goes on where it stopped."""

    def __init__(self, directory: str | os.PathLike[str]) -> None:
        self._directory = Path(directory).expanduser()
        self._directory.mkdir(parents=True, exist_ok=True)
        self._lock = (self._directory / "recording.lock").open("a")
        try:
            fcntl.flock(self._lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            self.manifest = self._open_manifest()
        except BlockingIOError:
            self.close()
            raise OSError(f"another recorder is writing to {directory}: stop it, or use another") from None
        except BaseException:
            self.close()
            raise

    def note(self, **changes: Any) -> None:
        """Changes fields of the manifest."""
        self.manifest = replace(self.manifest, **changes)
        manifest.write(self._directory, self.manifest)

    def record(
        self, job: Job, first_step: int = 0, follows: str = "", asked: Mapping[str, Steps] = {}
    ) -> None:
        """Appends what is not yet recorded of the job's run, and returns once the job's results end.

        `first_step` is the number of the run's first put. Earlier runs are superseded from that step on.
        `follows` is the run that it restarted from, by default the latest that is recorded.
        `asked` has the steps of each analysis that does not ask for all.
        """
        if all(run.id != job.run for run in self.manifest.runs):
            self.note(runs=[*self.manifest.runs, RecordedRun(job.run, first_step, follows)])
        if self.manifest.runs[-1].id != job.run:
            return
        paths = {name: manifest.store_path(self._directory, name) for name in job.analyses}
        archives = {name: Archive(path) for name, path in (manifest.stores(self._directory) | paths).items()}
        for archive in archives.values():
            archive.supersede(self.manifest.runs)
        labels = {name: job.labels(name) for name in job.analyses}
        for name in job.analyses:
            self._fill_gap(archives[name], asked.get(name, Steps()), labels[name])
        streams = {
            name: _batches(job.results(name, start=archives[name].next_step(job.run)), job.run)
            for name in job.analyses
        }
        for name, batch in merged(streams):
            archives[name].append(batch, labels[name])

    def close(self) -> None:
        self._lock.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _fill_gap(self, archive: Archive, asked: Steps, labels: Mapping[str, Labels]) -> None:
        """Marks the steps before the latest run's first that the run before it left unrecorded."""
        runs, last = self.manifest.runs, archive.last_surviving_step()
        earlier = list(manifest.surviving(runs))[1:]
        if last is None or not earlier:
            return
        gap = asked.between(last + 1, runs[-1].first_step)[:MOST_GAP_ROWS]
        if gap:
            logger.warning("steps %d to %d are recorded as missed: %s", gap[0], gap[-1], UNRECORDED)
            archive.append([Result(step, None, MISSED, None, UNRECORDED, earlier[0]) for step in gap], labels)

    def _open_manifest(self) -> Contents:
        if not (self._directory / manifest.FILE_NAME).exists():
            if foreign := [path.name for path in manifest.stores(self._directory).values()]:
                raise ValueError(
                    f"{self._directory} has {foreign[0]}, but is no recording: use another directory"
                )
            manifest.write(self._directory, Contents(manifest.FORMAT))
        return manifest.read(self._directory)


def _batches(results: Results, run: str) -> Iterator[list[Result]]:
    """Waits for one result, and adds those that are published already. So a slow disk gets larger writes."""
    for first in with_gaps(results):
        batch: list[Result] = []
        size_bytes = 0
        for each in chain([first], with_gaps(results.so_far())):
            if isinstance(each, ResultsMissed):
                logger.warning("steps %d to %d are recorded as missed", each.steps[0], each.steps[-1])
                batch += [
                    Result(step, None, MISSED, reason="no longer retained", run=run) for step in each.steps
                ]
            else:
                batch.append(each)
                size_bytes += sum(getattr(field.value, "nbytes", 0) for field in fields_of(each.value, {}))
            if len(batch) >= BATCH_ROWS or size_bytes >= BATCH_BYTES:
                break
        yield batch
