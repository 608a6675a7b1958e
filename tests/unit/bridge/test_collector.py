"""A full pass of Python's garbage collector walks all of the solver's objects, which can take seconds."""

import gc
from threading import get_ident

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
def test_the_solvers_thread_makes_no_full_pass_between_a_puts_call_and_its_return(bridge):
    arrays, solver = {"x": [0.0] * 4}, get_ident()
    receipts, passes_in_put, is_in_put = [], set(), False
    gc.callbacks.append(lambda _, info: is_in_put and passes_in_put.add((get_ident(), info["generation"])))
    for _ in range(5000):
        is_in_put = True
        receipts.append(bridge.put(arrays))
        is_in_put = False
    assert (solver, 2) not in passes_in_put


@pytest.mark.usefixtures("eager_collector")
def test_no_thread_starts_a_pass_while_a_put_is_at_work(bridge):
    """The callback is built in. One in Python could lose the GIL, and report an earlier pass in mid-put."""
    receipts, latest_by_phase, started_in_put = [], {}, []
    work = bridge._put

    def watched_work(*arguments):
        latest_by_phase.clear()
        receipt = work(*arguments)
        started_in_put.append(latest_by_phase.get("start"))
        return receipt

    bridge._put, before = watched_work, gc.get_stats()
    gc.callbacks.append(latest_by_phase.__setitem__)
    for _ in range(5000):
        receipts.append([bridge.put({"x": [0.0] * 4})])
    assert started_in_put == [None] * 5000
    assert all(
        now["collections"] > then["collections"] for now, then in zip(gc.get_stats(), before, strict=True)
    )


@pytest.mark.parametrize("is_enabled", [True, False])
def test_a_put_leaves_the_collector_as_it_was_even_if_it_raises(bridge, request, is_enabled):
    request.addfinalizer(gc.enable)
    if not is_enabled:
        gc.disable()
    bridge.put({"x": [0.0] * 4})
    with pytest.raises(ValueError, match="shape"):
        bridge.put({"x": [0.0]})
    assert gc.isenabled() == is_enabled
