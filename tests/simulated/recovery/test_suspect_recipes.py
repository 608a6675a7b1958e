"""A recipe that a scheduler has set aside keeps its states, and goes on in the next run."""

from unittest import mock

from tailrace.scheduler.recovery import suspect_jobs
from tests.simulated.campaign import Run
from tests.simulated.recovery.kept import Kept
from tests.simulated.scenario import LONG_S


def set_aside(story):
    with mock.patch.object(suspect_jobs, "CRASHES_BEFORE_SETTING_ASIDE", 0):
        story.world.kill(story.cluster.scheduler)
        story.cluster.restart_scheduler()
        assert story.world.run(LONG_S, story.cluster.is_repaired)
    assert not story.cluster.scheduler.machine.registry.specs


def test_the_steps_that_it_has_accepted_are_in_the_next_runs_state(tmp_path):
    story = Kept(tmp_path)
    story.world.hung = set(story.placement.pipelines())
    story.put_until(10)
    set_aside(story)
    story.world.hung = set()
    story.run.end(killed=False)
    story.begin("second", 10)
    story.put_until(16)
    story.check(10, lacking=())


def test_one_that_is_being_compiled_is_refused_for_that_run_alone(tmp_path):
    story = Kept(tmp_path)
    story.run.end(killed=False)
    story.world.compile_s = dict.fromkeys(story.editions, 10)
    story.run = Run(story.world, "second", 8, 0.2)
    assert story.world.run(5, lambda: len(story.placement.job_versions()[0].spans) == 2)
    set_aside(story)
    story.world.run(20)
    assert suspect_jobs.SET_ASIDE in story.placement.job_versions()[0].spans[-1].refusal
    story.run.end(killed=False)
    story.begin("third", 8)
    story.put_until(12)
    story.check(8, lacking=())
