"""Submits the jobs, and records all that comes back."""

import threading
import time
from collections.abc import Callable, Iterable
from contextlib import contextmanager
from operator import attrgetter
from pathlib import Path

import numpy as np

import tailrace
from tests.promises.mixed import models, recipes
from tests.promises.mixed.judge import LATECOMERS
from tests.promises.mixed.record import Got, Reading, Record, Run
from tests.system import PATIENCE_S


def _got(run: str, step: int, status: str, reason: str, value) -> Got:
    numbers = np.ravel(value).astype("f8").tolist() if status == "ok" else None
    return Got(str(run).partition("+")[0], int(step), str(status), str(reason), numbers, time.time())


class Analyst:
    def __init__(self, client: tailrace.Client, record: Record) -> None:
        self._client, self._record = client, record
        self._latecomers: list[threading.Thread] = []

    def follow(self, name: str, priority: int) -> None:
        """Reads a recipe's results, through all runs."""
        job = self._client.job(name)
        for analysis in job.analyses:
            reduce = attrgetter("fired") if analysis == "corner" else np.asarray
            self._read(Reading(name, analysis, priority), job.results(analysis), reduce)

    @contextmanager
    def passing_dict(self, priority: int):
        """While it lasts, a dict reads all elements of the field, and the particles."""
        job = self._client.submit(recipes.visitor(self._client.arrays(timeout=PATIENCE_S)), priority=priority)
        for analysis in job.analyses:
            self._read(Reading("dict", analysis, priority, is_cancelled=True), job.results(analysis))
        yield
        job.cancel()

    def visit(self, stream_priority: int) -> None:
        """Adds a dict and a stream with two readers to the present run."""
        arrays = self._client.arrays(timeout=PATIENCE_S)
        job = self._client.submit(recipes.visitor(arrays))
        for analysis in job.analyses:
            self._read(Reading("dict", analysis, 0), job.results(analysis))
        name, streamed = f"stream-{len(self._record.runs)}", {"phi": arrays["phi"]}
        for number, shard in enumerate(models.SHARDS):
            stream = self._client.stream(streamed, name, shard=(number, 2), priority=stream_priority)
            reading = Reading("stream", shard, stream_priority)
            self._read(reading, stream, lambda value: models.digest(value["phi"]))

    def _read(self, reading: Reading, results: Iterable, reduce: Callable = np.asarray) -> None:
        def read() -> None:
            try:
                for result in results:
                    value = reduce(result.value) if result.status == "ok" else None
                    reading.results.append(_got(result.run, result.step, result.status, result.reason, value))
            except Exception as error:
                self._record.troubles.append(f"the reader of {reading.source} {reading.analysis}: {error!r}")

        self._record.readings.append(reading)
        thread = threading.Thread(target=read, daemon=True)
        thread.start()
        if reading.source in LATECOMERS:
            self._latecomers.append(thread)

    def has_reached(self, run: Run, step: int, statuses: Iterable[str] = ()) -> bool:
        """Whether each recipe's analyses have got as far as `step`, with one of any `statuses`."""
        return all(
            any(
                got.run in run.ids
                and got.step > step - models.STRIDES.get(reading.analysis, 1)
                and (not statuses or got.status in statuses)
                for got in reading.results[-100:]
            )
            for reading in self._record.readings
            if reading.source not in LATECOMERS
        )

    def have_visits_ended(self) -> bool:
        return not any(thread.is_alive() for thread in self._latecomers)


def recorded(directory: Path) -> list[Reading]:
    """The rows that `submit --keep` has written."""
    readings = []
    for analysis, table in tailrace.open_results(directory, superseded=True).items():
        columns = [table[name].values for name in ("run", "step", "status", "reason", "value")]
        readings.append(Reading("recording", analysis, 0, [_got(*row) for row in zip(*columns, strict=True)]))
    return readings
