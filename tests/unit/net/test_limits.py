"""What a worker makes of its machine: memory limits, addresses and its core."""

import os
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import psutil
import pytest

from tailrace.net import loops
from tailrace.net.activity import IDLE, MOST_DEMOTION, Activity
from tailrace.net.system import hosts
from tailrace.net.system.limits import ceilings
from tailrace.protocol.control.placement import Member
from tailrace.scheduler.placement.assignment import with_limits
from tailrace.worker.execution.cpu_shares import Contender, demotions
from tailrace.worker.execution.executors import Executor
from tests.system import eventually


def limits_of(*members):
    return [
        member.memory_limit_bytes for member in with_limits([Member("", "", "node", *m) for m in members])
    ]


def test_a_control_group_is_split_only_among_the_workers_inside_it(tmp_path):
    for group, limit in {"job": 3000, "job/a": 1000, "job/b": 2000, "job/b/task": "max"}.items():
        (tmp_path / group).mkdir()
        (tmp_path / group / "memory.max").write_text(f"{limit}\n")

    def worker_in(group):
        (listing := tmp_path / "listing").write_text(f"0::/{group}\n")
        return 10**6, None, ceilings(tmp_path, listing)

    a, b = worker_in("job/a"), worker_in("job/b/task")
    assert limits_of(a) == [800]
    assert limits_of(a, b) == [800, 1200]
    assert limits_of(a, a, b) == [400, 400, 800]


@pytest.mark.parametrize(("high", "most"), [(1000, "max"), ("max", 1000), (1000, 2000), (2000, 1000)])
def test_a_control_group_limits_memory_where_it_throttles_or_kills_first(tmp_path, high, most):
    (tmp_path / "memory.high").write_text(f"{high}\n")
    (tmp_path / "memory.max").write_text(f"{most}\n")
    (listing := tmp_path / "listing").write_text("0::/job\n")
    assert limits_of((10**6, None, ceilings(tmp_path, listing))) == [800]


def test_one_large_limit_does_not_starve_the_other_workers():
    assert limits_of((10_000, 50_000), (10_000,), (10_000,), (10_000,)) == [50_000, 1000, 1000, 1000]
    apart = [(10**6, limit, {f"step {n}": 1000}) for n, limit in enumerate([10**7, None, None])]
    assert limits_of(*apart) == [10**7, 800, 800]


@pytest.mark.parametrize(
    ("host", "candidate", "expected"),
    [
        ("127.0.0.1", "192.0.2.1", "127.0.0.1"),
        ("0.0.0.0", "192.0.2.1", "192.0.2.1"),
        ("0.0.0.0", "127.0.1.1", "192.0.2.7"),
        ("0.0.0.0", "2001:db8::1", "192.0.2.7"),
        ("::", "2001:db8::1", "2001:db8::1"),
        ("::", "::1", "192.0.2.7"),
    ],
)
def test_a_wildcard_advertises_an_address_that_others_can_reach(monkeypatch, host, candidate, expected):
    interfaces = {"lo": "127.0.0.1", "down": "192.0.2.5", "bmc": "169.254.0.2", "eth0": "192.0.2.7"}
    addresses = {n: [SimpleNamespace(family=socket.AF_INET, address=a)] for n, a in interfaces.items()}
    monkeypatch.setattr(psutil, "net_if_addrs", lambda: addresses)
    monkeypatch.setattr(
        psutil, "net_if_stats", lambda: {n: SimpleNamespace(isup=n != "down") for n in addresses}
    )
    assert hosts.advertised(host, candidate) == expected


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="this machine has no IPv6")
def test_the_ipv6_wildcard_serves_ipv4_too():
    with loops.listen("::", 0) as listener:
        socket.create_connection(("127.0.0.1", listener.getsockname()[1]), 10).close()


@pytest.mark.parametrize(
    ("claims", "expected"),
    [
        ([(0, 1.0, 0), (0, 1.1, 0), (0, 0, 0)], [0, 0, 0]),
        ([(0, 0.01, 0), (0, 1.0, 0)], [0, 10]),
        ([(1, 1.0, 0), (0, 0.01, 0)], [0, MOST_DEMOTION]),
        ([(5, 1.0, 0), (-3, 0.1, 0), (0, 0.1, 0)], [0, 24, 12]),
        ([(1, 0.1, 0), (1, 1.0, 0), (0, 0.01, 0)], [0, 6, 24]),
        ([(0, 0.01, 0), (0, 0, 2.0)], [0, 10]),
        ([(0, 0.01, 20, False, True), (0, 1.0, 0)], [MOST_DEMOTION, 0]),
        ([(9, 0.01, 20, False, True), (9, 1.0, 0), (5, 1.0, 0), (0, 1.0, 0)], [12, 0, 12, 24]),
        ([(1, 0, 600), (0, 1.0, 0)], [0, MOST_DEMOTION]),
    ],
    ids=[
        "alike",
        "cheap first",
        "priority first",
        "three levels",
        "both",
        "a long first task",
        "suspended",
        "suspended above others",
        "a task of minutes",
    ],
)
def test_the_core_goes_by_priority_and_then_by_cost(claims, expected):
    assert demotions([Contender(*claim) for claim in claims]) == expected


def test_a_new_thread_undoes_a_demotion_without_any_privilege():
    store = Activity()
    executor = Activity(os.dup(store.fd))

    def standing():
        return os.getpriority(os.PRIO_PROCESS, threading.get_native_id()), os.sched_getscheduler(0)

    with ThreadPoolExecutor(1) as thread:
        thread.submit(executor.take_over).result()
        store.demote(MOST_DEMOTION)
        assert thread.submit(standing).result() == (19, os.SCHED_IDLE)
        assert not executor.is_promoted()
        store.demote(0)
        assert executor.is_promoted()
    with ThreadPoolExecutor(1) as thread:
        thread.submit(executor.take_over).result()
        assert thread.submit(standing).result() == standing()
    assert not executor.is_promoted()


def test_a_task_is_stuck_while_it_sleeps_or_has_a_core_but_not_while_it_waits_for_one():
    executor = Executor(0, 0, deadline_s=None)
    words = Activity(os.dup(executor._activity.fd))
    executor._handle = psutil.Process()
    used_s = []
    executor.cpu_s = lambda: sum(used_s)
    executor.kill = lambda *_, **__: pytest.fail("a slow task was killed")

    def stuck_s_after(seconds, core_share=0.0):
        for _ in range(10 * seconds):
            used_s.append(core_share / 10)
            executor.watch()
        return executor.stuck_s()

    with ThreadPoolExecutor(1) as thread:
        thread.submit(words.take_over).result()
        eventually(lambda: psutil.Process(words.thread()).status() == psutil.STATUS_SLEEPING)
        words.mark(IDLE)
        assert stuck_s_after(30) == 0
        words.mark(7)
        assert stuck_s_after(200) == 200
    words.mark(7)  # The next task of the same step.
    assert executor.stuck_s() == 0
    words.take_over()  # This thread is runnable whenever it looks at itself.
    assert stuck_s_after(30, core_share=0) == 0
    assert stuck_s_after(30, core_share=0.5) == pytest.approx(15)
