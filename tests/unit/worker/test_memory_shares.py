"""Which executors are killed when a worker is over its limit."""

import asyncio
from unittest import mock

import pytest

from tailrace.protocol.control.job_records import JobRecord, JobVersion
from tailrace.protocol.control.memory import BASE_BYTES
from tailrace.protocol.control.placement import Placement
from tailrace.protocol.state_machine import SCHEDULER
from tailrace.protocol.wire import campaign_messages as cm
from tailrace.protocol.wire import messages as m
from tailrace.worker import process
from tailrace.worker.execution.memory_shares import Usage, priority_of, victims
from tests.unit.machines import DrivenStore, job, job_document


@pytest.mark.parametrize(
    ("usages", "killed"),
    [
        ([(0, 40), (0, 60)], []),
        ([(0, 70), (0, 40)], [0]),
        ([(1, 65), (0, 30), (0, 55), (0, 20)], [1, 2]),
        ([(1, 120), (0, 30), (0, 30)], [0]),
        ([(2, 50), (1, 45), (0, 10)], [2]),
    ],
    ids=["all fit", "the largest of equals", "lower ones first", "too large by itself", "three levels"],
)
def test_each_priority_has_the_room_that_the_higher_ones_leave(usages, killed):
    assert sorted(victims({n: Usage(*usage) for n, usage in enumerate(usages)}, 100)) == killed


def test_a_helper_process_has_the_priority_of_its_recipe():
    placement = Placement(
        jobs=[job(1, priority=3)], records=[JobRecord("recipe", [JobVersion(2, "recipe", 5)])]
    )
    assert priority_of(mock.Mock(cm.Compile, campaign=2), placement) == 5
    assert priority_of(mock.Mock(cm.Resume, job=1), placement) == 3
    assert priority_of(mock.Mock(cm.Dump, snapshots=[mock.Mock(job=9), mock.Mock(job=1)]), placement) == 3


def test_a_worker_over_its_limit_spares_the_largest_executor_if_that_has_the_higher_priority():
    store = DrivenStore()
    store.hear(SCHEDULER, m.Fetched("2"), payload=job_document("job2"))
    store.amend(job(1, priority=1), job(2))

    async def check():
        with mock.patch.object(process, "Arena", return_value=mock.Mock(resident_bytes=0, idle_bytes=0)):
            shell = process._StoreShell(store.machine, "127.0.0.1", scheduler="scheduler:1", token="")
        for pipeline, share in ((1, 0.6), (2, 0.5)):
            executor = mock.Mock(**{"own_bytes.return_value": int(share * shell._limit_bytes)})
            shell._executors[store.machine.pipelines.drivers[pipeline].link] = executor
        shell._check_memory()
        return [executor.kill.called for executor in shell._executors.values()]

    assert asyncio.run(check()) == [False, True]


@pytest.mark.parametrize(("is_idle", "share"), [(True, 0.5), (False, 0.5), (True, 1.1)])
def test_idle_buffers_go_before_any_executor_is_killed(is_idle, share):
    """The buffers take 60% of the usable memory, and an executor has grown since the last look."""
    store, usable_bytes = DrivenStore(), 100 << 20
    executor = mock.Mock(**{"own_bytes.return_value": int(share * usable_bytes)})

    async def check():
        shell = process._StoreShell(store.machine, "127.0.0.1", scheduler="scheduler:1", token="")
        shell._executors[1], buffers = executor, [shell._arena.take(20 << 20) for _ in range(3)]
        await asyncio.gather(*map(shell._arena.fault_in, buffers))
        await asyncio.get_running_loop().shutdown_default_executor()  # Its threads hold the buffers too.
        if is_idle:
            buffers.clear()
        shell._check_memory()
        resident_bytes = shell._arena.resident_bytes
        shell._arena.close()
        return resident_bytes

    with mock.patch.object(process._StoreShell, "_limit_bytes", BASE_BYTES + usable_bytes):
        resident_bytes = asyncio.run(check())
    assert executor.kill.called == (not is_idle or share > 1)
    assert (resident_bytes == 0) == is_idle
