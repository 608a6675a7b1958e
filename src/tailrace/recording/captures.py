"""Saves a job's captures in a recording's directory as they come, within a quota."""

import glob
import logging
import os
import shutil
import threading
from collections.abc import Callable, Container, Iterator, Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from tailrace import storage
from tailrace.client import Job, Result
from tailrace.client.captures.handle import Capture, await_steps, end_here
from tailrace.client.streams import merged, with_gaps
from tailrace.errors import CaptureLost, ClusterError

logger = logging.getLogger("tailrace")

FOLDER = "captures"
UNFINISHED = "unfinished"


class _QuotaError(Exception):
    """A capture does not fit in what is left of the quota."""


class _Saved(NamedTuple):
    job: int
    analysis: str
    step: int


class CaptureSaver:
    """A saved capture is never removed. So once the quota is used up, the later ones are left out."""

    def __init__(
        self, directory: Path, quota_bytes: int, on_progress: Callable[[], None] = lambda: None
    ) -> None:
        self.next_steps: dict[tuple[int, str], int] = {}
        """By job and analysis: the captures of events before this step are saved, or left out."""
        self._on_progress = on_progress
        self._folder, self._quota_bytes = directory / FOLDER, quota_bytes
        self._lock = threading.Lock()
        self._saved: dict[Path, _Saved] = {}
        self._used_bytes = storage.despite_disk_faults(self._sweep, f"{self._folder} is not ready")

    def _sweep(self) -> int:
        """Removes unfinished captures, and returns the size of the others."""
        for path in _entries(self._folder):
            for entry in _entries(path):
                if entry.name.endswith(".partial"):  # A recorder was killed or paused while it wrote this.
                    shutil.rmtree(entry.rename(entry.with_suffix(".swept.partial")))
        return sum(map(_size_bytes, _entries(self._folder)))

    def follow(self, job: Job) -> None:
        """Returns once the job's last capture is saved."""
        held = job.captures()
        for _ in merged({analysis: self._saving(job, analysis, held[analysis]) for analysis in held}):
            pass

    def save_unfinished(self, job: Job, growing: Mapping[str, Container[int]]) -> None:
        """Saves the steps that these captures have so far. `growing` has their events' steps, by analysis.

        Such a copy has a name of its own, and goes once a later one or the whole capture is on disk.
        """
        for analysis, held in job.captures().items():
            for capture in (capture for capture in held if capture.step in growing.get(analysis, ())):
                end_here(capture)
                if storage.exists(whole := self._path(capture, analysis, job)):
                    continue
                path = whole.with_suffix(f".{UNFINISHED}-{len(capture.steps)}.zarr")
                what = f"The unfinished capture of {analysis!r} at step {capture.step}"
                try:
                    self._require_room(capture.nbytes)
                    _write(capture, path)
                except (CaptureLost, _QuotaError) as error:
                    logger.warning("%s is not saved: %s", what, error)
                    continue
                logger.info("%s is saved in %s.", what, path)
                _remove_unfinished(whole, but=None if storage.exists(whole) else path)

    def _path(self, capture: Capture, analysis: str, job: Job) -> Path:
        return self._folder / storage.file_name(analysis) / f"step-{capture.step}-{job.run}.zarr"

    def mend(self, jobs: Mapping[int, Job]) -> None:
        """Saves each capture again that has gone from the directory, or else names it."""
        for path, saved in self._saved.copy().items():
            if storage.exists(path):
                continue
            logger.warning("The capture of %r at step %d has gone from %s.", saved.analysis, saved.step, path)
            if job := jobs.get(saved.job):
                for capture in job.captures()[saved.analysis]:
                    if capture.step == saved.step:
                        self._save(capture, saved.analysis, job)
            if not storage.exists(path):
                del self._saved[path]

    def _saving(self, job: Job, analysis: str, held: list[Capture]) -> Iterator[None]:
        for capture in _captures(job, analysis, held):
            if capture.step >= self.next_steps.get((job.id, analysis), 0):
                self._save(capture, analysis, job)
                self.next_steps[job.id, analysis] = capture.step + 1
                self._on_progress()
                yield

    def _save(self, capture: Capture, analysis: str, job: Job) -> None:
        """Raises ClusterError if the capture may yet be had, because the cluster or the job is only away."""
        path = self._path(capture, analysis, job)
        what, reserved_bytes = f"The capture of {analysis!r} at step {capture.step}", 0
        # The workers have the only copy, so no error of the disk is a reason to give it up.
        insist = partial(
            storage.despite_disk_faults, meanwhile=f"{what} is not yet saved", may_pass=lambda error: True
        )
        try:
            if not insist(lambda: _is_on_disk(path)):
                await_steps(capture)
                reserved_bytes = 0 if path in self._saved else self._reserve(capture.nbytes)
                insist(lambda: _write(capture, path))
                logger.info("%s is saved in %s.", what, path)
            _remove_unfinished(path)
            self._saved[path] = _Saved(job.id, analysis, capture.step)
        except (ClusterError, _QuotaError) as error:
            with self._lock:
                self._used_bytes -= reserved_bytes
            is_lost = isinstance(error, CaptureLost) and job.directory.placement.job(job.id)
            if isinstance(error, ClusterError) and not is_lost:
                raise
            logger.warning("%s is not saved: %s", what, error)

    def _reserve(self, size_bytes: int) -> int:
        with self._lock:
            self._require_room(size_bytes)
            self._used_bytes += size_bytes
        return size_bytes

    def _require_room(self, size_bytes: int) -> None:
        if (free_bytes := self._quota_bytes - self._used_bytes) < size_bytes:
            raise _QuotaError(
                f"it takes {size_bytes / 1e6:,.1f} MB, and --keep-captures leaves "
                f"{max(0, free_bytes) / 1e6:,.1f} MB"
            )


def _is_on_disk(path: Path) -> bool:
    """An earlier try may have failed only after it had moved the store into place."""
    if is_there := storage.exists(path):
        storage.sync(path.parent)
    return is_there


def _write(capture: Capture, path: Path) -> None:
    for leftover in path.parent.glob(f"{glob.escape(path.name)}.*.partial"):
        shutil.rmtree(leftover, ignore_errors=True)  # What failed tries have left would keep the disk full.
    if not _is_on_disk(path):
        capture.save(path)


def _remove_unfinished(whole: Path, but: Path | None = None) -> None:
    """One that cannot be removed only takes room."""
    with suppress(OSError):
        for path in list(whole.parent.glob(f"{glob.escape(whole.stem)}.{UNFINISHED}-*.zarr")):
            if path != but:
                shutil.rmtree(path.rename(path.with_suffix(".removed.partial")))


def _captures(job: Job, analysis: str, held: list[Capture]) -> Iterator[Capture]:
    """In order, and some twice. The cluster may hold a capture whose result it has dropped."""
    yield from held
    for item in with_gaps(job.results(analysis)):
        if not isinstance(item, Result):
            yield from job.captures()[analysis]
        elif item.value is not None:
            yield item.value


def _entries(folder: Path) -> Iterator[Path]:
    """The folders in a folder that may not exist."""
    if storage.exists(folder):
        yield from (Path(entry) for entry in list(os.scandir(folder)) if entry.is_dir())


def _size_bytes(folder: Path) -> int:
    return sum(Path(root, name).stat().st_size for root, _, names in os.walk(folder) for name in names)
