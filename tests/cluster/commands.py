"""Running the `tailrace` command as a user does, and a small simulation to point it at."""

import os
import subprocess
import sys
import threading
import uuid
from contextlib import contextmanager, suppress

import numpy as np
import psutil

import tailrace
from tests.promises.harness.processes import paused
from tests.system import eventually, wait_to_join

MARK = "TAILRACE_TEST_MARK"


class Command:
    """Its descendants inherit a mark, which finds them even after they have lost their parent."""

    def __init__(self, *arguments, env=None, **options):
        self._mark = uuid.uuid4().hex
        self.process = subprocess.Popen(
            [sys.executable, "-m", "tailrace", *map(str, arguments)],
            env=os.environ | {MARK: self._mark} | (env or {}),
            start_new_session=True,
            text=True,
            **{"stdout": subprocess.PIPE, "stderr": subprocess.PIPE} | options,
        )
        self.out, self.err = [], []
        self._readers = [
            threading.Thread(target=lines.extend, args=(stream,), daemon=True)
            for lines, stream in [(self.out, self.process.stdout), (self.err, self.process.stderr)]
            if stream
        ]
        for reader in self._readers:
            reader.start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()  # While it is still starting, its mark cannot be seen.
        for process in self.family():
            with suppress(psutil.NoSuchProcess):
                process.kill()
        self.wait()
        print(*self.out, *self.err, sep="")

    def line(self, part):
        return eventually(lambda: next((line.strip() for line in self.out + self.err if part in line), None))

    def wait(self):
        code = self.process.wait(120)
        for reader in self._readers:
            reader.join(30)
        return code

    def family(self):
        processes = psutil.process_iter(["environ", "cmdline"], ad_value=())
        return [process for process in processes if (process.info["environ"] or {}).get(MARK) == self._mark]


def stand_ins(cluster):
    """The process ids of a local cluster's two stand-in schedulers, once they are there."""

    def find():
        children = (
            child for worker in cluster.workers for child in psutil.Process(worker.pids[0]).children()
        )
        pids = [child.pid for child in children if "tailrace.scheduler" in child.cmdline()]
        return len(pids) == min(2, len(cluster.workers)) and pids

    return eventually(find)


@contextmanager
def without_scheduler(cluster):
    """Kills a local cluster's scheduler, and keeps the stand-ins from replacing it."""
    with paused(stand_ins(cluster)):
        cluster.scheduler.kill()
        yield


def run(*arguments, **options):
    with Command(*arguments, **options) as command:
        return command.wait(), "".join(command.out), "".join(command.err)


@contextmanager
def one_rank(address, shape=(8, 16)):
    """Yields a function that puts `phi` until that step is accepted, and returns its number."""
    block = tailrace.Block(shape, (0,) * len(shape), shape, "float64")
    with tailrace.Bridge(address, rank=0, size=1, arrays={"phi": block}) as bridge:
        wait_to_join(bridge)

        def put(values):
            while True:
                assert bridge.wait_for_analysis(60)
                receipt = bridge.put({"phi": np.broadcast_to(values, shape).astype(float)})
                receipt.wait(60)
                if receipt.status == "accepted":
                    return receipt.step

        yield put
