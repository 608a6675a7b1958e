"""Finds the most memory that any of some workers takes, with all of its processes together.

Adding up proportional set sizes takes tens of milliseconds, in which a value can move from one process to the
next and be counted twice or not at all. So those sizes only say how much each process shares, which changes
slowly. A sample reads the kernel's page counters, forwards and then backwards, and counts the lesser of each
process' two readings. It is dropped if that took over a millisecond, and gaps fail the test.
"""

import json
import os
import select
import subprocess
import sys
import threading
import time
from contextlib import contextmanager, suppress
from functools import cache
from pathlib import Path
from types import SimpleNamespace

PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")
SAMPLE_S, LONGEST_SAMPLE_S, SURVEY_S = 0.002, 0.001, 0.3
GAP_S, LONGEST_GAP_S, MOST_SHARE_OF_GAPS = 0.05, 1.0, 0.2
"""A time of over `GAP_S` without a sample is a gap. A worker's gaps may make up that share of the time."""


@contextmanager
def sampling(cluster):
    """Afterwards, what it yields has `peak_bytes`. The sampler is a process, so it waits for no GIL."""
    command = [
        sys.executable,
        "-P",
        __file__,
        *(str(pid) for worker in cluster.workers for pid in worker.pids[:1]),
    ]
    found = SimpleNamespace()
    # Linux may share the cores out by session, and the test's own is busy with its ranks.
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True
    ) as sampler:
        sampler.stdout.readline()
        try:
            yield found
        finally:
            output, _ = sampler.communicate()
    found.peak_bytes, gap_s, share = json.loads(output)
    print(gaps := f"Gaps between samples took {share:.1%} of the time, and the longest {gap_s:.3f} s.")
    assert found.peak_bytes and gap_s < LONGEST_GAP_S and share < MOST_SHARE_OF_GAPS, gaps


class Worker:
    def __init__(self, pid):
        self._store, self._shared_bytes, self.peak_bytes = pid, {}, 0
        for path in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(OSError):
                if "tailrace-pieces" in str(path.readlink()):
                    self._arena = os.open(path, os.O_PATH)  # The worker may close this copy of the file.
        while not self._shared_bytes:
            self.survey()
        self._began = self._sampled_at = self._tried_at = time.monotonic()
        self._gaps_s, self.parts_mb = [], []

    def findings(self):
        """Its peak, its longest gap, and the share of its life that was gaps."""
        gaps_s = [*self._gaps_s, self._tried_at - self._sampled_at]
        return self.peak_bytes, max(gaps_s), sum(gaps_s) / max(1.0, self._tried_at - self._began)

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
        if not _anonymous_bytes(self._store):  # The test has killed it.
            return
        shared_bytes = self._shared_bytes
        # The fork server makes executors in its main thread. Until a survey they share all that it has.
        for pid in list(shared_bytes):
            for child in set(_children(pid, pid)).difference(shared_bytes):
                shared_bytes[child] = _anonymous_bytes(pid)
        pids, began = list(shared_bytes), time.monotonic()
        self._tried_at = began
        with suppress(OSError):
            forwards = [*map(_anonymous_bytes, pids)]
            arena_bytes = 512 * os.fstat(self._arena).st_blocks
            backwards = [*map(_anonymous_bytes, reversed(pids))]
            if time.monotonic() - began < LONGEST_SAMPLE_S:
                sizes = zip(pids, map(min, forwards, reversed(backwards)), strict=True)
                own_bytes = {pid: max(0, size - shared_bytes[pid]) for pid, size in sorted(sizes) if size}
                if began - self._sampled_at > GAP_S:
                    self._gaps_s.append(began - self._sampled_at)
                self._sampled_at, parts = began, [arena_bytes, *own_bytes.values()]
                if sum(parts) > self.peak_bytes:
                    names = ["pieces", *map(_name, own_bytes)]
                    self.peak_bytes = sum(parts)
                    self.parts_mb = [(name, part // 10**6) for name, part in zip(names, parts, strict=True)]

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


def _name(pid):
    with suppress(OSError):
        return Path(f"/proc/{pid}/comm").read_text().strip()
    return "ended"


@cache
def _counters(pid):
    """The file stays open, since opening it takes most of a sample's time."""
    return os.open(f"/proc/{pid}/statm", os.O_RDONLY)


def _anonymous_bytes(pid):
    """It is 0 for a process that has ended."""
    with suppress(OSError):
        _, resident, shared, *_ = map(int, os.pread(_counters(pid), 128, 0).split())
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
    with suppress(PermissionError):  # This holds for the sampling thread alone.
        os.nice(-10)
    print(flush=True)
    while not select.select([sys.stdin], [], [], SAMPLE_S)[0]:
        for worker in workers:
            worker.sample()
    parts_mb = max(workers, key=lambda worker: worker.peak_bytes).parts_mb
    print(f"These were the peak's parts, in MB: {parts_mb}", file=sys.stderr)
    print(json.dumps([*map(max, zip(*(worker.findings() for worker in workers), strict=True))]))


if __name__ == "__main__":
    main()
