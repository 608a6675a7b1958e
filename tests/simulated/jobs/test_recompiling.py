"""A recipe that is compiled again may be another program, so it is another job."""

from unittest import mock

from msgspec.structs import replace

from tailrace.client.recipes.runs import _attempts_after
from tailrace.protocol.wire import fragments
from tests.simulated.campaign import Campaign, Run


def test_a_job_whose_compiler_went_silent_comes_again_under_another_id_which_readers_find():
    campaign = Campaign(0)
    world, campaign.world.task_s = campaign.world, 0.001
    campaign.propose()
    earlier = Run(world, "earlier", 0, 1.0)
    assert world.run(20, earlier.is_admitted)
    earlier.end(killed=False)
    with mock.patch.object(fragments, "INLINE_BYTES", 0):
        run = Run(world, "run", 0, 1.0)
        while len(campaign.placement.campaigns[0].attempts) < 2:
            world.run(0.0001)
        withdrawn = campaign.placement.campaigns[0].attempts[-1]
        world.nodes[withdrawn.compiler].paused = True
        assert world.run(60, run.is_admitted)
    recipe = campaign.placement.campaigns[0]
    first, again = recipe.attempts
    assert again.run == withdrawn.run and again.job != withdrawn.job
    assert _attempts_after(recipe, withdrawn) == _attempts_after(recipe, first) == [again]
    assert _attempts_after(replace(recipe, attempts=[first]), withdrawn) == []
