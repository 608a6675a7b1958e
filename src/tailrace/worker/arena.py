"""The shared memory that pieces are received into, and that executors read without a copy."""

import asyncio
import ctypes
import mmap
import os
from collections import Counter

import numpy as np

from tailrace.errors import ClusterError
from tailrace.net.memfd import memfd
from tailrace.net.pool import Buffer, Pool

SPAN_BYTES = 1 << 40
"""Address space only. A page costs memory from when it is written until it is given back."""
IDLE_TICKS = 300
RESERVE_STEPS = 6
RESERVE_BYTES = 96 << 20
"""Short steps outlast their analysis by several more, until the ledger says that they are spent. A store
that had to find fresh pages for those would fall behind, and so need still more."""


class Arena:
    def __init__(self) -> None:
        self.fd = memfd("tailrace-pieces")
        try:
            os.ftruncate(self.fd, SPAN_BYTES)
            self._map = mmap.mmap(self.fd, SPAN_BYTES)
        except OSError as error:
            raise ClusterError(
                f"a worker reserves 1 TiB of address space, though no memory, and cannot: {error.strerror}. "
                "Set `ulimit -v` and `ulimit -f` to unlimited"
            ) from None
        self._all = np.frombuffer(self._map, np.uint8)
        self._origin: int = self._all.ctypes.data
        self._end = 0
        self._pools: dict[int, Pool] = {}
        self._holes: dict[int, list[Buffer]] = {}
        self._spare: dict[int, int] = {}
        """By size: the fewest idle buffers that there have been lately, which nobody needs."""
        self._wanted: Counter[Pool] = Counter()
        self._ticks = 0

    @property
    def resident_bytes(self) -> int:
        return os.fstat(self.fd).st_blocks * 512

    def take(self, size_bytes: int) -> memoryview:
        pool = self._pool(size_bytes)
        taken = pool.take(size_bytes)
        self._spare[pool.size_bytes] = min(self._spare.get(pool.size_bytes, 0), len(pool.idle))
        return taken

    async def prepare(self, sizes: list[int], steps: int, budget_bytes: int) -> None:
        """Faults in buffers for these steps and a reserve: a fresh page takes four times as long to fill."""
        steps += min(RESERVE_STEPS, RESERVE_BYTES // max(1, sum(sizes)))
        self._wanted = Counter([*map(self._pool, sizes)] * steps)
        for pool in list(self._wanted):
            while len(pool) < self._wanted[pool] and self.resident_bytes + pool.size_bytes <= budget_bytes:
                buffer = self._make(pool.size_bytes)
                await asyncio.to_thread(buffer.fill, 0)
                pool.idle.appendleft(buffer)

    def offset(self, piece: memoryview) -> int:
        return ctypes.addressof(ctypes.c_char.from_buffer(piece)) - self._origin

    def tick(self, budget_bytes: int) -> None:
        """Gives idle buffers back to the system: those not needed or wanted, and all if over budget."""
        self._ticks += 1
        over = self.resident_bytes > budget_bytes
        if over or self._ticks % IDLE_TICKS == 0:
            for size_bytes, pool in self._pools.items():
                needless = min(self._spare.get(size_bytes, 0), len(pool) - self._wanted[pool])
                for _ in range(len(pool.idle) if over else needless):
                    buffer = pool.idle.popleft()
                    self._map.madvise(mmap.MADV_REMOVE, self.offset(buffer.data), size_bytes)
                    self._holes.setdefault(size_bytes, []).append(buffer)
                self._spare[size_bytes] = len(pool.idle)

    def _pool(self, size_bytes: int) -> Pool:
        """Sizes are rounded up by a sixteenth at most, so that uneven pieces share buffers."""
        unit = max(mmap.PAGESIZE, 1 << max(0, size_bytes.bit_length() - 5))
        size_bytes += -size_bytes % unit
        if size_bytes not in self._pools:
            self._pools[size_bytes] = Pool(size_bytes, self._make)
        return self._pools[size_bytes]

    def _make(self, size_bytes: int) -> Buffer:
        if self._holes.get(size_bytes):
            return self._holes[size_bytes].pop()
        self._end += size_bytes
        return self._all[self._end - size_bytes : self._end]
