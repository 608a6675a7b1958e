"""Ranks' declarations against masks."""

import tracemalloc
from unittest.mock import patch

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from tailrace.protocol.arrays import boxes, declaration
from tailrace.protocol.arrays.declaration import Block, assemble, check_name, tiling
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
    edges, owner = tiling("phi", SHAPE, list(blocks.items()))
    for position, rank in np.ndenumerate(owner):
        cell = tuple((axis[n], axis[n + 1], 1) for axis, n in zip(edges, position, strict=True))
        assert boxes.intersect(cell, blocks[rank]) == cell


@pytest.mark.parametrize("quick_cells", [1, declaration.QUICK_CELLS], ids=["without a grid", "on a grid"])
@given(tilings(SHAPE), tilings(SHAPE), st.data())
def test_blocks_are_accepted_exactly_when_they_cover_each_element_once(quick_cells, blocks, others, data):
    with patch.object(declaration, "QUICK_CELLS", quick_cells):
        check_against_a_mask(blocks, others, data)


def check_against_a_mask(blocks, others, data):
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
        (((4,), (0,), (4,), "f4", 2**70), "every"),
        (((2**70,), (0,), (4,), "f4"), "more than 2"),
        (((2**40, 2**40), (0, 0), (4, 4), "f4"), "more than 2"),
        (((1,) * 70, (0,) * 70, (1,) * 70, "f4"), "axes"),
        (((4,), (0,), (4,), np.longdouble), "float64"),
        (((4,), (0,), (4,), np.clongdouble), "complex128"),
        (((4,), (0,), (4,), "f4", 2, True), "static"),
    ],
)
def test_a_wrong_block_is_refused(args, message):
    with pytest.raises((TypeError, ValueError), match=message):
        Block(*args)


@pytest.mark.parametrize(("name", "message"), [("phi\udc80", "surrogate"), ("x" * 2000, "1024 bytes")])
def test_a_name_that_cannot_be_sent_is_refused(name, message):
    check_name("φ / densité")
    with pytest.raises(ValueError, match=message):
        check_name(name)


@pytest.mark.parametrize(("ranks", "axes", "length"), [(48, 5, 1000), (2048, 3, 10**6), (100, 30, 4)])
@pytest.mark.parametrize("seed", range(3))
def test_misplaced_blocks_are_named_in_little_memory(ranks, axes, length, seed):
    random = np.random.default_rng(seed)
    starts = random.integers(0, length, (ranks, axes))
    shapes = 1 + random.integers(0, length - starts) // 10**seed
    blocks = [Block((length,) * axes, *each, "int8") for each in zip(starts, shapes, strict=True)]
    tracemalloc.start()
    with pytest.raises(ValueError, match=r"ranks \d+, \d+ overlap|gap at index.*rank"):
        assemble([{"f": block} for block in blocks])
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak_bytes < 20 << 20


@st.composite
def any_blocks(draw):
    shape = draw(st.lists(st.sampled_from([1, 2, 5, 2**15]), max_size=4))
    declared = []
    for _ in range(draw(st.integers(0, 6))):
        start = [draw(st.integers(0, length)) for length in shape]
        lengths = [draw(st.integers(0, length - at)) for length, at in zip(shape, start, strict=True)]
        block = Block(shape, start, lengths, "int8", draw(st.integers(1, 2)))
        declared.append({draw(st.sampled_from("ab")): block})
    return declared


@given(any_blocks(), st.sampled_from([1, declaration.QUICK_CELLS]))
def test_any_declaration_is_joined_or_refused_by_name(declared, quick_cells):
    try:
        with patch.object(declaration, "QUICK_CELLS", quick_cells):
            layouts = assemble(declared)
    except ValueError as error:
        assert "'a'" in str(error) or "'b'" in str(error)
    else:
        for layout in layouts.values():
            assert sum(np.prod(boxes.shape(box)) for box in layout.blocks.values()) == np.prod(layout.shape)
