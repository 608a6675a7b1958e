"""A worker that resumes looks only at the chunks near its own, and at an outline of the others."""

from pathlib import Path

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

import tailrace
from tailrace.campaign import excerpts, files
from tailrace.formats.state_files import StateParts
from tailrace.formats.versioned import DamagedError
from tailrace.protocol.arrays import boxes, coverage
from tailrace.protocol.control.jobs import StateMap, StateSlot, StateSlots
from tests.unit.campaign.chain import Chain, never_stopped
from tests.unit.harness import blocks_on, grid

SPANS = st.builds(
    lambda start, length, stride: boxes.span(range(start, start + length * stride, stride)),
    st.integers(0, 3),
    st.integers(1, 3),
    st.integers(1, 2),
)


def map_of(found):
    return StateMap(slots=StateSlots.of(StateSlot(rank, rank, "x", box) for rank, box in enumerate(found)))


def elements_of(states):
    held = np.zeros((9, 9), bool)
    for slot in states.slots:
        held[tuple(slice(*span) for span in slot.box)] = True
    return held.tolist()


@given(st.lists(st.tuples(SPANS), max_size=4) | st.lists(st.tuples(SPANS, SPANS), max_size=4))
def test_an_outline_has_the_same_elements(found):
    assert elements_of(excerpts.outline(map_of(found))) == elements_of(map_of(found))


def test_an_overlap_does_not_make_up_for_a_gap():
    states = map_of([((0, 1, 1),), ((0, 2, 1),), ((3, 4, 1),)])
    assert list(excerpts.outline(states).slots) == list(states.slots)


@pytest.mark.parametrize("most_cells", [4, coverage.MOST_CELLS])
def test_blocks_with_halos_become_one_box_unless_they_leave_a_gap(monkeypatch, most_cells):
    monkeypatch.setattr(coverage, "MOST_CELLS", most_cells)
    with_halos = [
        tuple((max(0, start - 1), min(24, stop + 1), 1) for start, stop, _ in box)
        for box in blocks_on((3, 3), 8, is_staggered=True).values()
    ]
    assert [slot.box for slot in excerpts.outline(map_of(with_halos)).slots] == [((0, 24, 1), (0, 24, 1))]
    for missing in with_halos:
        states = map_of([box for box in with_halos if box != missing])
        assert list(excerpts.outline(states).slots) == list(states.slots)


def test_a_worker_reads_few_of_the_chunks_of_a_large_state(tmp_path):
    states = map_of(grid((128, 128), (64, 64)).values())
    names = {slot.partition: f"{slot.partition // 16}.npz" for slot in states.slots}
    files.write_parts(tmp_path, StateParts(states, names))
    own = map_of([((11, 14, 1), (50, 53, 1))])
    outline, near = files.read_parts_near(tmp_path, own)
    assert [slot.box for slot in outline.slots] == [((0, 128, 1), (0, 128, 1))]
    assert len(needed := set(excerpts.near(states, own).slots)) == 4
    assert needed <= set(near.map.slots) and len(near.map.slots) <= 2 * files.PAGE_CHUNKS
    whole = files.read_parts(tmp_path)
    assert (set(whole.map.slots), whole.files) == (set(states.slots), names)
    assert (tmp_path / files.PARTS).stat().st_size < 2000


def test_the_sample_of_format_4_with_pages_opens_whole():
    parts = files.read_parts(Path(__file__).parents[1] / "samples" / "paged-index-4")
    assert set(parts.map.slots) == set(map_of(grid((32, 32), (16, 16)).values()).slots)
    assert parts.files == {rank: f"{rank // 16}.npz" for rank in range(256)}


def test_a_damaged_page_is_named(tmp_path):
    states = map_of(grid((32, 32), (16, 16)).values())
    files.write_parts(tmp_path, StateParts(states, dict.fromkeys(range(256), "all.npz")))
    content = bytearray((tmp_path / files.PAGES).read_bytes())
    content[100] ^= 1
    (tmp_path / files.PAGES).write_bytes(content)
    with pytest.raises(DamagedError, match=files.PAGES):
        files.read_parts_near(tmp_path, states)


@pytest.mark.parametrize(
    "analysis",
    [
        tailrace.time_average,
        lambda u: tailrace.time_average(u - u.lag(2)),
        lambda u: tailrace.time_average(tailrace.derivative(np.gradient(u, axis=1))),
        lambda u: tailrace.time_average(tailrace.derivative(u[:, 1::3]))[:, 2:9],
        lambda u: tailrace.time_average(u.sum(axis=(1, 2)) - u.lag(1).sum(axis=(1, 2))),
    ],
)
def test_workers_that_each_read_a_few_pages_go_on_as_if_never_stopped(tmp_path, monkeypatch, analysis):
    monkeypatch.setattr(files, "PAGE_CHUNKS", 2)
    chain = Chain(tmp_path)
    results = [chain.run(analysis, split, steps=4) for split in [(6, 2), (4, 3), (9, 1)]][-1]
    for got, expected in zip(results, never_stopped(analysis, (2,), 12)[8:], strict=True):
        np.testing.assert_allclose(got.value, expected.value)
