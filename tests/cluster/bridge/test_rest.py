"""A rank at rest leaves its heartbeats and its prepared steps to the native thread."""

from collections import OrderedDict
from contextlib import ExitStack
from itertools import islice

import numpy as np
import pytest

import tailrace
from tailrace.bridge.rest import Rest
from tests.system import PATIENCE_S, eventually

SHAPE = (2, 300, 200)


@pytest.fixture
def bridges(cluster):
    blocks = [tailrace.Block((4, *SHAPE[1:]), (2 * rank, 0, 0), SHAPE, "float64") for rank in range(2)]
    with ExitStack() as stack:
        yield [
            stack.enter_context(tailrace.Bridge(cluster.address, rank=rank, size=2, arrays={"x": block}))
            for rank, block in enumerate(blocks)
        ]


def has_prepared(bridge, step):
    return (rest := bridge._shell._rest) is not None and step in rest._prepared


def test_prepared_steps_have_their_own_values_times_and_orders(bridges, client, monkeypatch):
    x, launches, launch = client.array("x", timeout=PATIENCE_S), [], Rest.launch
    monkeypatch.setattr(Rest, "launch", lambda *given: launches.append(launch(*given)) or launches[-1])
    job = client.submit({"whole": 2 * x, "hot": tailrace.alert(x, above=0.5)})
    fields = np.random.default_rng(0).random((7, 4, *SHAPE[1:]))
    for step, (field, order) in enumerate(zip(fields, "CCCCFFC", strict=True)):
        for bridge in bridges:
            assert bridge.wait_for_analysis(PATIENCE_S)
            eventually(lambda bridge=bridge, step=step: step < 2 or has_prepared(bridge, step))
            arrays = OrderedDict(x=field[2 * bridge.rank :][:2].copy(order))  # It takes no shortcut.
            bridge.put(arrays, step + 0.25, wait=False)
    for field, result in zip(
        fields, islice(job.results("whole", timeout=PATIENCE_S), len(fields)), strict=True
    ):
        assert result.time == result.step + 0.25 and np.array_equal(result.value, 2 * field)
    assert True in launches and False in launches
    sent_bytes = sum(bridge.statistics().sent_bytes for bridge in bridges)
    assert fields.nbytes <= sent_bytes < 1.01 * fields.nbytes


def test_elements_leave_once_the_alert_is_committed_whether_or_not_python_rests(bridges, client, monkeypatch):
    monkeypatch.setattr("tailrace.bridge.shell.pause_after", lambda *_, **__: 10 * PATIENCE_S)
    x = client.array("x", timeout=PATIENCE_S)
    job = client.submit({"whole": 2 * x, "hot": tailrace.alert(x, above=0.5)})
    results = job.results("whole", start=0, timeout=PATIENCE_S)
    for step, field in enumerate(np.random.default_rng(0).random((5, 4, *SHAPE[1:]))):
        for bridge in bridges:
            assert bridge.wait_for_analysis(PATIENCE_S)
            eventually(lambda bridge=bridge, step=step: step < 2 or has_prepared(bridge, step))
            bridge.put({"x": field[2 * bridge.rank :][:2]}, wait=False)
        assert np.array_equal(next(results).value, 2 * field)


def test_heartbeats_wake_no_python_and_still_move_the_ranks_clock(bridges, client):
    client.submit({"total": client.array("x", timeout=PATIENCE_S).sum(axis=1)})
    for bridge in bridges:
        assert bridge.wait_for_analysis(PATIENCE_S)
    shell, dues = bridges[1]._shell, {}

    def has_slept_through_heartbeats():
        if rest := shell._rest:
            dues.setdefault(rest, (shell.machine.ticks, set()))[1].add(rest.due)
        return rest and len(dues[rest][1]) > 3 and dues[rest]

    eventually(has_slept_through_heartbeats)
    ticks, _ = list(dues.values())[-1]
    bridges[1].put({"x": np.ones(SHAPE)}, wait=False)
    eventually(lambda: shell.machine.ticks >= ticks + 8 and shell.machine.outbox.sent_bytes)
    assert bridges[1]._machine.connected
    bridges[0].put({"x": np.ones(SHAPE)}, wait=False)


def is_ready(bridge, step):
    return any(ready.step == step for ready in bridge._shortcut.steps)


def put_and_see_whether_in_c(bridge, *arguments, **options):
    before = bridge._shortcut.began_at
    bridge.put(*arguments, **options)
    return bridge._shortcut.began_at > before


def test_puts_in_c_keep_track_of_where_the_time_went_back(bridges, client):
    """The average is given every third step. Step 7 goes back, but stays ahead of all puts in Python."""
    x = client.array("x", timeout=PATIENCE_S)
    job = client.submit({"all": x + 0, "mean": tailrace.time_average(x[::3]).max(axis=(1, 2, 3))})
    times, in_c = [0, 1, 2, 3, 4, 5, 8, 7, 9, 10, 11, 12, 13], []
    for step, time in enumerate(times):
        for bridge in bridges:
            assert bridge.wait_for_analysis(PATIENCE_S)
            eventually(lambda bridge=bridge, step=step: step < 5 or is_ready(bridge, step))
            in_c.append(put_and_see_whether_in_c(bridge, {"x": np.ones(SHAPE)}, time, wait=False))
    results = islice(job.results("mean", start=0, timeout=PATIENCE_S), 5)
    assert [result.since for result in results] == [0, 0, 0, 9, 9]
    assert any(in_c[::2]) and not in_c[2 * 7]


def test_a_put_that_repeats_the_last_runs_in_c_wherever_its_arrays_lie(cluster, client):
    """Elements and a summary, of sections that run backwards, and of a list of blocks."""
    halves = [tailrace.Block((8, 6), (4 * half, 0), (4, 6), "complex64") for half in range(2)]
    declared = {"x": tailrace.Block((40, 50, 64), (0, 0, 0), (40, 50, 64), "float64"), "y": halves}
    random, fields, in_c = np.random.default_rng(0), [], []
    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=declared) as bridge:
        x, y = (client.array(name, timeout=PATIENCE_S) for name in "xy")
        analyses = {
            "row": x[:, 3, ::2] + 0,
            "sum": x.sum(axis=(2, 3)),
            "y": y + 0,
            "peak": x.max(axis=(1, 2, 3)),
        }
        job = client.submit(analyses)
        for step in range(6):
            x = np.asfortranarray(random.random((44, 50, 64)))[-3:1:-1]
            y = random.random((8, 6)).astype("complex64")
            fields.append((x, y))
            assert bridge.wait_for_analysis(PATIENCE_S)
            eventually(lambda step=step: step < 2 or is_ready(bridge, step))
            arrays = {"x": x, "y": [y[:4].copy(), y[4:].copy()]}
            in_c.append(put_and_see_whether_in_c(bridge, arrays, step / 4, wait=False, step=step))
    assert sum(in_c) >= 2
    results = {name: islice(job.results(name, start=0, timeout=PATIENCE_S), 6) for name in analyses}
    for (x, y), row, total, whole, peak in zip(fields, *results.values(), strict=True):
        assert np.array_equal(row.value, x[3, ::2]) and np.array_equal(whole.value, y)
        assert np.allclose(total.value, x.sum(axis=(1, 2)))
        assert (peak.value, peak.time) == (x.max(), peak.step / 4)


@pytest.mark.parametrize(
    ("arrays", "error"),
    [({"x": np.ones(SHAPE, "int64")}, TypeError), ({"y": np.ones(SHAPE)}, ValueError), ({}, ValueError)],
)
def test_the_shortcut_hides_no_mistake(bridges, client, arrays, error):
    client.submit({"total": client.array("x", timeout=PATIENCE_S) + 0})
    for _ in range(2):
        for bridge in bridges:
            assert bridge.wait_for_analysis(PATIENCE_S)
            bridge.put({"x": np.ones(SHAPE)}, wait=False)
    eventually(lambda: is_ready(bridge, 2))
    with pytest.raises(error):
        bridge.put(arrays, wait=False)
    with pytest.raises(ValueError, match="step=2"):
        bridge.put({"x": np.ones(SHAPE)}, wait=False)


@pytest.mark.parametrize("poll", [lambda receipt: receipt.status, lambda receipt: receipt.wait(0)])
def test_polling_a_receipt_asks_for_the_verdicts_that_are_held_back(bridges, client, monkeypatch, poll):
    client.submit({"whole": client.array("x", timeout=PATIENCE_S) + 0})
    for bridge in bridges:
        assert bridge.wait_for_analysis(PATIENCE_S)
    machine, asked = bridges[0]._machine, []
    receipt, ask = bridges[0].put({"x": np.ones(SHAPE)}, wait=False), machine.ask_for_news
    monkeypatch.setattr(machine, "ask_for_news", lambda: asked.append(True) or ask())
    assert receipt.status == "pending" and not asked  # One look is no polling.
    machine.session.wants_news = False  # It may still be set from `wait_for_analysis`.
    poll(receipt)
    eventually(lambda: asked)
    bridges[1].put({"x": np.ones(SHAPE)}, wait=False)
