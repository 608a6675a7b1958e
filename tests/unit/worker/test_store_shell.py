"""What the store's process does around its state machine."""

import asyncio
from unittest import mock

import pytest

from tailrace.bridge import shell as rank_shell
from tailrace.protocol.state_machine import SCHEDULER, Ending
from tailrace.protocol.wire import messages as m
from tailrace.scheduler import shell as scheduler_shell
from tailrace.worker import process
from tests.unit.machines import DrivenStore, job, job_document, piece


def test_a_worker_prepares_for_the_pieces_of_a_job_that_it_has_downloaded_from_a_peer():
    store = DrivenStore()
    store.amend()
    store.hear(SCHEDULER, m.Redirect("peer", ["2"]))
    store.amend(job(2, revision=3))
    assert store.machine.view.piece_sizes() == []

    async def finish_download():
        with (
            mock.patch.object(process, "Arena", autospec=True) as arena,
            mock.patch.object(process._StoreShell, "tick"),
            mock.patch.object(process._StoreShell, "carry_out"),
        ):
            shell = process._StoreShell(store.machine, "127.0.0.1", scheduler="", token="")
            shell.start()
            shell.received(store.links["peer"], m.Fetched("2"), job_document("job2"))
            shell.received(store.links["b"], m.Beat(), b"")
            shell.stop()
        return arena.return_value

    asyncio.run(finish_download()).prepare.assert_called_once_with([16, 16], 1, mock.ANY)


def test_workers_that_started_at_any_time_wake_their_ranks_at_the_same_moments():
    def moments_of_heartbeats(now, lateness_s):
        store, moments = DrivenStore(), []
        shell = mock.MagicMock(machine=store.machine)
        with mock.patch.object(process.time, "time", lambda: now):
            while (now := now + process._StoreShell.tick_delay_s(shell) + lateness_s) < 1002.15:
                process._StoreShell.set_phase(shell)
                store.machine.tick({store.links["rank0"], store.links["bulk0"]})
                store.flush()
                if store.take("rank0", m.Beat) and now > 1000.5:
                    moments.append(round(now - lateness_s, 3))
        return moments

    for started_at, lateness_s in (1000.0, 0.0), (1000.17, 0.001), (1000.23, 0.03):
        assert moments_of_heartbeats(started_at, lateness_s) == [1000.7, 1001.1, 1001.5, 1001.9]


def test_workers_whose_clocks_differ_keep_the_same_lulls_before_their_first_heartbeat():
    async def clock_of_a_new_worker(now):
        with mock.patch.object(scheduler_shell.time, "time", lambda: 1.5e6):
            scheduler_shell.SchedulerShell.send(mock.Mock(), 1, link := mock.Mock(), m.Seal(9), b"")
        with mock.patch.object(process, "Arena"), mock.patch.object(process.time, "time", lambda: now):
            shell = process._StoreShell(DrivenStore().machine, "127.0.0.1", scheduler="", token="")
            with mock.patch.object(process.Shell, "received"):
                shell.received(1, *link.send.call_args.args)
        return shell._intake.grants.budget.shared_s

    for now in 1e6, 2e6:
        assert asyncio.run(clock_of_a_new_worker(now)) == pytest.approx(1.5e6, abs=100)


@pytest.mark.parametrize("holds_gil", [False, True])
def test_a_worker_knows_by_a_ranks_first_tile_whether_its_solver_holds_the_gil(holds_gil):
    rank, link = mock.MagicMock(_holds_gil=holds_gil), mock.Mock(peer_holds_gil=False)
    rank.machine.outbox.awaited = 0
    tile = mock.Mock(spec=m.TileCopy, key=piece(0, 0), is_summary=False)
    with mock.patch.object(rank_shell, "TileCopy", type(tile)):
        rank_shell.RankShell.send(rank, 1, link, tile, bytes(16))
    *ahead, _ = (call.args[0] for call in link.send.call_args_list)
    for beat in ahead:
        process._StoreShell.received(mock.Mock(connections={1: link}), 1, beat, b"")
    assert link.peer_holds_gil == holds_gil


def events_after_two_tiles(then, deliver=None):
    """What the state machine gets if `then` follows in the same turn of the event loop."""
    store, events = DrivenStore(), []
    links = store.links["bulk0"], store.links["bulk1"]

    async def play():
        with mock.patch.object(process, "Arena"), mock.patch.object(process._StoreShell, "carry_out"):
            shell = process._StoreShell(store.machine, "127.0.0.1", scheduler="", token="")
            with mock.patch.object(shell, "tick"):
                shell.start()
            store.machine.receive = deliver or (lambda link, message, _: events.append(type(message)))
            store.machine.closed = lambda link, _: events.append(f"end of {links.index(link)}")
            store.machine.watch = lambda _: events.append("tick")
            for rank, link in enumerate(links):
                shell.received(link, m.TileCopy(piece(0, rank), [], 0, [1]), bytes(16))
            assert events == []
            then(shell, links[0])
            shell.stop()

    asyncio.run(play())
    return events


@pytest.mark.parametrize(
    ("then", "later"),
    [
        (lambda shell, link: shell.flush(), []),
        (lambda shell, link: shell.received(link, m.Replicate([]), b""), [m.Replicate]),
        (lambda shell, link: shell.lost(link, "it closed", Ending.CLOSED), ["end of 0"]),
        (lambda shell, link: shell.tick(), ["tick"]),
    ],
    ids=["flush", "message", "end", "tick"],
)
def test_the_tiles_of_a_turn_reach_the_state_machine_together_and_before_what_follows(then, later):
    with mock.patch.object(process._StoreShell, "_is_idle", True):
        assert events_after_two_tiles(then) == [m.TileCopy, m.TileCopy, *later]


def test_an_error_over_one_tile_costs_its_link_and_no_other_tile():
    deliver = mock.Mock(side_effect=[ValueError("a bug"), None])
    assert events_after_two_tiles(lambda shell, link: shell.flush(), deliver) == ["end of 0"]
    assert [call.args[1].key.partition for call in deliver.call_args_list] == [0, 1]
