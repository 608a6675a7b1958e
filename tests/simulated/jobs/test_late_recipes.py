"""A recipe that reads every element, and is compiled later than an alert of a higher priority."""

import random
from functools import partial
from unittest import mock

import pytest

import tailrace
from tailrace.campaign import recipes
from tailrace.protocol.state_machine import SCHEDULER, TICK_S
from tailrace.protocol.wire import fragments
from tailrace.protocol.wire.campaign_messages import Propose
from tailrace.scheduler.flow.newcomers import PREPARING_S
from tailrace.scheduler.flow.rate import FIRST_AHEAD
from tailrace.scheduler.jobs.supervisor import COMPILE_WAIT_TICKS, Supervisor
from tests.simulated.campaign import LENGTH, PLACES, Campaign, Run, WorldWithHelpers
from tests.simulated.jobs.test_neighbours import data_room
from tests.simulated.scenario import Cluster
from tests.simulated.users import Submitter

ALERT, TOTAL = 1000, 2000
STEPS = 12


def recipe(number, stride, arrays):
    x = arrays["x"]
    return {"value": x[::stride, :2].max(axis=1) if number == ALERT else (x * PLACES).sum(axis=1)}


def recipe_with_state(number, stride, arrays):
    value = recipe(number, stride, arrays)["value"]
    return {"value": tailrace.scan(lambda total, now: (total + now, now), 0.0, value)}


class Proposer(Submitter):
    function = staticmethod(recipe)

    def question(self):
        request = Propose(self.job, str(self.job), priority=int(self.job == ALERT))
        return SCHEDULER, request, recipes.pack(partial(self.function, self.job, self.spec))


class Late:
    """A run whose first step is admitted for the alert. The other recipe waits for `compile`."""

    def __init__(self, monkeypatch, slots, stride=1):
        self.world = world = WorldWithHelpers(random.Random(0), 0.0005, 0.001)
        self.cluster, self._held = Cluster(world, 2), []
        self._note, self._monkeypatch = Supervisor.note_compiled, monkeypatch
        self._hold_compiled()
        for number in ALERT, TOTAL:
            proposer = world.start(f"proposer{number}", Proposer(world, number, stride)).machine
            assert world.run(20, lambda proposer=proposer: proposer.done)
        self.run = Run(world, "run", 0, 1.0, edges=[0, LENGTH], slots=slots, dtype="float64")
        self.run.stop = STEPS
        assert world.run(20, self.run.is_admitted)

    def _hold_compiled(self):
        def hold(campaigns, compiled, *rest):
            if compiled.campaign == ALERT:
                self._note(campaigns, compiled, *rest)
            else:
                self._held.append((campaigns, compiled, *rest))

        self._monkeypatch.setattr(Supervisor, "note_compiled", hold)

    def restart(self, task_s=0.001):
        """Plays the run, in which the late recipe's tasks take so long. It is late again for the next."""
        self.compile()
        self.world.run(1)
        (job,) = (job for job in self.cluster.scheduler.machine.placement.jobs if job.version == TOTAL)
        self.world.pipeline_task_s[job.id] = task_s
        self.run.stop = 2
        self.run.put()
        self.world.run(2)
        self.run.end(killed=False)
        self._hold_compiled()
        self.run = Run(self.world, "next", 2, 1.0, edges=[0, LENGTH], dtype="float64")
        self.run.stop = STEPS
        assert self.world.run(20, self.run.is_admitted)

    def is_ready(self):
        """Whether `wait_for_analysis` would return."""
        return self.run.nodes[0].machine.is_ready

    def compile(self):
        self._monkeypatch.setattr(Supervisor, "note_compiled", self._note)
        for arguments in self._held[-1:]:
            self._note(*arguments)

    def finish(self):
        """Returns each recipe's results, the alert's first."""
        self.world.run(STEPS + 1)
        self.run.end(killed=False)
        placement = self.cluster.scheduler.machine.placement
        jobs = sorted(
            (job for job in placement.jobs if job.run == placement.run), key=lambda job: job.version
        )
        readers = [self.cluster.read(job.id, ("value",))[0] for job in jobs]
        assert self.world.run(60, lambda: all(reader.done for reader in readers))
        return [reader.reading.results for reader in readers]


@pytest.mark.parametrize("slots", [4, 64])
@pytest.mark.parametrize("late_s", [0.5, 2 * PREPARING_S])
def test_it_gets_every_step_if_it_is_ready_by_the_first_put(monkeypatch, late_s, slots):
    late = Late(monkeypatch, slots)
    late.world.run(late_s)
    late.compile()
    late.world.run(1)
    late.run.put()
    for results in late.finish():
        assert [(got.step, got.status) for got in results] == [(step, "ok") for step in range(STEPS)]


@pytest.fixture
def late(monkeypatch):
    """Both recipes have a state."""
    monkeypatch.setattr(Proposer, "function", staticmethod(recipe_with_state))
    return Late(monkeypatch, 8)


def test_after_a_restart_the_ranks_wait_for_it_but_the_alerts_offers_do_not(late):
    late.restart()
    assert not late.world.run(5 * PREPARING_S, late.is_ready)
    assert late.run.nodes[0].machine.session.schedule.admitted == [*range(2, 2 + FIRST_AHEAD)]
    late.compile()
    assert late.world.run(2, late.is_ready)
    late.run.put()
    for results in late.finish():
        assert [(got.step, got.status) for got in results] == [(step, "ok") for step in range(2, STEPS)]


def test_after_a_restart_the_ranks_do_not_wait_for_its_backlog(late):
    late.restart(task_s=1000)
    late.compile()
    assert late.world.run(PREPARING_S + 0.5, late.is_ready)


def test_after_a_restart_the_ranks_give_it_up_if_it_is_never_compiled(late):
    late.restart()
    assert late.world.run(COMPILE_WAIT_TICKS * TICK_S + 1, late.is_ready)


def test_it_gets_the_first_step_on_the_least_memory(monkeypatch):
    with data_room(3.5 * 8 * LENGTH):
        late = Late(monkeypatch, 64)
        late.world.run(0.5)
        late.compile()
        assert late.world.run(1, late.is_ready)
        late.run.put()
        assert late.finish()[1][0].status == "ok"


@pytest.mark.parametrize("fault", [None, "scheduler", "worker"])
def test_it_skips_only_the_step_that_was_put_before_it_was_ready(monkeypatch, fault):
    late = Late(monkeypatch, 4)
    late.run.put()
    late.world.run(0.5)
    late.compile()
    late.world.run(1)
    if fault == "scheduler":
        late.world.kill(late.cluster.scheduler)
        late.cluster.restart_scheduler()
    elif fault:
        late.world.kill(late.cluster.workers[0])
    alert, total = late.finish()
    assert [got.status for got in alert] == ["ok"] * STEPS
    assert [got.step for got in total] == [*range(STEPS)]
    skipped = [got for got in total if got.status != "ok"]
    assert [got.step for got in skipped] == [0]
    assert all("before the job was ready" in got.reason for got in skipped)
    assert all(got.value == late.run.weights[got.step] * PLACES @ PLACES for got in total[len(skipped) :])


@pytest.mark.parametrize("slots", [2, 4, 64])
@pytest.mark.parametrize("room_steps", [1.5, 100])
def test_the_alert_has_all_its_promises_at_once(monkeypatch, slots, room_steps):
    with data_room(room_steps * 8 * LENGTH):
        late = Late(monkeypatch, slots)
        late.world.run(0.1)
    assert late.run.nodes[0].machine.session.schedule.admitted == [*range(FIRST_AHEAD)]


def test_no_step_that_it_asks_for_is_accepted_for_nobody(monkeypatch):
    late = Late(monkeypatch, 4, stride=10)
    late.run.put()
    late.world.run(0.5)
    late.compile()
    used = {got.step for results in late.finish() for got in results if got.status == "ok"}
    assert {step for step, (receipt,) in late.run.receipts.items() if receipt.status == "accepted"} <= used


def test_a_job_whose_compiler_went_silent_comes_again_under_another_id_which_readers_find():
    campaign = Campaign(0)
    world, campaign.world.task_s = campaign.world, 0.001
    campaign.propose()
    earlier = Run(world, "earlier", 0, 1.0)
    assert world.run(20, earlier.is_admitted)
    earlier.end(killed=False)
    with mock.patch.object(fragments, "INLINE_BYTES", 0):
        run = Run(world, "run", 0, 1.0)
        while [bool(span.job) for span in campaign.placement.job_versions()[0].spans] != [True, True]:
            world.run(0.0001)
        first, withdrawn = campaign.placement.job_versions()[0].spans
        world.nodes[withdrawn.compiler].paused = True
        assert world.run(60, run.is_admitted)
    same, again = campaign.placement.job_versions()[0].spans
    assert (same.job, again.run, again.number) == (first.job, withdrawn.run, withdrawn.number)
    assert again.job not in (0, withdrawn.job)


def test_it_is_tried_again_once_the_job_that_had_its_room_has_ended(monkeypatch):
    with data_room(3.5 * 8 * LENGTH):
        late = Late(monkeypatch, 64)
        world, table = late.world, late.cluster.scheduler.machine.registry.table
        world.run(0.5)
        late.compile()
        late.run.put()
        world.start("proposer", Proposer(world, 3000, 1))
        assert world.run(5, lambda: 3000 in table.versions and table.versions[3000].spans[-1].is_compiled)
        assert "would need a memory limit" in table.versions[3000].spans[-1].refusal
        late.cluster.cancel(TOTAL)
        assert world.run(5, lambda: table.versions[3000].spans[-1].job)
        last = late.finish()[-1][-1]
        assert (last.step, last.status) == (STEPS - 1, "ok")
