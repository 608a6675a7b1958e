"""The sender's CPU time for each GB, through the event loop and through the native sender, over loopback.

uv run python -m benchmarks.micro.links
"""

import asyncio
import multiprocessing
import os
import socket
import time
from statistics import median

import numpy as np
import uvloop

from tailrace.net import connection, contact, frames
from tailrace.protocol.state_machine import Use
from tailrace.protocol.wire.messages import Beat

TOTAL_BYTES = 1_000_000_000
REPEATS = 7


class End:
    """Either end's listener. The receiver answers each piece, and the sender waits for that."""

    def __init__(self, answers: bool) -> None:
        self.answers = answers
        self.answered = asyncio.Queue()
        self.connection = None

    def received(self, message, payload) -> None:
        if self.answers:
            self.connection.send(Beat())
            self.connection.drain()
        else:
            self.answered.put_nowait(None)

    def opened(self) -> None:
        pass

    def lost(self, reason, ending) -> None:
        pass


async def receive(listener: socket.socket) -> None:
    room = np.ones(48_000_000, np.uint8).data

    def accept():
        end = End(answers=True)
        end.connection = connection.Connection(end, "token", dialled=False, allocate=lambda _, n: room[:n])
        return end.connection

    await (await asyncio.get_running_loop().create_server(accept, sock=listener)).serve_forever()


async def cpu_s_per_gb(address: str, use: Use, piece_bytes: int) -> float:
    end, piece = End(answers=False), np.ones(piece_bytes, np.uint8).data
    link = connection.dial(end, "token", use, frames.allocate)
    await link.open(address)
    count, began_s = TOTAL_BYTES // piece_bytes, time.process_time()
    for _ in range(count):
        link.send(Beat(), piece)
        link.drain()
        await end.answered.get()
    link.close()
    return (time.process_time() - began_s) * 1e9 / (count * piece_bytes)


def main() -> None:
    listener = socket.create_server(("127.0.0.1", 0))
    address = contact.join(*listener.getsockname())
    fork = multiprocessing.get_context("fork")
    *_, sending, receiving = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, {receiving})
    fork.Process(target=lambda: uvloop.run(receive(listener)), daemon=True).start()
    os.sched_setaffinity(0, {sending})  # A rank and its threads usually have one core.
    for piece_bytes in (48_000_000, 4_000_000, 1 << 20):
        costs = {Use.PLAIN: [], Use.BULK: []}
        for _ in range(REPEATS):
            for use, found in costs.items():
                found.append(uvloop.run(cpu_s_per_gb(address, use, piece_bytes)))
        for use, found in costs.items():
            spread = f"{min(found):.3f} to {max(found):.3f}"
            print(f"{piece_bytes:>10,} bytes, {use.name:5}: {median(found):.3f} s/GB ({spread})")


if __name__ == "__main__":
    main()
