"""A transcript that is too large for a document lies with two workers for as long as its run lasts."""

import pytest

from tailrace.campaign.legs import noting, transcripts
from tailrace.protocol.wire import fragments
from tailrace.protocol.wire.messages import Kind
from tailrace.scheduler.jobs import registry
from tests.simulated import users
from tests.simulated.campaign import LENGTH, Edition, expected, recipe
from tests.simulated.redistribution import MovingRun, Redistributions


@pytest.fixture
def story(monkeypatch):
    monkeypatch.setattr(fragments, "INLINE_TRANSCRIPT_BYTES", 0)
    story = Redistributions(0)
    while len(story.cluster.workers) < 5:
        story.cluster.add_worker()
    story.run = MovingRun(story.world, "run", 0, 0.1, edges=[0, 6, LENGTH])
    return story


@pytest.fixture(params=["dict", "recipe"])
def in_second_leg(story, request):
    story.submit_dict() if request.param == "dict" else story.propose(Edition())
    story.run.step(waits=True)
    next_leg(story)
    return story


def next_leg(story):
    story.run.redistribute()
    story.run.step(waits=True)


def holders(story):
    job = story.placement.job_versions()[0].transcript.job
    return [
        node
        for node in story.cluster.live_workers()
        if any(key.kind is Kind.PROGRAM and key.pipeline == job for key in node.machine._replicas.items)
    ]


def repair(story):
    story.world.run(1)
    assert story.world.run(120, story.cluster.is_repaired)


def test_it_outlives_its_job_each_of_its_holders_and_the_scheduler(in_second_leg, monkeypatch):
    story = in_second_leg
    monkeypatch.setattr(registry, "RETAINED_JOBS", 1)
    assert not story.placement.job_versions()[0].transcript.document
    first_holders = holders(story)
    assert len(first_holders) == 2
    for node in [*first_holders, story.cluster.scheduler]:
        story.world.kill(node)
        if node is story.cluster.scheduler:
            story.cluster.restart_scheduler()
        next_leg(story)
        repair(story)
        assert len(holders(story)) == 2
    story.run.end(killed=False)
    assert story.world.run(60, lambda: all(job.is_over for job in story.placement.jobs))
    (last,) = story.results("total", [story.placement.job(story.placement.job_versions()[0].spans[-1].job)])
    assert last.value == expected("total", [*story.run.weights.values()], Edition())
    MovingRun(story.world, "next", 0, 0.1)
    first_job = story.placement.job_versions()[0].transcript.job
    items = [node.machine._replicas.items for node in story.cluster.live_workers()]
    assert story.world.run(
        30,
        lambda: (
            not any(key.kind is Kind.PROGRAM and key.pipeline == first_job for own in items for key in own)
        ),
    )


def test_the_loss_of_both_copies_refuses_the_next_leg_and_says_why(in_second_leg):
    story = in_second_leg
    for node in holders(story):
        story.world.kill(node)
    repair(story)
    story.run.redistribute()
    assert story.world.run(60, lambda: story.placement.job_versions()[0].spans[-1].refusal)
    assert "no copy is left of the job's transcript" in story.placement.job_versions()[0].spans[-1].refusal


def test_a_dict_that_is_still_on_its_way_at_the_end_of_its_leg_is_refused(story, monkeypatch):
    monkeypatch.setattr(users.Uploader, "question", lambda _: None)
    assert story.world.run(60, lambda: story.placement.run)
    arrays = noting.noted_arrays(story.cluster.scheduler.machine.registry.run)
    submitter = users.Submitter(
        story.world, 1000, transcripts.compile_dict("", recipe(Edition(), arrays), None)
    )
    story.world.start("submitter", submitter)
    assert story.world.run(10, lambda: story.placement.jobs)
    story.run.redistribute()
    assert story.world.run(60, lambda: submitter.done)
    assert "submit it again" in submitter.refusal
    assert story.world.run(5, lambda: not story.placement.jobs)
