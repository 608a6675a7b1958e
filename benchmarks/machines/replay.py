"""Replays a run's pieces over plain sockets, to show what the links alone allow.

Start `sink` where each worker would be, and `send` wherever ranks would be. `report` reads what the senders
recorded. With `--period 0` every rank sends as fast as it can, which shows how much headroom the links have.
"""

import argparse
import socket
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Thread

import numpy as np

from benchmarks.machines import notes
from tests.checker.field import Field

RECEIPT = b"."
SIZE_BYTES = 8
"""A connection begins with the size of its pieces, as an integer of this many bytes."""


def sink(options: argparse.Namespace) -> None:
    def receive(sender: socket.socket) -> None:
        piece = np.ones(int.from_bytes(sender.recv(SIZE_BYTES, socket.MSG_WAITALL)), np.uint8)
        with sender:
            while sender.recv_into(piece, len(piece), socket.MSG_WAITALL) == len(piece):
                sender.sendall(RECEIPT)

    with socket.create_server((options.host, options.port), backlog=socket.SOMAXCONN) as server:
        while True:
            Thread(target=receive, args=(server.accept()[0],), daemon=True).start()


def send(options: argparse.Namespace) -> None:
    """Neighbouring ranks share a sink, as they share a worker."""
    field = Field(options.size, options.chunk_bytes, options.heavy)
    largest = np.ones(max(map(field.nbytes, range(field.size))), np.uint8)

    def play(rank: int) -> None:
        host = options.sinks[rank * len(options.sinks) // options.size]
        piece = largest[: field.nbytes(rank)]
        with socket.create_connection((host, options.port)) as receiver:
            receiver.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            receiver.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, options.congestion.encode())
            receiver.sendall(len(piece).to_bytes(SIZE_BYTES))
            for step in range(options.steps):
                due_at = options.start_at + step * options.period
                time.sleep(max(0.0, due_at - time.time()))
                receiver.sendall(piece)
                assert receiver.recv(1) == RECEIPT
                path = options.out / f"replay-{options.first}.notes"
                notes.write(path, step=step, due_at=due_at, sink=host, size_bytes=len(piece))

    with ThreadPoolExecutor(options.count) as pool:
        list(pool.map(play, range(options.first, options.first + options.count)))


def report(options: argparse.Namespace) -> None:
    by_step, by_sink = defaultdict(list), defaultdict(list)
    for pieces in notes.read(options.directories, "replay-*.notes"):
        for piece in pieces:
            by_step[piece["step"]].append(piece)
            by_sink[piece["sink"]].append(piece)

    def span_s(pieces: list[dict]) -> float:
        return max(piece["at"] for piece in pieces) - min(piece["due_at"] for piece in pieces)

    def rate(pieces: list[dict]) -> float:
        return sum(piece["size_bytes"] for piece in pieces) / span_s(pieces) / 1e6

    took_s = [span_s(pieces) for pieces in by_step.values()]
    print("a step's transfer, s: median {:.2f}, worst {:.2f}".format(*np.percentile(took_s, [50, 100])))
    rates = [rate(pieces) for pieces in by_sink.values()]
    print("a sink, MB/s: median {:.0f} ({:.0f} to {:.0f})".format(*np.percentile(rates, [50, 0, 100])))
    print(f"all sinks, MB/s: {sum(rates):.0f}")
    every_piece = [piece for pieces in by_sink.values() for piece in pieces]
    print(f"whole steps, which wait for the slowest sink, MB/s: {rate(every_piece):.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    sinking, sending, reporting = parsers = [
        commands.add_parser(run.__name__) for run in (sink, send, report)
    ]
    for command, run in zip(parsers, (sink, send, report), strict=True):
        command.set_defaults(run=run)
    for command in (sinking, sending):
        command.add_argument("--port", type=int, required=True)
    sinking.add_argument("--host", required=True, help="the address to listen on")
    sending.add_argument("sinks", nargs="+", help="their hosts")
    sending.add_argument("--out", type=Path, required=True)
    sending.add_argument("--size", type=int, required=True, help="ranks in the whole simulation")
    sending.add_argument("--chunk-bytes", type=int, default=48_000_000)
    sending.add_argument("--heavy", type=int, default=1, help="as for the checker's ranks")
    sending.add_argument("--congestion", default="reno", help="TCP's algorithm; by default Tailrace's")
    sending.add_argument("--first", type=int, required=True, help="the first rank that this process plays")
    sending.add_argument("--count", type=int, required=True, help="how many it plays")
    sending.add_argument("--start-at", type=float, required=True, help="Unix time of step 0")
    sending.add_argument("--steps", type=int, default=6)
    sending.add_argument("--period", type=float, default=5, help="seconds between steps")
    reporting.add_argument("directories", type=Path, nargs="+")
    options = parser.parse_args()
    options.run(options)


if __name__ == "__main__":
    main()
