"""What the seeds never draw: ranks that pause, lag, vanish or are cut off, and jobs that outlive many."""

import random
from itertools import product
from statistics import mode
from unittest import mock

import pytest
from msgspec.structs import replace

from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.state_machine import TICK_S
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import tasks
from tailrace.protocol.wire.messages import Died, Got, Hello, Key, Kind
from tailrace.scheduler.flow.rate import AHEAD_S, Pace
from tailrace.scheduler.flow.skips import RECOVERY, TAKEOVER
from tailrace.scheduler.jobs.registry import RETAINED_JOBS
from tailrace.scheduler.placement import assignment
from tailrace.worker.results.coordinator import Coordinator
from tailrace.worker.storage import fencing
from tests.checker.judge import judge
from tests.checker.records import Record
from tests.simulated import users
from tests.simulated.scenario import Cluster
from tests.simulated.story import RANK_TIMEOUT_S, SIZE, Haltable, Story
from tests.simulated.users import Canceller, Simulation
from tests.simulated.world import CLOSE, Executor, World, both_ways


@pytest.mark.parametrize("change", ["job", "worker"])
def test_a_paused_simulation_keeps_its_run_though_its_ranks_are_moved(change):
    story = Story(analysis="corner")
    story.simulation.pause()
    before = story.scheduler.placement.primaries
    with mock.patch.multiple("tailrace.scheduler.jobs.registry", WORTHWHILE_BYTES=0, WORTHWHILE_SHARE=0):
        story.submit(200, "total") if change == "job" else story.cluster.add_worker()
    story.world.run(12 * RANK_TIMEOUT_S)
    assert story.scheduler.placement.primaries != before
    assert not story.aborted
    story.simulation.go_on()
    assert story.finish() == []
    assert story.results[-1].status == "ok"


@pytest.mark.parametrize("late_s", [-0.3, -0.2, -0.1, 0, 0.1, 0.2, 0.3, 5])
def test_ranks_that_wake_as_their_run_ends_get_no_step_accepted_that_has_no_result(late_s):
    story = Story()
    simulation = story.simulation
    simulation.pause()
    story.world.run(1)
    story.world.kill(simulation.nodes[-1])
    story.world.run(RANK_TIMEOUT_S + 0.2 + late_s)
    simulation.go_on()
    story.world.run(10)
    assert story.aborted
    assert story.reader.done
    accepted = {put.step for log in simulation.logs() for put in log.puts if put.final == "accepted"}
    assert accepted <= {got.step for got in story.results if got.status != "skipped"}


def test_a_rank_that_reaches_no_worker_ends_its_run_and_the_workers_are_left_in_peace():
    story = Story(workers=4)
    story.cut_off(rank := story.simulation.nodes[3])
    for end in list(rank.ends.values()):
        story.sever(end.other)
    story.world.run(20 * RANK_TIMEOUT_S)
    assert story.aborted == "rank 3 vanished"
    assert story.reader.done
    assert story.scheduler.membership.evictions <= 2
    assert len(story.scheduler.placement.members) == 4


def test_a_rank_whose_links_only_stall_counts_as_paused():
    story = Story(workers=4)
    story.cut_off(story.simulation.nodes[3])
    story.world.run(12 * RANK_TIMEOUT_S)
    assert story.scheduler.membership.evictions <= 2
    story.world.heal(set(story.world.cuts))
    story.world.run(10)
    assert story.finish() == []
    assert story.results[-1].status == "ok"


def test_a_restarted_simulation_replaces_one_whose_machines_lost_power():
    story = Story()
    for node in story.simulation.nodes:
        story.world.kill(node, silently=True)
    restarted = Simulation(story.world, SIZE, 0.2)
    for node in restarted.nodes:
        node.machine.join = replace(node.machine.join, instance=f"{node.name} again")
    restarted.start()
    assert story.world.run(2 * RANK_TIMEOUT_S, lambda: all(node.machine.session for node in restarted.nodes))
    assert story.reader.done
    reader = story.submit(200, "corner")
    assert story.world.run(5, lambda: any(got.status == "ok" for got in reader.reading.results))


def test_close_returns_promptly_when_the_run_ends_before_the_ranks_have_heard():
    story = Story()
    world, before = story.world, story.scheduler.placement.primaries

    def stall(cuts):
        world.cuts |= cuts
        world.after(0.5, world.heal, cuts)

    def move_ranks_faster_than_their_end_markers(now, end, item):
        match item:
            case (Got(keys=[Key(kind=Kind.END_MARKER)]), _) if end.node in story.simulation.nodes:
                stall({(end.node, end.other.node)})
                if story.scheduler.placement.primaries == before:
                    story.scheduler.membership.detours.add(
                        story.scheduler.placement, "sim0", 0, None, story.scheduler.ticks
                    )
                    story.scheduler.seal()
            case (Hello(), _):
                stall({(end.other.node, end.node)})

    world.trace = move_ranks_faster_than_their_end_markers
    assert story.finish() == []
    assert story.scheduler.placement.primaries != before
    assert max(closed.took_s for closed in story.simulation.closed) < 2


def test_steps_skipped_for_a_lagging_rank_blame_no_analysis():
    story = Story()
    story.simulation.halted = {2}
    story.world.run(30)
    story.simulation.go_on()
    assert story.finish() == []
    reasons = {got.reason for got in story.results if got.status == "skipped"}
    assert any("slowest rank" in reason for reason in reasons)
    assert not any("analysis" in reason for reason in reasons)


@pytest.mark.parametrize(
    ("paused", "cause"), [("workers", "waiting for an answer from any worker"), ("scheduler", TAKEOVER)]
)
def test_the_steps_that_an_outage_costs_name_it(paused, cause):
    story = Story()
    nodes = story.cluster.workers if paused == "workers" else [story.cluster.scheduler]
    for node in nodes:
        node.paused = True
    story.world.run(20)
    if paused == "workers":
        for node in nodes:
            story.world.resume(node)
    else:
        story.world.kill(story.cluster.scheduler)
        story.cluster.restart_scheduler()
    story.world.run(5)
    assert story.finish() == []
    assert cause in mode(got.reason for got in story.results if got.status == "skipped")


def test_a_rank_that_has_yet_to_move_is_not_said_to_be_at_step_0():
    story = Story()
    story.simulation.halted = {2}
    story.world.run(30)
    story.simulation.nodes[2].paused = True
    story.cluster.add_worker()
    story.world.run(5)
    story.simulation.go_on()
    assert story.finish() == []
    reasons = {got.reason for got in story.results if got.status == "skipped"}
    assert RECOVERY in reasons
    assert not any("step 0" in reason for reason in reasons)


def test_a_long_job_is_readable_after_many_short_ones():
    story = Story(workers=1)
    for job in range(200, 201 + RETAINED_JOBS):
        story.submit(job, "corner")
        canceller = story.world.start(f"canceller{job}", Canceller(story.world, job, None)).machine
        assert story.world.run(5, lambda canceller=canceller: canceller.done)
    assert story.finish() == []
    (late,) = story.cluster.read(100, ("total",), "late")
    assert story.world.run(5, lambda: late.done)
    assert [got.value for got in late.reading.results] == [got.value for got in story.results]


def test_a_step_whose_values_kill_the_executor_fails_and_later_steps_flow():
    story, receive = Story(), Executor.receive
    fatal = story.simulation.position + 2

    def choke(executor, link, message, payload):
        if isinstance(message, tasks.Value) and message.step == fatal:
            executor.node.alive = False
            for item in ((Died(None, "ran out of memory", False), b""), CLOSE):
                story.world._post(executor.node.ends[link].other, item)
        else:
            receive(executor, link, message, payload)

    with mock.patch.object(Executor, "receive", choke):
        story.world.run(5)
    failed = {got.step: got.reason for got in story.results if got.status != "ok"}
    assert failed == {fatal: "the analysis ran out of memory"}
    assert story.results[-1].step > fatal + 10


def test_results_go_on_while_a_machine_with_two_workers_stays_cut_off_from_the_ranks():
    story = Story(workers=4, machines=2)
    world, results = story.world, story.reader.reading.results
    cut_off = [node for node in story.cluster.workers if node.machine.member.machine == "machine0"]
    world.cuts |= {pair[::way] for pair in product(cut_off, story.simulation.nodes) for way in (1, -1)}
    before = story.simulation.position
    world.run(40)
    used = [got for got in results if got.status == "ok" and got.step >= before]
    assert len(used) > 0.7 * (story.simulation.position - before)


def test_news_that_comes_in_a_burst_after_a_stall_does_not_send_offers_far_ahead():
    pace = Pace()
    for step in range(50):
        pace.passed(step, now=step / 10)
    for step in range(50, 90):  # Four seconds' steps, heard of at once, and each offer late.
        pace.passed(step, now=9 + step / 1e4)
        pace.voted(0, agreed=0, is_late=True)
    assert pace.lead(0, now=9.01) <= 20


def unpublished_result_returns():
    """A coordinator is cut off with a result that nobody saw, returns, and is then the only worker left."""
    story = Story(analysis="salted")
    world, cluster, placement = story.world, story.cluster, story.scheduler.placement
    coordinator, second = (
        world.nodes[placement.members[k].address] for k in placement.pipelines()[100].coordinators
    )
    cuts = {
        (coordinator, other)[::way]
        for other in world.nodes.values()
        if other is not coordinator
        for way in (1, -1)
    }
    write = Coordinator._write

    def write_unheard(self, *record):
        world.cuts |= cuts
        write(self, *record)

    with mock.patch.object(Coordinator, "_write", write_unheard):
        assert world.run(10, lambda: world.cuts)
    seen = len(story.results)
    assert world.run(30, lambda: len(story.results) > seen + 3)
    world.run(TIMEOUTS.failover * TICK_S)  # From the bench it would hand everything over, and forget it.
    world.heal(cuts)
    assert world.run(60, cluster.is_repaired)
    world.kill(second)
    assert story.finish() == []
    (late,) = cluster.read(100, ("salted",), "late")
    assert world.run(60, lambda: late.done)
    return judge(Record(story.simulation.logs(), [story.reader.reading, late.reading]), {})


def test_work_that_a_later_epoch_did_again_is_never_published():
    assert unpublished_result_returns() == []


def test_the_checker_sees_such_work_if_it_is_not_voided():
    """Only about 1 seed in 250 shows this planted bug."""
    with mock.patch.object(fencing, "rule", lambda *_: lambda _: False):
        assert any("changed to" in violation.what for violation in unpublished_result_returns())


def test_a_rank_that_is_behind_keeps_to_its_budget_when_a_larger_job_comes():
    world, budget_bytes = World(random.Random(0)), 32_000
    cluster = Cluster(world, 2)
    with users.rows_by_rank(1000):
        simulation = Haltable(world, 5, 0.02, budget_bytes)
        submitter = cluster.submit(100, 5, ("corner",))
        assert world.run(10, lambda: submitter.done)
        simulation.start()
        world.run(5)
        simulation.halted = {2}
        world.run(5)
        submitter = cluster.submit(200, 5, ("total",))
        world.run(12)
    assert (submitter.done, submitter.refusal) == (True, "")
    pool = simulation.nodes[2].machine.session.buffers.pool
    assert len(pool) * pool.size_bytes <= budget_bytes


def test_steps_accepted_everywhere_are_published_though_the_simulation_dies_between_two_schedulers():
    story = Story(workers=3)
    world, simulation = story.world, story.simulation
    world.task_s = 1.0  # The analysis falls further behind than the ranks' timeout.
    world.kill(story.cluster.scheduler)
    world.run(1)
    accepted = [
        {receipt.step for receipt, _ in own if receipt.status == "accepted"} for own in simulation.receipts
    ]
    for node in simulation.nodes:
        world.kill(node)
    story.cluster.restart_scheduler()
    assert world.run(900, lambda: story.reader.done)
    assert set.intersection(*accepted) <= {got.step for got in story.results if got.status == "ok"}


def test_steps_admitted_behind_the_backs_of_workers_without_ranks_are_not_called_skipped():
    def on_the_last_workers(before, running, placement, usual=assignment.coordinators):
        """The story needs both jobs' coordinators on the two workers without ranks."""
        return usual(before, [False] * len(running), placement)

    with mock.patch.object(assignment, "coordinators", on_the_last_workers):
        story = Story(workers=SIZE + 2)
        world, cluster, reader = story.world, story.cluster, story.submit(200, "corner")
    world.run(1)
    primaries = [story.primary(rank) for rank in range(SIZE)]
    placement = story.scheduler.placement
    assert set(placement.pipelines()[200].coordinators).isdisjoint(placement.primaries)
    world.cuts |= set(product(primaries, set(cluster.workers) - set(primaries)))
    world.run(1)
    world.kill(cluster.scheduler)
    world.run(3)
    for node in primaries:
        world.kill(node)
    cluster.restart_scheduler()
    world.run(30)
    accepted = {receipt.step for receipt, _ in story.simulation.receipts[0] if receipt.status == "accepted"}
    assert accepted.isdisjoint(got.step for got in reader.reading.results if got.status == "skipped")
    assert reader.reading.results[-1].status == "ok"


def test_a_verdict_that_only_the_root_passed_on_is_not_turned_into_a_skip():
    story = Story(workers=4)
    world, cluster, simulation = story.world, story.cluster, story.simulation
    readers = [story.submit(job, "total") for job in (200, 300)]  # One has both coordinators off the root.
    world.run(1)
    placement = story.scheduler.placement
    root = world.nodes[placement.members[placement.root].address]
    heard = []

    def cut_as_a_verdict_reaches_the_root(now, end, item):
        if heard or end.node is not root or not isinstance(item, tuple) or not isinstance(item[0], RunState):
            return
        if new := set(item[0].schedule.admitted) - set(root.machine.view.run_state.schedule.admitted):
            heard.append(max(new))
            world.cuts |= both_ways([root], cluster.workers)
            world.kill(cluster.scheduler)

    world.trace = cut_as_a_verdict_reaches_the_root
    assert world.run(5, lambda: heard)
    (step,) = heard
    assert world.run(
        AHEAD_S + 1, lambda: getattr(simulation.nodes[0].machine.outbox.entries.get(step), "sent", False)
    )
    world.kill(root)
    world.kill(simulation.nodes[3])
    cluster.restart_scheduler()
    world.run(60)
    got = [(g.step, g.status, g.reason) for g in readers[0].reading.results if g.step == step]
    assert step in readers[0].reading.missed or (got and got[0][1] != "skipped")


def test_results_published_without_a_scheduler_outlive_it_and_one_coordinator():
    story = Story(analysis="salted")
    world, cluster = story.world, story.cluster
    world.run(1)
    world.kill(cluster.scheduler)
    seen = len(story.results)
    world.run(3)
    published = {got.step: got.value for got in story.results}
    assert len(published) > seen
    world.kill(cluster.workers[0])
    cluster.restart_scheduler()
    assert world.run(60, lambda: story.results[-1].status == "ok" and story.results[-1].step > len(published))
    (late,) = cluster.read(100, ("salted",), "late")
    world.run(2)
    assert {got.step: got.value for got in late.reading.results if got.step in published} == published


def test_close_does_not_wait_for_the_votes_of_a_paused_rank():
    story = Story()
    world, simulation, paused = story.world, story.simulation, story.simulation.nodes[2]
    simulation.halted, paused.paused = {2}, True
    assert world.run(
        10,
        lambda: (
            simulation.receipts[0][-1][0].step
            in [offer.step for offer in simulation.nodes[0].machine.session.schedule.offers]
        ),
    )
    simulation.last_step = simulation.position + 1
    assert world.run(5, lambda: sum(map(bool, simulation.closed)) == SIZE - 1)
    simulation.go_on()
    assert world.run(30, lambda: story.reader.done and all(simulation.closed))
    assert not story.aborted
    used = [got.step for got in story.results if got.status == "ok"]
    assert judge(Record(simulation.logs(), [story.reader.reading]), users.models(SIZE, used)) == []


@pytest.mark.parametrize(
    ("is_replaced", "lost_worker", "paused"),
    [
        (False, None, 2),
        (True, None, 2),
        (True, 1, 2),
        (True, 1, 1),
        (True, 0, 1),
        pytest.param(
            True, 0, 0, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 3522")
        ),
    ],
)
def test_close_does_not_wait_for_a_paused_rank_under_a_new_scheduler_either(is_replaced, lost_worker, paused):
    story = Story()
    world, simulation = story.world, story.simulation
    simulation.halted, simulation.nodes[paused].paused = {paused}, True
    world.run(10)
    if lost_worker is not None:
        world.kill(story.cluster.workers[lost_worker])
    if is_replaced:
        world.kill(story.cluster.scheduler)
        story.cluster.restart_scheduler()
    world.run(3)
    simulation.last_step = simulation.position + 1
    assert world.run(15, lambda: sum(map(bool, simulation.closed)) == SIZE - 1)
    assert not any(closed.undelivered for closed in simulation.closed if closed)


def test_no_closing_rank_skips_a_step_whose_admission_only_a_paused_rank_has_heard():
    story = Story(period_s=1.0)
    world, simulation, admission = story.world, story.simulation, story.scheduler.registry.admission
    root, other = story.primary(0), story.primary(1)
    step = max(admission.run_state.schedule.admitted) + 1

    def hide_the_verdict(node):
        if step in admission.run_state.schedule.admitted:
            world.cuts.add((root, other))
        if step in root.machine.view.run_state.schedule.admitted and story.cluster.scheduler.alive:
            world.kill(story.cluster.scheduler)

    with mock.patch.object(world, "check", hide_the_verdict):
        assert world.run(60, lambda: step in simulation.nodes[0].machine.session.schedule.admitted)
    for rank in 0, 2, 3:
        assert story.primary(rank) is root
        simulation.halted.add(rank)
        simulation.nodes[rank].paused = True
    assert step not in other.machine.view.run_state.schedule.admitted
    world.kill(root)
    story.cluster.restart_scheduler()
    simulation.last_step = step + 1
    assert world.run(60, lambda: simulation.closed[1])
    assert step in simulation.closed[1].undelivered


@pytest.mark.parametrize(
    "is_replaced",
    [
        True,
        pytest.param(False, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 4528")),
    ],
)
def test_close_leaves_no_step_undelivered_though_the_scheduler_died_during_a_vote(is_replaced):
    story = Story(period_s=1.0)
    world, simulation, scheduler = story.world, story.simulation, story.cluster.scheduler

    def kill_once_an_offer_is_out(node):
        if (
            scheduler.alive
            and node is simulation.nodes[0]
            and {*node.machine.session.schedule.offers} - known
        ):
            world.kill(scheduler)

    known = {*simulation.nodes[0].machine.session.schedule.offers}
    world.check = kill_once_an_offer_is_out
    assert world.run(20, lambda: not scheduler.alive)
    if is_replaced:
        story.cluster.restart_scheduler()
    world.run(15)
    simulation.last_step = simulation.position + 1
    assert world.run(60, lambda: all(simulation.closed))
    assert [closed.undelivered for closed in simulation.closed] == [[]] * SIZE
