"""A client submits again when the scheduler has dropped a job through no fault of the analyst's."""

from concurrent.futures import ThreadPoolExecutor

from tailrace.client import peeks, submission
from tailrace.protocol.wire import messages as m
from tests.cluster.commands import one_rank
from tests.system import eventually


def test_a_job_that_only_a_replaced_scheduler_took_is_submitted_again(cluster, client, monkeypatch):
    async def taken_and_lost(*_):
        monkeypatch.undo()
        return m.Answer()

    with one_rank(cluster.address) as put:
        monkeypatch.setattr(submission, "submit", taken_and_lost)
        job = client.submit({"top": client.array("phi").max(axis=(1, 2))})
        put(7)
        assert next(job.results("top", timeout=30)).value == 7


def test_a_peek_outlasts_a_cut_between_its_client_and_the_scheduler(cluster, client, monkeypatch):
    seen = set()

    def peeks_so_far():
        seen.update(job.id for job in client._placement().running())
        return len(seen)

    monkeypatch.setattr(peeks, "RENEW_S", 600)  # No renewal reaches the scheduler.
    with one_rank(cluster.address) as put, ThreadPoolExecutor(1) as thread:
        peek = thread.submit(client.peek, client.array("phi").max(axis=(1, 2)), 60)
        eventually(peeks_so_far)
        monkeypatch.undo()
        eventually(lambda: peeks_so_far() == 2 or peek.done())
        assert not peek.done()
        eventually(lambda: put(7) and peek.done())  # The first steps may come before the new job starts.
        assert peek.result() == 7
