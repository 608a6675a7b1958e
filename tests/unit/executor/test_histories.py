"""What a long lag or window copies on each step."""

from functools import partial

import numpy as np
import pytest
from numpy.testing import assert_array_equal

from tailrace.executor import packing
from tailrace.executor.kernels import histories
from tailrace.executor.program import ABSENT

LENGTH = 256


def value_of(step, size):
    return np.arange(size, dtype="float32").reshape(2, -1).T + step


def carried(advance, size):
    """Gives each step's state after packing and unpacking, with the bytes and the blobs that took."""
    state, packed = None, packing.PackedState(b"", {})
    for step in range(3 * LENGTH):
        packed = packing.pack_state(
            advance(LENGTH, 1, state, (step, step - 1), value_of(step, size)), packed, step
        )
        fresh_bytes = sum(len(blob) for (saved, _), blob in packed.blobs.items() if saved == step)
        state = packing.unpack(packed.packed, packed.blobs.values())
        yield state, len(packed.packed) + fresh_bytes, packed.blobs


@pytest.mark.parametrize("size", [2, 1000, 16_000, 16_400])
@pytest.mark.parametrize("advance", [histories.extend, histories.remember])
def test_a_step_copies_a_few_values_however_full_the_history_is(advance, size):
    copied, counts, held = [], [], []
    for _, copied_bytes, blobs in carried(advance, size):
        copied.append(copied_bytes)
        counts.append(len(blobs))
        held.append(sum(map(len, blobs.values())))
    assert np.mean(copied[LENGTH:]) <= packing.APART_BYTES + 4 * 4 * size
    assert max(counts) <= 24
    assert max(held) <= 1.1 * LENGTH * 4 * size


@pytest.mark.parametrize("size", [2, 1000, 16_400])
def test_a_long_window_and_a_long_lag_give_their_own_steps(size):
    expected = partial(value_of, size=size)
    for step, (state, _, _) in enumerate(carried(histories.extend, size)):
        if step < LENGTH - 1:
            assert histories.when_full(LENGTH, state, True) is ABSENT
        elif step in range(LENGTH - 1, 3 * LENGTH, 101):
            window = histories.when_full(LENGTH, state, True)
            assert_array_equal(window, [*map(expected, range(step + 1 - LENGTH, step + 1))])
    for step, (state, _, _) in enumerate(carried(histories.remember, size), 1):
        for lag in (1, 37, LENGTH):
            value = histories.look_back(lag, 1, state, (step, step - 1))
            assert value is ABSENT if step < lag else np.array_equal(value, expected(step - lag))
