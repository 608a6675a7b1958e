"""A cluster whose workers stand on named machines: hosts of a `Network`, or else mere labels."""

import json
import random
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path

from tests.promises.harness.network import Network
from tests.promises.harness.processes import Python
from tests.system import ROOT, eventually

PRELUDE = (
    "import json, logging, pathlib, sys;"
    "logging.basicConfig(level='INFO', format='%(created).3f %(process)d %(message)s');"
)
SCHEDULER = (
    "from tailrace.scheduler import serve; serve(host=sys.argv[2], contact_file=pathlib.Path(sys.argv[1]))"
)
WORKER = """
import os, select, threading
from tailrace.worker import serve

def end_with_parent(parent):
    select.select([parent], [], [])
    os._exit(1)

os.setsid()
threading.Thread(target=end_with_parent, args=[os.pidfd_open(os.getppid())], daemon=True).start()
serve(sys.argv[1], **json.loads(sys.argv[2]))
"""
"""A worker has a session of its own, like those of a `LocalCluster`, and so a kill of the group misses it.

Linux shares the cores between sessions first. Otherwise any busy process would starve a demoted executor.
"""


class Site(ExitStack):
    def __init__(
        self, directory: Path, machines: Sequence[str], network: Network | None = None, **options
    ) -> None:
        """The `options` are those of every worker's `serve`."""
        super().__init__()
        self.scheduler_host, self._options = "scheduler", options
        self.address = str(directory / "contact")
        self.network = network
        self.machines: list[str] = []
        self.workers: list[Python] = []
        self.chance = random.Random(0)
        """What faults draw their details from."""
        self._first_machines = machines

    def __enter__(self):
        with ExitStack() as on_failure:
            on_failure.push(self)
            self.start_scheduler()
            eventually(Path(self.address).exists, "the contact file")
            for machine in self._first_machines:
                self.add_worker(machine)
            on_failure.pop_all()
        return self

    def on(self, host: str) -> list[str]:
        return self.network.on(host) if self.network else []

    def start_scheduler(self) -> None:
        prefix = self.on(self.scheduler_host)
        host = self.network.ips[self.scheduler_host] if self.network else "127.0.0.1"
        self.scheduler = self.enter_context(
            Python("-c", PRELUDE + SCHEDULER, self.address, host, prefix=prefix)
        )

    def move_scheduler(self) -> None:
        """Starts a scheduler on the other of two hosts."""
        self.scheduler_host = "standby" if self.scheduler_host == "scheduler" else "scheduler"
        before = Path(self.address).read_bytes()
        self.start_scheduler()
        eventually(lambda: Path(self.address).read_bytes() != before, "the new contact file")

    def neighbours(self, number: int) -> list[int]:
        """The workers on this one's machine, with itself."""
        return [other for other, machine in enumerate(self.machines) if machine == self.machines[number]]

    def add_worker(self, machine: str, **options) -> None:
        self.workers.append(self._worker(machine, **options))
        self.machines.append(machine)

    def replace_worker(self, number: int) -> None:
        self.workers[number] = self._worker(self.machines[number])

    def _worker(self, machine: str, cwd: Path = ROOT, **options) -> Python:
        """The worker can import the modules in `cwd`. The `options` are those of its `serve`."""
        settings = json.dumps(self._options | options | {"machine": machine})
        return self.enter_context(
            Python("-c", PRELUDE + WORKER, self.address, settings, prefix=self.on(machine), cwd=cwd)
        )
