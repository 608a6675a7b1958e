"""A campaign whose recorder is away until its results fill their room."""

import pytest

from tailrace.protocol.control import memory
from tailrace.protocol.control.jobs import FOREVER
from tailrace.protocol.wire.campaign_messages import Follow, Recorded
from tests.simulated.campaign import Campaign, HeadReader, Run
from tests.simulated.users import Operator


class Recorder(Operator):
    def __init__(self, world, address, request):
        super().__init__(world, request)
        self.address = address

    def question(self):
        return self.address, self.request, b""


def tell(campaign, teller):
    campaign.world.start(f"teller{len(campaign.world.nodes)}", teller)
    assert campaign.world.run(10, lambda: teller.done)


def confirm(campaign, pipelines):
    for member in campaign.placement.members:
        request = Recorded({each.id: (FOREVER, 0) for each in pipelines})
        tell(campaign, Recorder(campaign.world, member.address, request))


@pytest.mark.parametrize("ending", ["returns", "is stopped"])
def test_an_analysis_waits_for_its_recorder_and_then_costs_the_others_no_step(monkeypatch, ending):
    divide = memory.divide
    monkeypatch.setattr(memory, "divide", lambda limit: divide(limit)._replace(result_bytes=50_000))
    campaign = Campaign(0)
    world, campaign.world.task_s = campaign.world, 0.001
    campaign.propose()
    run = Run(world, "first", 0, 0.2)
    assert world.run(20, run.is_admitted)
    (job,) = campaign.placement.jobs
    waiting, other = job.by_name()["chunked"], job.by_name()["total"]
    tell(campaign, Operator(world, Follow(job.campaign, [job.campaign])))
    confirm(campaign, [each for each in job.pipelines if each.id != waiting.id])
    admission = campaign.cluster.scheduler.machine.registry.admission
    run.put()
    assert world.run(120, lambda: "waits for its recorder" in admission.run_state.bottleneck)
    assert world.run(60, lambda: admission.run_state.bottleneck.startswith("suspended: its results wait"))
    world.run(5)
    cursors = admission.run_state.cursors
    assert cursors[other.id].watermark.state_version >= run.position - 2
    reader = world.start("reader", HeadReader(world, waiting.id, "chunked")).machine
    world.run(2)
    assert [got.step for got in reader.reading.results] == list(range(cursors[waiting.id].watermark.step))
    if ending == "returns":
        confirm(campaign, [waiting])
    else:
        tell(campaign, Operator(world, Follow(job.campaign, [])))
    resumed = run.position
    assert world.run(30, lambda: admission.run_state.cursors[waiting.id].watermark.state_version > resumed)
