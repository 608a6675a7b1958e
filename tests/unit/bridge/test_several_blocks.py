"""Cutting, vetting and sizing the reads of a rank that holds several blocks of one array."""

from types import SimpleNamespace

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from numpy.testing import assert_array_equal

from tailrace.bridge.arrays.blocks import all_blocks
from tailrace.bridge.arrays.cutting import Cut
from tailrace.executor.pieces import BoxReader, PartIndex
from tailrace.protocol.arrays import boxes
from tailrace.protocol.arrays.assembly import assemble
from tailrace.protocol.arrays.declaration import Block
from tailrace.protocol.control.jobs import Read
from tailrace.protocol.wire.documents import bytes_by_rank
from tailrace.protocol.wire.tiles import Tile
from tailrace.scheduler.jobs.validation import _is_inside

X = np.arange(12.0)
OWN = {"x": [Block((12,), (start,), (3,), float) for start in (9, 0, 3)]}
LAYOUTS = assemble([OWN, {"x": Block((12,), (6,), (3,), float)}])


@given(st.integers(0, 12), st.integers(1, 13), st.integers(1, 11))
def test_a_read_is_allowed_if_the_rank_holds_all_of_it_and_is_then_cut_exactly(start, length, stride):
    indices = range(start, start + length, stride)
    read = Read("x", (boxes.span(indices),))
    is_held = set(indices) <= {*range(6), *range(9, 12)}
    assert _is_inside(read, LAYOUTS["x"], 0) == is_held
    if is_held:
        cut = Cut([Tile((1,), [read])], OWN, {})
        arrays = {key: X[slice(*block.box[0])] for key, block in all_blocks(OWN).items()}
        ((copy, payload),) = cut.copy(arrays, memoryview(bytearray(cut.size_bytes)), 0, 0)
        assert len(payload) == 8 * len(indices)
        assert_array_equal(
            BoxReader("x", "float64", read.box).read(PartIndex([copy.parts]), [payload]), indices
        )


def test_the_estimate_of_a_piece_leaves_out_the_space_between_blocks():
    spans = [(0, 6, 1), (0, 5, 1), (9, 12, 1)]
    analyses = [SimpleNamespace(reads={0: [Read("x", (span,))]}) for span in spans]
    assert bytes_by_rank(analyses, LAYOUTS, [0, 1]) == [9 * 8, 0]


@pytest.mark.parametrize("order", ["C", "F"])
def test_rows_and_columns_are_sent_in_the_order_of_their_block(order):
    lines = [((0, 1, 1), (0, 4, 1)), ((1, 3, 1), (0, 1, 1))]
    declared = {"x": Block((3, 4), (0, 0), (3, 4), "float64")}
    cut = Cut([Tile((1,), [Read("x", box) for box in lines])], declared, {})
    piece = memoryview(bytearray(cut.size_bytes))
    ((tile, _),) = cut.tiles(cut.fill({"x": np.ones((3, 4), order=order)}, piece, True), piece, 0, 0)
    assert [part.order for part in tile.parts] == [order, order]
