"""One cluster's processes on one machine. They are listed in a file, so that a new agent takes them over."""

import signal
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import psutil
from msgspec import Struct

from tailrace import storage
from tailrace.net import contact
from tailrace.pool import folder, roles
from tailrace.pool.folder import PoolFolder
from tailrace.protocol import paths
from tailrace.worker.execution import starting

FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.5, 30.0
"""The time between two starts of one role for one task. It doubles while they come in quick succession."""


class _Started(Struct):
    pid: int
    born: int
    """In clock ticks since the machine started, so that a step of the clock does not change it."""
    pool: str = ""
    """The folder that it serves. A copy of that folder lists it too, and must leave it alone."""
    is_retiring: bool = False
    """Each is asked only once, so that no signal cuts its ending short."""

    @property
    def is_alive(self) -> bool:
        return _born(self.pid) == self.born


def _born(pid: int) -> int | None:
    """None if the process has ended. The agent asks this often, and `psutil` takes ten times as long."""
    try:
        with open(f"/proc/{pid}/stat", "rb", buffering=0) as file:
            fields = file.read(4096).rpartition(b")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return None
    return None if fields[0] == b"Z" else int(fields[19])


class Processes:
    def __init__(self, pool: PoolFolder, machine: str, cluster: str, label: str, detaches: bool) -> None:
        self._pool, self._cluster, self._label, self._detaches = pool, cluster, label, detaches
        self._path = self._file_of(machine)
        self._by_role = self._listed_by(machine)
        self._last_starts: dict[tuple[str, str], tuple[float, float]] = {}
        """By role and task: when it was last started, and the pause until it may be again."""

    def started_on(self, machine: str) -> set[str]:
        """The roles that another machine has started for the cluster, and has not retired since."""
        return {role for role, started in self._listed_by(machine).items() if not started.is_retiring}

    def running(self) -> set[str]:
        self._by_role = {role: started for role, started in self._by_role.items() if started.is_alive}
        return set(self._by_role)

    def retiring(self) -> set[str]:
        return {role for role, started in self._by_role.items() if started.is_retiring}

    def start(
        self, role: str, work: Callable[[], None], error_file: Path | None = None, task: str = ""
    ) -> None:
        """Does nothing while the role is taken, or if it was started for the same `task` only just now."""
        now = time.monotonic()
        started_at, pause_s = self._last_starts.get((role, task), (-LONGEST_PAUSE_S, 0.0))
        if role in self._by_role or now < started_at + pause_s:
            return
        is_relapse = now < started_at + 2 * LONGEST_PAUSE_S
        self._last_starts[role, task] = (
            now,
            min(LONGEST_PAUSE_S, max(FIRST_PAUSE_S, 2 * pause_s * is_relapse)),
        )
        arguments = f"{self._label} {role}", self._detaches, work, error_file
        pid = starting.start_unwatched(starting.context.Process(target=roles.main, args=arguments))
        if (born := _born(pid)) is not None:
            self._by_role[role] = _Started(pid, born, paths.text_of(self._pool.path))
            contact.write(self._path, self._by_role)

    def retire(self, role: str, request: int = signal.SIGTERM) -> None:
        if (started := self._by_role.get(role)) and not started.is_retiring and started.is_alive:
            started.is_retiring = True
            contact.write(self._path, self._by_role)
            with suppress(psutil.Error):
                psutil.Process(started.pid).send_signal(request)

    def kill(self, role: str) -> None:
        if (started := self._by_role.get(role)) and started.is_alive:
            with suppress(psutil.Error):
                found = psutil.Process(started.pid)
                for process in [found, *found.children(recursive=True)]:
                    with suppress(psutil.Error):
                        process.kill()

    def end(self, patience_s: float) -> None:
        """Waits for them to end by themselves, as they do when their cluster is stopped, or kills them."""
        deadline = time.monotonic() + patience_s
        while self.running() and time.monotonic() < deadline:
            time.sleep(folder.POLL_S)
        for role in self.running():
            self.kill(role)
        self._path.unlink(missing_ok=True)

    def _file_of(self, machine: str) -> Path:
        return self._pool.processes / storage.file_name(machine) / f"{self._cluster}.json"

    def _listed_by(self, machine: str) -> dict[str, _Started]:
        listed = folder.read(self._file_of(machine), dict[str, _Started]) or {}
        return {role: started for role, started in listed.items() if not self._pool.is_copy_of(started.pool)}
