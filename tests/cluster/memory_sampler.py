"""Finds the most memory that any of some workers takes, with all of its processes together.

Adding up proportional set sizes takes tens of milliseconds, in which a value can move from one process to the
next and be counted twice or not at all. So those sizes only say how much each process shares, which changes
slowly. A sample reads the kernel's page counters, forwards and then backwards, and counts the lesser of each
process' two readings. It is dropped if that took over a millisecond.
"""

import os
import select
import subprocess
import sys
import time
from contextlib import contextmanager, suppress
from pathlib import Path
from types import SimpleNamespace

import psutil

PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")
SAMPLE_S, LONGEST_SAMPLE_S, SURVEY_S = 0.002, 0.001, 0.3


@contextmanager
def sampling(cluster):
    """Afterwards, what it yields has `peak_bytes`. The sampler is a process, so it waits for no GIL."""
    command = [sys.executable, "-P", __file__, *(str(worker.pids[0]) for worker in cluster.workers)]
    found = SimpleNamespace()
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as sampler:
        sampler.stdout.readline()
        try:
            yield found
        finally:
            output, _ = sampler.communicate()
    found.peak_bytes = int(output)


class Worker:
    def __init__(self, pid):
        self._store, self._shared_bytes, self.peak_bytes = psutil.Process(pid), {}, 0
        for path in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(OSError):
                if "tailrace-pieces" in str(path.readlink()):
                    self._arena = path

    def survey(self):
        """Notes by how much each process' anonymous memory exceeds its part of that and of mapped files."""
        pids, shared_bytes = self._pids(), {}
        for pid in pids:
            with suppress(OSError, KeyError):
                lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()[1:]
                sizes = {name: 1024 * int(size_kb) for name, size_kb, _ in map(str.split, lines)}
                shared_bytes[pid] = sizes["Anonymous:"] - sizes["Pss_Anon:"] - sizes["Pss_File:"]
        if pids == self._pids():  # A fork changes every process' part.
            self._shared_bytes = shared_bytes

    def sample(self):
        pids, began = list(self._shared_bytes), time.monotonic()
        with suppress(OSError):
            forwards = [*map(_anonymous_bytes, pids)]
            arena_bytes = 512 * self._arena.stat().st_blocks
            backwards = [*map(_anonymous_bytes, reversed(pids))]
            if time.monotonic() - began < LONGEST_SAMPLE_S:
                own_bytes = sum(map(min, forwards, reversed(backwards))) - sum(self._shared_bytes.values())
                self.peak_bytes = max(self.peak_bytes, arena_bytes + own_bytes)

    def _pids(self):
        return {self._store.pid, *(child.pid for child in self._store.children(recursive=True))}


def _anonymous_bytes(pid):
    with Path(f"/proc/{pid}/statm").open("rb", buffering=0) as counters:
        _, resident, shared, *_ = map(int, counters.read(128).split())
    return PAGE_BYTES * (resident - shared)


def main():
    workers, surveyed_at = [Worker(int(pid)) for pid in sys.argv[1:]], 0
    print(flush=True)
    while not select.select([sys.stdin], [], [], SAMPLE_S)[0]:
        if time.monotonic() - surveyed_at > SURVEY_S:
            for worker in workers:
                worker.survey()
            surveyed_at = time.monotonic()
        for worker in workers:
            worker.sample()
    if all(worker.peak_bytes for worker in workers):
        print(max(worker.peak_bytes for worker in workers))


if __name__ == "__main__":
    main()
