"""A rank at rest leaves its heartbeats and its prepared steps to the native thread."""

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
            bridge.put({"x": field[2 * bridge.rank :][:2].copy(order)}, step + 0.25, wait=False)
    for field, result in zip(
        fields, islice(job.results("whole", timeout=PATIENCE_S), len(fields)), strict=True
    ):
        assert result.time == result.step + 0.25 and np.array_equal(result.value, 2 * field)
    assert True in launches and False in launches
    sent_bytes = sum(bridge.statistics().sent_bytes for bridge in bridges)
    assert fields.nbytes <= sent_bytes < 1.01 * fields.nbytes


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
