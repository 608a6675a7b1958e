"""An executor's limits spare the work that keeps within them."""

import os
import resource
import signal
import subprocess
import sys

import numpy as np
import pytest

import tailrace
from tailrace.net.activity import Activity
from tailrace.protocol.control.memory import BASE_BYTES, STAND_IN_BYTES
from tailrace.worker.execution import descendants
from tests.cluster.commands import stand_ins
from tests.cluster.worker.test_ordinary_process import results_of

MAPS_A_FILE = """import mmap, sys
with open(sys.argv[1], "rb") as file:
    pages = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
print(len(pages[::4096]), flush=True)
input()
"""


def test_a_tick_that_falls_into_a_short_task_does_not_count_whole(monkeypatch):
    activity, spent_ticks, now = Activity(), 0, [0.0]
    monkeypatch.setattr("tailrace.net.activity.time.monotonic", lambda: now[0])
    for _ in range(30):
        activity.count_from(spent_ticks)
        now[0] += 0.01
        activity.tick()
        spent_ticks = activity.exact_ticks()
    assert spent_ticks == pytest.approx(3)
    activity.count_from(spent_ticks)
    now[0] += 1000  # The machine was paused, so the store has not ticked.
    assert activity.exact_ticks() < 6


def test_a_file_that_a_child_maps_is_not_its_memory(tmp_path):
    with (path := tmp_path / "table").open("wb") as file:
        file.truncate(100 << 20)
    command = ["sh", "-c", '"$@"; exit', "sh", sys.executable, "-c", MAPS_A_FILE, path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as shell:
        assert shell.stdout.readline()
        assert 0 < descendants.private_bytes(shell.pid) < 50 << 20
        shell.communicate(b"\n")


def test_a_task_gets_the_stack_that_the_site_allows():
    def stack_bytes(step):
        import ctypes

        libc, attributes, size = ctypes.CDLL(None), ctypes.create_string_buffer(256), ctypes.c_size_t()
        libc.pthread_self.restype = ctypes.c_void_p
        libc.pthread_getattr_np(ctypes.c_void_p(libc.pthread_self()), attributes)
        libc.pthread_attr_getstacksize(attributes, ctypes.byref(size))
        return size.value

    before = _, hard = resource.getrlimit(resource.RLIMIT_STACK)
    allowed = 256 << 20 if hard == resource.RLIM_INFINITY else min(hard, 256 << 20)
    resource.setrlimit(resource.RLIMIT_STACK, (allowed, hard))
    try:
        cluster = tailrace.LocalCluster(workers=1, memory_limit="500MB")
    finally:
        resource.setrlimit(resource.RLIMIT_STACK, before)
    with cluster:
        assert results_of(cluster, stack_bytes, steps=1)[0].value >= allowed


def test_a_process_that_has_leaked_nothing_is_kept():
    def too_large(step):
        try:
            return np.ones(80 << 30, np.uint8)
        except MemoryError:
            raise MemoryError(f"in process {os.getpid()}.") from None

    with tailrace.LocalCluster(workers=1, memory_limit="500MB") as cluster:
        reasons = {result.reason for result in results_of(cluster, too_large)}
    assert len(reasons) == 1 and "in process" in reasons.pop()


def test_a_stand_in_that_cannot_lead_yet_counts_for_its_workers_memory():
    """Otherwise spare buffers take its room, and the worker passes its limit at the next peak."""
    with (
        tailrace.LocalCluster(workers=1, memory_limit="500MB") as cluster,
        tailrace.Client(cluster.address) as client,
    ):
        (pid,) = stand_ins(cluster)
        os.kill(pid, signal.SIGSTOP)
        try:
            (worker,) = client.status().workers
        finally:
            os.kill(pid, signal.SIGCONT)
    assert worker.memory_bytes >= BASE_BYTES + STAND_IN_BYTES
