"""Both ends' CPU time for 48 MB, through the event loop and through the native sender, over loopback.

uv run python -m benchmarks.micro.links
"""

import asyncio
import multiprocessing
import os
import socket
import time
from itertools import count
from statistics import median

import uvloop

from tailrace.net import channel, connection, contact
from tailrace.net.pump import Pump
from tailrace.net.system import pages
from tailrace.protocol.state_machine import Use
from tailrace.protocol.wire.messages import Beat

TOTAL_BYTES = 1_000_000_000
REPEATS = 7
RING_BYTES = 192_000_000
"""Each end goes round this much memory, so that no piece is still in the cache."""


class End:
    """Either end's listener. The receiver answers each piece with its CPU time."""

    def __init__(self, answers: bool) -> None:
        self.answers = answers
        self.answered = asyncio.Queue()
        self.connection = None

    def received(self, message, payload) -> None:
        if self.answers:
            self.connection.send(Beat(intake_s=time.process_time()))
            self.connection.drain()
        else:
            self.answered.put_nowait(message.intake_s)

    def opened(self) -> None:
        pass

    def lost(self, reason, ending) -> None:
        pass


def ring_of_pieces():
    """Returns a function that gives the next piece of a size."""
    ring, turns = pages.allocate(RING_BYTES), count()
    ring[:] = 1
    return lambda size: ring.data[next(turns) % (RING_BYTES // size) * size :][:size]


async def receive(listener: socket.socket) -> None:
    next_piece, pump = ring_of_pieces(), Pump()

    def accept():
        end = End(answers=True)
        end.connection = connection.Connection(
            end, "token", dialled=False, allocate=lambda _, size: next_piece(size)
        )
        end.connection.pump = pump
        return end.connection

    await (await asyncio.get_running_loop().create_server(accept, sock=listener)).serve_forever()


async def cpu_ms_for_48_mb(address: str, use: Use, piece_bytes: int) -> tuple[float, float]:
    """Returns the sender's time and the receiver's."""
    end, next_piece, clocks = End(answers=False), ring_of_pieces(), []
    link = (channel.Channel if use in channel.USES else connection.Connection)(
        end, "token", dialled=True, use=use
    )
    await link.open(address)
    for _ in range(TOTAL_BYTES // piece_bytes):
        link.send(Beat(), next_piece(piece_bytes))
        link.drain()
        clocks.append((await end.answered.get(), time.process_time()))
    link.close()
    scale = 48e9 / ((len(clocks) - 1) * piece_bytes)
    return (clocks[-1][1] - clocks[0][1]) * scale, (clocks[-1][0] - clocks[0][0]) * scale


def main() -> None:
    listener = socket.create_server(("127.0.0.1", 0))
    address = contact.join(*listener.getsockname())
    fork = multiprocessing.get_context("fork")
    *_, sending, receiving = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, {receiving})
    fork.Process(target=lambda: uvloop.run(receive(listener)), daemon=True).start()
    os.sched_setaffinity(0, {sending})  # A rank and its threads usually have one core.
    for piece_bytes in (48_000_000, 4_000_000, 100_000):
        costs = {Use.PLAIN: [], Use.BULK: []}
        for _ in range(REPEATS):
            for use, found in costs.items():
                found.append(uvloop.run(cpu_ms_for_48_mb(address, use, piece_bytes)))
        for use, found in costs.items():
            for side, times in zip(("sender", "receiver"), zip(*found, strict=True), strict=True):
                spread = f"{min(times):.1f} to {max(times):.1f}"
                print(f"{piece_bytes:>10,} bytes, {use.name:5} {side:8}: {median(times):.1f} ms ({spread})")


if __name__ == "__main__":
    main()
