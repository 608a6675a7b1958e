"""The box algebra against masks."""

import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from tailrace.protocol.arrays import boxes

LENGTH = 14
ranges = st.builds(range, st.integers(0, LENGTH - 1), st.integers(0, LENGTH), st.integers(1, 6))
spans = st.builds(
    lambda start, length, stride: boxes.span(range(start, min(start + length, LENGTH), stride)),
    st.integers(0, LENGTH - 1),
    st.integers(1, LENGTH),
    st.integers(1, 6),
)


def some_boxes(least, most):
    return st.integers(0, 3).flatmap(
        lambda ndim: st.lists(st.tuples(*[spans] * ndim), min_size=least, max_size=most)
    )


def index(box):
    return tuple(slice(*span) for span in box)


def paint(painted, ndim):
    counts = np.zeros([LENGTH] * ndim, int)
    for box in painted:
        counts[index(box)] += 1
    return counts


@given(ranges.filter(len))
def test_a_span_is_the_same_in_both_directions(indices):
    assert boxes.span(indices) == boxes.span(indices[::-1])
    assert list(range(*boxes.span(indices))) == list(indices)


@given(ranges, ranges)
def test_common_indices(a, b):
    assert list(boxes.common(a, b)) == sorted(set(a) & set(b))


@given(some_boxes(2, 2))
def test_intersect_and_locate(pair):
    a, b = pair
    shared = boxes.intersect(a, b)
    assert np.array_equal(paint([] if shared is None else [shared], len(a)), paint(pair, len(a)) == 2)
    if shared is not None:
        numbers = np.arange(LENGTH ** len(a)).reshape([LENGTH] * len(a))
        assert np.array_equal(numbers[index(a)][boxes.locate(shared, a)], numbers[index(shared)])
        assert boxes.shape(shared) == numbers[index(shared)].shape


@given(some_boxes(2, 2))
def test_subtract(pair):
    a, b = pair
    assert np.array_equal(paint(boxes.subtract(a, b), len(a)), paint([a], len(a)) > paint([b], len(a)))


@given(some_boxes(1, 4))
def test_disjoint_covers_the_union_once(some):
    union, ndim = boxes.disjoint(some), len(some[0])
    assert np.array_equal(paint(union, ndim), paint(some, ndim) > 0)
    assert sum(map(boxes.size, union)) == np.count_nonzero(paint(some, ndim))


@given(some_boxes(1, 4))
def test_the_hull_is_the_smallest_box_around(some):
    for axis, span in enumerate(boxes.hull(some)):
        used = sorted({n for box in some for n in range(*box[axis])})
        assert span == (used[0], used[-1] + 1, np.gcd.reduce(np.diff(used)) if len(used) > 1 else 1)


def test_the_union_of_many_strided_boxes_has_few_parts():
    rng = np.random.default_rng(0)
    some = [
        tuple(boxes.span(range(rng.integers(n // 3), n, rng.integers(1, 6))) for n in (500, 375, 64))
        for _ in range(10)
    ]
    assert len(boxes.disjoint(some)) < 2000


@given(some_boxes(boxes.FEW + 1, 20))
def test_many_boxes_are_made_disjoint_group_by_group(many):
    many = [tuple(boxes.span(range(*span)[:2]) for span in box) for box in many]
    ndim = len(many[0])
    np.testing.assert_array_equal(paint(boxes.disjoint(many), ndim), paint(many, ndim) > 0)
