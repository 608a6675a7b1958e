"""A forked child shares only what it may need, since `put` pays for each shared page with a fault."""

import os

import numpy as np
import pytest

from tailrace.bridge.arrays.arguments import PutArguments
from tailrace.bridge.arrays.buffers import Buffers, Promise
from tailrace.bridge.arrays.statics import Statics
from tailrace.bridge.handoff import Handoff
from tailrace.protocol.arrays.declaration import Block
from tailrace.protocol.control.jobs import Read, Steps
from tailrace.protocol.wire.tiles import Clause

LENGTH = 8 << 20


def seen_by_a_child(values):
    if not (child := os.fork()):
        os._exit(int(values.max()))
    return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])


@pytest.mark.parametrize("count", [1, 16])
def test_a_child_does_not_share_the_room_for_static_arrays(count):
    length = LENGTH // count - 1
    blocks = {f"mesh{n}": Block((length,), (0,), (length,), "uint8", static=True) for n in range(count)}
    statics = Statics(blocks)
    statics.keep({name: np.full(length, n, "uint8") for n, name in enumerate(blocks, 1)})
    assert [set(np.unique(kept)) for kept in statics.arrays.values()] == [{n + 1} for n in range(count)]
    assert seen_by_a_child(statics.arrays["mesh0"]) == 0


def test_a_child_shares_only_the_lent_part_of_a_piece_and_only_while_it_is_in_use():
    blocks = {name: Block((n,), (0,), (n,), "uint8") for name, n in {"x": LENGTH + 100, "y": 5000}.items()}
    buffers = Buffers(blocks, None, Handoff(0))
    buffers.clauses = [Clause(1, -1, Steps(), [Read(name, block.box) for name, block in blocks.items()])]
    readers = frozenset(clause.pipeline for clause in buffers.clauses)
    while buffers.renew(0, Promise(0)) is None or not buffers.reserve(0, readers):
        task, buffers.deferred_task = buffers.deferred_task, None
        task()
    cut, piece = buffers.reserved[0].cut, buffers.reserved[0].piece
    buffers.release(0)
    lent = PutArguments(blocks, 0).lend("y", "C", piece[cut.whole_blocks["y"] :])
    np.asarray(piece)[:] = 7
    assert seen_by_a_child(lent[:1]) == seen_by_a_child(lent[-1:]) == 7
    assert seen_by_a_child(np.asarray(piece)[: LENGTH // 2]) == 0

    del lent, piece
    assert buffers.reserve(1, readers)
    again = np.asarray(buffers.reserved[1].piece)
    assert (again.max(), seen_by_a_child(again)) == (7, 0)
