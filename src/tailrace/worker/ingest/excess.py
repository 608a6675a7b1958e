"""The tiles with more particles than their offer grants. They wait on their ranks until there is room here.

The room is a fixed share of the worker's memory, which is set aside while any job reads particles.
A step that some pipeline needs next may use all of it. Later steps get only half, so they never block that.

Only a tile for which waiting cannot help is refused. It waits for earlier steps alone, so that two workers
never wait for each other.
"""

from collections import Counter
from typing import NamedTuple

from tailrace.protocol.control import memory
from tailrace.protocol.control.run_state import Cursor
from tailrace.protocol.state_machine import Link, Machine
from tailrace.protocol.wire import messages as m
from tailrace.worker.storage.replicas import Replicas
from tailrace.worker.view import View


class _Waiting(NamedTuple):
    link: Link
    size_bytes: int


class Excess:
    def __init__(self, machine: Machine, replicas: Replicas, view: View) -> None:
        """It lasts for one epoch, since the ranks offer their tiles again in the next."""
        self._machine, self._replicas, self._view = machine, replicas, view
        self._waiting: dict[m.Key, _Waiting] = {}
        self._held: dict[m.Key, int] = {}
        """The sizes of the tiles that are here or on their way."""

    def hold(self, key: m.Key, size_bytes: int) -> None:
        self._held[key] = size_bytes

    def add(self, link: Link, sizes: dict[m.Key, int]) -> None:
        self._waiting |= {key: _Waiting(link, size_bytes) for key, size_bytes in sizes.items()}
        self.admit()

    def closed(self, link: Link) -> None:
        self._waiting = {key: waiting for key, waiting in self._waiting.items() if waiting.link != link}

    def admit(self) -> None:
        """Asks for the waiting tiles that now have room, by priority and then by step."""
        view, replicas = self._view, self._replicas
        gone = set(view.obsolete([*self._held]))
        self._held = {k: size for k, size in self._held.items() if k not in gone and replicas.is_coming(k)}
        if view.is_sealed or not self._waiting:
            return
        room_bytes, by_readers = self._room_bytes(), Counter[tuple[int, ...]]()
        for key, size_bytes in self._held.items():
            by_readers[key.readers] += size_bytes
        for key in sorted(self._waiting, key=lambda key: (-view.priority_of(key), key.step)):
            link, size_bytes = self._waiting[key]
            is_next = any(
                _is_running(c) and not _is_behind(c, key.step) for c in map(view.cursor, key.readers)
            )
            # A backlog leaves as much of its half free as it has taken, for the backlogs of other pipelines.
            limit_bytes = room_bytes if is_next else room_bytes // 2 - by_readers[key.readers]
            needs_room = not (replicas.is_coming(key) or view.is_obsolete(key))
            if not needs_room or by_readers.total() + size_bytes <= limit_bytes:
                del self._waiting[key]
                if needless := replicas.consider(link, m.Have([key]), shared=False):
                    self._machine.send(link, m.Got(needless))
                elif key not in self._held:
                    self._held[key] = size_bytes
                    by_readers[key.readers] += size_bytes
            elif size_bytes > room_bytes or not self._may_get_room(key, is_next):
                del self._waiting[key]
                reason = self._refusal(key, size_bytes, by_readers.total(), room_bytes)
                self._machine.send(link, m.NoRoom(key, reason))

    def _room_bytes(self) -> int:
        """Each tile may be copied to the standby, which divides its share among all whose tiles it holds."""
        placement, me = self._view.placement, self._view.me
        served = Counter(standby for primary, standby in enumerate(placement.standbys) if standby != primary)
        return min(
            memory.particle_room(placement.members[worker].memory_limit_bytes) // (1 + served[worker])
            for worker in (me, placement.standbys[me])
        )

    def _may_get_room(self, key: m.Key, is_next: bool) -> bool:
        """Whether a commit of an earlier step is still to come, and will bring the tile's turn or free room.

        A tile that only suspended pipelines read may not wait, since it takes up a buffer of its rank.
        """
        cursors = self._view.run_state.cursors
        if not is_next:
            return not all(reader in cursors and cursors[reader].suspended for reader in key.readers)
        holders = {reader for held in self._held for reader in held.readers}
        return any(_is_running(c) and _is_behind(c, key.step) for c in map(cursors.get, holders))

    def _refusal(self, key: m.Key, size_bytes: int, held_bytes: int, room_bytes: int) -> str:
        return (
            f"rank {key.partition} has {size_bytes:,} bytes of particles to read on this step, but worker "
            f"{self._view.workers[self._view.me].name} has room for {room_bytes:,} and holds {held_bytes:,}. "
            "Add workers, raise their --memory-limit, or read less."
        )


def _is_running(cursor: Cursor | None) -> bool:
    return cursor is not None and not cursor.suspended


def _is_behind(cursor: Cursor | None, step: int) -> bool:
    """Whether the pipeline has yet to commit a step before this one. An earlier run's steps all are."""
    return cursor is not None and any(cursor.is_draining or other < step for other in cursor.uncommitted())
