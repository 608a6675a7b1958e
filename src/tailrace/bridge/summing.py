"""The background thread's dealings with the native one that makes the sums. See simd/tasks.h."""

from __future__ import annotations

import asyncio
from typing import Protocol
from weakref import WeakSet

from tailrace.net import _sender
from tailrace.simd import _native


class Owner(Protocol):
    def note_summed(self) -> None:
        """A task has ended, perhaps another bridge's, and the copy that it has read is free again."""


_owners = WeakSet[Owner]()


def start(tasks: tuple[_native.Task, ...], owner: Owner) -> bool:
    """Starts those that `put` has not. Without a thread, it runs them here and returns False."""
    if owner not in _owners:
        try:
            asyncio.get_running_loop().add_reader(_native.start_thread(_sender.gate_keeper()), _take_news)
        except OSError:
            for task in tasks:
                _native.run_task(task)
            return False
        _owners.add(owner)
    _native.start_tasks(tasks, 0.0)
    return True


def _take_news() -> None:
    _native.reap()
    for owner in list(_owners):
        owner.note_summed()
