"""The quick ways to number integers agree with the plain ones."""

import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from tailrace.protocol.arrays.integers import distinct, number_rows

COLUMNS = st.sampled_from([3, 1 << 20, 1 << 62]).flatmap(
    lambda most: st.lists(st.sampled_from([0, 1, most]) | st.integers(0, most), min_size=12, max_size=12)
)


@given(COLUMNS)
def test_distinct_numbers_are_those_that_numpy_finds(numbers):
    np.testing.assert_equal(distinct(np.array(numbers)), np.unique(numbers, return_inverse=True))


@given(st.lists(COLUMNS, min_size=1, max_size=3))
def test_rows_are_numbered_as_they_first_appear(columns):
    rows = list(zip(*columns, strict=True))
    different = list(dict.fromkeys(rows))
    firsts, numbers = number_rows(map(np.array, columns), len(rows))
    assert firsts.tolist() == [*map(rows.index, different)]
    assert numbers.tolist() == [*map(different.index, rows)]
