"""The scheduler's phases, and its answers to analysts: events in and actions out."""

import pytest

from tailrace.protocol.control.placement import Ended, Placement, Watermark
from tailrace.protocol.control.progress_report import PipelineSummary, ProgressReport
from tailrace.protocol.control.run_state import Cursor, RunState
from tailrace.protocol.control.steering import Setting, encode
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state_machine import DeferredTask, Ending
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import differences
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire.campaign_messages import Compiled, Propose
from tailrace.scheduler.flow.steering import take_settings
from tailrace.scheduler.leadership.entries import Roster
from tailrace.scheduler.state_machine import Running, Sealing
from tests.unit.machines import (
    DrivenScheduler,
    Driver,
    altered,
    job_document,
    member,
    new_scheduler,
)


@pytest.fixture
def cluster():
    """Three workers, a run, and job 1."""
    cluster = DrivenScheduler()
    cluster.start_run()
    cluster.start_job(1)
    cluster.actions.clear()
    return cluster


def phase(driver):
    return type(driver.machine.phase)


def test_workers_that_start_together_get_one_epoch_and_a_whole_simulation_the_next():
    cluster = DrivenScheduler()
    assert (phase(cluster), cluster.serving, cluster.machine.epochs) == (Running, "abc", 1)
    assert cluster.machine.waiting_for == "a simulation"
    cluster.start_run()
    answers = cluster.take("worker a", m.LobbyAnswers)[-1].answers
    (directions,) = [answer for answer, ranks in answers if 1 in ranks]
    assert directions.holders == [cluster.placement.members[w].address for w in cluster.placement.holders(1)]
    assert cluster.machine.waiting_for == "a job"


def compile_three_recipes(cluster):
    scheduler, numbers = cluster.machine, [100, 200, 300]
    for number in numbers:
        cluster.hear(f"analyst{number}", Propose(number, f"recipe{number}"), payload=b"a recipe")
    for number in numbers:
        compiled, run = Compiled(number, cluster.placement.run), cluster.placement.run
        scheduler.deliver(cluster.links["worker a"], compiled, job_document(f"recipe{number}", run=run))


def test_a_running_job_gets_its_offers_while_recipes_are_still_being_taken_on(cluster):
    compile_three_recipes(cluster)
    cluster.machine.deliver(
        cluster.links[cluster.root], altered(cluster.machine.registry.admission.progress, reached=7), b""
    )
    actions = cluster.machine.flush(100.0)
    sent = [action.message for action in actions if type(getattr(action, "message", None)) is RunState]
    assert [run_state.schedule.reached for run_state in sent] == [7]


def test_recipes_that_are_compiled_together_take_a_turn_each_and_share_one_amendment(cluster):
    compile_three_recipes(cluster)
    scheduler, taken_on_and_announced = cluster.machine, []
    for _ in range(4):
        scheduler.flush(scheduler.ticks / 10)
        taken_on_and_announced.append((len(scheduler.registry.jobs), len(cluster.placement.jobs)))
    assert taken_on_and_announced == [(2, 1), (3, 1), (4, 1), (4, 4)]


def test_a_new_scheduler_does_not_deny_a_document_before_the_workers_have_come_back():
    fresh = Driver(new_scheduler(1))
    fresh.hear("analyst", m.Fetch("1"))
    assert (fresh.take("analyst", m.Fetched), fresh.hung_up("analyst")) == ([], True)


def test_a_successor_with_only_new_workers_takes_no_job_for_gone_until_the_old_ones_are():
    successor = Driver(new_scheduler(roster=Roster(99, [member("old")], standbys=[0])))
    successor.hear("worker", m.Register(member("new"), 0, False))
    successor.hear("new", m.Beat())
    successor.hear("worker", m.Report(100, Placement(), m.PackedRunState.of(RunState()), {}, [], m.Reach()))
    successor.tick(TIMEOUTS.firewall)
    successor.hear("analyst", m.Cancel(77))
    assert (successor.take("analyst", m.Reply), successor.hung_up("analyst")) == ([], True)
    successor.hear("reader", m.Describe((99, 1)))
    assert [overview.placement for overview in successor.take("reader", m.Overview)] == [None]

    successor.lose("old", Ending.REFUSED)
    successor.hear("analyst again", m.Cancel(77))
    assert successor.take("analyst again", m.Reply) == [m.Reply()]
    successor.hear("reader", m.Describe((99, 1)))
    assert [overview.placement.epoch for overview in successor.take("reader", m.Overview)] == [100]


def test_a_client_of_a_restarted_scheduler_sees_a_change_of_its_new_workers_at_once():
    cluster = DrivenScheduler()
    known = cluster.placement.version
    cluster.lose("worker c", Ending.CLOSED)
    cluster.report("a", "b")
    cluster.tick(TIMEOUTS.failover)
    assert cluster.placement.version != known
    cluster.hear("client", m.Describe(known))
    assert [overview.placement for overview in cluster.take("client", m.Overview)] == [cluster.placement]


def test_a_worker_that_the_scheduler_cannot_call_back_is_refused(cluster):
    cluster.hear("worker d", m.Register(member("d"), 0, False))
    cluster.lose("d", Ending.REFUSED)
    (refusal,) = cluster.take("worker d", m.Wait)
    assert (refusal.fatal, "--host" in refusal.reason, phase(cluster)) == (True, True, Running)


def test_a_closed_link_seals_the_epoch_and_the_survivors_reports_install_the_next_at_once(cluster):
    cluster.lose("worker c", Ending.CLOSED)
    cluster.report("a")
    assert phase(cluster) is Sealing
    cluster.report("b")
    assert (phase(cluster), cluster.serving) == (Running, "ab")
    assert [message.placement for message in cluster.take("worker a", m.Difference)] == [
        cluster.placement.name
    ]


def test_a_worker_that_does_not_answer_a_seal_is_left_out_and_named(cluster):
    cluster.hear("worker a", m.Broken(cluster.placement.epoch, ["c"]))
    cluster.report("a", "b")
    assert phase(cluster) is Sealing
    cluster.tick(TIMEOUTS.report)
    assert (cluster.serving, cluster.hung_up("worker c")) == ("ab", True)
    assert cluster.placement.absent == [member("c")]


def test_a_seal_does_not_wait_long_for_a_worker_that_a_report_misses(cluster):
    cluster.hear("worker a", m.Broken(cluster.placement.epoch, ["c"]))
    cluster.report("a", "b", suspects="c")
    assert phase(cluster) is Sealing
    cluster.tick(TIMEOUTS.suspect_report)
    assert (phase(cluster), cluster.serving) == (Running, "ab")


def test_a_broken_link_of_an_earlier_epoch_is_ignored(cluster):
    cluster.hear("worker a", m.Broken(cluster.placement.epoch - 1, ["c"]))
    assert phase(cluster) is Running


def test_a_silent_root_ends_the_epoch(cluster):
    cluster.silent = {cluster.root}
    cluster.tick(TIMEOUTS.suspect - 1)
    assert phase(cluster) is Running
    cluster.tick(TIMEOUTS.uneasy + 2)  # The root's heartbeats are that far apart.
    assert phase(cluster) is Sealing


@pytest.mark.parametrize("word", ["refusal", "operator"])
def test_a_pipeline_waits_for_its_two_coordinators_until_they_are_known_to_be_dead(cluster, word):
    coordinators = [
        cluster.placement.members[worker] for worker in cluster.placement.pipelines()[1].coordinators
    ]
    for coordinator in coordinators:
        cluster.lose(f"worker {coordinator.id}", Ending.UNKNOWN)
    (survivor,) = set("abc") - {coordinator.id for coordinator in coordinators}
    cluster.report(survivor)
    # A rank that gets through shows that no firewall stands between the scheduler and all other machines.
    cluster.join(survivor, 0)
    cluster.tick(TIMEOUTS.minority - 1)
    assert phase(cluster) is Sealing
    cluster.tick(2)
    for coordinator in coordinators:
        pipeline = cluster.placement.pipelines()[1]
        assert (phase(cluster), coordinator.name in cluster.machine.waiting_for) == (Running, True)
        assert (coordinator.id in pipeline.silent_coordinators, pipeline.forfeited) == (True, 0)
        if word == "refusal":
            cluster.lose(coordinator.address, Ending.REFUSED)
        else:
            cluster.hear("operator", m.GiveUp(coordinator.name))
    cluster.report(survivor)
    assert (phase(cluster), cluster.serving) == (Running, survivor)
    assert cluster.placement.pipelines()[1].forfeited


def test_a_new_scheduler_fetches_the_documents_and_goes_on_with_the_workers_jobs(cluster):
    placement, registry = cluster.placement, cluster.machine.registry
    successor = Driver(new_scheduler(1))
    for name in "abc":
        successor.hear(name, m.Register(member(name), placement.epoch, False))
    for name in "abc":
        epoch = successor.take(name, m.Seal)[-1].epoch
        successor.hear(
            name,
            m.Report(
                epoch, placement.heading, m.PackedRunState.of(registry.admission.run_state), {}, [], m.Reach()
            ),
        )
    assert phase(successor) is Sealing
    encoded = differences.encode(m.Amend(placement))
    held = registry.documents | {placement.name: encoded}
    while fetches := successor.take("a", m.Fetch):
        for fetch in fetches:
            successor.hear("a", m.Fetched(fetch.name), payload=held.pop(fetch.name))
    assert (held, successor.take("b", m.Fetch), successor.take("c", m.Fetch)) == ({}, [], [])
    (opening,) = [action for action in successor.actions if isinstance(action, DeferredTask)]
    successor.actions.clear()
    successor.tick(2 * TIMEOUTS.report)
    successor.hear("analyst", m.AskCounts())
    assert (phase(successor), len(successor.take("analyst", m.Counted))) == (Sealing, 1)
    opening.work()
    successor.flush()
    (difference,) = {send.payload for send in successor.actions if isinstance(send.message, m.Difference)}
    install = differences.decode(differences.apply(encoded, difference))
    assert install.placement.epoch > placement.epoch
    assert (install.placement.run, install.run_state.cursors.keys()) == (placement.run, {1})


def test_a_step_costs_messages_to_the_root_alone(cluster):
    cluster.progress(yes=frozenset([0]), reached=1)
    assert cluster.take(cluster.root, RunState)[-1].schedule.admitted == [0]
    assert cluster.actions == []


def test_a_second_job_is_an_amendment_and_is_answered_once_its_coordinator_has_started(cluster):
    before = cluster.placement
    cluster.submit(2)
    difference = m.Difference(cluster.placement.name, before.name)
    for place, worker in enumerate(cluster.placement.members):
        redirect = m.Redirect(cluster.machine.leader.address, ["2"], is_to_scheduler=True)
        document = redirect if place == cluster.placement.root else m.Fetched("2")
        kinds = m.Redirect | m.Fetched | m.Difference | m.Seal
        assert cluster.take(f"worker {worker.id}", kinds) == [document, difference]
    assert (cluster.placement.epoch, [job.id for job in cluster.placement.jobs]) == (before.epoch, [1, 2])
    cluster.progress(loading=frozenset([2]))
    cluster.progress()
    assert cluster.take("analyst2", m.Reply) == []
    cluster.progress(watermarks={2: Watermark()})
    assert cluster.take("analyst2", m.Reply) == [m.Reply()]


def test_a_silent_rank_delays_a_jobs_start_but_not_the_answer(cluster):
    cluster.submit(2)
    cluster.progress(adopted=cluster.placement.jobs[-1].revision - 1)
    assert cluster.take("analyst2", m.Reply) == [m.Reply()]
    assert 2 not in cluster.machine.registry.admission.run_state.cursors


def test_a_submit_that_is_sent_again_changes_nothing(cluster):
    version = cluster.placement.version
    cluster.submit(1)
    assert (cluster.take("analyst1", m.Reply), cluster.placement.version) == ([m.Reply()], version)


def test_a_request_during_a_seal_is_served_in_the_next_epoch(cluster):
    cluster.lose("worker c", Ending.CLOSED)
    cluster.submit(2)
    cluster.report("a", "b")
    cluster.progress()
    assert [job.id for job in cluster.placement.running()] == [1, 2]


@pytest.mark.parametrize(
    ("document", "words"),
    [
        (lambda run: job_document("job1", run), "replace=True"),
        (lambda run: job_document("job2", Leg("earlier run")), "has ended"),
        (lambda run: b"nonsense", "cannot be read"),
    ],
)
def test_a_refusal_comes_at_once_and_no_worker_hears_of_the_job(cluster, document, words):
    cluster.hear("analyst", m.Submit(2), payload=document(cluster.placement.run))
    (answer,) = cluster.take("analyst", m.Reply)
    assert (words in answer.refusal, cluster.actions) == (True, [])


def test_a_job_that_a_worker_cannot_load_is_refused_with_the_error_and_forgotten(cluster):
    cluster.submit(2)
    cluster.progress(load_errors={2: "no module"})
    assert cluster.take("analyst2", m.Reply) == [m.Reply("no module")]
    assert (cluster.placement.pipelines().keys(), phase(cluster)) == ({1}, Running)


def test_cancel_is_answered_once_the_coordinator_has_stopped_and_the_ranks_have_the_new_contract(cluster):
    cluster.hear("analyst", m.Cancel(1))
    cluster.progress(reached=3)
    assert [job.state for job in cluster.placement.jobs] == ["cancelling"]
    cluster.progress(reached=3, stopped=frozenset([1]), watermarks={1: Watermark(2)})
    assert (cluster.placement.pipelines()[1].phase, cluster.take("analyst", m.Reply)) == (
        Ended(0, 2),
        [],
    )
    cluster.progress(reached=4, since=5)
    assert cluster.take("analyst", m.Reply) == [m.Reply(last_step=4)]


def test_cancel_does_not_name_a_step_that_was_offered_to_others_while_the_job_was_stopping(cluster):
    cluster.start_job(2)
    cluster.hear("analyst", m.Cancel(1))
    cluster.progress(reached=3)
    assert (2,) in [offer.readers for offer in cluster.machine.registry.admission.run_state.schedule.offers]
    cluster.progress(reached=3, stopped=frozenset([1]), watermarks={1: Watermark(2)})
    offers = cluster.machine.registry.admission.run_state.schedule.offers
    cluster.progress(reached=3, since=3, yes=frozenset(offer.id for offer in offers))
    assert cluster.take("analyst", m.Reply) == [m.Reply(last_step=2)]


OLD, NEW = 1, 2


def test_the_backlog_of_a_replaced_job_never_overwrites_a_later_steps_value():
    run_state = RunState(cursors={OLD: Cursor(0, Watermark(3)), NEW: Cursor(10, Watermark(10))})
    seen = []
    for pipeline, step, name in (
        (OLD, 3, "at"),
        (NEW, 10, "at"),
        (OLD, 4, "at"),
        (OLD, 5, "other"),
        (NEW, 11, "at"),
    ):
        summary = PipelineSummary(settings={pipeline: Setting(step, name, encode(step))})
        run_state = take_settings(run_state, ProgressReport(pipelines=summary))
        seen.append(run_state.schedule.steering[name].decode())
    assert seen == [3, 10, 10, 5, 11]


@pytest.mark.parametrize("first", [(OLD, 3, True), (NEW, 10, False)])
def test_a_true_stop_of_any_step_stays_in_a_run_of_the_engine(first):
    run_state = RunState(cursors={OLD: Cursor(0, Watermark(3)), NEW: Cursor(10, Watermark(10))})
    for pipeline, step, value in first, (OLD, 4, not first[2]), (NEW, 11, False):
        summary = PipelineSummary(settings={pipeline: Setting(step, "stop", encode(value))})
        run_state = take_settings(run_state, ProgressReport(pipelines=summary), is_engine=True)
    assert run_state.schedule.steering["stop"].decode() is True


def test_cancelling_an_unknown_job_does_no_harm(cluster):
    cluster.hear("analyst", m.Cancel(77))
    assert (cluster.take("analyst", m.Reply), cluster.actions) == ([m.Reply()], [])


def test_a_registration_that_comes_late_on_an_old_link_does_not_replace_the_newer_link():
    cluster = DrivenScheduler()
    cluster.links["older"], cluster.links["newer"]  # The scheduler accepts them in this order.
    register = m.Register(member("a"), cluster.placement.epoch, False)
    cluster.hear("newer", register)
    cluster.hear("older", register)
    assert (cluster.hung_up("older"), cluster.hung_up("newer")) == (True, False)
