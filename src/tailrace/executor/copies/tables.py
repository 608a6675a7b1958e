"""The large arrays of the calls' copies.

They lie beside the pickles, and are named by their contents. So a job sends each once, and a worker holds it
once. Each call maps that memory privately, and pays only for the pages that it writes to.
"""

import hashlib
import mmap
import os
from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property
from typing import Any, NamedTuple
from weakref import WeakSet, WeakValueDictionary, finalize

import numpy as np

from tailrace.net.system.memfd import memfd
from tailrace.protocol.state_machine import Payload

TABLE_BYTES = 1 << 20
"""Smaller arrays stay inside the pickle."""


class Host(NamedTuple):
    """What an executor offers the tables."""

    arena_fd: int
    arena: memoryview
    """The store's shared memory, where tables usually lie."""
    allow: Callable[[int], None]
    """Is told how many bytes are about to be mapped in all, since the kernel counts them as if written."""


host: Host | None = None
_KNOWN: WeakValueDictionary[int, "Table"] = WeakValueDictionary()
_MAPPINGS: WeakSet[mmap.mmap] = WeakSet()


def number_for(contents: Payload) -> int:
    return int.from_bytes(hashlib.sha256(contents).digest()[:8]) >> 1


@dataclass(eq=False)
class Table:
    number: int
    contents: Payload

    @staticmethod
    def of(contents: Payload) -> "Table":
        """The table that has these contents as they are now."""
        number = number_for(contents)
        return _KNOWN.get(number) or _KNOWN.setdefault(number, Table(number, bytes(contents)))

    def __reduce__(self) -> tuple[Any, ...]:
        return Table.of, (bytes(self.contents),)

    def private(self) -> mmap.mmap:
        """Writable memory that starts with these contents."""
        if host:
            host.allow(sum(map(len, _MAPPINGS)) + len(self.contents))
        fd, offset = self._place
        _MAPPINGS.add(mapping := mmap.mmap(fd, len(self.contents), mmap.MAP_PRIVATE, offset=offset))
        return mapping

    @cached_property
    def _place(self) -> tuple[int, int]:
        """A file in memory that has the contents, and their offset in it."""
        if host and 0 <= (offset := address_of(self.contents) - address_of(host.arena)) < len(host.arena):
            return host.arena_fd, offset
        finalize(self, os.close, fd := memfd("tailrace-table"))
        with open(fd, "wb", closefd=False) as file:
            file.write(self.contents)
        return fd, 0


def address_of(buffer: Payload) -> int:
    return np.frombuffer(buffer, np.uint8).ctypes.data
