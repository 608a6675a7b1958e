"""The buffers of the store's shared memory that executors write their large states into.

Through a socket, a state would be copied twice, and once of those by the store's event loop. So an executor
asks for buffers (`Allocate`), fills them, and sends only their offsets. It writes by a system call, and its
mapping stays read-only, so a stray pointer in an analysis still cannot harm the store. Only a built-in kernel
that rebuilds a blob may write to that one buffer directly.
A piece that a state keeps needs none of that, and stays in the buffer that it came in.
"""

from collections.abc import Callable

from tailrace.net.frames import INLINE
from tailrace.protocol.wire import tasks
from tailrace.worker.execution.executors import Executor
from tailrace.worker.storage.arena import Arena


class Deposits:
    def __init__(self, arena: Arena, take: Callable[[int], memoryview]) -> None:
        """`take` returns an unused buffer of the given size."""
        self._arena, self._take = arena, take
        self._allocated: list[tuple[Executor, int, memoryview]] = []
        """Each buffer that an executor may be writing to, with its offset."""

    async def allocate(self, executor: Executor, request: tasks.Allocate) -> tasks.Allocated:
        offsets = []
        for size_bytes in request.sizes_bytes:
            buffer = await self._take_resident(size_bytes)
            offsets.append(offset := self._arena.offset(buffer))
            if offset != INLINE:
                self._allocated.append((executor, offset, buffer))
        return tasks.Allocated(offsets)

    async def _take_resident(self, size_bytes: int) -> memoryview:
        """The executor's own write would give a fresh buffer small pages."""
        is_fresh, buffer = not self._arena.has_idle(size_bytes), self._take(size_bytes)
        if is_fresh:
            await self._arena.fault_in(buffer)
        return buffer

    def collect(self, executor: Executor, offset: int, size_bytes: int) -> memoryview:
        """Returns a buffer that the executor says it has filled, or else one that it was given.

        The store lets go of the latter only once the executor's step is settled or void. So what it returns
        for one that is gone is never used.
        """
        for place, (writer, start, buffer) in enumerate(self._allocated):
            if (writer, start, len(buffer)) == (executor, offset, size_bytes):
                del self._allocated[place]
                return buffer
        return self._arena.share(offset, size_bytes) or memoryview(b"")

    def release_abandoned(self) -> None:
        """A process may write for a moment after it was killed, so its buffers wait until it is gone."""
        self._allocated = [entry for entry in self._allocated if not entry[0].is_gone]
