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


@pytest.fixture
def bridge(tmp_path):
    block = tailrace.Block([4], [0], [4], "float64")
    with tailrace.Bridge(tmp_path / "absent.json", rank=0, size=1, arrays={"x": block}) as bridge:
        yield bridge


@pytest.mark.usefixtures("eager_collector")
def test_no_thread_starts_a_pass_while_a_put_is_at_work(bridge):
    receipts, generations_in_put, generations = [], set(), set()
    work = bridge._put

    def watched_work(*arguments):
        nonlocal is_in_put
        is_in_put = True
        receipt = work(*arguments)
        is_in_put = False
        return receipt

    bridge._put, is_in_put = watched_work, False
    gc.callbacks.append(
        lambda _, info: (generations_in_put if is_in_put else generations).add(info["generation"])
    )
    for _ in range(5000):
        receipts.append([bridge.put({"x": [0.0] * 4})])
    assert (generations_in_put, generations) == (set(), {0, 1, 2})


@pytest.mark.parametrize("is_enabled", [True, False])
def test_a_put_leaves_the_collector_as_it_was_even_if_it_raises(bridge, request, is_enabled):
    request.addfinalizer(gc.enable)
    if not is_enabled:
        gc.disable()
    bridge.put({"x": [0.0] * 4})
    with pytest.raises(ValueError, match="shape"):
        bridge.put({"x": [0.0]})
    assert gc.isenabled() == is_enabled
