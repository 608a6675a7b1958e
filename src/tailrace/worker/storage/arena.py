"""The shared memory that pieces are received into, and that executors read without a copy."""

import asyncio
import mmap
import os
from bisect import bisect_left
from collections import Counter
from ctypes import addressof, c_char
from functools import lru_cache
from typing import cast
from weakref import WeakValueDictionary

import numpy as np

from tailrace.errors import ClusterError
from tailrace.net.frames import INLINE
from tailrace.net.system import shared_pages
from tailrace.net.system.memfd import memfd
from tailrace.net.system.pages import HUGE_PAGE_BYTES
from tailrace.net.system.pool import Buffer, BufferPool
from tailrace.protocol.wire.tasks import DEPOSIT_BYTES

IDLE_TICKS = 300
RELEASE_BYTES = 64 << 20
"""About the most that one tick gives back. A gigabyte would hold the event loop up for half a second."""
BATCH_BYTES = 256 << 10
"""Small buffers are faulted in together, since the switch to a thread costs more than a few pages do."""
RESERVE_STEPS = 6
RESERVE_BYTES = 96 << 20
"""Bounds on the spare buffers that are faulted in ahead of need.

When steps are short, a piece stays for several steps after its analysis, until the run state releases it. A
store that had to fault in fresh pages meanwhile would fall behind, and then need still more. At least one
step is kept in reserve, however large the pieces are.
"""


def _aligned(offset: int, size_bytes: int) -> int:
    """A large buffer begins at a huge page. Its end has small pages, so no memory is wasted."""
    return offset + -offset % HUGE_PAGE_BYTES if size_bytes >= HUGE_PAGE_BYTES else offset


@lru_cache
def _rounded(size_bytes: int) -> int:
    """Sizes are rounded up by a sixteenth at most, so that uneven pieces share buffers."""
    return size_bytes + -size_bytes % max(mmap.PAGESIZE, 1 << max(0, size_bytes.bit_length() - 5))


class Arena:
    def __init__(self, span_bytes: int) -> None:
        """The span is address space only. A page costs memory from when it is written until it is given back.

        Buffers that no longer fit in the span come from the heap, and executors are sent a copy of those.
        """
        self.fd = memfd("tailrace-pieces")
        try:
            os.ftruncate(self.fd, span_bytes)
            self._all = shared_pages.map_file(self.fd, mmap.PROT_READ | mmap.PROT_WRITE)
        except (OSError, ValueError):
            raise ClusterError(
                f"a worker cannot reserve {span_bytes >> 20} MiB of address space for shared memory. "
                "Raise `ulimit -v` and `ulimit -f`"
            ) from None
        self._origin: int = self._all.ctypes.data
        self._unused = [(0, len(self._all))]
        """The stretches of the span that no buffer has, as sorted starts and ends."""
        self._pools: dict[int, BufferPool] = {}
        """By buffer size. The pool that was last taken from comes last."""
        self._taken = WeakValueDictionary[int, Buffer]()
        """The buffers in use that an executor may hand back, by offset."""
        self._fewest_idle: dict[int, int] = {}
        """By buffer size, the lowest recent number of idle buffers. That many were never needed."""
        self._wanted: Counter[BufferPool] = Counter()
        self._step_bytes = 0
        self._needless: Counter[BufferPool] = Counter()
        """How many idle buffers are still to be given back."""
        self._populator = shared_pages.Populator()

    def close(self) -> None:
        """The memory goes back to the system with the last buffer that refers to it."""
        self._wanted.clear()  # That ends any `prepare`.
        os.close(self.fd)

    @property
    def resident_bytes(self) -> int:
        return os.fstat(self.fd).st_blocks * 512

    @property
    def idle_bytes(self) -> int:
        return sum(size_bytes * len(pool.idle) for size_bytes, pool in self._pools.items())

    def has_idle(self, size_bytes: int) -> bool:
        """Whether `take` would return a buffer that has been used before."""
        return bool(self._pool(size_bytes).idle)

    def take(self, size_bytes: int) -> memoryview:
        pool = self._pool(size_bytes)
        self._pools[pool.size_bytes] = self._pools.pop(pool.size_bytes)
        taken = pool.take(size_bytes)
        self._fewest_idle[pool.size_bytes] = min(self._fewest_idle.get(pool.size_bytes, 0), len(pool.idle))
        if size_bytes >= DEPOSIT_BYTES and (offset := self.offset(taken)) != INLINE:
            self._taken[offset] = cast(Buffer, taken.obj)
        return taken

    def share(self, offset: int, size_bytes: int) -> memoryview | None:
        """Another view of the buffer in use at this offset, if there is one that is large enough."""
        taken = self._taken.get(offset)
        return None if taken is None or len(taken) < size_bytes else taken.data[:size_bytes]

    async def fault_in(self, buffer: memoryview) -> None:
        """Makes a fresh buffer resident, and keeps what has been received into it."""
        await asyncio.to_thread(self._populator.populate, np.frombuffer(buffer, np.uint8))

    async def prepare(self, sizes: list[int], steps: int, budget_bytes: int) -> None:
        """Faults in buffers for these steps and a reserve: a fresh page takes four times as long to fill."""
        steps += max(1, min(RESERVE_STEPS, RESERVE_BYTES // max(1, sum(sizes))))
        self._wanted = Counter([*map(self._pool, sizes)] * steps)
        self._step_bytes = sum(self._pool(size_bytes).size_bytes for size_bytes in sizes)
        for pool in list(self._wanted):
            while (missing := self._wanted[pool] - len(pool)) > 0:
                batch_bytes = min(BATCH_BYTES, budget_bytes - self.resident_bytes)
                count = min(missing, max(1, batch_bytes // pool.size_bytes))
                if not self._has_room(count * pool.size_bytes, budget_bytes):
                    break
                batch = self._make(count * pool.size_bytes)
                await self.fault_in(batch.data)
                pool.idle.extendleft(np.split(batch, count))

    def offset(self, piece: memoryview) -> int:
        """Returns the piece's offset in the shared memory, or INLINE if it lies elsewhere."""
        offset = 0 if piece.readonly or not piece else addressof(c_char.from_buffer(piece))
        offset -= self._origin
        return offset if 0 <= offset < len(self._all) else INLINE

    def tick(self, budget_bytes: int, ticks: int) -> None:
        """Gives idle buffers back to the system: those not needed or wanted, and all if over budget."""
        if ticks % IDLE_TICKS == 0:
            for size_bytes, pool in self._pools.items():
                self._needless[pool] = min(
                    self._fewest_idle.get(size_bytes, 0), len(pool) - self._wanted[pool]
                )
                self._fewest_idle[size_bytes] = len(pool.idle)
        self.release_idle(needless_only=self.resident_bytes <= budget_bytes)

    def release_idle(self, *, needless_only: bool = False) -> None:
        """Gives idle buffers back to the system, up to about `RELEASE_BYTES` of them."""
        released_bytes = 0
        for size_bytes, pool in self._pools.items():
            while pool.idle and released_bytes < RELEASE_BYTES:
                if needless_only and self._needless[pool] <= 0:
                    break
                self._needless[pool] -= 1
                released_bytes += size_bytes
                self._release(pool)
            self._needless[pool] = min(self._needless[pool], len(pool.idle))

    def trim(self, budget_bytes: int) -> None:
        """Gives idle buffers back while it is over the budget, but keeps one step's worth for the next step.

        The sizes that have not been used for longest go first.
        """
        excess_bytes = min(self.resident_bytes - budget_bytes, RELEASE_BYTES)
        spare_bytes = self.idle_bytes - self._step_bytes if excess_bytes > 0 else 0
        for size_bytes, pool in self._pools.items():
            while pool.idle and excess_bytes > 0 and spare_bytes >= size_bytes:
                excess_bytes, spare_bytes = excess_bytes - size_bytes, spare_bytes - size_bytes
                self._release(pool)

    def _release(self, pool: BufferPool) -> None:
        size_bytes = pool.size_bytes
        if (offset := self.offset(pool.idle.popleft().data)) != INLINE:
            shared_pages.release(self._all[offset : offset + size_bytes])
            self._free(offset, size_bytes)
        self._fewest_idle[size_bytes] = min(self._fewest_idle.get(size_bytes, 0), len(pool.idle))

    def _pool(self, size_bytes: int) -> BufferPool:
        size_bytes = _rounded(size_bytes)
        if size_bytes not in self._pools:
            self._pools[size_bytes] = BufferPool(size_bytes, self._make)
        return self._pools[size_bytes]

    def _has_room(self, size_bytes: int, budget_bytes: int) -> bool:
        return self.resident_bytes + size_bytes <= budget_bytes and self._find(size_bytes) is not None

    def _find(self, size_bytes: int) -> int | None:
        """The number of the first unused stretch that can hold the buffer."""
        for place, (start, end) in enumerate(self._unused):
            if end - start >= size_bytes and end - _aligned(start, size_bytes) >= size_bytes:
                return place
        return None

    def _make(self, size_bytes: int) -> Buffer:
        if (place := self._find(size_bytes)) is None:
            return np.empty(size_bytes, np.uint8)
        first, end = self._unused[place]
        start = _aligned(first, size_bytes)
        left_over = (first, start), (start + size_bytes, end)
        self._unused[place : place + 1] = [(low, high) for low, high in left_over if low < high]
        return self._all[start : start + size_bytes]

    def _free(self, start: int, size_bytes: int) -> None:
        """Joins the stretch to unused neighbours, so that buffers of any size can have it."""
        end, unused = start + size_bytes, self._unused
        place = bisect_left(unused, (start, end))
        if place < len(unused) and unused[place][0] == end:
            end = unused.pop(place)[1]
        if place and unused[place - 1][1] == start:
            start = unused.pop(place := place - 1)[0]
        unused.insert(place, (start, end))
