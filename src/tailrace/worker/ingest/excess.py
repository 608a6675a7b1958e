"""The tiles with more particles than their offer grants. They wait on their ranks until there is room here.

The room is a fixed share of the worker's memory, which is set aside while any job reads particles.
The step that the top priority needs next may use all of it, and that of a lower one half. Later steps get
half as much again, so nothing blocks what is more urgent.
If only some of a tile's readers have room, it is split. A slow reader would otherwise keep every step here
that a quick one has fetched.

Only a tile for which waiting cannot help is refused. It waits for earlier steps alone, so that two workers
never wait for each other.
"""

from collections import Counter
from typing import NamedTuple

from tailrace.protocol.control import memory
from tailrace.protocol.control.run_state import Cursor
from tailrace.protocol.state_machine import Link, Machine, Message
from tailrace.protocol.wire import messages as m
from tailrace.worker.storage.replicas import Replicas
from tailrace.worker.view import View


class _Waiting(NamedTuple):
    link: Link
    size_bytes: int


class _Room:
    """How the room is taken up, during one round of answers."""

    def __init__(self, size_bytes: int, view: View) -> None:
        self.size_bytes, self.taken_bytes, self._view = size_bytes, 0, view
        self._by_readers = Counter[tuple[int, ...]]()
        self._lesser_bytes = 0
        """All but the tiles that the top priority is working on, and that no lower one would keep."""
        priorities = {
            pipeline: analysis.priority
            for pipeline, analysis in view.analyses.items()
            if analysis.spec.reads_particles and (cursor := view.cursor(pipeline)) and not cursor.suspended
        }
        highest = max(priorities.values(), default=0)
        self._top = {pipeline for pipeline, priority in priorities.items() if priority == highest}

    def take(self, key: m.Key, size_bytes: int) -> None:
        view = self._view
        self.taken_bytes += size_bytes
        self._by_readers[key.readers] += size_bytes
        working = [reader for reader in key.readers if _is_next(view.cursor(reader), key.step)]
        if not (
            working and self._top.issuperset(key.readers) and view.run_state.is_needed(key.step, working)
        ):
            self._lesser_bytes += size_bytes

    def share_of(self, reader: int) -> int:
        return self.size_bytes if reader in self._top else self.size_bytes // 2

    def fits(self, size_bytes: int, reader: int, *, is_next: bool) -> bool:
        limit_bytes = self.share_of(reader)
        if not is_next:  # A backlog leaves as much of its half free as it has taken, for other backlogs.
            own_bytes = sum(taken for readers, taken in self._by_readers.items() if reader in readers)
            limit_bytes = limit_bytes // 2 - own_bytes
        return size_bytes <= min(limit_bytes - self._lesser_bytes, self.size_bytes - self.taken_bytes)


class Excess:
    def __init__(self, machine: Machine, replicas: Replicas, view: View) -> None:
        """It lasts for one epoch, since the ranks offer their tiles again in the next."""
        self._machine, self._replicas, self._view = machine, replicas, view
        self._waiting: dict[m.Key, _Waiting] = {}
        self._held: dict[m.Key, int] = {}
        """The sizes of the tiles that are here or on their way."""

    @property
    def readers(self) -> frozenset[int]:
        """The pipelines that some waiting tile is for."""
        return frozenset(reader for key in self._waiting for reader in key.readers)

    def hold(self, key: m.Key, size_bytes: int) -> None:
        self._held[key] = size_bytes

    def add(self, link: Link, sizes: dict[m.Key, int]) -> None:
        self._waiting |= {key: _Waiting(link, size_bytes) for key, size_bytes in sizes.items()}
        self.admit()

    def closed(self, link: Link) -> None:
        self._waiting = {key: waiting for key, waiting in self._waiting.items() if waiting.link != link}

    def follow_run_state(self) -> None:
        for key in self._view.obsolete([*self._held]):
            del self._held[key]
        self.admit()

    def admit(self) -> None:
        """Asks for the waiting tiles that now have room, by priority and then by step."""
        view = self._view
        if view.is_sealed or not self._waiting:
            return
        room = _Room(self._room_bytes(), view)
        for key, size_bytes in self._held.items():
            room.take(key, size_bytes)
        for key in sorted(self._waiting, key=lambda key: (-view.priority_of(key), key.step)):
            if answer := self._answer(key, room):
                self._machine.send(self._waiting.pop(key).link, answer)

    def _answer(self, key: m.Key, room: _Room) -> Message | None:
        """What to tell the rank about a waiting tile, or None if it has to wait on."""
        view, (link, size_bytes) = self._view, self._waiting[key]
        if self._replicas.is_coming(key) or view.is_obsolete(key):  # Another worker may have offered it.
            return m.Got(self._replicas.consider(link, m.Have([key]), shared=False))
        if key in self._held:  # The link on which it was asked for has broken.
            return m.Want([key])
        readers = [reader for reader in key.readers if view.run_state.is_needed(key.step, [reader])]
        urgent = [reader for reader in readers if _is_next(view.cursor(reader), key.step)]
        served = [reader for reader in readers if room.fits(size_bytes, reader, is_next=reader in urgent)]
        if served == readers:
            self._held[key] = size_bytes
            room.take(key, size_bytes)
            return m.Want([key])
        if served:
            return m.Split(key, served)
        room_bytes = max(map(room.share_of, readers))
        if size_bytes <= room_bytes and self._may_get_room(key.step, readers, urgent):
            return None
        return m.NoRoom(
            key,
            f"rank {key.partition} has {size_bytes:,} bytes of particles to read on this step, but worker "
            f"{view.workers[view.me].name} has room for {room_bytes:,} and holds {room.taken_bytes:,}. "
            "Add workers, raise their --memory-limit, or read less.",
        )

    def _room_bytes(self) -> int:
        """Each tile may be copied to the standby, which divides its share among all whose tiles it holds."""
        placement, me = self._view.placement, self._view.me
        served = Counter(standby for primary, standby in enumerate(placement.standbys) if standby != primary)
        return min(
            memory.particle_room(placement.members[worker].memory_limit_bytes) // (1 + served[worker])
            for worker in (me, placement.standbys[me])
        )

    def _may_get_room(self, step: int, readers: list[int], urgent: list[int]) -> bool:
        """Whether a commit of an earlier step is still to come, and will bring a tile's turn or free room.

        A tile that only suspended pipelines read may not wait, since it takes up a buffer of its rank.
        """
        cursors = self._view.run_state.cursors
        suspended = {pipeline for pipeline, cursor in cursors.items() if cursor.suspended}
        if not urgent:
            return not suspended.issuperset(readers)
        holders = {reader for held in self._held for reader in held.readers} & cursors.keys() - suspended
        return any(_is_behind(cursors[holder], step) for holder in holders)


def _is_next(cursor: Cursor | None, step: int) -> bool:
    return cursor is not None and not (cursor.suspended or _is_behind(cursor, step))


def _is_behind(cursor: Cursor, step: int) -> bool:
    """Whether the pipeline has yet to commit a step before this one. An earlier run's steps all are."""
    return any(cursor.is_draining or other < step for other in cursor.uncommitted())
