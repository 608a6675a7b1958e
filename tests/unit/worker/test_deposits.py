from types import SimpleNamespace

import pytest

from tailrace.errors import ClusterError
from tailrace.net.frames import INLINE
from tailrace.protocol.wire.tasks import Allocate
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
    assert deposits.allocate(executor, Allocate([(offset, SIZE_BYTES)])).offsets == [offset]
    del piece
    blob = deposits.collect(executor, offset, SIZE_BYTES)
    assert (bytes(blob[:3]), arena.idle_bytes) == (b"abc", 0)
    del blob
    assert arena.idle_bytes == SIZE_BYTES


def test_a_part_of_a_piece_gets_its_own_buffer_and_a_full_arena_gives_none(store):
    arena, deposits, executor = store
    piece = arena.take(SIZE_BYTES)
    request = Allocate([(arena.offset(piece), SIZE_BYTES // 2), (INLINE, SIZE_BYTES)])
    assert deposits.allocate(executor, request).offsets == [SIZE_BYTES, INLINE]
    with pytest.raises(ClusterError, match="had not allocated"):
        deposits.collect(executor, arena.offset(piece), SIZE_BYTES)


def test_a_buffer_is_not_used_again_while_its_executor_could_still_write(store):
    arena, deposits, executor = store
    deposits.allocate(executor, Allocate([(INLINE, SIZE_BYTES)]))
    for executor.is_gone in (False, True):
        deposits.release_abandoned()
        assert arena.has_idle(SIZE_BYTES) == executor.is_gone
