"""A put gets the GIL back from a background thread that other bridges keep busy."""

import ctypes
import sys
import time

import numpy as np
import pytest

import tailrace
from tailrace.bridge import late_puts

PATIENCE_S = 10


@pytest.fixture
def bridges(tmp_path):
    arrays = {"x": tailrace.Block([4], [0], [4], "float64")}
    bridges = [tailrace.Bridge(tmp_path / "absent.json", rank=0, size=1, arrays=arrays) for _ in range(2)]
    yield bridges
    for bridge in bridges:
        bridge.close(0)


@pytest.fixture
def unfair_gil():
    """Python never forces a switch, just as when a busy thread's system calls keep putting one off."""
    interval_s = sys.getswitchinterval()
    sys.setswitchinterval(2 * PATIENCE_S)
    yield
    sys.setswitchinterval(interval_s)


def test_a_put_that_waits_returns_before_the_other_bridges_run_out_of_work(bridges, unfair_gil, monkeypatch):
    (own, other), events = bridges, []

    def serve_the_other():
        deadline = time.monotonic() + PATIENCE_S
        while not events and time.monotonic() < deadline:
            other._shell.flush()
        events.append("no work is left")

    monkeypatch.setattr(own._shell, "_finish_catch_up", lambda number: serve_the_other())
    monkeypatch.setattr(own, "_catch_up_s", lambda began: own.put_timeout)
    own.put({"x": np.ones(4)})
    events.append("put has returned")
    assert events[0] == "put has returned"


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="bug 7320, if that thread gets to run in time")
def test_a_put_that_waits_is_not_held_up_by_a_thread_with_the_gil_and_no_core(bridges, monkeypatch):
    own = bridges[0]

    def lose_the_core(number):
        sleep_with_the_gil = ctypes.PyDLL(None).usleep
        sleep_with_the_gil(round(2e6 * own.put_timeout))

    monkeypatch.setattr(own._shell, "_finish_catch_up", lose_the_core)
    monkeypatch.setattr(own, "_catch_up_s", lambda began: own.put_timeout / 2)
    began = time.monotonic()
    own.put({"x": np.ones(4)})
    assert time.monotonic() - began < 2 * own.put_timeout


def test_a_refused_put_holds_the_background_thread_up_no_longer(bridges):
    with pytest.raises(ValueError):
        bridges[0].put({"x": np.ones(5)})
    assert not late_puts.late_from
