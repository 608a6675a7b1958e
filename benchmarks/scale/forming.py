"""Forms a run of more ranks than one machine can hold bridges for, on a real scheduler and real workers.

Each scripted rank has its own socket. It dials the worker that a bridge would, sends a real declaration, and
waits for its directions. It never dials its holders. The declarations are made beforehand.

formed_s   from the moment when all ranks start until the last has its directions
answer_s   the longest that the scheduler took over a client's question meanwhile
files      the most file descriptors that the scheduler had
"""

import argparse
import asyncio
import json
import multiprocessing
import secrets
import time
from collections.abc import Set
from concurrent.futures import ProcessPoolExecutor
from typing import Any

import numpy as np
import uvloop
from msgspec.structs import replace

import tailrace
from benchmarks import usage
from benchmarks.scale import workload
from benchmarks.scale.bridges import watching_scheduler
from tailrace.net import contact, loops
from tailrace.net.shell import Shell
from tailrace.protocol.arrays.assembly import pack
from tailrace.protocol.state.legs import NO_LEG
from tailrace.protocol.state_machine import Ending, Link, Machine, Message, Payload, Use
from tailrace.protocol.wire import messages as m

DIALS_AT_ONCE = 64


class ScriptedRanks(Machine):
    def __init__(self, count: int) -> None:
        super().__init__()
        self.directed, self._waiting = asyncio.Future[None](), count

    def receive(self, link: Link, message: Message, payload: Payload) -> None:
        self._waiting -= isinstance(message, m.Directions)
        if isinstance(message, m.Wait) and message.fatal:
            self._fail(message.reason)
        elif not (self._waiting or self.directed.done()):
            self.directed.set_result(None)

    def closed(self, link: Link, ending: Ending) -> None:
        self._fail(f"a link has ended: {ending}")

    def watch(self, heard: Set[Link]) -> None:
        pass

    def advance(self, now: float) -> None:
        pass

    def _fail(self, reason: str) -> None:
        if not self.directed.done():
            self.directed.set_exception(RuntimeError(reason))


def joins_of(ranks: list[int], options: argparse.Namespace) -> list[m.Join]:
    """The arrays have coordinates. Their decompositions differ in the length of the last axis."""
    blocks, joins = workload.blocks(options.ranks, options.layout), []
    coords = {
        dim: np.linspace(0, 1, length) for dim, length in zip("xyz", blocks[0].global_shape, strict=False)
    }
    for rank in ranks:
        block = replace(blocks[rank], dims=tuple("xyzf"), coords=coords)
        kinds = [
            replace(block, global_shape=(*block.global_shape[:3], length), shape=(*block.shape[:3], length))
            for length in range(1, options.decompositions + 1)
        ]
        declared = pack({f"x{number}": kinds[number % len(kinds)] for number in range(options.arrays)})
        joins.append(
            m.Join(secrets.token_hex(8), NO_LEG, rank, options.ranks, declared, None, 0.2, f"sim{rank // 64}")
        )
    return joins


def play(address: str, ranks: list[int], barrier: Any, options: argparse.Namespace) -> None:
    joins, scheduler = joins_of(ranks, options), contact.read(address)
    barrier.wait()
    lobbies = contact.read_workers(scheduler)

    async def join_all() -> None:
        machine = ScriptedRanks(len(joins))
        (shell := Shell(machine, token=scheduler.token)).start()
        for number, join in enumerate(joins):
            machine.send(machine.dial(lobbies[join.rank * len(lobbies) // join.size], Use.LOOKUP), join)
            if number % DIALS_AT_ONCE == 0:
                shell.flush()
                await asyncio.sleep(0)
        await asyncio.wait_for(machine.directed, 120)
        shell.stop()

    uvloop.run(join_all())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--ranks", type=int, default=65536, help="a power of two")
    parser.add_argument("--workers", type=int, default=256)
    parser.add_argument("--processes", type=int, default=16, help="that play the ranks")
    parser.add_argument("--arrays", type=int, default=50)
    parser.add_argument(
        "--decompositions", type=int, default=1, help="how many different ones the arrays have"
    )
    parser.add_argument("--layout", choices=workload.LAYOUTS, default="uneven")
    options, context = parser.parse_args(), multiprocessing.get_context("spawn")
    loops.raise_file_limit()
    with (
        tailrace.LocalCluster(options.workers) as cluster,
        context.Manager() as manager,
        ProcessPoolExecutor(options.processes, context) as pool,
    ):
        barrier, figures = manager.Barrier(options.processes + 1), dict[str, Any]()
        shares = np.array_split(range(options.ranks), options.processes)
        played = [pool.submit(play, cluster.address, ranks.tolist(), barrier, options) for ranks in shares]
        roles = {
            "scheduler": cluster.scheduler.pids,
            "workers": [worker.pids[0] for worker in cluster.workers],
        }
        while barrier.n_waiting < options.processes and not any(share.done() for share in played):
            time.sleep(0.1)
        before = usage.cpu_seconds(roles)
        with watching_scheduler(cluster, figures):
            barrier.wait(1)
            began = time.monotonic()
            for share in played:
                share.result()
            figures["formed_s"] = round(time.monotonic() - began, 2)
        figures["cpu_s"] = {
            role: round(used - before[role], 1) for role, used in usage.cpu_seconds(roles).items()
        }
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
