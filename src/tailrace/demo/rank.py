"""One rank of the demo's simulation. Its use of the bridge is all that a real code needs."""

import os
import select
import sys
import time
from collections import deque
from functools import partial
from itertools import count
from mmap import mmap

import msgspec
import numpy as np

import tailrace
from tailrace.demo.ions import Ions
from tailrace.demo.simulation import Orders, RankReport
from tailrace.demo.solver import LENGTH_UNIT, POINTS, SHARED_BYTES, SPACING, STEP_TIME, Slab, ripples

STEP_S = 0.1
"""The least wall time of a step, so that a fast machine's run can still be watched."""
_GO, _STOP = b"g", b"s"


def barrier(rank: int, peers: list[int], word: bytes = _GO) -> bytes:
    """Returns rank 0's word once every rank has called. Rank 0 has a socket to each of the others."""
    if rank:
        os.write(peers[0], word)
    heard = [os.read(peer, 1) for peer in peers]
    if not all(heard):
        raise ConnectionError
    if rank:
        return heard[0]
    for peer in peers:
        os.write(peer, word)
    return word


def simulate(orders: Orders) -> RankReport:
    meet = partial(barrier, orders.rank, orders.peers)
    slab = Slab(orders.rank, orders.size, mmap(orders.memory, SHARED_BYTES), meet, ripples())
    position = np.arange(POINTS) * SPACING
    blocks = {
        name: tailrace.Block(
            (POINTS, POINTS),
            (slab.rows.start, 0),
            field.shape,
            field.dtype,
            dims=("x", "y"),
            coords={"x": position, "y": position},
            units={"x": LENGTH_UNIT, "y": LENGTH_UNIT},
        )
        for name, field in slab.arrays().items()
    }
    ions = Ions(orders.rank, orders.size)
    particles = tailrace.Particles(dict.fromkeys(ions.columns(), float), {"x": LENGTH_UNIT, "y": LENGTH_UNIT})
    arrays = blocks | {"ions": particles}
    stalls_s: deque[float] = deque(maxlen=10_000)
    worst_stall_s = 0.0
    with tailrace.Bridge(
        orders.address, rank=orders.rank, size=orders.size, arrays=arrays, launch=orders.launch
    ) as bridge:
        os.read(sys.stdin.fileno(), 1)  # The demo sends one byte once all its jobs are submitted.
        while not bridge.wait_for_analysis(timeout=0.2) and not _told_to_stop(0):
            pass
        for _ in range(orders.steps) if orders.steps else count():
            started = time.monotonic()
            bridge.put(slab.arrays() | {"ions": ions.columns()}, time=slab.time)
            stalls_s.append(time.monotonic() - started)
            worst_stall_s = max(worst_stall_s, stalls_s[-1])
            ions.advance(slab.whole_potential(), STEP_TIME)
            slab.advance(STEP_TIME)
            if meet(_STOP if _told_to_stop(started + STEP_S - time.monotonic()) else _GO) == _STOP:
                break
        summary = bridge.close(timeout=1 if _told_to_stop(0) else 10)
    return RankReport(summary.accepted, summary.skipped, float(np.median(stalls_s)), worst_stall_s)


def _told_to_stop(wait_s: float) -> bool:
    """The demo closes standard input to stop the run. So does its death."""
    return bool(select.select([sys.stdin], [], [], max(0, wait_s))[0])


if __name__ == "__main__":
    try:
        report = simulate(msgspec.json.decode(sys.argv[1], type=Orders))
        os.write(sys.stdout.fileno(), msgspec.json.encode(report))
    except ConnectionError:
        sys.exit(1)  # Another rank or the demo has died, and there is nobody to tell.
