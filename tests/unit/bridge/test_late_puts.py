"""A put gets the GIL back from a background thread that other bridges keep busy."""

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


def test_a_refused_put_holds_the_background_thread_up_no_longer(bridges):
    with pytest.raises(ValueError):
        bridges[0].put({"x": np.ones(5)})
    assert not late_puts.late_from
