"""A rank with nothing to send is told `accepted` by the same rule as any other."""

from unittest import mock

import pytest

from tests.checker.judge import judge
from tests.checker.records import Record
from tests.simulated.scenario import LONG_S
from tests.simulated.story import SIZE, Story


def violations(story):
    assert story.world.run(LONG_S, lambda: story.reader.done)
    story.world.run(5)
    return judge(Record(story.simulation.logs(), [story.reader.reading]), {})


def alone_ahead(story, rank):
    """Halts the other ranks before the next step that the job asks for, and lets this one put it."""
    simulation = story.simulation
    assert story.world.run(5, lambda: {*map(len, simulation.receipts)} == {simulation.position})
    simulation.halted, step = set(range(SIZE)) - {rank}, simulation.position
    while len(simulation.receipts[rank]) == step:
        story.world.run(0.0001)
    return simulation.receipts[rank][step][0]


@pytest.mark.parametrize("waits", [False, True])
def test_a_step_that_was_accepted_has_a_result_though_all_ranks_die_at_once(waits):
    story = Story(workers=3, analysis="corner", waits=waits)
    world, receipt = story.world, alone_ahead(story, 3)
    for _ in range(1000):
        if receipt.status == "pending":
            world.run(0.0001)
    assert receipt.status == ("accepted" if waits else "pending")
    for node in [*story.simulation.nodes, story.primary(3)]:
        world.kill(node)
    assert violations(story) == []


@pytest.mark.parametrize("analysis", ["corner", "rare"])
@pytest.mark.parametrize("waits", [False, True])
def test_ranks_agree_on_a_verdict_that_only_the_schedulers_machine_has_heard(waits, analysis):
    """With "rare", no analysis asks for the step."""
    story = Story(analysis=analysis, waits=waits, period_s=0.05)
    world, cluster, simulation = story.world, story.cluster, story.simulation
    root = story.primary(0)
    (survivor,) = (node.machine for node in cluster.workers if node is not root)
    dying = [rank for rank in range(SIZE) if story.primary(rank) is root]
    follow, offers = survivor._follow, []

    def miss_run_states_after_an_offer(run_state):
        if not offers:
            offers.extend(offer.step for offer in run_state.schedule.offers[-1:] if offer.step % 3 == 0)
            follow(run_state)

    with mock.patch.object(survivor, "_follow", miss_run_states_after_an_offer):
        assert world.run(5, lambda: offers)
        while not any(len(simulation.receipts[rank]) >= offers[0] for rank in range(SIZE)):
            world.run(0.001)
        simulation.halted = set(range(SIZE)) - {dying[-1]}
        world.run(0.3)
        for node in [cluster.scheduler, root, *(simulation.nodes[rank] for rank in dying)]:
            world.kill(node)
    simulation.go_on()
    cluster.restart_scheduler()
    assert violations(story) == []


def test_empty_steps_cost_no_copies_unless_somebody_waits():
    story = Story(workers=3, analysis="corner")
    with mock.patch.object(story.simulation.nodes[3].machine.outbox, "_ship") as ship:
        story.world.run(5)
        story.simulation.nodes[3].machine.ask_for_news()
        story.world.run(0.2)
    ship.assert_not_called()
    assert {receipt.status for receipt, _ in story.simulation.receipts[3][3:-3]} == {"accepted"}
