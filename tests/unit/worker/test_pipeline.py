"""One analysis in a store: what its task driver gives the executor, and what its coordinator publishes."""

import pytest

from tailrace.protocol.control.jobs import Timestamp
from tailrace.protocol.control.placement import Watermark
from tailrace.protocol.control.run_state import Skip
from tailrace.protocol.state.coverage import Coverage
from tailrace.protocol.state_machine import EXECUTOR, Ending
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire import tasks
from tailrace.protocol.wire.states import Listed
from tests.unit.machines import DrivenStore, job


def with_steps(*steps, **options):
    """A store whose executor has loaded, and has been given these steps."""
    store = DrivenStore(**options)
    store.hear(EXECUTOR, tasks.Loaded(1))
    store.follow(steps, reached=max(steps) + 1)
    for step in steps:
        store.put(step)
    return store


def succeed(store, step, epoch=1):
    store.hear(EXECUTOR, tasks.Outcome(epoch, step, "ok"), tasks.Finished(epoch, step), payload=b"value")


def crash(store, step, final=False):
    store.hear(EXECUTOR, m.Died(step, "was killed", final))
    store.lose(EXECUTOR, Ending.CLOSED)


def published(store):
    store.confirm()
    return store.records()


def test_a_lag_counts_the_admitted_steps_alone():
    store = with_steps(0, 2, 5, depth=2)
    assert store.fed(tasks.Begin) == [tasks.Begin(0, []), tasks.Begin(2, [0]), tasks.Begin(5, [2, 0])]
    store.follow([0, 2, 5], reached=6, watermark=Watermark(3))
    assert store.fed(tasks.Retain)[-1] == tasks.Retain(3, [2, 0])


def test_a_step_does_not_begin_while_an_earlier_one_is_on_offer():
    store = DrivenStore()
    store.follow([1], reached=2, offers=[0])
    assert store.fed(tasks.Begin) == []
    store.follow([0, 1], reached=2)
    assert [message.step for message in store.fed(tasks.Begin)] == [0, 1]


def test_no_more_steps_are_under_way_than_the_pipeline_has_room_for():
    store = with_steps(0, 1, 2, at_once=2)
    assert [message.step for message in store.fed(tasks.Begin)] == [0, 1]
    store.follow([1, 2], reached=3, watermark=Watermark(1))
    assert [message.step for message in store.fed(tasks.Begin)] == [2]


def test_a_new_executor_is_given_everything_again_and_a_second_crash_fails_the_step():
    store = with_steps(0)
    crash(store, 0)
    kinds = [type(message) for message in store.fed(tasks.Load | Timestamp | tasks.Arrived | tasks.Begin)]
    assert kinds == [tasks.Load, Timestamp, tasks.Arrived, tasks.Arrived, tasks.Begin]
    assert published(store) == []
    crash(store, 0)
    assert (published(store), store.fed(tasks.Begin)) == ([(0, 1, "failed")], [])


def watermark_after(times, depth):
    """Each step expires as soon as no lag needs it."""
    store, watermark = DrivenStore(depth=depth), Watermark()
    store.hear(EXECUTOR, tasks.Loaded(1))
    for step, time in enumerate(times):
        store.follow(range(max(0, step - depth), step + 1), reached=step + 1, watermark=watermark)
        store.hear("bulk0", m.TimestampCopy(m.Key(m.Kind.TIMESTAMP, step, 0), time=time))
        succeed(store, step)
        store.confirm()
        watermark = store.progress().pipelines.watermarks[1]
    return watermark


@pytest.mark.parametrize("renew", [lambda store, watermark: crash(store, 5), DrivenStore.next_epoch])
@pytest.mark.parametrize(
    ("times", "depth", "told"),
    [
        ([0, 1, 2, 3, 0], 1, {3: 3}),
        ([0, 1, 2, 0, 0], 1, {2: 2}),
        ([0, 1, 2, 0, 4], 2, {2: 2}),
        ([0, 1, 2, 0, 4], 1, {}),
    ],
)
def test_a_new_executor_is_told_the_time_before_a_stray_one(renew, times, depth, told):
    """Its worker has never seen the steps before the lease, as one that has just joined."""
    watermark, store = watermark_after(times, depth), DrivenStore(depth=depth)
    store.hear(EXECUTOR, tasks.Loaded(1))
    store.follow(range(5 - depth, 6), reached=6, watermark=watermark)
    store.fed(Timestamp)
    renew(store, watermark)
    assert {message.step: message.time for message in store.fed(Timestamp)} == told


def test_a_step_that_overran_its_deadline_gets_no_second_try():
    store = with_steps(0)
    store.machine.view.run_state.overdue[1] = 0  # The scheduler will not move the step elsewhere.
    crash(store, 0, final=True)
    assert published(store) == [(0, 1, "failed")]


def test_a_worker_that_cannot_load_the_program_says_so_and_fails_no_step():
    store = DrivenStore()
    store.follow([0], reached=1)
    store.put(0)
    store.hear(EXECUTOR, tasks.Loaded(1, "no module"))
    assert store.progress().pipelines.load_errors[1].endswith("cannot load it: no module")
    assert (published(store), store.progress().pipelines.loading) == ([], {1})


def test_a_result_is_shown_and_committed_only_once_the_second_coordinator_has_it():
    store = with_steps(0)
    succeed(store, 0)
    assert (store.records(), store.progress().pipelines.watermarks) == ([], {1: Watermark(0)})
    assert (published(store), store.progress().pipelines.watermarks) == ([(0, 1, "ok")], {1: Watermark(1)})


def test_results_are_published_in_order_and_the_first_outcome_counts():
    store = with_steps(0, 1)
    succeed(store, 1)
    store.hear(EXECUTOR, tasks.Outcome(1, 1, "failed", "too late"))
    assert published(store) == []
    succeed(store, 0)
    assert published(store) == [(0, 1, "ok"), (1, 2, "ok")]


def test_an_outcome_from_an_earlier_epoch_is_ignored():
    store = with_steps(0)
    store.next_epoch()
    succeed(store, 0, epoch=1)
    assert published(store) == []
    succeed(store, 0, epoch=2)
    assert published(store) == [(0, 1, "ok")]


def test_a_record_waits_until_two_workers_hold_the_state_and_the_next_step_starts_from_that():
    store = with_steps(0, 1, stateful=True)
    assert [message.step for message in store.fed(tasks.Carry)] == [0]
    store.hear(EXECUTOR, tasks.Carried(1, 0, [Listed(0)]), payload=b"state")
    succeed(store, 0)
    assert store.fed(tasks.Carry) == []
    assert [key.kind for key in store.confirm()] == [m.Kind.STATE]
    assert [message.step for message in store.fed(tasks.Carry)] == [1]
    assert (published(store), store.progress().pipelines.watermarks) == (
        [(0, 1, "ok")],
        {1: Watermark(1, state_version=0, coverage=Coverage().with_taken([0]))},
    )


def test_a_failed_step_leaves_the_state_as_it_was():
    store = with_steps(0, stateful=True)
    store.hear(EXECUTOR, tasks.Carried(1, 0, [Listed(0)]), tasks.Outcome(1, 0, "failed", "raised"))
    assert (published(store), store.progress().pipelines.watermarks) == (
        [(0, 1, "failed")],
        {1: Watermark(1, state_version=None)},
    )


def test_skipped_steps_share_a_record_for_each_reason():
    store = DrivenStore()
    store.follow([5], reached=6, skips=[Skip(0, 3, "overload"), Skip(3, 5, "recovery")])
    assert published(store) == [(0, 3, "skipped"), (3, 5, "skipped")]


@pytest.mark.parametrize("complete", [False, True])
def test_a_dead_ranks_missing_piece_is_lost_only_once_every_copy_is_in_its_place(complete):
    store = DrivenStore()
    store.hear("b", m.ItemCopy(m.Key(m.Kind.DEATH, 0, 1)))
    store.follow([0], reached=1, complete=complete)
    store.tick(TIMEOUTS.beat)
    assert published(store) == [(0, 1, "lost")] * complete


def test_a_living_ranks_missing_piece_is_waited_for():
    store = DrivenStore()
    store.silent = {"rank1", "bulk1"}
    store.follow([0], reached=1, complete=True)
    store.tick(TIMEOUTS.abandon)
    assert published(store) == []


def test_a_cancelled_pipeline_has_stopped_once_all_that_it_wrote_is_committed():
    store = with_steps(0, 1)
    succeed(store, 0)
    store.amend(job(1, state="cancelling", revision=2))
    assert store.progress().pipelines.stopped == set()
    assert published(store) == [(0, 1, "ok")]
    assert (store.progress().pipelines.stopped, store.progress().pipelines.watermarks) == (
        {1},
        {1: Watermark(1)},
    )


def test_a_hang_is_timed_across_the_executors_that_its_deadline_kills():
    store = DrivenStore()
    driver = store.machine.pipelines.drivers[1]
    for step in range(3):
        driver.died(m.Died(step, "overran its deadline of 5 s", True))
        store.machine.ticks += 50
    assert driver.overrunning_s == pytest.approx(10)
