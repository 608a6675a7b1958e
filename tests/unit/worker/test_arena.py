import asyncio
import mmap
import os

import pytest

from tailrace.net.frames import INLINE
from tailrace.net.system import shared_pages
from tailrace.net.system.pages import HUGE_PAGE_BYTES
from tailrace.worker.storage.arena import (
    IDLE_TICKS,
    RELEASE_BYTES,
    RESERVE_BYTES,
    RESERVE_STEPS,
    Arena,
)

PIECE_BYTES = 64 << 10
PLENTY_BYTES = 1 << 30


@pytest.fixture
def arena():
    made = Arena(PLENTY_BYTES)
    yield made
    os.close(made.fd)


def rest(arena):
    for ticks in range(1, 1 + 2 * IDLE_TICKS):
        arena.tick(PLENTY_BYTES, ticks)


def fill(arena, count):
    pieces = [arena.take(PIECE_BYTES) for _ in range(count)]
    for piece in pieces:
        piece[:] = bytes(PIECE_BYTES)


def test_a_job_keeps_its_reserve_through_a_rest_and_gives_back_the_rest(arena):
    asyncio.run(arena.prepare([PIECE_BYTES] * 3, 2, PLENTY_BYTES))
    wanted = 3 * (2 + RESERVE_STEPS)
    assert arena.resident_bytes == wanted * PIECE_BYTES
    fill(arena, wanted)
    assert arena.resident_bytes == wanted * PIECE_BYTES
    fill(arena, 2 * wanted)
    rest(arena)
    assert arena.resident_bytes == wanted * PIECE_BYTES
    asyncio.run(arena.prepare([], 1, PLENTY_BYTES))
    rest(arena)
    assert arena.resident_bytes == 0


def test_the_reserve_gives_way_to_the_budget(arena):
    asyncio.run(arena.prepare([PIECE_BYTES], 1, 3 * PIECE_BYTES))
    assert arena.resident_bytes == 3 * PIECE_BYTES
    arena.tick(2 * PIECE_BYTES, 1)
    assert arena.resident_bytes == 0


def test_large_steps_have_one_in_reserve(arena):
    asyncio.run(arena.prepare([RESERVE_BYTES], 0, PLENTY_BYTES))
    assert arena.resident_bytes == RESERVE_BYTES


def test_much_memory_is_given_back_over_several_ticks(arena):
    asyncio.run(arena.prepare([RELEASE_BYTES] * 2, 0, PLENTY_BYTES))
    for left in (1, 0):
        arena.tick(0, 1)
        assert arena.resident_bytes == left * RELEASE_BYTES


def test_a_fresh_buffer_is_faulted_in_and_keeps_what_has_been_received(arena):
    assert not arena.has_idle(PIECE_BYTES)
    piece = arena.take(PIECE_BYTES)
    piece[:3] = b"abc"
    asyncio.run(arena.fault_in(piece))
    assert (arena.resident_bytes, piece[:3]) == (PIECE_BYTES, b"abc")


def test_a_full_span_overflows_to_the_heap_and_is_used_again_by_other_sizes():
    arena = Arena(4 * PIECE_BYTES)
    pieces = [arena.take(PIECE_BYTES) for _ in range(5)]
    assert [*map(arena.offset, pieces)] == [*range(0, 4 * PIECE_BYTES, PIECE_BYTES), INLINE]
    for place in (2, 0, 4, 3, 1):
        pieces[place] = None
    rest(arena)
    assert arena.offset(arena.take(4 * PIECE_BYTES)) == 0
    os.close(arena.fd)


def test_trimming_keeps_one_step_of_the_sizes_that_were_used_last(arena):
    asyncio.run(arena.prepare([PIECE_BYTES], 0, 0))
    fill(arena, 4)
    arena.take(2 * PIECE_BYTES)[:] = bytes(2 * PIECE_BYTES)
    fill(arena, 1)
    arena.trim(5 * PIECE_BYTES)
    assert (arena.resident_bytes, arena.has_idle(2 * PIECE_BYTES)) == (4 * PIECE_BYTES, False)
    arena.trim(0)
    assert arena.resident_bytes == PIECE_BYTES


def test_a_large_buffer_begins_at_a_huge_page_in_every_process_and_takes_only_its_own_bytes(arena):
    small, large, later = (arena.take(size_bytes) for size_bytes in (PIECE_BYTES, 5 << 20, PIECE_BYTES))
    large[:3] = b"abc"
    asyncio.run(arena.fault_in(large))
    assert [*map(arena.offset, (small, large, later))] == [0, HUGE_PAGE_BYTES, PIECE_BYTES]
    seen = shared_pages.map_file(arena.fd, mmap.PROT_READ)[arena.offset(large) :]
    assert (seen.ctypes.data % HUGE_PAGE_BYTES, bytes(seen[:3]), arena.resident_bytes) == (0, b"abc", 5 << 20)
    del large
    rest(arena)
    assert arena.resident_bytes == 0


@pytest.mark.parametrize(("relative_cost", "expected"), [(0.1, 64), (5, 2)])
def test_huge_pages_are_asked_for_only_now_and_then_while_they_are_costly(
    arena, monkeypatch, relative_cost, expected
):
    collapsed = []
    monkeypatch.setattr(shared_pages, "_collapse", collapsed.append)
    populator = shared_pages.Populator(lambda: len(collapsed) * relative_cost * shared_pages.SMALL_PAGES_S)
    populator.populate(shared_pages.map_file(arena.fd, mmap.PROT_READ)[: 64 * HUGE_PAGE_BYTES])
    assert (len(collapsed), arena.resident_bytes) == (expected, 64 * HUGE_PAGE_BYTES)
