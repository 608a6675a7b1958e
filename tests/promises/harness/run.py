"""A recorded run: a simulation that goes on until told to stop, and an analyst, in processes of their own."""

import signal
import time
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import ExitStack, contextmanager
from itertools import pairwise
from pathlib import Path

import psutil
from msgspec.structs import replace

from tests.checker import logs, report
from tests.checker.field import Field
from tests.checker.judge import USED, judge
from tests.checker.models import models_of
from tests.checker.records import Excuses, Got, Reading, Record
from tests.promises.harness.processes import Python, send
from tests.system import eventually

FIELD = Field(size=12, chunk_bytes=32 << 10)
PERIOD_S = 0.05
STATEFUL = ("total", "carried", "modes", "pod", "slow")
NO_MEMORY = "overload: the workers' memory is taken up by other steps"
TOLERANT = Excuses(queueing=True)
"""A test shares its cores with a whole cluster, so a put's measured wait for one does not count."""


def assert_kept(record: Record, models, **excuses) -> None:
    violations = judge(record, models, replace(TOLERANT, **excuses))
    assert not violations, "\n".join([*report.verdicts(violations), *report.figures(record)])


def is_whole(status, workers: int) -> bool:
    """Whether this many workers serve, and nothing is being repaired."""
    states = ("healthy", "overloaded") if workers > 1 else ("degraded",)
    return status.state in states and sum(worker.state == "serving" for worker in status.workers) == workers


def _with_missed_as_lost(reading: Reading, record: Record) -> Reading:
    """A live reader may miss what lost coordinators could have published. Its later values must still be
    right.

    The steps that it missed must lead up to one that is `lost`, which says that the state starts again.
    """
    skipped = {put.step for put in record.ranks[0].puts if put.final == "skipped"}
    results = [*reading.results, *(Got(step, None, "missed") for step in reading.missed)]
    results.sort(key=lambda got: got.step)
    statuses = [got.status for got in results if got.step not in skipped]
    if reading.analysis in STATEFUL:
        following = {after for before, after in pairwise(statuses) if before == "missed"}
        assert following.isdisjoint(USED), f"{reading.analysis} started again unannounced"
    for got in results:
        if got.status == "missed":
            got.status = "skipped" if got.step in skipped else "lost"
    return replace(reading, results=results, missed=[])


class Run(ExitStack):
    def __init__(self, address: str, out: Path, on: Callable[[str], Sequence[str]] = lambda host: ()) -> None:
        super().__init__()
        self.address, self.out, self._on = address, out, on
        self.simulation: list[Python] = []

    def _start(self, role: str, *options) -> Python:
        line = ("-m", "tests.checker", role, self.address, "--out", self.out, *options)
        return self.enter_context(Python(*line, prefix=self._on(role)))

    def start_analyst(self, *options) -> None:
        self.analyst = self._start("analyst", "--job", self.out.name, "--status-period", 0.2, *options)

    def start_ranks(
        self, *options, field: Field = FIELD, period_s: float = PERIOD_S, processes: int = 2
    ) -> None:
        """In several processes, so that they drift apart and one can die alone."""
        shape = ["--size", field.size, "--chunk-bytes", field.chunk_bytes, "--seed", field.seed]
        shape += ["--heavy", field.heavy, *["--extras"] * field.extras]
        for first, stop in pairwise(field.size * edge // processes for edge in range(processes + 1)):
            part = ("--first", first, "--count", stop - first)
            self.simulation.append(self._start("ranks", *shape, *part, "--period", period_s, *options))

    def start(self, workers: int, *options, **workload) -> None:
        self.start_analyst()
        self.start_ranks(*options, **workload)
        self.repaired(workers)

    def steps_put(self) -> int:
        entries = (entry for path in self.out.glob("ranks-*") for entry in logs.entries(path))
        return max(
            (put.step + 1 for entry in entries if isinstance(entry, logs.Puts) for _, put in entry.puts[:1]),
            default=0,
        )

    def flows(self) -> None:
        """Waits until every analysis has computed three steps that no rank has put yet."""
        first = self.steps_put() + 1

        def computed() -> bool:
            assert all(process.pids for process in (self.analyst, *self.simulation)), "a user's process ended"
            readings = [logs.load_reading(path).results for path in self.out.glob("live-*")]
            counts = [
                sum(got.status == "ok" and got.step >= first for got in results) for results in readings
            ]
            return min(counts, default=0) >= 3

        eventually(computed, f"results from step {first} on", self._is_outranked)

    def _is_outranked(self) -> bool:
        """Whether the job is skipping steps for memory while one of a higher priority runs.

        The higher job may leave it none. If that one stops getting results, its own reader raises.
        """
        latest = [got for path in self.out.glob("live-*") for got in logs.load_reading(path).results[-1:]]
        if not latest or any(got.reason != NO_MEMORY for got in latest):
            return False
        jobs = [job for poll in deque(logs.entries(self.out / "status.jsonl"), 1) for job in poll.status.jobs]
        return any(job.state == "running" and job.priority > 0 for job in jobs)

    def shows(self, condition: Callable, what: str):
        """Waits for a status, asked for after this call, that meets `condition`."""
        since, path = time.time(), self.out / "status.jsonl"

        def latest():
            polls = logs.entries(path) if path.exists() else ()
            return next((p.status for p in polls if p.asked_at > since and condition(p.status)), None)

        return eventually(latest, f"the status to show {what}")

    def serving(self, workers: int) -> None:
        self.shows(lambda status: is_whole(status, workers), f"a whole cluster of {workers}")

    def repaired(self, workers: int) -> None:
        self.serving(workers)
        self.flows()

    @contextmanager
    def asleep(self, number: int):
        """Pauses one of the simulation's processes between two puts, whose times thus stay meaningful."""
        process = psutil.Process(self.simulation[number].process.pid)
        process.send_signal(signal.SIGUSR1)
        eventually(lambda: process.status() == psutil.STATUS_STOPPED, "the ranks to pause")
        try:
            yield
        finally:
            process.resume()

    def stop_ranks(self) -> None:
        running = [process for process in self.simulation if process.pids]
        send(signal.SIGTERM, (process.pids[0] for process in running))
        assert not any(process.wait() for process in running), "a rank raised"

    def stop(self) -> None:
        self.stop_ranks()
        assert self.analyst.wait() == 0, "the analyst raised"

    def finish(self, **excuses) -> Record:
        """Ends the run, and holds it to the promises."""
        self.stop()
        return self.judge(**excuses)

    def judge(self, **excuses) -> Record:
        field, record = logs.load([self.out])
        assert_kept(record, models_of(field, record.visits), **excuses)
        endings = [] if excuses.get("undelivered") else [log.closed for log in record.ranks if log.closed]
        assert all(closed.took_s < closed.timeout_s for closed in endings), f"close timed out: {endings}"
        if excuses.get("lost"):
            live = [_with_missed_as_lost(reading, record) for reading in report.live(record).values()]
            assert_kept(Record(record.ranks, live), models_of(field), **excuses)
        else:
            for reading in record.readings:
                assert not reading.missed, f"results of {reading.analysis} are gone: {reading.missed}"
        return record
