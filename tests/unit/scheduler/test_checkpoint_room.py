"""How many checkpoints' states a recipe keeps in memory."""

import pytest
from msgspec.structs import replace

import tailrace
from tailrace.campaign import recipes
from tailrace.cli.plan import imagined_run
from tailrace.cli.plan.rehearsal import Cluster, CompiledRecipe, rehearse
from tailrace.protocol.wire import documents
from tailrace.protocol.wire.campaign_messages import Compile, Compiled, Propose
from tailrace.scheduler.jobs.recipes import Campaigns

CAMPAIGN = 7


def average(arrays):
    return {"average": tailrace.time_average(arrays["phi"]).max(axis=(1, 2))}


def compiled(run, cluster):
    recipe, order = (
        recipes.pack(average),
        Compile(CAMPAIGN, "job", run.id, None, "", cluster.checkpoint_room(), 1),
    )
    job = documents.pack(recipes.compile_recipe(recipe, run, order))
    return CompiledRecipe(Propose(CAMPAIGN, "job"), recipe, Compiled(CAMPAIGN, run.id), job)


def kept_checkpoints(registry):
    (job,) = registry.running("job")
    return job.pipelines[0].past.checkpoints


@pytest.mark.parametrize(("limit_bytes", "checkpoints"), [(3.0e9, 1), (3.2e9, 1), (4.0e9, 1), (4.1e9, 2)])
def test_a_recipe_keeps_as_many_checkpoints_as_fit_in_its_first_run_and_its_next(limit_bytes, checkpoints):
    cluster, run = (
        Cluster(4, 2, int(limit_bytes)),
        imagined_run(["phi=f8:4000x5000"], "8x8", None, None, None),
    )
    registry, placement, refusal = rehearse([compiled(run, cluster)], run, cluster)
    assert not refusal and kept_checkpoints(registry) == checkpoints

    registry.cancel(*registry.jobs)
    placement = registry.place(registry.amend(placement), 2, (cluster.members(), []), {}, set())
    registry.open(run := replace(run, id="next"))
    placement = registry.place(placement, 3, (cluster.members(), []), {}, set())
    campaigns, offer = Campaigns(registry), compiled(run, cluster)
    campaigns.note_compiled(offer.compiled, offer.job, placement.members[0].id, placement.epoch)
    campaigns.serve(placement, ticks=0)
    assert kept_checkpoints(registry) == checkpoints
