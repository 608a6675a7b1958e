"""A full pass of Python's garbage collector walks all of the solver's objects, which can take seconds."""

import gc

import pytest

import tailrace


@pytest.fixture
def eager_collector():
    """Makes full passes frequent and short."""
    thresholds, callbacks = gc.get_threshold(), list(gc.callbacks)
    gc.freeze()
    gc.collect()
    gc.set_threshold(1, 1, 1)
    yield
    gc.set_threshold(*thresholds)
    gc.callbacks[:] = callbacks
    gc.unfreeze()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1661")
@pytest.mark.usefixtures("eager_collector")
def test_no_full_pass_falls_into_a_put(tmp_path):
    block, arrays = tailrace.Block([4], [0], [4], "float64"), {"x": [0.0] * 4}
    receipts, generations_in_put, is_in_put = [], set(), False
    gc.callbacks.append(lambda _, info: is_in_put and generations_in_put.add(info["generation"]))
    with tailrace.Bridge(tmp_path / "absent.json", rank=0, size=1, arrays={"x": block}) as bridge:
        for _ in range(5000):
            is_in_put = True
            receipts.append(bridge.put(arrays))
            is_in_put = False
    assert 2 not in generations_in_put
