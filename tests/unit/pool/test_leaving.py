"""A batch system signals the processes that exist, so an agent passes SIGTERM on to the newest."""

from types import SimpleNamespace
from unittest import mock

import pytest

from tailrace.pool import agent
from tailrace.pool.folder import PoolFolder
from tailrace.pool.seating import MemberSeat, PoolMachine, SeatingPlan

SEAT = MemberSeat("cluster", "m1", ["m1"])


@pytest.mark.parametrize(
    ("moment", "is_started", "is_retired"),
    [("in the home's turn", False, False), ("in the start", True, True), ("a turn later", True, False)],
)
def test_no_worker_that_starts_as_the_signal_comes_goes_on_serving(tmp_path, moment, is_started, is_retired):
    settings = agent.AgentSettings(PoolMachine("m1", "", 2, 1), None, False, None)
    own = SimpleNamespace(
        pool=PoolFolder(tmp_path), settings=settings, plan=SeatingPlan({"a": SEAT}), is_leaving=False
    )
    started = set()

    def signal_if(now):
        own.is_leaving |= now == moment

    def start(role, work):
        started.add(role)
        signal_if("in the start")

    processes = mock.Mock(running=started.copy, start=start)
    with mock.patch.object(agent, "Processes", return_value=processes):
        attendant = agent.Attendant(own, SEAT.cluster)
    attendant.home = mock.Mock(has_ended=False, turn=lambda *_: signal_if("in the home's turn"))
    attendant._turn(SEAT, {})
    attendant._turn(SEAT, {})
    signal_if("a turn later")
    attendant._turn(SEAT, {})
    assert (bool(started), processes.retire.called) == (is_started, is_retired)
