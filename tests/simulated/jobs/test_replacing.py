"""A recipe that replaces another in mid-run says which steps its states lack."""

from tests.reasons import without_parent
from tests.simulated.campaign import Campaign, Run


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
