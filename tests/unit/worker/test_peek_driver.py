"""A peek runs on a job's state only at steps where both lag to the same earlier steps."""

import pytest
from msgspec.structs import replace

from tailrace.protocol.control.jobs import JobSpec, Loan
from tailrace.protocol.control.placement import Watermark
from tailrace.protocol.control.run_state import Cursor, RunState, Schedule
from tailrace.protocol.state_machine import EXECUTOR, SCHEDULER
from tailrace.protocol.wire import documents, tasks
from tailrace.protocol.wire import messages as m
from tests.unit.machines import DrivenStore, job, job_document


def with_peek():
    store = DrivenStore(stateful=True, depth=1)
    peek = documents.unpack(job_document("job2", depth=1), JobSpec)
    peek = replace(peek, analyses=[replace(peek.analyses[0], loan=Loan(1, [0]))])
    store.hear(SCHEDULER, m.Fetched("2"), payload=documents.pack(peek))
    store.amend(*store.placement.jobs, job(2, depth=1, revision=2))
    return store


@pytest.mark.parametrize(
    ("jobs_steps", "peeks_steps", "starts"),
    [
        ([4, 5], [4, 5], True),
        ([2, 5], [2, 5], True),
        ([4, 5], [2, 5], False),
        ([5], [4, 5], True),
        ([5], [2, 5], False),
    ],
)
def test_a_peek_passes_over_a_step_if_it_has_missed_the_one_before(jobs_steps, peeks_steps, starts):
    store = with_peek()
    leased = sorted({*jobs_steps, *peeks_steps})
    cursors = {1: Cursor(0, Watermark(5), jobs_steps), 2: Cursor(0, Watermark(5), peeks_steps)}
    store.hear(SCHEDULER, RunState(Schedule(1, 1, 6, [], leased, leased=leased), 2, cursors))
    assert [message.step for message in store.take(EXECUTOR, tasks.Carry)] == [5] * (1 + starts)


def test_a_peek_never_starts_from_the_state_of_a_job_whose_steps_have_ended():
    store = with_peek()
    cursors = {1: replace(Cursor(0, Watermark(3), []), end=3), 2: Cursor(0, Watermark(5), [4, 5])}
    store.hear(SCHEDULER, RunState(Schedule(1, 1, 6, [], [4, 5], leased=[4, 5]), 2, cursors))
    assert not store.take(EXECUTOR, tasks.Carry)
