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
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path
from types import SimpleNamespace

PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")
SAMPLE_S, LONGEST_SAMPLE_S, SURVEY_S = 0.002, 0.001, 0.3
LONGEST_GAP_S = 5.0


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
        self._store, self._shared_bytes, self.peak_bytes = pid, {}, 0
        for path in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(OSError):
                if "tailrace-pieces" in str(path.readlink()):
                    self._arena = path
        while not self._shared_bytes:
            self.survey()
        self.sampled_at, self.gap_s = time.monotonic(), 0.0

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
        shared_bytes = self._shared_bytes
        # The fork server makes executors in its main thread. Until a survey they share all that it has.
        for pid in list(shared_bytes):
            for child in set(_children(pid, pid)).difference(shared_bytes):
                shared_bytes[child] = _anonymous_bytes(pid)
        pids, began = list(shared_bytes), time.monotonic()
        self.gap_s = max(self.gap_s, began - self.sampled_at)
        with suppress(OSError):
            forwards = [*map(_anonymous_bytes, pids)]
            arena_bytes = 512 * self._arena.stat().st_blocks
            backwards = [*map(_anonymous_bytes, reversed(pids))]
            if time.monotonic() - began < LONGEST_SAMPLE_S:
                sizes = zip(pids, map(min, forwards, reversed(backwards)), strict=True)
                own_bytes = sum(
                    max(0, size_bytes - shared_bytes[pid]) for pid, size_bytes in sizes if size_bytes
                )
                self.peak_bytes, self.sampled_at = max(self.peak_bytes, arena_bytes + own_bytes), began

    def _pids(self):
        """Going through all of a busy machine's processes, as `psutil` does, would leave gaps of seconds."""
        pids = [self._store]
        for pid in pids:
            with suppress(OSError):
                for thread in Path(f"/proc/{pid}/task").iterdir():
                    pids += _children(pid, thread.name)
        return set(pids)


def _children(pid, thread):
    with suppress(OSError):
        return [*map(int, Path(f"/proc/{pid}/task/{thread}/children").read_bytes().split())]
    return []


def _anonymous_bytes(pid):
    """It is 0 for a process that has ended."""
    with suppress(OSError), Path(f"/proc/{pid}/statm").open("rb", buffering=0) as counters:
        _, resident, shared, *_ = map(int, counters.read(128).split())
        return PAGE_BYTES * (resident - shared)
    return 0


def _keep_surveying(workers):
    while True:
        time.sleep(SURVEY_S)
        for worker in workers:
            worker.survey()


def main():
    workers = [Worker(int(pid)) for pid in sys.argv[1:]]
    threading.Thread(target=_keep_surveying, args=[workers], daemon=True).start()
    print(flush=True)
    while not select.select([sys.stdin], [], [], SAMPLE_S)[0]:
        for worker in workers:
            worker.sample()
    print(json.dumps([max(worker.peak_bytes for worker in workers), max(worker.gap_s for worker in workers)]))


if __name__ == "__main__":
    main()
