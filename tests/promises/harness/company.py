"""A recorded run in this process, whose steps and jobs a test sets going one by one."""

import threading
import time
from contextlib import ExitStack
from pathlib import Path

import tailrace
from tailrace.protocol.control.status import Status
from tests.checker import logs
from tests.checker.analyst import analyses_of, plain, total
from tests.checker.field import Field
from tests.checker.models import models_of
from tests.checker.ranks import Ranks
from tests.checker.records import Reading, Record
from tests.promises.harness.run import assert_kept
from tests.system import PATIENCE_S, eventually

SMALL = Field(size=4, heavy=1)


def dawdling(array, seconds: float):
    """The same values, after a sleep for each piece."""

    def dawdle(block):
        time.sleep(seconds if block.size else 0)
        return block

    return array.map_blocks(dawdle, dtype=array.dtype)


def gated(array, gate: Path):
    """The same values, but each piece hangs for as long as the file `gate` exists."""

    def wait(block):
        while block.size and gate.exists():  # Dask tries the function on an empty block.
            time.sleep(0.02)
        return block

    return array.map_blocks(wait, dtype=array.dtype)


class Company(ExitStack):
    """Each job has one analysis, which a thread reads into `readings`."""

    def __init__(self, address: str, out: Path, field: Field = SMALL, ranks_address: str = "") -> None:
        super().__init__()
        self.out, self.field, self.position = out, field, 0
        self.ranks = Ranks(ranks_address or address, field, range(field.size), out)
        for bridge in self.ranks.bridges.values():
            self.callback(bridge.close, 0)
        self._readers: list[threading.Thread] = []
        self._is_over = False
        self.callback(lambda: [reader.join(PATIENCE_S) for reader in self._readers])
        self.client = self.enter_context(tailrace.Client(address))
        self.callback(setattr, self, "_is_over", True)
        self.phi = self.client.array("phi", timeout=PATIENCE_S)
        self.jobs: dict[str, tailrace.Job] = {}
        self.readings: dict[str, Reading] = {}
        self._total = models_of(field)["total"]
        self._models = {}

    def submit(self, label: str, analysis, **options) -> None:
        job = self.jobs[label] = self.client.submit({label: analysis}, **{"name": label} | options)
        reading = self.readings[label] = Reading(label, ended=False, priority=options.get("priority", 0))

        def read() -> None:
            try:
                reading.results.extend(plain("", result) for result in job.results(label))
                reading.ended = True
            except Exception:
                if not self._is_over:  # Closing the client interrupts those that are still reading.
                    raise

        self._readers.append(reader := threading.Thread(target=read, daemon=True))
        reader.start()

    def submit_total(self, label: str, values=None, **options) -> None:
        """Submits the running sum, whose every value is checked. `values` must equal those of `phi`."""
        self._models[label] = self._total
        self.submit(label, total(self.phi if values is None else values), **options)

    def submit_rate(self, label: str, values=None, gate: Path | None = None, **options) -> None:
        """The same for the derivative, which has a lag. It hangs at the `gate` after that lag."""
        self._models[label] = models_of(self.field)["rate"]
        rate = analyses_of(self.phi if values is None else values)["rate"]
        self.submit(label, gated(rate, gate) if gate else rate, **options)

    def cancel(self, label: str) -> int | None:
        reading = self.readings[label]
        reading.last_step = self.jobs[label].cancel()
        self.stopped(label)
        return reading.last_step

    def stopped(self, label: str) -> None:
        """Waits for the last result of a job that ends before its run."""
        reading = self.readings[label]
        eventually(lambda: reading.ended, f"the results of {label} to end")
        reading.stop = max((got.step + 1 for got in reading.results), default=0)

    def put(self) -> list:
        self.position += 1
        return self.ranks.put(self.position - 1, range(self.field.size))

    def play(self, steps: int, period_s: float) -> None:
        """Puts at a fixed pace, whatever the cluster does."""
        began = time.time()
        for count in range(steps):
            self.put()
            self.ranks.idle(began + (count + 1) * period_s)

    def step(self, *labels: str) -> list:
        """Puts once the step is admitted, and waits for these jobs' results, so that speed plays no part."""
        assert self.ranks.wait_for_analysis(time.time() + PATIENCE_S), self.client.status()
        receipts = self.put()
        deadline = time.monotonic() + PATIENCE_S
        for results in (self.readings[label].results for label in labels):
            while not (results and results[-1].step >= receipts[0].step):
                assert time.monotonic() < deadline, f"no result for {receipts[0]}: {self.client.status()}"
                time.sleep(0.002)
        return receipts

    def status(self) -> Status:
        """Waits for a status that covers the latest put, since a rank tells of a skip only afterwards."""

        def current() -> Status | None:
            status = self.client.status()
            return status if status.run.step >= self.position else None

        return eventually(current, f"the status to reach step {self.position}")

    def statuses(self, label: str) -> list[str]:
        return [got.status for got in self.readings[label].results]

    def finish(self, **excuses) -> None:
        """Ends the run, and holds it to the promises."""
        self.ranks.close(PATIENCE_S)
        self.judge(**excuses)

    def judge(self, **excuses) -> None:
        readings = list(self.readings.values())
        eventually(lambda: all(reading.ended for reading in readings), "the results to end")
        for reading in readings:
            reading.start = min((got.step for got in reading.results), default=0)
        ranks = logs.load([self.out])[1].ranks
        for log in ranks:
            log.contracted_bytes = None
        assert_kept(Record(ranks, readings), self._models, **excuses)
