"""What the store's process does around its state machine."""

import asyncio
from unittest import mock

from tailrace.protocol.state_machine import SCHEDULER
from tailrace.protocol.wire import messages as m
from tailrace.worker import process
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
