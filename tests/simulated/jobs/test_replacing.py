"""A recipe that replaces another in mid-run says which steps its states lack."""

from types import SimpleNamespace

from tests.reasons import without_parent
from tests.simulated.campaign import Campaign, Edition, Run


def test_a_replacement_says_which_steps_it_lacks_if_the_old_job_is_cancelled_with_a_backlog():
    campaign = Campaign(0)
    world, campaign.world.task_s = campaign.world, 0.001
    campaign.propose()
    run = Run(world, "run", 0, 0.2)
    assert world.run(20, run.is_admitted)
    (old,) = campaign.placement.jobs
    world.pipeline_task_s[old.by_name()["total"].id] = 2.0
    run.put()
    world.run(2)
    campaign.propose()
    world.run(1)
    campaign.cluster.scheduler.machine.registry.cancel(old.id)
    world.run(10)
    past = campaign.placement.fed()[-1].by_name()["total"].past
    assert not past.is_whole and past.note.endswith("at which the job that it replaces has ended")


def test_cancelling_a_recipe_also_ends_the_hung_job_that_it_replaced_in_an_earlier_run():
    campaign = Campaign(0)
    world, campaign.world.task_s = campaign.world, 0.001
    campaign.propose()
    first = Run(world, "first", 0, 0.5)
    assert world.run(20, first.is_admitted)
    first.stop = 12
    first.put()
    world.run(1)
    world.hung.add(campaign.placement.jobs[0].by_name()["chunked"].id)
    world.run(1)
    campaign.propose()
    world.run(40)
    first.end(killed=False)
    assert world.run(300, Run(world, "second", 12, 1.0).is_admitted)
    assert len({job.version for job in campaign.placement.running()}) == 2
    campaign.cluster.scheduler.machine._supervisor.cancel(max(campaign.editions))
    assert world.run(20, lambda: not campaign.placement.running())


def test_a_replacement_whose_run_ends_before_its_first_step_leaves_no_step_out():
    campaign = Campaign(0)
    world, campaign.world.task_s = campaign.world, 0.001
    campaign.propose()
    run = Run(world, "first", 0, 0.2)
    assert world.run(20, run.is_admitted)
    run.stop = 4
    run.put()
    world.run(2)
    campaign.propose()
    world.run(1)
    run.end(killed=False)
    assert world.run(20, Run(world, "second", 4, 0.2).is_admitted)
    assert not without_parent(campaign.placement.fed()[-1].by_name()["total"].past.remark)


def test_a_replacement_that_comes_before_the_old_job_has_started_in_a_run_costs_it_no_step():
    """It owes no step of that run, so the ranks would not wait for it."""
    campaign = Campaign(0)
    world, campaign.world.task_s = campaign.world, 0.001
    campaign.propose(Edition())
    first = Run(world, "first", 0, 0.1)
    assert world.run(20, first.is_admitted)
    first.stop = 8
    first.put()
    world.run(2)
    first.end(killed=False)
    world.compile_s[min(campaign.editions)] = 2
    world.pipeline_load_s = SimpleNamespace(get=lambda pipeline: 1)
    run = Run(world, "second", 8, 0.1)
    run.stop = 9
    run.put()
    registry = campaign.cluster.scheduler.machine.registry
    assert world.run(20, lambda: registry.admission.run_state.schedule.reached == 9)
    campaign.propose(Edition())
    assert world.run(20, run.is_admitted)
    run.stop = 80
    run.put()
    world.run(10)
    run.end(killed=False)
    jobs = [job for job in campaign.placement.jobs if job.run == campaign.placement.run]
    assert not any(pipeline.resume.coverage.gaps for pipeline in jobs[-1].pipelines)
    assert [job.has_served for job in jobs] == [True, True]
