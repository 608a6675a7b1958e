"""Appends the results of a campaign's analyses to a recording."""

import errno
import logging
import os
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from itertools import chain, islice, product
from pathlib import Path
from typing import Any, TypeVar

from msgspec.structs import replace

from tailrace import storage
from tailrace.client import Job, Result
from tailrace.client.columns import fields_of
from tailrace.client.feed.sections import Section
from tailrace.client.job import Results
from tailrace.client.streams import with_gaps
from tailrace.errors import ClusterError, ResultsMissed
from tailrace.formats.recordings import FORMAT
from tailrace.formats.versioned import DamagedError
from tailrace.protocol.control.jobs import Steps
from tailrace.protocol.scopes import Closable
from tailrace.protocol.state import legs
from tailrace.protocol.state.legs import NO_LEG, Leg
from tailrace.protocol.state.snapshots import Named, Segment
from tailrace.protocol.wire.documents import Run
from tailrace.recording import declarations, manifest, schemas, stores
from tailrace.recording.manifest import LOCK, MISSED, Contents, RecordedRun
from tailrace.recording.store.archive import Archive
from tailrace.recording.store.steps import RecordedSteps

logger = logging.getLogger("tailrace")
T = TypeVar("T")

BATCH_ROWS = 4096
BATCH_BYTES = 16 << 20
CATCH_UP_TIMEOUT_S = 5.0
"""A job whose results take longer to come is left out of a batch, so that it holds up no earlier one."""
UNRECORDED = "its run or leg ended before this result was recorded"
REPLACED = "its job was replaced before this result was recorded"
NOT_BEGUN = "its job had not begun"
MOST_GAP_ROWS = 100_000
"""A longer gap comes from a wrong `first_step`, and only its beginning is marked."""


@dataclass
class Reading:
    """How far the recording of one analysis of one job has come. Another thread may watch it."""

    next_step: int = 0
    """The results before this step are on disk."""
    last_result: int | None = None
    """The step whose result it last wrote or found. That shows whether the store has lost rows since."""
    idle_polls: int | None = None
    """How often it was found waiting for the same result. None unless it is waiting for the cluster."""
    on_progress: Callable[[], None] = lambda: None

    def __post_init__(self) -> None:
        self._mutex = threading.Lock()

    def reach(self, step: int) -> None:
        self.next_step = step
        self.on_progress()

    def poll(self) -> None:
        with self._mutex:
            if self.idle_polls is not None:
                self.idle_polls += 1

    def set_waiting(self, is_waiting: bool) -> None:
        with self._mutex:
            self.idle_polls = 0 if is_waiting else None


class RowSource:
    """One analysis of one job, as its rows are described."""

    def __init__(self, job: Job, analysis: str, asked: Steps, reading: Reading, run: str) -> None:
        self.job, self.analysis, self.asked, self.reading, self.run = job, analysis, asked, reading, run
        self.labels, self.definition = job.labels(analysis), job.definition(analysis)
        self.schema = job.schema(analysis)

    def batches(self, start: int, timeout_s: float | None = None) -> Iterator[list[Result]]:
        results = self.job.results(self.analysis, start=start, timeout=timeout_s)
        results.is_strict = False
        return _batches(results, self.run)


class Recorder(Closable):
    """The only writer of a directory. If it is killed, another goes on where it stopped.

    It does the same itself after the disk was full or failed: it starts again from what is committed.
    Threads may share it, and write in turn.
    """

    def __init__(self, directory: str | os.PathLike[str]) -> None:
        self.directory = Path(directory).expanduser()
        self._lock: storage.WriterLock | None = None
        self._mutex, self._is_closed = threading.Lock(), False
        self._archives: dict[str, Archive] | None = None
        """By analysis. None until the stores are opened, and again after a write has failed."""
        self._followed: set[tuple[str, str]] = set()
        """The analyses and runs that it has begun to record, whether or not a result has come."""
        self._declared_in = NO_LEG
        """The run whose arrays it has last written down."""
        self.manifest = Contents(FORMAT)
        self._has_written = False
        try:
            self.note(format=FORMAT)
            self._has_written = True
        except BaseException:
            self.close()
            raise

    def note(self, **changes: Any) -> None:
        """Changes fields of the manifest."""
        self._persist(lambda lock: self._write_manifest(lock, replace(self.manifest, **changes)))

    def note_runs(self, segments: Sequence[Segment]) -> None:
        """Enters a campaign's runs, and hides the rows that they supersede."""

        def write(lock: storage.WriterLock) -> None:
            self._write_runs(lock, manifest.with_segments(self.manifest.runs, segments))

        self._persist(write)

    def _write_runs(
        self, lock: storage.WriterLock, runs: Sequence[RecordedRun], coming: Sequence[Result] = ()
    ) -> None:
        """Judges which of the runs are idle, by the results on disk and those that are about to be added."""
        known = RecordedSteps()
        for archive in (self._archives or self._open_archives(lock)).values():
            for run, end in archive.steps.result_ends.items():
                known.note_status(run, end - 1, "ok")
        for result in coming:
            known.note_status(result.run, result.step, result.status)
        if (runs := manifest.with_idle_runs(runs, known.result_ends)) != self.manifest.runs:
            self._write_manifest(lock, replace(self.manifest, runs=runs))
        self._open_archives(lock)

    def _may_have_idle_runs(self, archive: Archive) -> bool:
        runs = self.manifest.runs
        return legs.whole_run(runs[-1].id) not in archive.steps.result_ends or any(r.is_idle for r in runs)

    def knows(self, segments: Sequence[Segment]) -> bool:
        runs = self.manifest.runs
        return manifest.with_segments(runs, segments) == runs

    def has_runs(self, runs: Iterable[Leg]) -> bool:
        return {run.id for run in self.manifest.runs}.issuperset(map(str, runs))

    def row_ends(self) -> list[tuple[str, str, int]]:
        """Each run and analysis that has rows, with the step after the last. The least step comes first."""

        def read(lock: storage.WriterLock) -> list[tuple[str, str, int]]:
            return [
                (run.id, analysis, last + 1)
                for (analysis, archive), run in product(self._open_archives(lock).items(), self.manifest.runs)
                if (last := archive.steps.last(run.id)) is not None
            ]

        return sorted(self._persist(read), key=lambda end: end[2])

    def missed_rows(self) -> set[tuple[str, str, int]]:
        """The run, analysis and step of each row that stands in for a result."""

        def read(lock: storage.WriterLock) -> set[tuple[str, str, int]]:
            archives = self._open_archives(lock).items()
            return {
                (run, name, step) for name, archive in archives for run, step in archive.steps.missed_rows
            }

        return self._persist(read)

    def definitions(self) -> dict[str, Named]:
        """By analysis: the definition of its latest rows. Earlier releases have left no marks with it."""

        def read(lock: storage.WriterLock) -> dict[str, Named]:
            known, archives = self.manifest.definitions, self._open_archives(lock)
            return {name: known.get(name) or Named(archives[name].last_definition()) for name in archives}

        return self._persist(read)

    def note_definitions(self, job: Job) -> None:
        """Keeps the marks by which a later batch job knows the definitions of this job's rows again."""
        analyses = job.spec.by_name()
        named = {name: Named(analyses[name].definition, marks) for name, marks in job.spec.marks.items()}

        def write(lock: storage.WriterLock) -> None:
            self._write_manifest(lock, replace(self.manifest, definitions=self.manifest.definitions | named))

        if not named.items() <= self.manifest.definitions.items():
            self._persist(write)

    def note_arrays(self, run: Run) -> None:
        """Keeps what the ranks have declared, if this is the latest run."""

        def is_due() -> bool:
            return run.id != self._declared_in and [str(run.id)] == [n.id for n in self.manifest.runs[-1:]]

        def write(lock: storage.WriterLock) -> None:
            if is_due():
                declarations.write(lock, run)
                self._declared_in = run.id

        if is_due():
            self._persist(write)

    def record(
        self, job: Job, analysis: str, asked: Steps, reading: Reading, gap: Section | None = None
    ) -> None:
        """Adds what is not yet recorded of the analysis, and returns once its results end.

        The job's run must be noted. If a later job is recorded first, the steps between are marked as
        missed, as far as that job asks for them. This fills those rows in, and adds the others.
        Given the `gap` of a leg that had no program, it adds that leg's steps as skipped instead.
        """
        source = RowSource(job, analysis, asked, reading, run := str((gap or job).run))

        def add(lock: storage.WriterLock, batch: list[Result]) -> None:
            self._add(lock, archive := self._archive(lock, analysis), source, batch)
            archive.commit()

        def begin(lock: storage.WriterLock) -> int:
            """Returns the first of the analysis' steps in this run whose result is not on disk."""
            add(lock, [])
            recorded = self._archive(lock, analysis).steps
            last = recorded.last(run)
            reading.last_result = last if last is not None and recorded.has_result(run, last) else None
            if last is None:
                return 0
            first = next(noted.first_step for noted in self.manifest.runs if noted.id == run)
            lacking = (step for step in asked.between(first, last + 1) if not recorded.has_result(run, step))
            return next(lacking, last + 1)

        def go_on(lock: storage.WriterLock, batch: list[Result]) -> bool:
            """Adds the batch, unless earlier rows have gone."""
            if self._has_lost_rows(lock, analysis, run, reading):
                return False
            add(lock, batch)
            _note_written(self._open_archives(lock)[analysis], source, batch)
            return True

        def follow() -> bool:
            """Returns whether it has come to the end of the results."""
            reading.reach(self._persist(begin))
            reading.set_waiting(True)
            for batch in source.batches(reading.next_step):
                reading.set_waiting(False)
                if not self._persist(partial(go_on, batch=batch)):
                    return False
                if batch:
                    reading.reach(batch[-1].step + 1)
                reading.set_waiting(True)
            return True

        if gap:
            steps = asked.between(max(gap.first, self._persist(begin)), gap.end)[:MOST_GAP_ROWS]
            rows = [Result(step, None, "skipped", reason=gap.why_skipped, run=run) for step in steps]
            self._persist(partial(go_on, batch=rows))
            return
        while not follow():
            pass

    def catch_up(self, sources: Iterable[RowSource]) -> list[RowSource]:
        """Records one analysis of several finished jobs with one commit. Returns those that it has taken.

        It stops before the first whose results do not fit in the batch, or that has rows already.
        """
        fetched: list[tuple[RowSource, list[Result]]] = []
        size_bytes = 0
        with suppress(ClusterError, TimeoutError):  # Whoever records that job by itself deals with this.
            for source in sources:
                known = (self._archives or {}).get(source.analysis)
                if size_bytes >= BATCH_BYTES or not known or known.steps.last(source.run) is not None:
                    break
                batches = list(islice(source.batches(0, CATCH_UP_TIMEOUT_S), 2))
                if len(batches) > 1:
                    break
                fetched.append((source, batch := batches[0] if batches else []))
                size_bytes += sum(map(_size_bytes, batch))

        def write(lock: storage.WriterLock) -> None:
            archive = self._archive(lock, fetched[0][0].analysis)
            for source, batch in fetched:
                self._add(lock, archive, source, batch)
            archive.commit()
            for source, batch in fetched:
                _note_written(archive, source, batch)

        if fetched:
            self._persist(write)
        for source, batch in fetched:
            source.reading.reach(batch[-1].step + 1 if batch else 0)
        return [source for source, _ in fetched]

    def _add(
        self, lock: storage.WriterLock, archive: Archive, source: RowSource, batch: list[Result]
    ) -> None:
        """Appends the batch after the rows for any gap before it. The caller commits them."""
        analysis, run = source.analysis, source.run
        self._followed.add((analysis, run))
        if batch and self._may_have_idle_runs(archive):
            self._write_runs(lock, self.manifest.runs, batch)
        if batch or archive.is_open_for(run):
            archive.note_schema(source.schema)
        if archive.is_open_for(run):
            last = archive.steps.last(run)
            new = [result for result in batch if last is None or result.step > last]
            if rows := self._gap(archive, analysis, run, source.asked, new[0].step if new else None) + new:
                archive.append(rows, source.labels, source.definition)
        archive.add_late(batch, source.labels, source.definition)

    def has_lost_rows(self, analysis: str, run: str, reading: Reading) -> bool:
        """Whether recorded rows have gone, as when an older copy has taken the directory's place.

        It waits for its turn only if something is amiss, since on a slow disk each append takes seconds.
        """
        if self.is_intact(analysis, [(run, reading)]):
            return False
        return self._persist(lambda lock: self._has_lost_rows(lock, analysis, run, reading))

    def is_intact(self, analysis: str, readings: Iterable[tuple[str, Reading]]) -> bool:
        """Whether the directory has this recorder's lock, manifest and last rows. It only reads."""
        lock, archive = self._lock, (self._archives or {}).get(analysis)
        rows = [(run, reading.last_result) for run, reading in readings if reading.last_result is not None]
        with suppress(OSError, ValueError):
            if lock and lock.is_held() and manifest.read(self.directory) == self.manifest:
                return not rows or (archive is not None and archive.has_committed(rows))
        return False

    def _has_lost_rows(self, lock: storage.WriterLock, analysis: str, run: str, reading: Reading) -> bool:
        step = reading.last_result
        if has_lost := step is not None and not self._archive(lock, analysis).steps.has_result(run, step):
            logger.warning("%s has lost rows of %r, which are read again.", self.directory, analysis)
            self._declared_in = NO_LEG
        return has_lost

    def close(self) -> None:
        self._is_closed = True
        self._let_go()

    def _let_go(self) -> None:
        if self._lock:
            self._lock.release()
        self._lock = self._archives = None

    def _persist(self, write: Callable[[storage.WriterLock], T]) -> T:
        def attempt() -> T:
            if self._is_closed:
                raise ValueError("the recorder is closed")
            lock = self._lock if self._lock and self._lock.is_held() else self._take_directory()
            try:
                self._mend_manifest(lock)
                return write(lock)
            except Exception as error:
                self._archives = None
                if self._is_closed or lock.is_held() or not isinstance(error, OSError | ValueError):
                    raise
                raise OSError(errno.ESTALE, "its lock has lapsed") from None

        def may_pass(error: OSError) -> bool:
            """A right that it once had can come back, as when a ticket is renewed."""
            return storage.is_passing_fault(error) or (
                self._has_written and isinstance(error, PermissionError)
            )

        with self._mutex:
            meanwhile = f"The recording in {self.directory} is held up"
            return storage.despite_disk_faults(attempt, meanwhile, may_pass=may_pass)

    def _take_directory(self) -> storage.WriterLock:
        directory, path = self.directory, self.directory / manifest.FILE_NAME
        self._let_go()
        storage.make_folders(directory)
        try:
            lock = self._lock = storage.WriterLock(directory / LOCK, wait=False)
        except storage.LockedError:
            raise OSError(f"another recorder is writing to {directory}: stop it, or use another") from None
        try:
            if storage.exists(path):
                self.manifest = manifest.read(directory)
                return lock
            if stores.by_analysis(directory) and storage.exists(directory / manifest.STATES):
                raise DamagedError(f"{path} is missing")
            if foreign := stores.paths(directory):
                raise ValueError(
                    f"{directory} has {foreign[0].name}, but is no recording: use another directory"
                )
            if self.manifest.job:
                logger.warning("%s was moved or removed, so a new recording begins there.", directory)
            manifest.write(lock, self.manifest)
            storage.sync(directory.parent)
        except DamagedError:
            logger.warning(
                "%s is damaged or missing, and is made again from the saved states' list of runs.", path
            )
        except BaseException:
            self._let_go()  # The next try must not write a manifest in place of one that it has not read.
            raise
        return lock

    def _mend_manifest(self, lock: storage.WriterLock) -> None:
        """A purge may have taken the file, or a restore may have brought an older one."""
        with suppress(FileNotFoundError, DamagedError):
            if not self._has_written or manifest.read(self.directory) == self.manifest:
                return
        manifest.write(lock, self.manifest)

    def _write_manifest(self, lock: storage.WriterLock, contents: Contents) -> None:
        manifest.write(lock, contents)
        self.manifest = contents

    def _open_archives(self, lock: storage.WriterLock) -> dict[str, Archive]:
        if (archives := self._archives) is None:
            archives = {}
            for analysis, path in stores.by_analysis(self.directory).items():
                try:
                    archives[analysis] = Archive(lock, path)
                    schemas.read(path)
                except DamagedError as error:
                    logger.warning("%s", error)
                    if analysis in archives:
                        stores.set_aside(path.with_suffix(schemas.ENDING))
        for archive in archives.values():
            archive.supersede(self.manifest.runs)
        self._archives = archives
        return archives

    def _archive(self, lock: storage.WriterLock, analysis: str) -> Archive:
        if (known := (self._archives or {}).get(analysis)) and not known.is_current():
            self._archives = None
        if analysis not in (archives := self._open_archives(lock)):
            path = stores.new_path(self.directory, analysis)
            if path in stores.paths(self.directory):
                for damaged in filter(storage.exists, (path.with_suffix(schemas.ENDING), path)):
                    stores.set_aside(damaged)
            archives[analysis] = Archive.create(lock, path, analysis)
            archives[analysis].supersede(self.manifest.runs)
        return archives[analysis]

    def _gap(
        self, archive: Archive, analysis: str, run: str, asked: Steps, next_step: int | None
    ) -> list[Result]:
        """A row for each step that lacks one, in the runs that this one follows and then up to its next."""
        runs, rows = self.manifest.runs, list[Result]()
        first_steps = {run.id: run.first_step for run in runs}
        if (last := archive.steps.last(run)) is None:
            _, *stops = manifest.surviving(runs[: list(first_steps).index(run) + 1]).items()
            last_steps = [archive.steps.last(earlier) for earlier, _ in stops]
            # It goes back to the last run with a row, or else to the first in which the analysis has run.
            followed = [
                n + 1 for n, (earlier, _) in enumerate(stops) if (analysis, earlier) in self._followed
            ]
            with_rows = (n + 1 for n, step in enumerate(last_steps) if step is not None)
            count = next(with_rows, max(followed, default=0))
            for (earlier, stop), recorded in zip(stops[:count][::-1], last_steps[:count][::-1], strict=True):
                start = first_steps[earlier] if recorded is None else recorded + 1
                rows += _missed(asked.between(start, stop)[: MOST_GAP_ROWS - len(rows)], UNRECORDED, earlier)
        if next_step is None:
            return rows
        start, reason = (first_steps[run], NOT_BEGUN) if last is None else (last + 1, REPLACED)
        return rows + _missed(asked.between(start, next_step), reason, run)


def _batches(results: Results, run: str) -> Iterator[list[Result]]:
    """Waits for one result, and adds those that are published already. So a slow disk gets larger writes."""
    for first in with_gaps(results):
        batch: list[Result] = []
        size_bytes = 0
        for item in chain([first], _so_far(results)):
            if isinstance(item, ResultsMissed):
                batch += _missed(item.steps, "no longer retained", run)
            else:
                batch.append(item)
                size_bytes += _size_bytes(item)
            if len(batch) >= BATCH_ROWS or size_bytes >= BATCH_BYTES:
                break
        yield batch


def _size_bytes(result: Result) -> int:
    with suppress(Exception):  # The archive says what is wrong with such a value.
        return sum(getattr(field.value, "nbytes", 0) for field in fields_of(result.value, {}))
    return 0


def _note_written(archive: Archive, source: RowSource, batch: list[Result]) -> None:
    written = (result.step for result in batch if archive.steps.has_result(source.run, result.step))
    source.reading.last_result = max(written, default=source.reading.last_result)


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
