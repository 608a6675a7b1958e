"""What one worker retains of its results, and how it answers readers."""

import gc
import pickle
import tracemalloc
from concurrent.futures import ProcessPoolExecutor
from types import SimpleNamespace

import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from tailrace.net import frames
from tailrace.protocol.control import memory
from tailrace.protocol.control.jobs import COORDINATOR, Steps
from tailrace.protocol.control.placement import Pipeline, Watermark
from tailrace.protocol.control.run_state import Cursor, RunState
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire.campaign_messages import Recorded
from tailrace.worker.results.readers import LARGE_ANSWERS, SLICE_BYTES
from tailrace.worker.results.store import STOPPED_SHARE, ResultStore
from tailrace.worker.storage.replicas import Item

NUMBER = pickle.dumps(np.float64(1))
MIB = 1 << 20


class Worker:
    """Stands for everything around a `ResultStore`. Every item is confirmed at once."""

    def __init__(self, pipelines, room_bytes, me=0, followed=()):
        self.me, self.epoch, self.ticks, self.sent, self.results = me, 1, 0, [], {}
        limit_bytes = memory.BASE_BYTES + int(room_bytes / memory.RESULT_SHARE)
        self.workers = [SimpleNamespace(memory_limit_bytes=limit_bytes)] * 2
        self.pipelines = {
            pipeline: Pipeline(pipeline, str(pipeline), Steps(), 0, coordinators=[0, 1])
            for pipeline in pipelines
        }
        self.analyses = dict.fromkeys(pipelines, SimpleNamespace(spec=SimpleNamespace(result_bytes=0)))
        self.run_state = RunState(
            cursors={pipeline: Cursor(0, Watermark()) for pipeline in pipelines}, complete=True
        )
        self.placement = SimpleNamespace(jobs=[], recorded_pipelines=lambda ended: self.priorities)
        self.epoch = 1
        self.committed, self.priorities = {}, dict.fromkeys(followed, 0)
        self.subject = ResultStore(self, self, self)
        self.subject.install(self)

    def get(self, key):
        return self.results.get(key)

    def is_replicated(self, key):
        return key in self.results

    def drop(self, key):
        del self.results[key]

    def add(self, copy, payload, **_):
        self.results[copy.key] = Item(copy, payload, shared=True)
        self.subject.added(self.results[copy.key])

    def send(self, link, message, payload):
        frames.head(message, len(payload))  # Raises if the message cannot be sent.
        self.sent.append((link, message, payload))

    def publish(self, pipeline, value, count=1, commit=True):
        first = self.run_state.cursors[pipeline].watermark.step
        for step in range(first, first + count):
            record = m.Record(step, Watermark(step + 1), "ok", "", step / 2)
            payload = frames.allocate(None, len(value))
            payload[:] = value
            self.add(m.ResultCopy(m.Key(m.Kind.RESULT, step, COORDINATOR, pipeline), record=record), payload)
            if commit:
                self.run_state.cursors[pipeline] = Cursor(0, record.watermark)
            self.subject.answer(True, False)

    def publish_until_held_up(self, pipeline, value):
        while not self.subject.awaits_recorder(self.pipelines[pipeline], 0, []):
            self.publish(pipeline, value)
        return self.run_state.cursors[pipeline].watermark.step

    def ask(self, pipeline, step, offset=0):
        self.subject.poll(1, m.Poll(pipeline, step, offset, wait=False))
        self.subject.answer(True, False)
        return self.sent.pop()[1:]

    def readable(self, pipeline):
        steps = []
        step = self.ask(pipeline, 0)[0].oldest
        while records := self.ask(pipeline, step)[0].records:
            steps += [record.start for record in records]
            step = records[-1].watermark.step
        return steps


def test_a_day_of_numbers_fits_in_a_thirtieth_of_the_room_of_a_2_gb_worker():
    worker = Worker([1], memory.divide(2 * 10**9).result_bytes // 30)
    worker.publish(1, NUMBER, 17_280)
    assert worker.readable(1) == list(range(17_280))
    assert len(worker.results) < 300


def test_results_stay_until_they_are_recorded_and_the_largest_wait_first():
    worker = Worker([1, 2, 3], 20 * MIB, followed=[1, 2])
    large = worker.publish_until_held_up(1, bytes(MIB))
    small = worker.publish_until_held_up(2, bytes(MIB // 64))
    worker.publish(3, bytes(MIB // 4), 100)
    assert 14 <= large < 18
    assert small > 100
    assert (worker.readable(1), worker.readable(2)) == (list(range(large)), list(range(small)))
    assert len(worker.readable(3)) > 4
    assert sum(len(item.payload) for item in worker.results.values()) <= 21 * MIB
    worker.subject.note_recorded(Recorded({1: (10, 0)}))
    assert worker.publish_until_held_up(1, bytes(MIB)) > large
    assert 0 < worker.readable(1)[0] <= 10


def test_a_result_that_is_larger_than_the_room_waits_only_for_the_one_before():
    worker = Worker([1, 2], MIB, followed=[1, 2])
    worker.publish(2, NUMBER)
    for step in range(1, 4):
        assert worker.publish_until_held_up(1, bytes(2 * MIB)) == step
        assert not worker.subject.awaits_recorder(worker.pipelines[2], 0, [])
        worker.subject.note_recorded(Recorded({1: (step, 0)}))


def test_a_lower_priority_that_waits_for_its_recorder_leaves_a_higher_one_its_room():
    worker = Worker([1, 2], 20 * MIB, followed=[1, 2])
    worker.priorities[2] = 5
    worker.subject.install(worker)
    assert worker.publish_until_held_up(1, bytes(MIB)) == worker.publish_until_held_up(2, bytes(MIB)) > 6


def test_coordinators_that_have_one_standby_share_its_room():
    worker = Worker([1, 2], 20 * MIB, followed=[1, 2])
    worker.pipelines[2] = Pipeline(2, "2", Steps(), 0, coordinators=[2, 1])
    worker.subject.install(worker)
    assert 6 < worker.publish_until_held_up(1, bytes(MIB)) < 10


def bytes_held_after_overfilling(value, room_bytes):
    worker = Worker([1], room_bytes)
    gc.collect()  # It empties Python's lists of free objects, which tracemalloc counts as in use.
    tracemalloc.start()
    worker.publish(1, value, 2 * room_bytes // len(value))
    gc.collect()
    return tracemalloc.get_traced_memory()[0]


def test_the_room_is_filled_and_counts_true_memory():
    """Each value gets a fresh process, since tracemalloc would also count the threads of earlier tests."""
    with ProcessPoolExecutor(1, max_tasks_per_child=1) as processes:
        for used_bytes in processes.map(bytes_held_after_overfilling, [NUMBER, bytes(10_000)], [MIB] * 2):
            assert 0.8 * MIB < used_bytes < 1.02 * MIB


def test_one_analysis_may_use_the_whole_room_and_gives_way_to_smaller_ones():
    worker = Worker([1, 2, 3], 10 * MIB)
    worker.publish(1, bytes(100_000), 100)
    assert worker.readable(1) == list(range(100))
    worker.publish(2, bytes(100_000), 40)
    assert (len(worker.readable(1)), len(worker.readable(2))) == (63, 40)
    assert worker.readable(1)[-1] == 99


def test_stopped_jobs_give_way_first_but_keep_enough_for_their_readers_to_finish():
    worker = Worker([1, 2], 10 * MIB)
    worker.publish(1, bytes(100_000), 40)
    del worker.analyses[1]
    worker.publish(2, bytes(100_000), 90)
    assert len(worker.readable(2)) == 90
    worker.publish(2, bytes(100_000), 90)
    assert len(worker.readable(1)) == int(STOPPED_SHARE * 10 * MIB / 101_300)


def test_results_larger_than_the_room_cost_the_other_analyses_nothing():
    worker = Worker([1, 2], MIB)
    worker.publish(1, NUMBER, 500)
    worker.publish(2, bytes(2 * MIB), 3)
    assert (worker.readable(1), worker.readable(2)) == (list(range(500)), [2])


def test_the_second_coordinator_shows_only_what_is_committed():
    worker = Worker([1], MIB, me=1)
    worker.publish(1, NUMBER, 3)
    worker.publish(1, NUMBER, 2, commit=False)
    assert worker.readable(1) == [0, 1, 2]


def test_many_readers_share_one_copy_of_a_large_value_and_a_small_answer_passes_them():
    worker = Worker([1, 2], 10 * MIB)
    worker.publish(1, bytes(3 * MIB))
    worker.publish(2, NUMBER)
    for link in range(1, 31):
        worker.subject.poll(link, m.Poll(1, 0))
    worker.subject.poll(31, m.Poll(2, 0))
    worker.subject.answer(True, False)
    *large, small = worker.sent
    assert small[0] == 31
    stored = next(iter(worker.results.values())).payload
    assert [(len(part), part.obj is stored.obj) for *_, part in large] == [
        (SLICE_BYTES, True)
    ] * LARGE_ANSWERS


def test_a_slow_reader_finishes_a_value_whose_record_is_dropped_meanwhile():
    worker, value = Worker([1], MIB), np.random.default_rng(0).bytes(2 * MIB)
    worker.publish(1, value)
    got = bytes(worker.ask(1, 0)[1])
    worker.publish(1, bytes(2 * MIB), 2)
    for _ in range(len(value) // SLICE_BYTES - 1):
        got += worker.ask(1, 0, len(got))[1]
    assert got == value
    assert worker.ask(1, 0)[0].oldest == 2


WIRE_INTEGERS = st.integers(-5, 310) | st.integers(-(2**63), 2**64 - 1)


@given(
    st.lists(st.tuples(st.integers(0, 4), WIRE_INTEGERS, WIRE_INTEGERS.map(abs)), max_size=20), st.booleans()
)
def test_any_poll_gets_an_answer(polls, is_second):
    worker = Worker([1, 2, 3], MIB, me=int(is_second))
    worker.publish(1, NUMBER, 300)
    worker.publish(2, bytes(MIB))
    del worker.run_state.cursors[3]
    for poll in polls:
        answer, payload = worker.ask(*poll)
        assert len(payload) <= min(sum(answer.sizes), SLICE_BYTES)
