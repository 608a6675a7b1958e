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
