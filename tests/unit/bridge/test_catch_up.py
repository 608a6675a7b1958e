"""How long a solver that holds the GIL waits for the bridge's thread. No real time plays a part here."""

import asyncio

import numpy as np
import pytest

import tailrace
from tailrace.bridge import api
from tailrace.bridge.state_machine import Rank
from tailrace.bridge.timing import StarvationDetector, ThreadTimes
from tailrace.net import loops


@pytest.fixture
def bridge(tmp_path):
    block = tailrace.Block([4], [0], [4], "float64")
    bridge = tailrace.Bridge(tmp_path / "absent.json", rank=0, size=1, arrays={"x": block})
    yield bridge
    bridge.close(0)


@pytest.fixture
def waits_s(bridge, monkeypatch):
    """The waits of a starved bridge, each of which lasts until its limit. Only they move the clock."""
    waits_s = []
    with monkeypatch.context() as patch:
        patch.setattr(api, "perf_counter", lambda: sum(waits_s))
        patch.setattr(bridge._shell, "wait", lambda until, timeout_s: waits_s.append(timeout_s))
        patch.setattr(bridge._shell, "was_starved", lambda now: True)
        patch.setattr(bridge._shell, "was_held_up", lambda: True)
        yield waits_s


def put(bridge, waits_s):
    waits_s.clear()
    bridge.put({"x": np.ones(4)})
    return waits_s


def test_put_waits_for_the_offer_and_then_for_the_sending_and_only_briefly_at_first(bridge, waits_s):
    assert put(bridge, waits_s) == [0.0025, 0.005]
    put(bridge, waits_s)
    assert put(bridge, waits_s) == [0.025, 0.05]


def test_steering_waits_less_than_ten_milliseconds(bridge, waits_s):
    bridge.steering()
    assert waits_s == [0.009]


@pytest.mark.parametrize("put_timeout", [0.02, 0.2, 10])
def test_a_failover_gets_three_quarters_of_put_timeout_in_all(bridge, waits_s, monkeypatch, put_timeout):
    bridge.put_timeout = put_timeout
    monkeypatch.setattr(Rank, "is_reaching_holders", True)
    assert sum(put(bridge, waits_s)) <= 0.0075
    assert sum(put(bridge, waits_s)) == pytest.approx(0.75 * put_timeout)


def test_the_thread_catches_up_without_waiting_for_any_timer(bridge):
    shell = bridge._shell

    async def catches_up_within_a_few_turns():
        shell.catch_up(0)
        for _ in range(10):
            await asyncio.sleep(0)
        return shell._catch_ups_done == shell._catch_ups_asked

    assert loops.call(catches_up_within_a_few_turns())


@pytest.mark.parametrize(
    ("awake_s", "turns", "is_starved"),
    [
        pytest.param(0.002, 200, True, id="the solver holds the GIL"),
        pytest.param(0.9, 20, True, id="and its core is crowded"),
        pytest.param(0.99, 20, False, id="only the core is crowded"),
        pytest.param(0.0, 1, False, id="the thread is still in the queue"),
    ],
)
def test_a_thread_that_is_a_second_late_is_waited_for_only_if_it_lacked_the_gil(awake_s, turns, is_starved):
    detector = StarvationDetector()
    detector.was_starved(0.0, due=0.0)
    detector._read_times = lambda: ThreadTimes(awake_s, turns)
    assert detector.was_starved(1.0, due=0.0) == is_starved


@pytest.mark.parametrize(
    ("has_sums", "step_s", "awake_s", "is_starved"),
    [
        pytest.param(True, 0.004, 0.0, True, id="the step is shorter than the switch interval"),
        pytest.param(True, 0.015, 0.0, False, id="the thread can vote between longer steps"),
        pytest.param(False, 0.004, 0.0, False, id="the native thread sends its elements"),
        pytest.param(True, 0.004, 0.0035, False, id="the thread is busy"),
    ],
)
def test_a_short_step_is_waited_for_only_if_its_rank_sums_and_cannot_vote(
    has_sums, step_s, awake_s, is_starved
):
    detector = StarvationDetector()
    detector.was_starved(0.0, due=0.0)
    if has_sums:
        detector.note_sums(0.0)
    detector._read_times = lambda: ThreadTimes(awake_s, 4)
    assert detector.was_starved(step_s, due=0.0) == is_starved
