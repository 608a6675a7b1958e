"""Starts the solver's ranks as processes, as `mpiexec` would."""

import os
import secrets
import socket
import subprocess
import sys
from contextlib import ExitStack, suppress
from signal import Signals
from typing import Self

import msgspec

from tailrace.demo.solver import SHARED_BYTES
from tailrace.net.system.memfd import memfd
from tailrace.preload import ONE_THREAD

STOP_TIMEOUT_S = 15


class Orders(msgspec.Struct, frozen=True):
    address: str
    launch: str
    rank: int
    size: int
    steps: int
    """0 runs until the demo stops it."""
    memory: int
    peers: list[int]
    """Like `memory`, file descriptors that the rank inherits."""


class RankReport(msgspec.Struct, frozen=True):
    accepted: int
    skipped: int
    median_stall_s: float
    worst_stall_s: float


class Simulation:
    def __init__(self, address: str, ranks: int, steps: int) -> None:
        self._ranks: list[subprocess.Popen[bytes]] = []
        launch = secrets.token_hex(8)
        with ExitStack() as inherited:
            memory = memfd("tailrace-demo")
            inherited.callback(os.close, memory)
            os.ftruncate(memory, SHARED_BYTES)
            pairs = [
                [inherited.enter_context(end).fileno() for end in socket.socketpair()]
                for _ in range(ranks - 1)
            ]
            for rank in range(ranks):
                peers = [pairs[rank - 1][1]] if rank else [hub for hub, _ in pairs]
                orders = msgspec.json.encode(Orders(address, launch, rank, ranks, steps, memory, peers))
                process = subprocess.Popen(
                    [sys.executable, "-P", "-m", "tailrace.demo.rank", orders],
                    stdin=subprocess.PIPE,
                    stdout=subprocess.PIPE,
                    pass_fds=[memory, *peers],
                    env=os.environ | ONE_THREAD,
                    process_group=0,  # Ctrl-C reaches the demo alone, which ends the run in good order.
                )
                self._ranks.append(process)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        with suppress(ChildProcessError):
            self.finish()

    @property
    def running(self) -> bool:
        return all(process.poll() is None for process in self._ranks)

    def begin(self) -> None:
        """Lets the ranks take their first step."""
        for process in self._ranks:
            assert process.stdin
            with suppress(BrokenPipeError):  # `finish` reports a rank that has died.
                os.write(process.stdin.fileno(), b"g")

    def finish(self) -> list[RankReport]:
        """Ends the run after the current step, unless it is over, and returns each rank's report."""
        ranks, self._ranks = self._ranks, []
        for process in ranks:
            assert process.stdin
            process.stdin.close()
            process.stdin = None
        reports = []
        for process in ranks:
            with process, suppress(subprocess.TimeoutExpired):
                try:
                    reports.append(process.communicate(timeout=STOP_TIMEOUT_S)[0])
                finally:
                    process.kill()
        if failed := [process for process in ranks if process.returncode]:
            first = min(failed, key=lambda process: process.returncode)  # Signals are negative.
            end = "failed" if first.returncode > 0 else f"was killed by {Signals(-first.returncode).name}"
            raise ChildProcessError(f"rank {ranks.index(first)} {end}")
        return [msgspec.json.decode(report, type=RankReport) for report in reports]
