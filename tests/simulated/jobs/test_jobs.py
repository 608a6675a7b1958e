"""Jobs that share a cluster: priorities, suspension, planned changes, and workers that cannot run one."""

import random
from itertools import pairwise
from unittest import mock

import numpy as np
import pytest

from tailrace.graph import compile_job, source
from tailrace.protocol.arrays.assembly import assemble
from tailrace.protocol.control.jobs import JobSpec
from tailrace.protocol.state.legs import NO_LEG
from tailrace.protocol.state_machine import TICK_S
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import documents, tasks
from tailrace.protocol.wire import messages as m
from tailrace.scheduler.flow.skips import SUSPENDED
from tests.checker.judge import USED
from tests.simulated import users
from tests.simulated.scenario import Cluster
from tests.simulated.story import SIZE, Story
from tests.simulated.users import Simulation
from tests.simulated.world import Executor, World

STUCK_S = TIMEOUTS.stuck * TICK_S


def statuses(reader, since=0):
    return {got.status for got in reader.reading.results if got.step >= since}


def used(reader, since=0):
    return [got.step for got in reader.reading.results if got.status in USED and got.step >= since]


def sums_are_right(reader):
    total = 0
    for got in reader.reading.results:
        total += users.total(SIZE, got.step) * (got.status == "ok")
        if got.status == "ok" and got.value != total:
            return False
    return True


@pytest.mark.parametrize("trouble", ["hangs", "is slow"])
def test_a_lower_job_never_costs_a_higher_one_a_step(trouble):
    story = Story(workers=3)
    if trouble == "hangs":
        story.world.hung.add(200)
    else:
        story.world.pipeline_task_s[200], story.world.charged_once = 0.5, {200}
    lower = story.submit(200, "total", priority=-1)
    story.world.run(40)
    story.world.hung.clear()
    story.world.run(30)
    assert statuses(story.reader) == {"ok"}
    assert statuses(lower) == {"ok", "skipped"}
    assert {got.reason for got in lower.reading.results} == {
        "",
        "overload: analysis 'total' of job '200' is behind",
    }
    assert sums_are_right(lower)
    assert story.finish() == []


def test_jobs_of_one_priority_share_their_verdicts():
    story = Story(workers=3)
    story.world.pipeline_task_s[200] = 0.5
    slow = story.submit(200, "total")
    story.world.run(60)
    story.world.run(60, lambda: "skipped" in statuses(slow) and slow.reading.results[-1].status == "ok")
    (first, *_, last), fast = used(slow), used(story.reader)
    assert "skipped" in statuses(slow)
    assert used(slow) == [step for step in fast if first <= step <= last]


def test_a_hung_analysis_is_suspended_only_once_others_would_skip_and_keeps_its_accepted_steps():
    story = Story(workers=3)
    world, simulation = story.world, story.simulation
    world.hung.add(200)
    hung = story.submit(200, "total")
    assert world.run(STUCK_S + 30, lambda: story.cursors[200].suspended)
    kept, since = story.cursors[200].leased, simulation.position + 2
    world.run(30)
    assert statuses(story.reader, since) == {"ok"}
    assert story.cursors[200].leased == kept
    world.kill(story.primary(1))
    world.run(5)
    world.hung.clear()
    world.run(30)
    assert used(hung)[: len(kept)] == kept
    assert SUSPENDED in {got.reason for got in hung.reading.results}
    assert used(hung)[-1] > simulation.position - 5
    assert sums_are_right(hung)


def test_an_analysis_that_hangs_alone_is_not_suspended():
    story = Story()
    story.world.hung.add(100)
    assert not story.world.run(3 * STUCK_S, lambda: story.cursors[100].suspended)


def test_a_hung_analysis_delays_neither_close_nor_the_next_run():
    story = Story()
    story.world.hung.add(200)
    story.submit(200, "total")
    story.world.run(STUCK_S + 15)
    story.simulation.last_step = story.simulation.position + 1
    assert story.world.run(3, lambda: all(story.simulation.closed))
    assert [closed.undelivered for closed in story.simulation.closed] == [[]] * SIZE
    following = Simulation(story.world, SIZE, 0.2, name="next")
    assert story.world.run(3, lambda: all(node.machine.session for node in following.nodes))


def test_jobs_that_come_and_go_void_no_work():
    story, receive, loads = Story(workers=3), Executor.receive, []
    epochs = story.scheduler.epochs

    def count_loads(executor, link, message, payload):
        receive(executor, link, message, payload)
        loads.extend([executor.pipeline] * isinstance(message, tasks.Load))

    with mock.patch.object(Executor, "receive", count_loads):
        for job in range(200, 260, 10):
            story.submit(job, "chunked")
            story.world.run(0.5)
            story.cancel(job)
    assert (story.scheduler.epochs, 100 in loads, statuses(story.reader)) == (epochs, False, {"ok"})
    assert story.finish() == []


def test_no_tile_of_a_cancelled_job_is_sent_after_the_step_that_cancel_names():
    story, sent = Story(analysis="corner"), []
    story.submit(200, "total")
    story.world.trace = lambda now, end, item: sent.append(item[0] if isinstance(item, tuple) else None)
    story.world.run(1)
    last_step = story.cancel(200).last_step
    assert last_step < story.simulation.position
    story.world.run(3)
    assert max(c.key.step for c in sent if isinstance(c, m.ItemCopy) and 200 in c.key.readers) <= last_step


def test_a_replacement_starts_at_the_step_where_the_old_job_ends():
    story = Story()
    story.world.pipeline_task_s[100] = 0.1
    new = story.submit(200, "corner", replaces=100)
    assert story.world.run(30, lambda: story.reader.done and used(new))
    assert all(later == earlier + 1 for earlier, later in pairwise(used(story.reader) + used(new)))


def test_ten_jobs_on_three_levels_cost_the_scheduler_16_messages_a_step_at_most():
    size, world = 64, World(random.Random(0), delay_s=0.0005, task_s=0.01)
    cluster, simulation = Cluster(world, 20), Simulation(world, size, period_s=1.0, spread=0.05)
    submitters = [cluster.submit(100 + 10 * n, size, ("total",), priority=n % 3) for n in range(10)]
    assert world.run(20, lambda: all(submitter.done for submitter in submitters))
    simulation.start()
    world.run(5)
    cluster.scheduler.messages = 0
    world.run(10)
    assert cluster.scheduler.messages <= 16 * 10
    assert all(node.machine.outbox.totals["skipped"] == 0 for node in simulation.nodes)


def test_no_process_keeps_the_programs_of_a_job_that_is_over():
    def most_bytes():
        held = [node.machine._documents for node in story.cluster.workers]
        held.append(story.cluster.scheduler.machine.registry.documents)
        return max(sum(map(len, holding.values())) for holding in held)

    story, table = Story(), np.random.default_rng(0).random(100_000)
    x = source(NO_LEG, assemble(users.declarations(SIZE))["x"])
    looked_up = x.sum(axis=1).apply(lambda total: table[total % len(table)], shape=(), dtype=float)
    submitter = users.Submitter(story.world, 200, compile_job("", {"entry": looked_up}, None))
    story.world.start("submitter200", submitter)
    assert story.world.run(20, lambda: submitter.done)
    assert most_bytes() > table.nbytes / 2
    story.cancel(200)
    assert most_bytes() < table.nbytes / 10
    story.world.kill(story.cluster.scheduler)
    story.cluster.restart_scheduler()
    assert story.finish() == []
    outline = story.cluster.scheduler.machine.registry.documents["200"]
    assert [analysis.name for analysis in documents.unpack(outline, JobSpec).analyses] == ["entry"]
