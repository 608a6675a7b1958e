"""What the store's process does around its state machine."""

import asyncio
from unittest import mock

import uvloop

from tailrace.protocol.state_machine import SCHEDULER
from tailrace.protocol.wire import messages as m
from tailrace.worker import process
from tailrace.worker.ingest.turns import TURN_BYTES, Turns
from tests.unit.machines import DrivenStore, job, job_document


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


def test_pieces_that_come_together_are_read_a_few_in_each_turn_and_summaries_never_wait():
    links = [mock.Mock() for _ in range(11)]

    def held():
        return [number for number, link in enumerate(links) if link.hold.call_args == mock.call(True)]

    async def read_two_steps():
        turns = Turns()
        for _ in range(2):
            for link in links[:10]:
                turns.begin(link, TURN_BYTES // 4)
            turns.begin(links[10], 100)
            for expected in ([4, 5, 6, 7, 8, 9], [8, 9], [], []):
                assert held() == expected
                await asyncio.sleep(0)

    uvloop.run(read_two_steps())


def test_a_store_that_is_behind_reads_one_piece_from_every_link_in_a_turn():
    ahead, *others = (mock.Mock() for _ in range(10))

    async def read_a_backlog():
        turns = Turns()
        for link in (ahead, ahead, *others):
            turns.begin(link, TURN_BYTES, is_behind=True)
        assert ahead.hold.call_args_list == [mock.call(True)]
        assert not any(link.hold.called for link in others)
        await asyncio.sleep(0)
        assert ahead.hold.call_args_list == [mock.call(True), mock.call(False)]

    uvloop.run(read_a_backlog())
