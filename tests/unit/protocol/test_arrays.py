"""Ranks' declarations against masks."""

import re
import tracemalloc
import zlib

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from tailrace.protocol.arrays import boxes
from tailrace.protocol.arrays.assembly import assemble
from tailrace.protocol.arrays.declaration import Block, check_name
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.wire import documents
from tests.unit.harness import rank_boxes, tilings

SHAPE = (7, 6, 3)


def declare(blocks):
    return [
        {"phi": Block(SHAPE, [span[0] for span in box], boxes.shape(box), "float32")}
        for box in blocks.values()
    ]


@given(tilings(SHAPE))
def test_a_layout_has_each_ranks_block(blocks):
    assert dict(rank_boxes(assemble(declare(blocks))["phi"])) == blocks


@given(tilings(SHAPE), tilings(SHAPE), st.data())
def test_blocks_are_accepted_exactly_when_they_cover_each_element_once(blocks, others, data):
    blocks[data.draw(st.integers(0, len(blocks)))] = data.draw(st.sampled_from(list(others.values())))
    counts = np.zeros(SHAPE, int)
    for box in blocks.values():
        counts[tuple(slice(*span) for span in box)] += 1
    if (counts == 1).all():
        assert dict(rank_boxes(assemble(declare(blocks))["phi"])) == blocks
    else:
        with pytest.raises(ValueError, match=r"ranks \d+, \d+ overlap|gap.*rank") as raised:
            assemble(declare(blocks))
        numbers = list(map(int, re.findall(r"\d+", str(raised.value))))
        if "overlap" in str(raised.value):
            assert boxes.intersect(blocks[numbers[0]], blocks[numbers[1]])
        else:
            assert counts[tuple(numbers[:3])] == 0
            assert counts.sum() < counts.size


def test_arrays_with_the_same_blocks_share_one_table_on_every_process():
    def declared(rank):
        cells = {f"u{n}": Block((4000,), (4 * rank,), (4,), "f4", static=n == 0) for n in range(50)}
        return cells | {"faces": Block((4001,), (4 * rank,), (4 + (rank == 999),), "f4")}

    run = documents.Run(Leg("run"), assemble(list(map(declared, range(1000)))), [], [], 0.2)
    received = documents.unpack(packed := documents.pack(run), documents.Run)
    assert received == run
    assert len(zlib.decompress(packed)) < 60_000
    for layouts in (run.layouts, received.layouts):
        assert len({id(layout.blocks) for layout in layouts.values()}) == 2
        assert layouts["faces"].boxes_of(999) == [((3996, 4001, 1),)]


def test_a_rank_may_hold_nothing_of_an_array():
    declared = [{}, {"wall": Block((4,), (0,), (4,), "int8")}, {"wall": Block((4,), (4,), (0,), "int8")}]
    assert rank_boxes(assemble(declared)["wall"]) == [(1, ((0, 4, 1),))]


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
    blocks = [Block((length,) * axes, *box, "int8") for box in zip(starts, shapes, strict=True)]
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


@given(any_blocks())
def test_any_declaration_is_joined_or_refused_by_name(declared):
    try:
        layouts = assemble(declared)
    except ValueError as error:
        assert "'a'" in str(error) or "'b'" in str(error)
    else:
        for layout in layouts.values():
            assert sum(np.prod(boxes.shape(box)) for _, box in rank_boxes(layout)) == np.prod(layout.shape)
