"""An executor's process: runs one analysis' tasks on the store's shared memory."""

import fcntl
import gc
import mmap
import multiprocessing
import os
import resource
import select
import signal
import socket
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from itertools import groupby
from typing import cast

import numpy as np
import psutil

from tailrace.executor.runner import Runner
from tailrace.net import frames
from tailrace.net.activity import IDLE, LOADING, Activity
from tailrace.protocol.state_machine import Message, Payload
from tailrace.protocol.wire import tasks

UNTOUCHED_BYTES = 104 << 20
"""The margin added to an executor's memory limit.

The kernel limits address space, of which BLAS and thread stacks reserve more than they use.
"""
NICENESS = 2
"""Executors run at a lower priority than their store, since a silent store is taken for a failed one."""
BATCH_S = 0.05
"""No more tasks join a batch after this long, so a batch that lasts much longer is one long task."""
INBOX_BYTES = 256 << 10
JOIN_BYTES = 64 << 10
"""Payloads up to this size are copied into one write with their neighbours."""


def main(store: socket.socket, arena_fd: int, activity_fd: int, limit_bytes: int) -> None:
    set_up_after_fork()
    arena = memoryview(mmap.mmap(arena_fd, 0, prot=mmap.PROT_READ))
    allowed = psutil.Process().memory_info().data + limit_bytes + UNTOUCHED_BYTES
    if (site_limit := resource.getrlimit(resource.RLIMIT_DATA)[0]) != resource.RLIM_INFINITY:
        allowed = min(allowed, site_limit)
    resource.setrlimit(resource.RLIMIT_DATA, (allowed, allowed))
    activity, runner = Activity(activity_fd), Runner()
    inbox = Inbox(store, arena)
    gc.freeze()  # A full collection would walk all of Dask, and copy the pages that it shares.
    while True:
        with ThreadPoolExecutor(1, "tailrace-tasks") as thread:
            thread.submit(_run_tasks, store, inbox, runner, activity).result()


def set_up_after_fork() -> None:
    """Prepares a process that a store has started, which is an executor or a helper process."""
    _die_with_store()
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    os.nice(NICENESS)
    np.random.seed()  # Forked from one process, all executors would draw the same numbers.


def _run_tasks(store: socket.socket, inbox: "Inbox", runner: Runner, activity: Activity) -> None:
    """Returns when the executor is promoted, because only a new thread can be less nice than this one."""
    activity.take_over()
    cpu_ns = time.process_time_ns()
    while not activity.is_promoted():
        if idle := runner.next_step() is None:
            activity.mark(IDLE)
        for message, payload in inbox.take(wait=idle):
            if type(message) is tasks.Load:
                activity.mark(LOADING)
            runner.receive(message, payload)
        if outputs := runner.take():
            send_frame(store, outputs)
        if (step := runner.next_step()) is not None and not activity.is_promoted():
            activity.mark(step)
            if outputs := runner.work(_timer(BATCH_S)):
                send_frame(store, outputs)
                if type(outputs[-1][0]) is tasks.Finished:
                    before, cpu_ns = cpu_ns, time.process_time_ns()
                    activity.charge(cpu_ns - before)
    activity.step_down()


def _timer(seconds: float) -> Callable[[], bool]:
    """A test of whether that much time has passed."""
    deadline = time.monotonic() + seconds
    return lambda: time.monotonic() > deadline


class Inbox:
    def __init__(self, store: socket.socket, arena: memoryview) -> None:
        self._store = store
        self._poll = select.poll()
        self._poll.register(store, select.POLLIN)
        self._frames: list[tuple[Message, Payload]] = []
        parser = frames.parse(
            lambda *frame: self._frames.append(frame), shared=lambda at, size: arena[at : at + size]
        )
        self._reader = frames.FrameReader(parser, INBOX_BYTES)

    def take(self, *, wait: bool) -> list[tuple[tasks.Input, Payload]]:
        """The frames that have arrived. With `wait`, there is at least one."""
        while self._poll.poll(None if wait and not self._frames else 0):
            if (count := self._store.recv_into(self._reader.room())) == 0:
                raise SystemExit
            self._reader.filled(count)
        taken, self._frames = self._frames, []
        return cast(list[tuple[tasks.Input, Payload]], taken)


def send_frame(store: socket.socket, outputs: Iterable[tuple[Message, Payload]]) -> None:
    parts = (part for each, load in outputs for part in (frames.head(each, len(load)), load))
    for large, run in groupby(parts, key=lambda part: len(part) > JOIN_BYTES):
        for data in run if large else [b"".join(run)]:
            store.sendall(data)


def _die_with_store() -> None:
    """The kernel raises SIGIO when the store's end of the pipe closes, even if a task holds the GIL."""
    parent = multiprocessing.parent_process()
    assert parent
    fcntl.fcntl(parent.sentinel, fcntl.F_SETOWN, os.getpid())
    fcntl.fcntl(parent.sentinel, fcntl.F_SETFL, os.O_ASYNC)
