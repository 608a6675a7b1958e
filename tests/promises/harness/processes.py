"""Child processes that never outlive a test."""

import os
import signal
import subprocess
import sys
from collections.abc import Iterable, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil

from tests.system import PATIENCE_S, ROOT


def send(number: int, pids: Iterable[int]) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


@contextmanager
def paused(pids: Sequence[int]):
    send(signal.SIGSTOP, pids)
    try:
        yield
    finally:
        send(signal.SIGCONT, pids)


class Python:
    """An interpreter, run behind `prefix`. It has the `pids` and `kill` of a local cluster's processes."""

    def __init__(self, *arguments, prefix: Sequence = (), cwd: Path = ROOT) -> None:
        environment = os.environ | {"PYTHONPATH": str(ROOT), "OPENBLAS_NUM_THREADS": "1"}
        line = [str(word) for word in (*prefix, sys.executable, "-B", *arguments)]
        self.process = subprocess.Popen(line, cwd=cwd, env=environment)

    @property
    def pids(self) -> list[int]:
        if self.process.poll() is not None:
            return []
        children = psutil.Process(self.process.pid).children(recursive=True)
        return [self.process.pid, *(child.pid for child in children)]

    def wait(self) -> int:
        return self.process.wait(PATIENCE_S)

    def kill(self) -> None:
        send(signal.SIGKILL, self.pids)
        self.process.wait()

    def __enter__(self):
        return self

    def __exit__(self, *_) -> None:
        self.kill()
