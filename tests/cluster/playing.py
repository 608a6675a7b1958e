"""Plays all the ranks of a simulation from whole arrays."""

from contextlib import contextmanager

import numpy as np

import tailrace
from tests.system import wait_to_join
from tests.unit.harness import grid

GHOST = 77


class Ranks:
    """`arrays` have time first, unless they are `static`. `splits` has a grid or a {rank: box} for each."""

    def __init__(self, address, arrays, splits, *, static=(), every=None):
        self.arrays, self.static, self.every = arrays, static, every or {}
        self.boxes = {
            name: split if isinstance(split, dict) else grid(self._whole(name, 0).shape, split)
            for name, split in splits.items()
        }
        size = 1 + max(rank for boxes in self.boxes.values() for rank in boxes)
        self.bridges = [
            tailrace.Bridge(address, rank=rank, size=size, arrays=self._blocks(rank)) for rank in range(size)
        ]
        self.step = 0
        wait_to_join(*self.bridges)

    def put(self, steps=1, times=None, *, admitted=True):
        """Odd ranks store in Fortran order, and all among ghost cells. Returns each step's bytes."""
        sent = []
        for step in range(self.step, self.step + steps):
            assert not admitted or all(bridge.wait_for_analysis(60) for bridge in self.bridges)
            time = None if times is None else times[step]
            receipts = [
                bridge.put(self._pieces(bridge.rank, step), time, wait=False) for bridge in self.bridges
            ]
            for receipt in receipts:
                receipt.wait(60)
            assert {receipt.status for receipt in receipts} == {"accepted" if admitted else "skipped"}
            sent.append(sum(receipt.distinct_bytes for receipt in receipts))
        self.step += steps
        return sent

    def close(self):
        for bridge in self.bridges:
            bridge.close()

    def _whole(self, name, step):
        return self.arrays[name] if name in self.static else self.arrays[name][step]

    def _blocks(self, rank):
        return {
            name: tailrace.Block(
                self._whole(name, 0).shape,
                [start for start, _, _ in boxes[rank]],
                [stop - start for start, stop, _ in boxes[rank]],
                self.arrays[name].dtype,
                every=self.every.get(name, 1),
                static=name in self.static,
            )
            for name, boxes in self.boxes.items()
            if rank in boxes
        }

    def _pieces(self, rank, step):
        pieces = {}
        for name, boxes in self.boxes.items():
            if rank in boxes and (step == 0 if name in self.static else step % self.every.get(name, 1) == 0):
                own = self._whole(name, step)[tuple(slice(*span) for span in boxes[rank])]
                padded = np.full([n + 4 for n in own.shape], GHOST, own.dtype, order="CF"[rank % 2])
                pieces[name] = padded[*[slice(2, -2)] * own.ndim, ...]
                pieces[name][...] = own
        return pieces


@contextmanager
def run(cluster, arrays, splits, **options):
    """The run ends with the context, and its results stay readable."""
    ranks = Ranks(cluster.address, arrays, splits, **options)
    try:
        yield ranks
    finally:
        ranks.close()


def published(job):
    return {name: list(job.results(name, timeout=60)) for name in job.analyses}


def values(results):
    assert [result.reason for result in results if result.status not in ("ok", "warmup")] == []
    return [result.value for result in results if result.status == "ok"]
