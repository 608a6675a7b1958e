"""The ways of handing a step over: `wants`, `buffer`, the default wait and `first_step`."""

import time
from contextlib import ExitStack, contextmanager

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import tailrace
from tailrace.bridge import Receipt
from tailrace.bridge.arrays import cutting
from tailrace.bridge.timing import AcceptancePredictor
from tests.cluster.playing import published, values
from tests.system import PATIENCE_S, eventually

SHAPE = (6, 6)
"""Of each of the two ranks' blocks. It is square, so that a transposed block fits too."""


def field(step, name="x"):
    return (np.arange(72.0) + 100 * step + 1000 * (name == "y")).reshape(12, 6)


def own(bridge, step, name="x"):
    return field(step, name)[6 * bridge.rank :][:6]


@contextmanager
def two_ranks(cluster, **options):
    def blocks(rank):
        return {name: tailrace.Block((12, 6), (6 * rank, 0), SHAPE, "float64") for name in "xy"}

    with ExitStack() as stack:
        yield [
            stack.enter_context(tailrace.Bridge(cluster.address, rank=n, size=2, arrays=blocks(n), **options))
            for n in range(2)
        ]


def admit(bridges):
    assert all(bridge.wait_for_analysis(PATIENCE_S) for bridge in bridges)


def put_lent(bridge, step, order="C"):
    lent = {name: bridge.buffer(name, order) for name in "xy" if bridge.wants(name)}
    for name, array in lent.items():
        array[...] = own(bridge, step, name)
    return bridge.put(lent, wait=False)


@pytest.fixture
def copied(monkeypatch):
    """The bytes of each copy that `put` itself makes. Those are the ones that keep the GIL."""
    sizes, gather = [], cutting._native.gather

    def noting(piece, parts, hold_gil, *others):
        sizes.extend([source.nbytes for source, *_ in parts] * hold_gil)
        return gather(piece, parts, hold_gil, *others)

    monkeypatch.setattr(cutting._native, "gather", noting)
    return sizes


@pytest.mark.parametrize("order", "CF")
@pytest.mark.parametrize("priority", [None, 0, 1])
def test_put_copies_nothing_of_lent_blocks_whoever_else_reads_a_part(
    cluster, client, copied, order, priority
):
    with two_ranks(cluster) as bridges:
        x, y = client.array("x"), client.array("y")
        job = client.submit({"x": x, "y": y})
        if priority is not None:
            part = client.submit({"part": x[:, 2:9, 1::2]}, name="part", priority=priority)
        for step in range(4):
            admit(bridges)
            assert {put.wait(PATIENCE_S) for put in [put_lent(b, step, order) for b in bridges]} == {
                "accepted"
            }
    assert copied == []
    for name, results in published(job).items():
        assert_array_equal(values(results), [field(step, name) for step in range(4)])
    if priority is not None:
        parts = [result for result in published(part)["part"] if result.status == "ok"]
        assert parts
        assert_array_equal(values(parts), [field(part.step)[2:9, 1::2] for part in parts])


def test_only_the_contracted_part_of_a_lent_block_is_sent_and_the_rest_is_not_wanted(cluster, client):
    with two_ranks(cluster) as bridges:
        job = client.submit({"x": client.array("x")[:, 1:4, ::2]})
        admit(bridges)
        assert [[bridge.wants(name) for name in "xy"] for bridge in bridges] == [
            [True, False],
            [False, False],
        ]
        assert [put_lent(bridge, 0).nbytes for bridge in bridges] == [9 * 8, 0]
    assert_array_equal(values(published(job)["x"]), [field(0)[1:4, ::2]])


@pytest.mark.parametrize(
    "passed",
    [
        lambda x, y: {"x": x[...], "y": y.reshape(36).reshape(SHAPE)},
        lambda x, y: {"x": x.T, "y": y[::-1]},
        lambda x, y: {"x": y, "y": x},
        lambda x, y: {"x": x, "y": x},
        lambda x, y: {"x": x + 1, "y": x},
    ],
    ids=["views", "reordered", "swapped", "twice", "replaced"],
)
def test_the_analyst_gets_what_was_passed_whatever_became_of_the_lent_arrays(cluster, client, passed):
    with two_ranks(cluster) as bridges:
        job = client.submit({name: client.array(name) for name in "xy"})
        admit(bridges)
        for bridge in bridges:
            x, y = bridge.buffer("x"), bridge.buffer("y")
            x[...], y[...] = own(bridge, 0), own(bridge, 0, "y")
            bridge.put(passed(x, y))
    expected = [passed(own(bridge, 0), own(bridge, 0, "y")) for bridge in bridges]
    for name, results in published(job).items():
        assert_array_equal(values(results), [np.concatenate([step[name] for step in expected])])


def test_a_lent_array_can_be_read_but_not_written_after_its_put_on_skipped_steps_too(cluster, client):
    with two_ranks(cluster) as bridges:
        kept, statuses = [], []
        for step in range(12):
            if step == 3:
                client.submit({"x": client.array("x")})
            if step >= 3:
                admit(bridges)
            receipts = []
            for bridge in bridges:
                kept.append(array := bridge.buffer("x"))
                assert bridge.buffer("x") is array
                array[...] = own(bridge, step)
                receipts.append(bridge.put({"x": array, "y": array}))
            statuses += {receipt.wait(PATIENCE_S) for receipt in receipts}
    assert statuses == ["skipped"] * 3 + ["accepted"] * 9
    assert_array_equal(np.concatenate(kept), np.concatenate([field(step) for step in range(12)]))
    with pytest.raises(ValueError, match="read-only"):
        kept[-1][0] = 0


def test_a_wider_job_starts_though_the_next_step_is_always_promised_and_costs_no_step(cluster, client):
    with two_ranks(cluster) as bridges:
        first = client.submit({"x": client.array("x")})
        admit(bridges)
        wider, step, wanted_steps = None, 0, 0
        while wanted_steps < 3:
            lent = [{name: bridge.buffer(name) for name in "xy" if bridge.wants(name)} for bridge in bridges]
            wanted_steps += all("y" in arrays for arrays in lent)
            if step == 2:
                wider = client.submit({"y": client.array("y")}, name="wider")
            time.sleep(0.05)
            admit(bridges)
            for bridge, arrays in zip(bridges, lent, strict=True):
                for name, array in arrays.items():
                    array[...] = own(bridge, step, name)
                bridge.put(arrays, wait=False)
            step += 1
            assert step < 20 * PATIENCE_S
    assert_array_equal(values(published(first)["x"]), [field(n) for n in range(step)])
    results = [result for result in published(wider)["y"] if result.status == "ok"]
    assert results[-1].step == step - 1
    assert_array_equal(values(results), [field(result.step, "y") for result in results])


@pytest.mark.parametrize(("cells", "waits"), [(100, True), (3_000_000, False)])
def test_a_default_put_waits_briefly_and_only_in_a_small_run(cluster, client, monkeypatch, cells, waits):
    limits_s, wait = [], Receipt.wait
    monkeypatch.setattr(Receipt, "wait", lambda self, s: limits_s.append(s) or wait(self, s))
    arrays, x = {"x": tailrace.Block((cells,), (0,), (cells,), "float64")}, np.ones(cells)
    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=arrays) as bridge:
        job = client.submit({"sum": client.array("x").sum(axis=1)})

        def put():
            admit([bridge])
            # After one late step, a put would wait again only once four in a row had been prompt.
            bridge._prompt_by_default = AcceptancePredictor(4)
            return bridge.put({"x": x}).status

        if waits:
            eventually(lambda: put() == "accepted")
        else:
            put(), put()
    assert bool(limits_s) == waits and max(limits_s, default=0) < 0.01
    assert set(values(published(job)["sum"])) == {cells}


def test_a_run_counts_from_its_first_step_which_carries_the_static_arrays(cluster, client):
    arrays = {
        "x": tailrace.Block((3,), (0,), (3,), "float64", every=2),
        "mesh": tailrace.Block((3,), (0,), (3,), "float64", static=True),
    }
    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=arrays, first_step=41) as bridge:
        job = client.submit({"sum": (client.array("x") * client.array("mesh")).sum(axis=1)})
        for step in range(41, 45):
            bridge.wait_for_analysis(PATIENCE_S if step % 2 == 0 else 1)
            lent = {name: bridge.buffer(name) for name in arrays if bridge.wants(name)}
            assert list(lent) == (["mesh"] if step == 41 else ["x"] if step % 2 == 0 else [])
            for array in lent.values():
                array[:] = step
            assert bridge.put(lent).step == step
    results = published(job)["sum"]
    assert [(result.step, result.time, result.value) for result in results] == [
        (n, n, 3 * 41 * n) for n in (42, 44)
    ]
