"""Ranks' declarations against masks."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from tailrace.protocol import boxes
from tailrace.protocol.arrays import Block, assemble, tiling
from tests.unit.harness import tilings

SHAPE = (7, 6, 3)


def declare(blocks):
    return [
        {"phi": Block(SHAPE, [span[0] for span in box], boxes.shape(box), "float32")}
        for box in blocks.values()
    ]


@given(tilings(SHAPE))
def test_each_cell_of_the_grid_lies_in_its_owners_block(blocks):
    layout = assemble(declare(blocks))["phi"]
    assert layout.blocks == blocks
    edges, owner = tiling("phi", SHAPE, blocks)
    for position, rank in np.ndenumerate(owner):
        cell = tuple((axis[n], axis[n + 1], 1) for axis, n in zip(edges, position, strict=True))
        assert boxes.intersect(cell, blocks[rank]) == cell


@given(tilings(SHAPE), tilings(SHAPE), st.data())
def test_blocks_are_accepted_exactly_when_they_cover_each_element_once(blocks, others, data):
    blocks[data.draw(st.integers(0, len(blocks)))] = data.draw(st.sampled_from(list(others.values())))
    counts = np.zeros(SHAPE, int)
    for box in blocks.values():
        counts[tuple(slice(*span) for span in box)] += 1
    if (counts == 1).all():
        assert assemble(declare(blocks))["phi"].blocks == blocks
    else:
        with pytest.raises(ValueError, match=r"ranks \d+, \d+ overlap" if counts.max() > 1 else "gap.*rank"):
            assemble(declare(blocks))


def test_a_rank_may_hold_nothing_of_an_array():
    declared = [{}, {"wall": Block((4,), (0,), (4,), "int8")}, {"wall": Block((4,), (4,), (0,), "int8")}]
    assert assemble(declared)["wall"].blocks == {1: ((0, 4, 1),)}


def test_a_disagreement_names_both_sides():
    declared = [{"n": Block((3,), (rank,), (1,), "f8" if rank == 1 else "f4")} for rank in range(3)]
    with pytest.raises(ValueError, match="dtype of 'n': float32 on ranks 0, 2; float64 on rank 1"):
        assemble(declared)


@pytest.mark.parametrize(
    ("args", "message"),
    [
        (((4,), (2,), (3,), "f4"), "inside"),
        (((4,), (-1,), (2,), "f4"), "inside"),
        (((4, 4), (0,), (4,), "f4"), "differ in length"),
        (((4,), (0,), (4,), "U3"), "dtype"),
        (((4,), (0,), (4,), "f4", 0), "every"),
        (((4,), (0,), (4,), "f4", 2, True), "static"),
    ],
)
def test_a_wrong_block_is_refused(args, message):
    with pytest.raises((TypeError, ValueError), match=message):
        Block(*args)
