"""A mistake on one rank spoils no later call, and never joins the ranks' different time steps."""

from contextlib import ExitStack, suppress
from itertools import islice

import numpy as np
import pytest

import tailrace
from tests.cluster.native import BY_HAND, HERE, build, running
from tests.cluster.playing import published, run
from tests.system import PATIENCE_S


@pytest.mark.parametrize("careless_rank", [0, 1])
@pytest.mark.parametrize("tries_again", [False, True])
def test_a_rank_keeps_in_step_after_a_refused_put(careless_rank, tries_again, cluster, client):
    """The times would mislead: a second try has a new one, and the steps all have the same."""
    with run(cluster, {"u": np.zeros((4, 2))}, {"u": (2,)}) as ranks:
        job = client.submit({"u": client.array("u", timeout=PATIENCE_S) + 0})
        for step in range(6):
            for bridge in ranks.bridges:
                bridge.wait_for_analysis(PATIENCE_S)
            for bridge in ranks.bridges:
                if (step, bridge.rank) == (1, careless_rank):
                    with pytest.raises(ValueError, match="shape"):
                        bridge.put({"u": np.zeros(7)}, -1 if tries_again else 0)
                    if not tries_again:
                        continue
                assert bridge.put({"u": np.full(1, float(step))}, 0, step=step).step == step
    good = {result.step: result.value.tolist() for result in published(job)["u"] if result.status == "ok"}
    assert good == {step: [step, step] for step in good}
    assert {0, 5} <= good.keys() and (1 in good) == tries_again


@pytest.mark.parametrize("careless_rank", [0, 1])
def test_a_rank_that_ignores_a_refusal_and_states_no_step_ends_the_run(careless_rank, cluster, client):
    with run(cluster, {"u": np.zeros((4, 2))}, {"u": (2,)}) as ranks:
        job = client.submit({"u": client.array("u", timeout=PATIENCE_S) + 0})
        for step in range(5):
            for bridge in ranks.bridges if step < 2 else ():
                bridge.wait_for_analysis(PATIENCE_S)
            for bridge in ranks.bridges:
                length = 7 if (step, bridge.rank) == (1, careless_rank) else 1
                with suppress(ValueError):
                    bridge.put({"u": np.full(length, float(step))}, step)
    good = {result.step: result.value.tolist() for result in published(job)["u"] if result.status == "ok"}
    assert "step=1 to try again, or step=2 to go on" in job.aborted
    assert good == {0: [0, 0]}


def test_ranks_that_try_every_step_twice_lose_none(cluster, client):
    with run(cluster, {"u": np.zeros((4, 2))}, {"u": (2,)}) as ranks:
        job = client.submit({"u": client.array("u", timeout=PATIENCE_S) + 0})
        for step in range(8):
            assert all(bridge.wait_for_analysis(PATIENCE_S) for bridge in ranks.bridges)
            for bridge in ranks.bridges:
                with pytest.raises(ValueError, match="shape"):
                    bridge.put({"u": np.zeros(7)}, step)
            receipts = [bridge.put({"u": np.full(1, float(step))}, step=step) for bridge in ranks.bridges]
            assert [receipt.wait(PATIENCE_S) for receipt in receipts] == ["accepted"] * 2
    assert [result.value.tolist() for result in published(job)["u"]] == [[step] * 2 for step in range(8)]


@pytest.mark.parametrize("time", [None, 1, 2])
def test_no_time_stands_in_for_the_step(time, refused):
    for _ in range(2):
        with pytest.raises(ValueError, match="step=1 to try again, or step=2 to go on"):
            refused.put({"u": np.ones(1)}, time)
    with pytest.raises(ValueError, match="closed"):
        refused.put({"u": np.ones(1)}, step=2)


def test_only_the_put_after_a_refused_one_must_state_its_step(refused):
    assert refused.put({"u": np.ones(1)}, step=np.int32(4)).step == 4
    assert refused.put({"u": np.ones(1)}).step == 5


@pytest.mark.parametrize(
    ("step", "error"), [(0, ValueError), (102, ValueError), (1.0, TypeError), (True, TypeError)]
)
def test_a_step_that_is_past_or_far_ahead_or_no_integer_is_refused_and_uses_up_none(step, error, refused):
    with pytest.raises(error, match="step must be"):
        refused.put({"u": np.ones(1)}, step=step)
    assert refused.put({"u": np.ones(1)}, step=1).step == 1


def test_a_put_that_was_interrupted_after_it_had_used_up_its_step_cannot_be_tried_again(refused, monkeypatch):
    monkeypatch.setattr(refused._arguments, "take_back", lambda *_: 1 / 0)
    with pytest.raises(ZeroDivisionError):
        refused.put({"u": np.ones(1)}, step=1)
    with pytest.raises(ValueError, match="the next step is 2"):
        refused.put({"u": np.ones(1)}, step=1)
    with pytest.raises(ValueError, match="must state its number"):
        refused.put({"u": np.ones(1)})


def test_a_checkpoint_stays_marked_if_its_refused_step_is_given_up(refused):
    with pytest.raises(ValueError, match="shape"):
        refused.put({"u": np.ones(2)}, checkpoint=True, step=2)
    refused.put({"u": np.ones(1)}, step=4)
    assert refused._machine.checkpoints == (2,)


def test_a_lone_rank_needs_no_step_to_try_again(tmp_path):
    with tailrace.Bridge(tmp_path / "none.json", rank=0, size=1, arrays=half(4)) as bridge:
        with pytest.raises(ValueError, match="shape"):
            bridge.put({"u": np.ones(2)})
        assert bridge.put({"u": np.ones(4)}).step == 0


def test_no_step_is_put_without_the_static_arrays_of_one_that_was_given_up(tmp_path):
    arrays = {"area": tailrace.Block((2,), (0,), (1,), "f8", static=True)}
    with tailrace.Bridge(tmp_path / "none.json", rank=0, size=2, arrays=arrays) as bridge:
        for step in range(2):
            with pytest.raises(ValueError, match=f"missing from step {step}"):
                bridge.put({}, step=step)
        assert bridge.wants("area")
        assert bridge.put({"area": np.ones(1)}, step=2).step == 2
        assert bridge.put({}).step == 3


def test_a_rank_without_the_window_takes_its_shift(tmp_path):
    arrays = {"profile": tailrace.Block((2,), (0,), (1,), "f8", dims=("r",))}
    with tailrace.Bridge(tmp_path / "none.json", rank=0, size=2, arrays=arrays) as bridge:
        assert bridge.put({"profile": np.ones(1)}, shift={"z": 0.5}).step == 0


def half(length=1, **options):
    return {"u": tailrace.Block((4,), (0,), (length,), "f8", **options)}


@pytest.fixture
def refused(tmp_path):
    """One of two ranks, whose put of step 1 had two elements for one."""
    with tailrace.Bridge(tmp_path / "none.json", rank=0, size=2, arrays=half()) as bridge:
        bridge.put({"u": np.ones(1)}, 0)
        with pytest.raises(ValueError, match="shape"):
            bridge.put({"u": np.ones(2)}, 1)
        yield bridge


@pytest.mark.parametrize("step", [1, 2])
def test_wants_holds_for_either_step_after_a_refused_put(step, refused):
    assert refused.wants("u")
    assert refused.put({"u": np.ones(1)}, step=step).step == step


@pytest.mark.parametrize("lengths", [(2, 7, 2), (2, 3, 1)], ids=["of no blocks", "of the new blocks"])
def test_ranks_agree_on_a_redistribution_after_a_refused_put(lengths, cluster, client):
    with run(cluster, {"u": np.zeros((4, 6))}, {"u": (3,)}) as ranks:
        job = client.submit(lambda arrays: {"u": arrays["u"] + 0})
        assert all(bridge.wait_for_analysis(PATIENCE_S) for bridge in ranks.bridges)
        for bridge, length in zip(ranks.bridges, lengths, strict=True):
            with suppress(ValueError):
                bridge.put({"u": np.zeros(length)}, 0)
        moved = [*zip(ranks.bridges, (0, 2, 5), (2, 3, 1), strict=True)]
        for bridge, start, length in moved:
            bridge.redistribute({"u": tailrace.Block((6,), (start,), (length,), "f8")})
        assert all(bridge.wait_for_analysis(PATIENCE_S) for bridge in ranks.bridges)
        assert [bridge.put({"u": np.ones(length)}, step=1).step for bridge, _, length in moved] == [1] * 3
    good = next(result for result in job.results("u", timeout=PATIENCE_S) if result.status == "ok")
    job.cancel()
    assert (good.step, good.value.tolist()) == (1, [1] * 6)


def test_a_step_that_a_redistribution_gave_up_does_not_become_the_next(refused):
    refused.redistribute(half(2))
    with pytest.raises(ValueError, match="the next step is 2"):
        refused.put({"u": np.ones(2)}, step=1)
    refused.redistribute(half(3))
    assert refused.put({"u": np.ones(3)}, step=2).step == 2


def test_a_rank_with_one_moving_axis_takes_a_shift_along_two(tmp_path):
    arrays = half(dims=("z",), coords={"z": np.arange(4.0)}, moving="z")
    with tailrace.Bridge(tmp_path / "none.json", rank=0, size=2, arrays=arrays) as bridge:
        assert bridge.put({"u": np.ones(1)}, shift={"x": 1.0, "z": 2.0}).step == 0


def test_a_step_fails_if_its_shift_names_no_axis_of_any_rank(cluster, client):
    declared = [
        {"probe": tailrace.Block((4,), (0,), (4,), "f8")},
        half(4, dims=("z",), coords={"z": np.arange(4.0)}, moving="z"),
    ]
    with ExitStack() as stack:
        bridges = [
            stack.enter_context(tailrace.Bridge(cluster.address, rank=rank, size=2, arrays=arrays))
            for rank, arrays in enumerate(declared)
        ]
        u = client.array("u", timeout=PATIENCE_S)
        job = client.submit({"front": (u * u.coords["z"]).max("z")})
        for axis in "Zz":
            assert all(bridge.wait_for_analysis(PATIENCE_S) for bridge in bridges)
            bridges[0].put({"probe": np.ones(4)}, shift={axis: 50.0})
            bridges[1].put({"u": np.ones(4)})
    misspelt, right = published(job)["front"]
    assert misspelt.status == "failed" and "'Z'" in misspelt.reason
    assert right.value == 53


def test_a_c_rank_keeps_its_shift_and_its_step_through_mistakes(cluster, client, tmp_path):
    program = build(HERE / "window.c", tmp_path, "-Wall", "-Wextra", "-Werror")
    job = client.submit(lambda arrays: {"u": arrays["u"] + 0})
    with ExitStack() as stack:
        stack.callback(job.cancel)
        hosts = [stack.enter_context(running(program, cluster.address, rank, env=BY_HAND)) for rank in "01"]
        assert [host.wait(PATIENCE_S) for host in hosts] == [0, 0]
        results = list(islice(job.results("u", timeout=PATIENCE_S), 5))
    good = {result.step: (result.value.tolist(), result.shift) for result in results if result.status == "ok"}
    assert good == {step: ([step, step], {"z": 100}) for step in good}
    assert good.keys() - {3} == {0, 1, 4}
