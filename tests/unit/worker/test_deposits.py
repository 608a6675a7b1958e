import asyncio
import socket
from types import SimpleNamespace

import pytest

from tailrace.executor.process import Inbox
from tailrace.net import frames
from tailrace.net.frames import INLINE
from tailrace.protocol.wire.tasks import Allocate, Arrived
from tailrace.worker.execution.deposits import Deposits
from tailrace.worker.storage.arena import Arena

SIZE_BYTES = 1 << 20


@pytest.fixture
def store():
    arena = Arena(2 * SIZE_BYTES)
    yield arena, Deposits(arena, arena.take), SimpleNamespace(is_gone=False)
    arena.close()


def test_a_piece_that_a_state_keeps_stays_in_its_buffer_for_as_long_as_the_state(store):
    arena, deposits, executor = store
    piece = arena.take(SIZE_BYTES)
    piece[:3], offset = b"abc", arena.offset(piece)
    blob = deposits.collect(executor, offset, SIZE_BYTES)
    del piece
    assert (bytes(blob[:3]), arena.idle_bytes) == (b"abc", 0)
    del blob
    assert arena.idle_bytes == SIZE_BYTES
    assert not deposits.collect(executor, offset, SIZE_BYTES)


def test_a_full_arena_gives_no_buffer(store):
    _, deposits, executor = store
    assert asyncio.run(deposits.allocate(executor, Allocate([SIZE_BYTES] * 3))).offsets == [
        0,
        SIZE_BYTES,
        INLINE,
    ]


def test_a_part_of_a_piece_does_not_keep_all_of_its_buffer():
    own_end, stores_end = socket.socketpair()
    with own_end, stores_end:
        inbox = Inbox(own_end, memoryview(bytes(2 * SIZE_BYTES)))
        stores_end.sendall(frames.head(Arrived(0, 0, []), SIZE_BYTES, offset=64))
        ((_, piece),) = inbox.take(None)
    payloads = piece, piece[:-8], piece[8:], piece[: SIZE_BYTES // 2], bytes(piece)
    assert [*map(inbox.offset_of, payloads)] == [64, 64, INLINE, INLINE, INLINE]


def test_a_buffer_is_not_used_again_while_its_executor_could_still_write(store):
    arena, deposits, executor = store
    asyncio.run(deposits.allocate(executor, Allocate([SIZE_BYTES])))
    for executor.is_gone in (False, True):
        deposits.release_abandoned()
        assert arena.has_idle(SIZE_BYTES) == executor.is_gone
