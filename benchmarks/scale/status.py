"""The production client and dashboard on real sockets, against a scripted scheduler and scripted workers.

Those show the placement of a `ScriptedCluster`. Every worker has a port of its own, and a few processes play
them all. They probe each other with the production code. But they answer with fixed figures for every
pipeline, and so spend no time on measuring any.
"""

import asyncio
import multiprocessing
import os
import secrets
import time
from collections import Counter
from collections.abc import Callable, Mapping, Sequence, Set
from contextlib import ExitStack
from multiprocessing.connection import Connection
from statistics import median
from typing import Any, NamedTuple

import psutil
import uvloop
from msgspec.structs import replace

import tailrace
from tailrace.dashboard.monitor import Monitor
from tailrace.net import loops
from tailrace.net.contact import TOKEN_VARIABLE
from tailrace.net.shell import Shell
from tailrace.protocol.control.placement import Placement
from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.control.status import SchedulerStatistics
from tailrace.protocol.state_machine import SCHEDULER, Ending, Link, Machine, Message, Payload
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire.executor_stats import ExecutorStats, pack
from tailrace.worker.cluster.surveys import Surveys

WORKERS_PER_PROCESS = 512
REPEATS = 5


class Script(NamedTuple):
    placement: Placement
    run_state: RunState
    run: bytes
    """The run's document."""


class Scripted(Machine):
    """Plays a worker or the scheduler, whichever it is asked as."""

    def __init__(self, member: str, placement: Placement, run_state: RunState, run: Payload) -> None:
        super().__init__()
        self._placement, self._run, self._surveys = placement, run, Surveys(self)
        executor = ExecutorStats(0.1, 0.1, 0.01, 0.0, 1 << 27, 1 << 29, 16)
        stats = m.WorkerStats(True, run_state, 0.0, 10**12, 3 * 10**9, 1e4, member, placement.version)
        self._stats = replace(stats, executors=pack(dict.fromkeys(placement.pipelines(), executor)))

    def receive(self, link: Link, message: Message, payload: Payload) -> None:
        match message:
            case m.Probe():
                self.send(
                    link,
                    self._stats if message.with_run_state else replace(self._stats, run_state=None),
                )
            case m.ProbeGroup():
                self._surveys.begin(link, message, self._placement.members)
            case m.WorkerStats():
                self._surveys.hear(link, message)
            case m.Describe(version):
                placement = self._placement
                self.send(link, m.Overview(None if version else placement, placement.run, "", "", []))
            case m.Fetch(name):
                self.send(link, m.Fetched(name), self._run)
            case m.AskCounts():
                self.send(link, m.Counted(SchedulerStatistics(0, 0, 0, 0, 1, 0)))

    def closed(self, link: Link, ending: Ending) -> None:
        self._surveys.closed(link)

    def watch(self, heard: Set[Link]) -> None:
        self._surveys.watch()

    def advance(self, now: float) -> None:
        pass


def play(members: Sequence[str], pipe: Connection) -> None:
    """Tells the benchmark an address for each member, and is then told what they are to answer."""
    loops.raise_file_limit()
    listeners = {member: loops.listen("127.0.0.1", 0) for member in members}
    addresses = {member: f"tcp://127.0.0.1:{sock.getsockname()[1]}" for member, sock in listeners.items()}
    pipe.send(addresses)
    script = pipe.recv()

    async def serve() -> None:
        for member, listener in listeners.items():
            shell = Shell(Scripted(member, *script), token=os.environ[TOKEN_VARIABLE])
            shell.names = [addresses[member], member]
            shell.start()
            await asyncio.get_running_loop().create_server(shell.accept, sock=listener)
        pipe.send("ready")
        await asyncio.Event().wait()

    uvloop.run(serve())


def start_players(script: Script, stack: ExitStack) -> Mapping[str, str]:
    """Returns the address of each worker by its id, and that of the scheduler."""
    context, placement = multiprocessing.get_context("spawn"), script.placement
    members, pipes = [member.id for member in placement.members], []
    shares = [members[first:][:WORKERS_PER_PROCESS] for first in range(0, len(members), WORKERS_PER_PROCESS)]
    for share in [[SCHEDULER], *shares]:
        near, far = context.Pipe()
        process = context.Process(target=play, args=(share, far), daemon=True)
        process.start()
        stack.callback(process.kill)
        pipes.append(near)
    addresses = {member: address for pipe in pipes for member, address in pipe.recv().items()}
    placement = replace(
        placement,
        members=[replace(member, address=addresses[member.id]) for member in placement.members],
        schedulers=[addresses[SCHEDULER]],
    )
    run_state = replace(script.run_state, complete=True)
    for pipe in pipes:
        pipe.send((placement, run_state, script.run))
    assert all(pipe.recv() == "ready" for pipe in pipes)
    return addresses


def timed(call: Callable[[], object]) -> float:
    began = time.perf_counter()
    call()
    return round(time.perf_counter() - began, 3)


def measure(script: Script, watched_s: float) -> dict[str, Any]:
    """The times are the clock's. A client's first status also fetches the placement and the run."""
    os.environ[TOKEN_VARIABLE] = secrets.token_hex(32)
    with ExitStack() as stack:
        address = start_players(script, stack)[SCHEDULER]
        with tailrace.Client(address) as client:
            figures = {"first_of_cluster_s": timed(client.status)}
        client = stack.enter_context(tailrace.Client(address))
        figures["first_of_client_s"] = timed(client.status)
        figures["later_s"] = median(timed(client.status) for _ in range(REPEATS))
        figures["descriptors"] = psutil.Process().num_fds()
        states = Counter(worker.state for worker in client.status().workers)
        assert states == {"serving": len(script.placement.members)}, states
        monitor, looks = stack.enter_context(Monitor(client)), []
        while not monitor.snapshot().up:
            time.sleep(0.05)
        while len(looks) * 0.25 <= watched_s:
            looks.append(monitor.snapshot().up)
            time.sleep(0.25)
        return figures | {"dashboard_up_share": round(sum(looks) / len(looks), 2)}
