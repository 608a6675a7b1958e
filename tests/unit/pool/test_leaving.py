"""A batch system signals only the processes that exist, so an agent retires the newest itself."""

import asyncio
import signal
from types import SimpleNamespace
from unittest import mock

import pytest

from tailrace.pool import agent
from tailrace.pool.folder import PoolFolder
from tailrace.pool.seating import MemberSeat, PoolMachine, SeatingPlan
from tailrace.worker import process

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
    own.is_cut_off = False
    started = set()

    def signal_if(now):
        own.is_leaving |= now == moment

    def start(role, work):
        started.add(role)
        signal_if("in the start")

    processes = mock.Mock(running=started.copy, retiring=set, start=start)
    with mock.patch.object(agent, "Processes", return_value=processes):
        attendant = agent.Attendant(own, SEAT.cluster)
    attendant.home = mock.Mock(has_ended=False, turn=lambda *_, **__: signal_if("in the home's turn"))
    attendant._turn(SEAT, {})
    attendant._turn(SEAT, {})
    signal_if("a turn later")
    attendant._turn(SEAT, {})
    assert (bool(started), processes.retire.called) == (is_started, is_retired)


def test_a_worker_that_is_moved_gets_no_signal_that_could_be_its_second(tmp_path):
    settings = agent.AgentSettings(PoolMachine("m2", "", 2, 1), None, False, None)
    own = SimpleNamespace(
        pool=PoolFolder(tmp_path), settings=settings, plan=SeatingPlan({"a": SEAT}), is_leaving=True
    )
    attendant, role = agent.Attendant(own, SEAT.cluster), f"{agent.WORKER}0"
    attendant._processes._by_role[role] = mock.Mock(is_retiring=False)
    with mock.patch("tailrace.pool.processes.contact"), mock.patch("psutil.Process") as worker:
        attendant._turn(SEAT, {})
    (sent,) = worker.return_value.send_signal.call_args.args
    assert sent not in (signal.SIGTERM, signal.SIGINT)
    assert sent == process.RETIRE


def test_a_worker_that_is_retired_and_wanted_again_gets_one_successor(tmp_path):
    """An agent that returns after a silence first reads a plan that has given its machine up."""
    settings = agent.AgentSettings(PoolMachine("m2", "", 2, 1), None, False, None)
    own = SimpleNamespace(
        pool=PoolFolder(tmp_path), settings=settings, plan=SeatingPlan({"a": SEAT}), is_leaving=False
    )
    attendant = agent.Attendant(own, SEAT.cluster)
    processes, seated = attendant._processes, MemberSeat(SEAT.cluster, "m1", ["m2"])
    processes.start = lambda role, _: processes._by_role.update({role: mock.Mock(is_retiring=False)})

    def retiring_after(seat):
        with mock.patch("tailrace.pool.processes.contact"), mock.patch("psutil.Process"):
            attendant._turn(seat, {})
        return [worker.is_retiring for worker in processes._by_role.values()]

    assert [*map(retiring_after, [seated, SEAT, seated, seated])] == [[False], [True], *2 * [[True, False]]]
    del processes._by_role[f"{agent.WORKER}0"]
    assert retiring_after(seated) == [False]


def test_a_worker_that_the_pool_has_retired_stops_only_at_the_second_signal():
    async def signals_needed():
        signalled, count = asyncio.Event(), 0

        async def until_free(event):
            nonlocal count
            if event is signalled and not event.is_set():  # Only a signal ends this wait.
                count += 1
                event.set()

        shell = mock.Mock(_is_free=False, _until_free=until_free)
        await process._StoreShell.hand_over(shell, signalled)
        return count

    assert asyncio.run(signals_needed()) == 2
