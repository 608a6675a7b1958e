"""What groups of processes use, as the operating system counts it."""

import multiprocessing
import os
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from multiprocessing.connection import Connection
from typing import NamedTuple, Self, TypeAlias

import psutil

Roles: TypeAlias = dict[str, list[int]]
"""Process ids. Each stands for its descendants too."""

SAMPLE_S = 1.0
SAMPLER_DUTY = 0.1


class Use(NamedTuple):
    """Of one role at one moment."""

    pss_bytes: int
    largest_bytes: int
    """Of the role's largest process with its descendants."""
    descriptors: int


def pin(pids: Iterable[int], cores: Sequence[int]) -> None:
    for pid in pids:
        for thread in psutil.Process(pid).threads():
            with suppress(ProcessLookupError):  # The thread has ended since it was listed.
                os.sched_setaffinity(thread.id, cores)


def cpu_seconds(roles: Roles) -> dict[str, float]:
    families = _families(roles)
    return {role: sum(_totals(families[role], lambda p: sum(p.cpu_times()[:4]))) for role in roles}


def memory(roles: Roles) -> dict[str, Use]:
    uses = {}
    for role, families in _families(roles).items():
        sizes = _totals(families, lambda process: process.memory_full_info().pss)
        uses[role] = Use(sum(sizes), max(sizes), sum(_totals(families, psutil.Process.num_fds)))
    return uses


def _families(roles: Roles) -> dict[str, list[list[int]]]:
    """Reads the process table once, where `Process.children` would read it for each of 256 workers."""
    children = defaultdict(list)
    for process in psutil.process_iter(["ppid"]):
        children[process.info["ppid"]].append(process.pid)

    def family(pid: int) -> list[int]:
        return [pid, *(member for child in children[pid] for member in family(child))]

    return {role: [family(pid) for pid in pids] for role, pids in roles.items()}


def _totals(families: list[list[int]], read: Callable[[psutil.Process], float]) -> list:
    totals = [0] * len(families)
    for index, family in enumerate(families):
        for pid in family:
            with suppress(psutil.NoSuchProcess, psutil.AccessDenied):
                totals[index] += read(psutil.Process(pid))
    return totals


def _sample(pipe: Connection, roles: Roles, cores: Sequence[int]) -> None:
    os.sched_setaffinity(0, cores)
    samples, pause_s = [], SAMPLE_S
    while not pipe.poll(pause_s):
        began = time.monotonic()
        samples.append(memory(roles))
        pause_s = max(SAMPLE_S, (time.monotonic() - began) / SAMPLER_DUTY)
    pipe.send([*samples, memory(roles)])


class Sampler:
    """Samples memory from a process of its own, so as not to delay the threads that time results.

    `samples` is filled on leaving the context, and its last one is taken then.
    """

    def __init__(self, roles: Roles, cores: Sequence[int]) -> None:
        context = multiprocessing.get_context("forkserver")
        self.samples: list[dict[str, Use]] = []
        self._pipe, far = context.Pipe()
        self._process = context.Process(target=_sample, args=(far, roles, cores), daemon=True)
        self._process.start()
        far.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        with self._pipe:
            self._pipe.send("stop")
            self.samples = self._pipe.recv()
        self._process.join()

    def peak_mb(self, role: str, measure: str = "pss_bytes") -> int:
        return round(max(getattr(sample[role], measure) for sample in self.samples) / 1e6)
