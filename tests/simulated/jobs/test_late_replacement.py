"""A replacement that comes too late to get a step of its run."""

from tests.simulated.campaign import Campaign, Run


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
    assert not campaign.placement.fed()[-1].by_name()["total"].past.remark
