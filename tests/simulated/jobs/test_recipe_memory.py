"""A recipe keeps its reservation from one run to the next."""

import random

import pytest

from tailrace.campaign import recipes
from tailrace.graph import compile_job, source
from tailrace.protocol.state.legs import NO_LEG
from tailrace.protocol.state_machine import SCHEDULER
from tailrace.protocol.wire.campaign_messages import Propose
from tailrace.scheduler.jobs.supervisor import Supervisor
from tailrace.scheduler.placement.demand import RESERVED_STEPS, STEPS_BESIDE_A_HANG
from tests.simulated.campaign import LENGTH, Run, WorldWithHelpers
from tests.simulated.jobs.test_jobs import STUCK_S, statuses
from tests.simulated.jobs.test_neighbours import data_room
from tests.simulated.scenario import Cluster
from tests.simulated.users import Submitter


def recipe(arrays):
    return {"sum": arrays["x"].sum(axis=1), "top": arrays["x"].max(axis=1)}


class Proposer(Submitter):
    def question(self):
        return SCHEDULER, Propose(self.job, "kept", replace=True), recipes.pack(recipe)


class LeastMemory:
    """Two workers that have room for the recipe's reservation and nothing else."""

    def __init__(self):
        self.world = WorldWithHelpers(random.Random(0), 0.0005, 0.001)
        self.cluster = Cluster(self.world, 2)
        self.propose(1000)

    @property
    def job(self):
        return self.cluster.scheduler.machine.placement.fed()[-1]

    def propose(self, number):
        proposer = self.world.start(f"proposer{number}", Proposer(self.world, number, None)).machine
        assert self.world.run(20, lambda: proposer.done)

    def open_run(self, name):
        return Run(self.world, name, 0, 1.0, edges=[0, LENGTH], slots=4)

    def play(self, run):
        assert self.world.run(20, run.is_admitted)
        run.put()
        readers = self.cluster.read(self.job.id, ("sum", "top"))
        self.world.run(10)
        return [statuses(reader) for reader in readers]


@pytest.fixture
def story():
    with data_room((RESERVED_STEPS + STEPS_BESIDE_A_HANG + 0.25) * 8 * LENGTH):
        yield LeastMemory()


@pytest.mark.parametrize("loses_scheduler", [False, True])
def test_no_job_takes_its_room_while_it_is_compiled_for_the_next_run(story, monkeypatch, loses_scheduler):
    story.play(first := story.open_run("first"))
    first.end(killed=False)
    if loses_scheduler:
        story.world.kill(story.cluster.scheduler)
        story.cluster.restart_scheduler()
    compiled = []
    with monkeypatch.context() as patch:
        patch.setattr(Supervisor, "note_compiled", lambda *arguments: compiled.append(arguments))
        second = story.open_run("second")
        assert story.world.run(30, lambda: compiled)
        run = story.cluster.scheduler.machine.registry.run
        spec = compile_job("", {"sum": source(NO_LEG, run.layouts["x"]).sum(axis=1)}, None)
        rival = story.world.start("rival", Submitter(story.world, 200, spec, 1)).machine
        assert story.world.run(5, lambda: rival.done)
    assert rival.refusal.endswith("Or cancel 'kept'.")
    Supervisor.note_compiled(*compiled[-1])
    assert story.play(second) == [{"ok"}, {"ok"}]


def test_its_other_analysis_gets_the_next_runs_steps_beside_one_that_hangs(story):
    story.play(first := story.open_run("first"))
    story.world.hung.add(story.job.id)
    story.world.run(STUCK_S + 5)
    first.end(killed=False)
    assert story.play(story.open_run("second"))[1] == {"ok"}


def test_its_replacement_needs_no_more_room(story):
    story.play(story.open_run("first"))
    story.propose(2000)
    assert story.world.run(10, lambda: story.job.version == 2000)
    (reader,) = story.cluster.read(story.job.id, ("sum",))
    story.world.run(10)
    assert statuses(reader) == {"ok"}
