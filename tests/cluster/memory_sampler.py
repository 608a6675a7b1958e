"""Finds the most memory that any of some workers takes, with all of its processes together.

Adding up proportional set sizes takes tens of milliseconds, in which a value can move from one process to the
next and be counted twice or not at all. So those sizes only say how much each process shares, which changes
slowly. A sample reads the kernel's page counters, forwards and then backwards, and counts the lesser of each
process' two readings. It is dropped if that took over a millisecond, and a long gap fails the test.
"""

import json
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
LONGEST_GAP_S = 3.0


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
    found.peak_bytes, gap_s = json.loads(output)
    assert found.peak_bytes and gap_s < LONGEST_GAP_S, f"a worker had no sample for {gap_s:.1f} s"
    print(f"The longest gap between samples was {gap_s:.3f} s.")


class Worker:
    def __init__(self, pid):
        self._store, self._shared_bytes, self.peak_bytes = psutil.Process(pid), {}, 0
        self.sampled_at, self.gap_s, self._children = time.monotonic(), 0.0, []
        for path in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(OSError):
                if "tailrace-pieces" in str(path.readlink()):
                    self._arena = path

    def survey(self):
        """Notes by how much each process' anonymous memory exceeds its part of that and of mapped files."""
        pids, shared_bytes = self._pids(), {}
        children = _children_of(pids)
        for pid in pids:
            with suppress(OSError, KeyError):
                lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()[1:]
                sizes = {name: 1024 * int(size_kb) for name, size_kb, _ in map(str.split, lines)}
                shared_bytes[pid] = sizes["Anonymous:"] - sizes["Pss_Anon:"] - sizes["Pss_File:"]
        if pids == self._pids():  # A fork changes every process' part.
            self._shared_bytes, self._children = shared_bytes, children

    def sample(self):
        if self._children != _children_of(self._shared_bytes):  # A process has begun or ended.
            self.survey()
        self.gap_s = max(self.gap_s, time.monotonic() - self.sampled_at)
        pids, began = list(self._shared_bytes), time.monotonic()
        with suppress(OSError):
            forwards = [*map(_anonymous_bytes, pids)]
            arena_bytes = 512 * self._arena.stat().st_blocks
            backwards = [*map(_anonymous_bytes, reversed(pids))]
            if time.monotonic() - began < LONGEST_SAMPLE_S:
                own_bytes = sum(map(min, forwards, reversed(backwards))) - sum(self._shared_bytes.values())
                self.peak_bytes = max(self.peak_bytes, arena_bytes + own_bytes)
                self.sampled_at = began if pids else self.sampled_at

    def _pids(self):
        return {self._store.pid, *(child.pid for child in self._store.children(recursive=True))}


def _children_of(pids):
    """Those of the processes' main threads, which is where the fork server makes executors."""
    children = []
    for pid in sorted(pids):
        with suppress(OSError):
            children += Path(f"/proc/{pid}/task/{pid}/children").read_bytes().split()
    return children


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
    print(json.dumps([max(worker.peak_bytes for worker in workers), max(worker.gap_s for worker in workers)]))


if __name__ == "__main__":
    main()
