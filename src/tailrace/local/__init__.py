"""A cluster of real processes on this machine, listening on loopback only."""

import atexit
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import psutil

from tailrace.client import Client
from tailrace.errors import ClusterError
from tailrace.net import contact
from tailrace.preload import ONE_THREAD
from tailrace.protocol.control.memory import parse_limit
from tailrace.protocol.scopes import Closable
from tailrace.protocol.state_machine import TICK_S

START_TIMEOUT_S = 180.0


class Process:
    """A scheduler or a worker, with everything that it starts."""

    def __init__(self, role: str, options: dict[str, object], folder: str) -> None:
        # With the caller's import path, executors find the analyst's own modules.
        path = os.pathsep.join(os.path.abspath(entry) for entry in sys.path)
        self._popen = subprocess.Popen(
            [sys.executable, "-P", "-m", __name__, role, json.dumps(options), folder],
            stdin=subprocess.PIPE,
            env={**os.environ, **ONE_THREAD, "PYTHONPATH": path, "TMPDIR": folder},
            start_new_session=True,
        )
        self._address = ""

    @property
    def pids(self) -> list[int]:
        """Its own first. A worker's other processes follow, and its executors come last."""
        if self._popen.poll() is None:
            with suppress(psutil.Error):
                return [
                    self._popen.pid,
                    *(child.pid for child in psutil.Process(self._popen.pid).children(True)),
                ]
        return []

    @property
    def address(self) -> str:
        """Empty until it listens."""
        if not self._address and self._popen.poll() is None:
            for connection in psutil.Process(self._popen.pid).net_connections("tcp"):
                if connection.status == psutil.CONN_LISTEN:
                    self._address = contact.join(*connection.laddr)
        return self._address

    def kill(self) -> None:
        """Ends it at once, as a crash would."""
        if self._popen.stdin and not self._popen.stdin.closed:
            with suppress(ProcessLookupError):
                os.killpg(self._popen.pid, signal.SIGKILL)
            self._popen.stdin.close()
            self._popen.wait()

    def check(self) -> None:
        if self._popen.poll() is not None:
            raise ClusterError(
                f"a process of the cluster ended with status {self._popen.returncode} as it started"
            )


class LocalCluster(Closable):
    def __init__(
        self,
        workers: int = 4,
        memory_limit: float | str | None = None,
        lost_timeout: float | None = None,
        rank_timeout: float = 5.0,
    ) -> None:
        """Returns once all workers serve. `memory_limit` is each one's, in bytes or like "4GB"."""
        if workers < 0:
            raise ValueError(f"a cluster cannot have {workers} workers")
        self._memory_limit = None if memory_limit is None else parse_limit(str(memory_limit))
        self._folder, self._owner = tempfile.mkdtemp(prefix="tailrace-"), os.getpid()
        self.address = str(Path(self._folder, "contact.json"))
        self._options: dict[str, object] = {"lost_timeout_s": lost_timeout, "rank_timeout_s": rank_timeout}
        self.workers: list[Process] = []
        self.scheduler = self._start_scheduler(0)
        atexit.register(self.close)
        try:
            started = [self._start_worker() for _ in range(workers)]
            self._await_scheduler()
            self._await_workers(started, self.scheduler)
        except BaseException:
            self.close()
            raise
        found = contact.read(self.address)
        self.token, self._port = found.token, found.port

    def add_worker(self, machine: str | None = None, rack: str | None = None) -> Process:
        """Returns once it serves. It counts as being on that `machine` and in that `rack`."""
        worker = self._start_worker(machine, rack)
        self._await_workers([worker])
        return worker

    def restart_scheduler(self) -> None:
        """Kills the scheduler, and starts another at the same address, which takes over from any stand-in."""
        self.scheduler.kill()
        self.scheduler = self._start_scheduler(self._port)
        self._await_scheduler()

    def close(self) -> None:
        if os.getpid() != self._owner:  # A forked child is leaving, and its parent goes on.
            return
        atexit.unregister(self.close)
        for process in (*self.workers, self.scheduler):
            process.kill()
        shutil.rmtree(self._folder, ignore_errors=True)

    def __repr__(self) -> str:
        return f"LocalCluster({self.address!r}, workers={len(self.workers)})"

    def _start_scheduler(self, port: int) -> Process:
        return Process(
            "scheduler", {**self._options, "contact_file": self.address, "port": port}, self._folder
        )

    def _start_worker(self, machine: str | None = None, rack: str | None = None) -> Process:
        options = {"address": self.address, "memory_limit_bytes": self._memory_limit, "machine": machine}
        self.workers.append(Process("worker", {**options, "rack": rack}, self._folder))
        return self.workers[-1]

    def _is_scheduler_announced(self) -> bool:
        return Path(self.address).exists() and contact.read(self.address).address == self.scheduler.address

    def _await_scheduler(self) -> None:
        deadline = time.monotonic() + START_TIMEOUT_S
        while not self._is_scheduler_announced() and time.monotonic() < deadline:
            self.scheduler.check()
            time.sleep(TICK_S / 5)
        Client(self.address).close()

    def _await_workers(self, workers: list[Process], *started_too: Process) -> None:
        """Only the processes that have just been started must live, since a stand-in may lead."""
        deadline = time.monotonic() + START_TIMEOUT_S
        with Client(self.address) as client:
            while workers:
                for process in (*started_too, *workers):
                    process.check()
                serving = {worker.address for worker in client.status().workers if worker.state == "serving"}
                if len(serving) >= len(workers) and all(worker.address in serving for worker in workers):
                    return
                if time.monotonic() > deadline:
                    raise ClusterError(f"only {len(serving)} workers serve after {START_TIMEOUT_S:g} s")
                time.sleep(TICK_S)
