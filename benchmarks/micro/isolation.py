"""What a worker would gain on shape L by giving up the isolation of its analyses: CPU ms for 48 MB.

uv run python -m benchmarks.micro.isolation

One thread receives and hashes pieces over loopback, and runs the main job's two kernels
in the product's own native code. There is no control plane, so the figures are floors.
"""

import multiprocessing
import socket
import time
from itertools import product
from statistics import median

import numpy as np

from tailrace.executor.kernels.chains import SINGLE, Chain
from tailrace.executor.kernels.reducers import Fold
from tailrace.executor.kernels.samples.moments import piece_moments
from tailrace.net import sockets
from tailrace.net.stream.tags import Tagger
from tailrace.worker.storage.arena import Arena

PIECES, ROWS, FEATURES, REPEATS = 8, 187_500, 64, 9
STRETCH_BYTES = 1 << 20
GROWTH = Chain(3, ((np.subtract, (0, 1)), (np.divide, (3, 2)), (np.absolute, (4,))), SINGLE)
SAMPLE = np.random.default_rng(0).standard_normal((ROWS, FEATURES), np.float32)


def growth(now: np.ndarray, before: np.ndarray) -> None:
    GROWTH.reduce(Fold((0, 1), np.maximum, SINGLE), now, before, 0.3)


def scatter(now: np.ndarray, before: np.ndarray) -> None:
    piece_moments(now, (1,), 8)


def send(link: socket.socket) -> None:
    while link.recv(1):
        link.sendall(SAMPLE)


def cpu_ms(link: socket.socket, store: np.ndarray, rows: int, passes: list[list[str]]) -> float:
    """A pass that has several stages runs them all on one stretch of `rows` after another."""
    tagger = Tagger(bytes(32))

    def receive(now: np.ndarray, before: np.ndarray) -> None:
        room = now.data.cast("B")
        for start in range(0, len(room), STRETCH_BYTES):
            link.recv_into(stretch := room[start : start + STRETCH_BYTES], 0, socket.MSG_WAITALL)
            tagger.tag(bytes(12), stretch)

    stages, began = {"receive": receive, "growth": growth, "scatter": scatter}, time.thread_time()
    for now, before in zip(*store, strict=True):
        link.send(b"!")
        for names in passes:
            length = rows if len(names) > 1 else ROWS
            for first, name in product(range(0, ROWS, length), names):
                stages[name](now[first : first + length], before[first : first + length])
    used_s = time.thread_time() - began
    assert all(np.array_equal(piece, SAMPLE) for piece in store[0])
    return 1e3 * used_s / PIECES


def main() -> None:
    listener = socket.create_server(("127.0.0.1", 0))
    far, (link, _) = socket.create_connection(listener.getsockname()), listener.accept()
    sockets.tune(far)
    multiprocessing.get_context("fork").Process(target=send, args=[far], daemon=True).start()
    buffer = Arena(1 << 30).take(2 * PIECES * SAMPLE.nbytes)
    store = np.frombuffer(buffer, np.float32).reshape(2, PIECES, ROWS, FEATURES)
    store[:] = SAMPLE
    designs = {
        "receive and hash": (ROWS, [["receive"]]),
        "  and the growth rate": (ROWS, [["receive"], ["growth"]]),
        "  and the PCA, all apart, as today": (ROWS, [["receive"], ["growth"], ["scatter"]]),
        "both analyses in one process, 1 MB at a time": (4096, [["receive"], ["scatter", "growth"]]),
        "both in the store, 1 MB at a time": (4096, [["receive", "growth", "scatter"]]),
        "both in the store, 256 kB at a time": (1024, [["receive", "growth", "scatter"]]),
    }
    times = [[cpu_ms(link, store, *design) for design in designs.values()] for _ in range(REPEATS)]
    for name, own in zip(designs, zip(*times, strict=True), strict=True):
        print(f"{name:46} {median(own):5.1f} ({min(own):.1f} to {max(own):.1f})")


if __name__ == "__main__":
    main()
