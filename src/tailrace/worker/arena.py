"""The shared memory that pieces are received into, and that executors read without a copy."""

import asyncio
import ctypes
import mmap
import os
from collections import Counter

import numpy as np

from tailrace.errors import ClusterError
from tailrace.net.pool import Buffer, Pool
from tailrace.net.shared import HUGE_BYTES, SPAN_BYTES, attach

MADV_COLLAPSE = 25
IDLE_TICKS = 300

_madvise = ctypes.CDLL(None).madvise
"""Unlike the mmap module's, it releases the GIL."""


def _advise(address: int, size_bytes: int, advice: int) -> None:
    _madvise(ctypes.c_void_p(address), ctypes.c_size_t(size_bytes), advice)


def _fault_in(buffer: Buffer) -> None:
    """Huge pages make receiving and reading a quarter faster. A kernel may decline, at no other cost."""
    buffer.fill(0)
    start, end = buffer.ctypes.data, buffer.ctypes.data + buffer.size
    start, end = start - start % HUGE_BYTES, end - end % HUGE_BYTES
    _advise(start, end - start, MADV_COLLAPSE)


class Arena:
    def __init__(self) -> None:
        self.fd = os.memfd_create("tailrace-pieces")
        try:
            os.ftruncate(self.fd, SPAN_BYTES)
            self._all = np.frombuffer(attach(self.fd, mmap.ACCESS_WRITE), np.uint8)
        except OSError as error:
            raise ClusterError(
                f"a worker reserves 1 TiB of address space, though no memory, and cannot: {error.strerror}. "
                "Set `ulimit -v` and `ulimit -f` to unlimited"
            ) from None
        self._origin: int = self._all.ctypes.data
        self._end = 0
        self._pools: dict[int, Pool] = {}
        self._holes: dict[int, list[Buffer]] = {}
        self._spare: dict[int, int] = {}
        """By size: the fewest idle buffers that there have been lately, which nobody needs."""
        self._ticks = 0

    @property
    def resident_bytes(self) -> int:
        return os.fstat(self.fd).st_blocks * 512

    def take(self, size_bytes: int) -> memoryview:
        pool = self._pool(size_bytes)
        taken = pool.take(size_bytes)
        self._spare[pool.size_bytes] = min(self._spare.get(pool.size_bytes, 0), len(pool.idle))
        return taken

    async def prepare(self, sizes: list[int], budget_bytes: int) -> None:
        """Faults buffers in ahead of their pieces: a fresh page takes four times as long to fill."""
        for pool, count in Counter(map(self._pool, sizes)).items():
            while len(pool) < count and self.resident_bytes + pool.size_bytes <= budget_bytes:
                buffer = self._make(pool.size_bytes)
                await asyncio.to_thread(_fault_in, buffer)
                pool.idle.appendleft(buffer)

    def offset(self, piece: memoryview) -> int:
        return ctypes.addressof(ctypes.c_char.from_buffer(piece)) - self._origin

    def tick(self, budget_bytes: int) -> None:
        """Gives idle buffers back to the system: those not needed lately, and all if over budget."""
        self._ticks += 1
        over = self.resident_bytes > budget_bytes
        if over or self._ticks % IDLE_TICKS == 0:
            for size_bytes, pool in self._pools.items():
                for _ in range(len(pool.idle) if over else self._spare.get(size_bytes, 0)):
                    buffer = pool.idle.popleft()
                    _advise(buffer.ctypes.data, size_bytes, mmap.MADV_REMOVE)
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
