"""The tiles with more particles than their offer grants. They wait on their ranks until there is room here.

Each priority that reads particles has reserved a room of its own, so a lower one takes nothing from it.
The steps that its pipelines need next may use all of that room. Later steps get half, so that they do not
block what is more urgent.
If only some of a tile's readers have room, it is split. A slow reader would otherwise keep every step here
that a quick one has fetched. Equals get their room together, since none begins before all have it.

Only a tile for which waiting cannot help is refused, and its step is then skipped. It waits for earlier steps
alone, so that two workers never wait for each other. If its own step is in the way, it waits for a move of
ranks. A tile that has had room keeps it in every later epoch, since its step may have been accepted.
If only suspended pipelines are in a tile's way, its readers skip the step alone, as those do.

A standby of several workers has less room for each. A step that exceeds that gets no second copy, and so
stays pending on its rank until it is committed.
"""

from collections import Counter
from collections.abc import Callable, Mapping, Set
from typing import NamedTuple

from tailrace.protocol.control import particle_rooms
from tailrace.protocol.control.progress_report import Crowding
from tailrace.protocol.control.run_state import Cursor
from tailrace.protocol.state_machine import Link, Machine, Message
from tailrace.protocol.wire import messages as m
from tailrace.worker.storage.replicas import Replicas
from tailrace.worker.view import View


class _Waiting(NamedTuple):
    link: Link
    size_bytes: int


class _Takers(NamedTuple):
    """What one priority's tiles would take if all those of one more step were here."""

    needed_bytes: int
    """That step with its lags, and the other steps that are under way."""
    suspended_bytes: int
    has_lags: bool


class _Rooms:
    """How each priority's room is taken up, during one round of answers."""

    def __init__(self, view: View) -> None:
        self._view = view
        self._priorities = {
            pipeline: analysis.priority
            for pipeline, analysis in view.analyses.items()
            if analysis.spec.reads_particles
        }
        readers = particle_rooms.readers_among([(own.priority, own.spec) for own in view.analyses.values()])
        self.sizes, self.copied_sizes = particle_rooms.of_worker(view.placement, view.me, readers)
        self.taken_bytes = 0
        self._by_priority, self._backlogs, self._by_reader = (Counter[int]() for _ in range(3))
        """A tile counts in full for each priority and reader that needs it. Backlogs are by priority too."""

    def readers_of(self, key: m.Key) -> list[int]:
        """The pipelines that may still read this tile."""
        running = (reader for reader in key.readers if reader in self._priorities)
        return [reader for reader in running if self._view.run_state.is_needed(key.step, [reader])]

    def take(self, key: m.Key, size_bytes: int) -> None:
        readers = self.readers_of(key)
        working = (reader for reader in readers if _is_next(self._view.cursor(reader), key.step))
        priorities = {self._priorities[reader] for reader in readers}
        behind = priorities - {self._priorities[reader] for reader in working}
        self.taken_bytes += size_bytes
        self._by_reader.update(dict.fromkeys(readers, size_bytes))
        self._by_priority.update(dict.fromkeys(priorities, size_bytes))
        self._backlogs.update(dict.fromkeys(behind, size_bytes))

    def size_for(self, reader: int) -> int:
        return self.sizes[self._priorities[reader]]

    def equals_of(self, reader: int, others: list[int]) -> list[int]:
        return [other for other in others if self._priorities[other] == self._priorities[reader]]

    def highest_of(self, readers: list[int]) -> list[int]:
        return self.equals_of(max(readers, key=self._priorities.__getitem__), readers)

    def rivals_of(self, readers: list[int]) -> set[int]:
        """The pipelines that hold some of these readers' rooms."""
        priorities = {self._priorities[reader] for reader in readers}
        priorities |= {
            priority for priority, taken in self._by_priority.items() if taken > self.sizes[priority]
        }
        return {holder for holder in self._by_reader if self._priorities[holder] in priorities}

    def fits(self, size_bytes: int, reader: int, *, is_next: bool) -> bool:
        priority, room_bytes = self._priorities[reader], self.size_for(reader)
        # The total matters only while a priority still holds what it took before a higher one came.
        free_bytes = min(
            room_bytes - self._by_priority[priority], sum(self.sizes.values()) - self.taken_bytes
        )
        if not is_next:  # A backlog leaves as much of its half free as it has taken, for other backlogs.
            taken_bytes = self._backlogs[priority] + self._by_reader[reader]
            free_bytes = min(free_bytes, self.copied_sizes[priority] // 2 - taken_bytes)
        return size_bytes <= free_bytes


class Excess:
    def __init__(
        self, machine: Machine, replicas: Replicas, view: View, have_all_offered: Callable[[], bool]
    ) -> None:
        """It lasts for one epoch. The free room is unknown until all ranks have offered their tiles."""
        self._have_all_offered = have_all_offered
        self._machine, self._replicas, self._view = machine, replicas, view
        self._waiting: dict[m.Key, _Waiting] = {}
        self._held: dict[m.Key, int] = {}
        """The sizes of the tiles that are here or on their way."""
        self._refused: dict[m.Key, int] = {}
        """Those of the tiles that were refused."""
        self._crowded: dict[m.Key, int] = {}
        """The tiles that wait for a move of ranks, each with the size of its priority's room."""

    @property
    def readers(self) -> frozenset[int]:
        """The pipelines that some waiting tile is for."""
        return frozenset(reader for key in self._waiting for reader in key.readers)

    def needed_by_rank(self, readers: Set[int]) -> Counter[int]:
        tiles = self._needed_next().items()
        return _by_rank({key: size_bytes for key, size_bytes in tiles if not readers.isdisjoint(key.readers)})

    def crowding(self) -> Crowding:
        if not (self._held or self._waiting or self._refused):
            return Crowding()
        tiles, priority_of = self._needed_next(self._refused), self._view.priority_of
        total_bytes, latest = sum(tiles.values()), max((key.step for key in tiles), default=0)
        sizes = total_bytes, max(_by_rank(tiles).values(), default=0), latest
        if not (crowded := self._crowded.keys() & self._waiting.keys() & tiles.keys()):
            return Crowding(*sizes)
        key = min(crowded, key=lambda key: (key.step, -priority_of(key), key))
        rival_bytes = sum(size for other, size in tiles.items() if priority_of(other) == priority_of(key))
        return Crowding(*sizes, key.step, total_bytes * self._crowded[key] // rival_bytes)

    def may_be_copied(self, key: m.Key) -> bool:
        """Whether the standby has room for this item."""
        item = self._replicas.get(key) if key.particle_tile else None
        if not (item and isinstance(item.copy, m.TileCopy) and (size_bytes := item.copy.excess_bytes)):
            return True
        rooms, holders = _Rooms(self._view), {reader for other in self._held for reader in other.readers}
        if rooms.sizes == rooms.copied_sizes and not any(map(self._is_suspended, holders)):
            return True
        held = filter(None, map(self._replicas.get, self._held))
        copied_bytes = sum(self._held[other.copy.key] for other in held if other.shared)
        return copied_bytes + size_bytes <= sum(rooms.copied_sizes.values())

    def hold(self, key: m.Key, size_bytes: int) -> None:
        self._held[key] = size_bytes

    def add(self, link: Link, sizes: dict[m.Key, int]) -> None:
        self._waiting |= {key: _Waiting(link, size_bytes) for key, size_bytes in sizes.items()}
        self.admit()

    def closed(self, link: Link) -> None:
        self._waiting = {key: waiting for key, waiting in self._waiting.items() if waiting.link != link}

    def follow_run_state(self) -> None:
        for sizes in self._held, self._refused:
            for key in self._view.obsolete(sizes):
                del sizes[key]
        self.admit()

    def admit(self) -> None:
        """Asks for the waiting tiles that now have room, by priority and then by step."""
        view = self._view
        if view.is_sealed or not (self._waiting and self._have_all_offered()):
            return
        rooms, self._crowded = _Rooms(view), {}
        for key, size_bytes in self._held.items():
            rooms.take(key, size_bytes)
        for key in sorted(self._waiting, key=lambda key: (-view.priority_of(key), key.step)):
            if answer := self._answer(key, rooms):
                self._machine.send(self._waiting.pop(key).link, answer)

    def _needed_next(self, others: Mapping[m.Key, int] = {}) -> dict[m.Key, int]:
        """The sizes of those held, waiting and other tiles that some pipeline needs for its next step."""
        view, waiting = self._view, {key: waiting.size_bytes for key, waiting in self._waiting.items()}
        return {
            key: size_bytes
            for key, size_bytes in {**self._held, **waiting, **others}.items()
            if any(
                _is_next(view.cursor(reader), key.step) and view.run_state.is_needed(key.step, [reader])
                for reader in key.readers
            )
        }

    def _answer(self, key: m.Key, rooms: _Rooms) -> Message | None:
        """What to tell the rank about a waiting tile, or None if it has to wait on."""
        view, (link, size_bytes) = self._view, self._waiting[key]
        if self._replicas.is_coming(key) or view.is_obsolete(key):  # Another worker may have offered it.
            return m.Got(self._replicas.consider(link, m.Have([key]), shared=False))
        if key in self._held:  # The link on which it was asked for has broken.
            return m.Want([key])
        if not (readers := rooms.readers_of(key)):
            return None  # Its jobs are gone, so it will be obsolete once its step has a verdict.
        suspended = [reader for reader in readers if self._is_suspended(reader)]
        active = [reader for reader in readers if reader not in suspended]
        fitting = {reader for reader in readers if self._has_room(key, reader, rooms)}
        served = [
            reader
            for reader in readers
            if reader in fitting and fitting.issuperset(rooms.equals_of(reader, active))
        ]
        if served == readers:
            self._held[key] = size_bytes
            rooms.take(key, size_bytes)
            return m.Want([key])
        if served:
            return m.Split(key, served)
        leading = rooms.highest_of(active) if active else readers  # The others depend on these.
        room_bytes = max(map(rooms.size_for, leading))
        if size_bytes <= room_bytes and self._may_get_room(key.step, leading, rooms):
            return None
        if size_bytes <= room_bytes and active and key.step >= view.run_state.spread_before:
            self._crowded[key] = room_bytes
            return None
        self._refused[key] = size_bytes
        advice, apart = "Add workers, raise their --memory-limit, or read less.", suspended
        takers = self._takers(key.step, leading[0], rooms)
        if active and takers.needed_bytes <= room_bytes < takers.suspended_bytes:
            advice = "Most of that is for suspended analyses: cancel their jobs, which the status names."
            apart = suspended + leading
        return m.NoRoom(
            key,
            f"rank {key.partition} has {size_bytes:,} bytes of particles to read on this step, but worker "
            f"{view.workers[view.me].name} has room for {room_bytes:,} at this priority, and holds "
            f"{rooms.taken_bytes:,} in all. {advice}",
            apart,
        )

    def _has_room(self, key: m.Key, reader: int, rooms: _Rooms) -> bool:
        is_next = _is_next(self._view.cursor(reader), key.step)
        if rooms.fits(self._waiting[key].size_bytes, reader, is_next=is_next):
            return True
        is_stuck = is_next and not self._may_get_room(key.step, [reader], rooms)
        return is_stuck and self._may_overdraw(key.step, reader, rooms)

    def _may_overdraw(self, step: int, reader: int, rooms: _Rooms) -> bool:
        """Whether the step would fit but for tiles that no number of skipped steps could free.

        What suspended pipelines hold has a reservation of its own, as large as the room.
        """
        needed_bytes, suspended_bytes, has_lags = self._takers(step, reader, rooms)
        room_bytes = rooms.size_for(reader)
        needed_bytes += max(0, suspended_bytes - room_bytes)
        return bool(has_lags or suspended_bytes) and needed_bytes <= room_bytes

    def _takers(self, step: int, reader: int, rooms: _Rooms) -> _Takers:
        """Only further steps replace a lag, so lags count as if they were as large as this step."""
        view, needed_bytes, suspended_bytes, has_lags = self._view, 0, 0, False
        waiting = {key: waiting.size_bytes for key, waiting in self._waiting.items() if key.step == step}
        for key, size_bytes in (self._held | waiting).items():
            if not (equals := rooms.equals_of(reader, rooms.readers_of(key))):
                continue
            if key.step == step:
                needed_bytes += size_bytes * (1 + max(view.pipelines[equal].depth for equal in equals))
            elif not (active := [equal for equal in equals if not self._is_suspended(equal)]):
                suspended_bytes += size_bytes
            elif all(_is_lag(view.cursor(equal), key.step) for equal in active):
                has_lags = True
            else:
                needed_bytes += size_bytes
        return _Takers(needed_bytes, suspended_bytes, has_lags)

    def _is_suspended(self, pipeline: int) -> bool:
        cursor = self._view.cursor(pipeline)
        return cursor is not None and cursor.suspended

    def _may_get_room(self, step: int, readers: list[int], rooms: _Rooms) -> bool:
        """Whether a commit of an earlier step is still to come, and will bring a tile's turn or free room.

        A tile that only suspended pipelines read may not wait, since it could keep a rank's buffer for good.
        """
        cursors = self._view.run_state.cursors
        suspended = set(filter(self._is_suspended, cursors))
        if not all(_is_next(self._view.cursor(reader), step) for reader in readers):
            return not suspended.issuperset(readers)
        holders = rooms.rivals_of(readers) & cursors.keys() - suspended
        return any(_is_behind(cursors[holder], step) for holder in holders)


def _by_rank(tiles: Mapping[m.Key, int]) -> Counter[int]:
    sizes = Counter[int]()
    for key, size_bytes in tiles.items():
        sizes[key.partition] += size_bytes
    return sizes


def _is_next(cursor: Cursor | None, step: int) -> bool:
    return cursor is not None and not (cursor.suspended or _is_behind(cursor, step))


def _is_lag(cursor: Cursor | None, step: int) -> bool:
    return cursor is not None and step < cursor.watermark.step


def _is_behind(cursor: Cursor, step: int) -> bool:
    """Whether the pipeline has yet to commit a step before this one. An earlier run's steps all are."""
    return any(cursor.is_draining or other < step for other in cursor.uncommitted())
