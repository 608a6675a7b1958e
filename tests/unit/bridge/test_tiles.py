"""The division of a piece into tiles, compared element by element with what the pipelines read."""

from itertools import count, pairwise, product
from random import Random
from unittest.mock import patch

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from tailrace.bridge.arrays.cutting import RankContract
from tailrace.executor.pieces import BoxReader, PartIndex
from tailrace.protocol.arrays import boxes
from tailrace.protocol.arrays.declaration import Block
from tailrace.protocol.control.jobs import Read, Steps
from tailrace.protocol.wire import documents, tiles
from tailrace.protocol.wire.tiles import Clause

SIDE = 12
BLOCKS = {name: Block((SIDE, SIDE), (0, 0), (SIDE, SIDE), "uint8") for name in "xy"}
WHOLE = Read("x", ((0, SIDE, 1), (0, SIDE, 1)))


@st.composite
def axes(draw):
    start, stride = draw(st.integers(0, SIDE - 1)), draw(st.integers(1, 3))
    indices = range(start, draw(st.integers(start + 1, SIDE)), stride)
    return start, indices[-1] + 1, stride if len(indices) > 1 else 1


@st.composite
def contracts(draw):
    reads = st.lists(
        st.builds(Read, st.sampled_from("xy"), st.tuples(axes(), axes())) | st.just(WHOLE), max_size=3
    )
    return [
        clause(
            pipeline, documents.union(draw(reads)), draw(st.integers(-1, 1)), draw(st.sampled_from([0, 1, 5]))
        )
        for pipeline in range(1, 1 + draw(st.integers(0, 5)))
    ]


def clause(pipeline, reads, priority=0, depth=0):
    return Clause(pipeline, -pipeline, Steps(), reads, priority, depth)


def elements(reads):
    """With repeats, if the reads overlap."""
    return [(read.array, *index) for read in reads for index in product(*(range(*axis) for axis in read.box))]


@given(contracts())
def test_each_pipeline_gets_all_that_it_reads_once_and_no_tile_that_it_does_not_need(clauses):
    assert_each_gets_its_own_once(clauses)


def assert_each_gets_its_own_once(clauses):
    divided = tiles.divide(clauses, BLOCKS)
    for reader in clauses:
        wanted = set(elements(reader.reads))
        given = [elements(tile.reads) for tile in divided if reader.pipeline in tile.readers]
        together = [element for tile in given for element in tile]
        assert len(together) == len(set(together))
        assert wanted <= set(together)
        assert not any(wanted.isdisjoint(tile) for tile in given)


@given(contracts())
def test_tiles_hold_only_what_their_readers_read_and_the_most_urgent_go_first(clauses):
    divided, by_pipeline = tiles.divide(clauses, BLOCKS), {reader.pipeline: reader for reader in clauses}
    for tile in divided:
        wanted = elements([read for pipeline in tile.readers for read in by_pipeline[pipeline].reads])
        assert set(elements(tile.reads)) <= set(wanted)
    urgencies = [max(by_pipeline[pipeline].priority for pipeline in tile.readers) for tile in divided]
    assert urgencies == sorted(urgencies, reverse=True)
    assert len({tile.readers for tile in divided}) == len(divided)


@given(contracts())
def test_only_a_pipeline_that_reads_a_small_share_costs_second_copies(clauses):
    sizes = [len(elements(reader.reads)) for reader in clauses]
    second_copies = sum(
        size
        for reader, size in zip(clauses, sizes, strict=True)
        if size <= tiles.own_copy_share(reader.depth) * max(sizes)
    )
    distinct = {element for reader in clauses for element in elements(reader.reads)}
    sent = sum(len(elements(tile.reads)) for tile in tiles.divide(clauses, BLOCKS))
    assert len(distinct) <= sent <= len(distinct) + second_copies


def test_a_long_lag_of_a_corner_does_not_keep_the_whole_block_alive():
    corner = Read("x", ((0, 3, 1), (0, 3, 1)))
    divided = tiles.divide([clause(1, [WHOLE]), clause(2, [corner], depth=40)], BLOCKS)
    assert {tile.readers: tile.reads for tile in divided} == {(1,): [WHOLE], (2,): [corner]}


def lines(axis, number, side=4000):
    whole = [(0, side, 1), (0, side, 1)]
    picked = sorted(Random(axis).sample(range(side), number))
    return [Read("x", (*whole[:axis], (n, n + 1, 1), *whole[axis + 1 :])) for n in picked]


def points(seed, number, side=4000):
    places = (divmod(n, side) for n in Random(seed).sample(range(side**2), number))
    return [Read("x", ((i, i + 1, 1), (j, j + 1, 1))) for i, j in places]


LARGE = {"x": Block((4000, 4000), (0, 0), (4000, 4000), "uint8")}
ALL = [Read("x", ((0, 4000, 1), (0, 4000, 1)))]
CROSSING = {
    "rows, columns and the whole": [lines(0, 100), lines(1, 100), ALL],
    "many rows and columns": [lines(0, 999), lines(1, 999)],
    "two sets of probes": [points(0, 3000), points(1, 3000)],
    "a pipeline for each line": [
        [read] for pair in zip(lines(0, 500), lines(1, 500), strict=True) for read in pair
    ],
    "combs": [[Read("x", ((0, 3991, n), (0, 3991, n)))] for n in (2, 3, 5, 7, 19)] + [ALL],
}


@pytest.mark.parametrize("name", CROSSING)
def test_jobs_together_cost_a_rank_little_more_than_each_alone(name, monkeypatch):
    clauses = [clause(n, reads, priority=-n) for n, reads in enumerate(CROSSING[name], 1)]
    calls, intersect = count(), boxes.intersect

    def counted(a, b):
        assert next(calls) < 2_000_000
        return intersect(a, b)

    monkeypatch.setattr(boxes, "intersect", counted)
    cut = RankContract(clauses, LARGE).largest
    sent = cut.copy({"x": np.zeros((4000, 4000), "uint8")}, memoryview(bytearray(cut.size_bytes)), 0, 0)
    assert sum(len(copy.parts) for copy, _ in sent) <= sum(map(len, CROSSING[name])) + 1024


@pytest.mark.parametrize("reads", [(points(0, 250), points(1, 250)), (lines(0, 250), ALL)])
def test_sharing_compares_each_read_with_only_a_few_others(reads, monkeypatch):
    """The scheduler shares out the piece of every rank that has probes of its own."""
    calls, intersect = count(), boxes.intersect
    monkeypatch.setattr(boxes, "intersect", lambda a, b: (next(calls), intersect(a, b))[1])
    divided = tiles.divide([clause(1, reads[0], priority=1), clause(2, reads[1])], LARGE)
    static = tiles.static_tile(reads)
    assert next(calls) < 10 * sum(map(len, reads))
    distinct = tiles.read_bytes(documents.union([*reads[0], *reads[1]]), LARGE)
    assert sum(tiles.read_bytes(tile.reads, LARGE) for tile in divided) == distinct
    assert tiles.read_bytes(static.reads, LARGE) == distinct


@given(st.sets(st.tuples(axes(), axes()), min_size=1), st.tuples(axes(), axes()))
def test_an_index_finds_exactly_the_boxes_that_meet_another(some, box):
    assert list(boxes.Index(some).meeting(box)) == [b for b in sorted(some) if boxes.intersect(b, box)]


def test_a_static_array_that_is_read_by_crossing_lines_keeps_its_boxes_and_its_values():
    rows, columns = lines(0, 200), lines(1, 200)
    blocks = {"x": Block((4000, 4000), (0, 0), (4000, 4000), "uint8", static=True)}
    cut = RankContract([Clause(1, -1, Steps(), rows), Clause(2, -1, Steps(), columns)], blocks).static[-1]
    mesh = np.random.default_rng(0).integers(256, size=(4000, 4000), dtype="uint8")
    ((copy, payload),) = cut.copy({"x": mesh}, memoryview(bytearray(cut.size_bytes)), -1, 0)
    assert len(copy.parts) == 400
    first = next(a.box for a, b in pairwise(rows) if a.box[0][1] == b.box[0][0])
    two_rows = ((first[0][0], first[0][0] + 2, 1), first[1])
    for box in (rows[0].box, columns[0].box, two_rows):
        got = BoxReader("x", "uint8", box).read(PartIndex([copy.parts]), [payload])
        np.testing.assert_array_equal(got, mesh[boxes.locate(box, ALL[0].box)])


@given(contracts(), st.integers(0, 4), st.integers(0, 4))
def test_a_pipeline_that_is_crowded_out_of_sharing_still_gets_each_element_once(clauses, reads, fragments):
    with patch.multiple(tiles, MOST_SHARED_READS=reads, MOST_FRAGMENTS=fragments):
        assert_each_gets_its_own_once(clauses)


def test_nbytes_counts_a_lagging_pipelines_own_copy():
    half = Read("x", ((0, SIDE // 2, 1), (0, SIDE, 1)))
    cut = RankContract([clause(1, [WHOLE]), clause(2, [half], depth=3)], BLOCKS).largest
    assert cut.nbytes == cut.bulk_bytes == 1.5 * cut.distinct_bytes


def test_pipelines_that_read_the_same_boxes_share_them_however_many_there_are():
    rows = lines(0, 999)
    assert tiles.divide([clause(1, rows), clause(2, rows)], LARGE) == [((1, 2), rows)]
