"""The room that an earlier run's steps leave, where its ranks' pieces differ."""

from tailrace.protocol.control import memory
from tailrace.protocol.control.placement import Backlog
from tailrace.scheduler.placement import memory_plan
from tests.unit.scheduler.test_budget import MB, RANKS, placed


def test_the_worker_with_all_of_a_backlog_is_promised_only_the_room_that_it_has_left():
    placement, demand = placed(limits=[1000 * MB] * 8)
    backlog = Backlog(pieces=((60 * MB, 1), (0, RANKS - 1)), steps=10)
    budget = memory_plan.plan(placement, demand.with_reserved(demand.reserved, {RANKS: 600 * MB}, [backlog]))
    own_bytes = demand.whole[[each == placement.primaries[0] for each in placement.primaries]].sum()
    assert 0 < budget.room * own_bytes <= memory.divide(1000 * MB).data_bytes - 600 * MB


def test_backups_stay_out_of_the_memory_that_the_executors_may_use():
    placement, demand = placed(limits=[1000 * MB] * 4)
    shares = memory.divide(1000 * MB)
    room_bytes = memory_plan.present_loads(placement, demand).room
    assert 0 < room_bytes.max() <= shares.common_bytes - shares.task_bytes
