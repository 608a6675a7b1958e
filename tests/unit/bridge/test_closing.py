"""What a bridge does with odd timeouts, and with an error in its own thread."""

import math
import threading

import pytest

import tailrace
from tailrace.bridge.receipt import Receipt


@pytest.fixture
def bridge(tmp_path):
    block = tailrace.Block([4], [0], [4], "float64")
    bridge = tailrace.Bridge(tmp_path / "absent.json", rank=0, size=1, arrays={"x": block})
    yield bridge
    bridge.close(0)


@pytest.mark.parametrize("timeout", [math.inf, 1e300, threading.TIMEOUT_MAX])
def test_a_huge_timeout_sets_no_limit(bridge, timeout):
    receipt = Receipt(0, "pending")
    threading.Timer(0.05, receipt.settle, ["accepted"]).start()
    assert receipt.wait(timeout) == "accepted"
    closer = threading.Timer(0.05, bridge.close, [timeout])
    closer.start()
    assert not bridge.wait_for_analysis(timeout)
    closer.join()


@pytest.mark.parametrize(("timeout", "error"), [(math.nan, ValueError), ("soon", TypeError)])
def test_a_close_with_a_wrong_timeout_leaves_the_bridge_open(bridge, timeout, error):
    with pytest.raises(error):
        bridge.close(timeout)
    assert bridge.put({"x": [0.0] * 4}).step == 0


def test_an_error_in_the_bridges_thread_wakes_those_who_wait_and_is_logged_once(bridge, monkeypatch):
    failures, logged = [], []

    def fail(now):
        failures.append(now)
        raise MemoryError

    monkeypatch.setattr(bridge._shell._log, "exception", logged.append)
    monkeypatch.setattr(bridge._machine, "advance", fail)
    waiter = threading.Thread(target=bridge._shell.wait, args=(lambda: len(failures) > 2, None), daemon=True)
    waiter.start()
    waiter.join(60)
    assert not waiter.is_alive() and len(logged) == 1
