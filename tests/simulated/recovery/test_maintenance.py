"""Workers come and go amid faults, and nothing is lost.

`python -m tests.simulated maintenance SEED` replays a seed.
"""

from unittest import mock

import pytest
from msgspec.structs import replace

from tailrace.protocol.wire.messages import Kind
from tailrace.scheduler.flow.books import Books
from tailrace.scheduler.placement import assignment
from tailrace.worker.state_machine import Store
from tailrace.worker.storage.replicas import Replicas
from tests.simulated import maintenance
from tests.simulated.flow_invariants import LedgerAudit
from tests.simulated.invariants import Invariants
from tests.simulated.scenario import LONG_S
from tests.simulated.story import SIZE, Story
from tests.simulated.users import Simulation

SEEDS = range(1_800_000, 1_800_400)


@pytest.mark.parametrize("seed", [*SEEDS[:8], 1_803_149, 1_850_787])
def test_the_promises_hold(seed):
    """In the last seed but one, steps are offered too late just after a suspension.

    In the last, an earlier run's backlog is larger than the second machine's memory.
    """
    assert maintenance.run(seed) == []


def _drop_unshared(replicas, view, is_void, install=Replicas.install):
    for key, item in list(replicas.items.items()):
        if key.kind is Kind.PIECE and not (item.shared or is_void(key)) and view.holders(key)[0] != view.me:
            replicas.drop(key)
    install(replicas, view, is_void)


def _ignore_flag_of_held(replicas, link, offer, *, shared, consider=Replicas.consider):
    with mock.patch.object(replicas, "_adopt"):
        return consider(replicas, link, offer, shared=shared)


def leave_all_to_a_worker_that_was_paused(victim):
    """The ranks let go of their steps while it is away. Returns the violations."""
    story = Story(workers=2)
    world, cluster = story.world, story.cluster
    invariants = Invariants(cluster, story.simulation, storm=False)
    world.hung.add(100)
    world.run(2)
    cluster.workers[victim].paused = True
    world.run(3)
    story.simulation.waits = True
    world.run(6)
    world.resume(cluster.workers[victim])
    world.run(5)
    cluster.retire(cluster.workers[1 - victim])
    world.run(3)
    cluster.add_worker()
    world.run(3)
    invariants.last_copies.check_machines()
    world.hung.clear()
    return invariants.violations + story.finish()


@pytest.mark.parametrize("victim", [0, 1])
def test_a_worker_that_was_paused_keeps_what_it_is_left_with(victim):
    assert leave_all_to_a_worker_that_was_paused(victim) == []


def test_a_worker_that_goes_by_its_own_flag_is_caught_as_it_drops_the_copy():
    with mock.patch.multiple(Replicas, install=_drop_unshared, consider=_ignore_flag_of_held):
        found = [
            violation for victim in (0, 1) for violation in leave_all_to_a_worker_that_was_paused(victim)
        ]
    assert "dropped the last copy" in found[0].what


def _report_what_was_heard(store, *arguments, report=Store._report, **options):
    whole = report(store, *arguments, **options)
    return whole if store.view.run_state.vacated else replace(whole, timestamps=[])


def begin_the_next_run_before_the_workers_hear_of_the_end():
    """The job still has a backlog then. Returns whether that is analysed."""
    story = Story(waits=True)
    world, simulation, follow = story.world, story.simulation, Store._follow
    world.hung.add(100)
    following = Simulation(world, SIZE, 0.2, name="next")
    with mock.patch.object(Store, "_follow", lambda store, news: news.vacated or follow(store, news)):
        simulation.last_step = simulation.position + 3
        assert world.run(LONG_S, lambda: following.nodes[0].machine.connected)
    world.hung.clear()
    world.run(LONG_S, lambda: story.reader.done)
    accepted = {put.step for put in simulation.logs()[0].puts if put.final == "accepted"}
    return accepted <= {got.step for got in story.results if got.status == "ok"}


def test_a_worker_that_reports_timestamps_only_after_the_news_of_the_end_is_caught():
    assert begin_the_next_run_before_the_workers_hear_of_the_end()
    with mock.patch.object(Store, "_report", _report_what_was_heard):
        assert not begin_the_next_run_before_the_workers_hear_of_the_end()


@pytest.mark.slow
def test_a_plan_in_which_memory_outranks_a_second_machine_is_caught():
    with mock.patch.object(assignment, "_in_a_second_group", lambda *_: set()):
        assert any(maintenance.run(seed) for seed in SEEDS)


@pytest.mark.slow
def test_a_plan_that_promises_too_much_memory_is_caught():
    """The stores show it, even if the ledger's own check does not. Only small ones fill up in a run."""
    seeds = (seed for seed in SEEDS if maintenance.has_least_memory(seed))
    with (
        mock.patch.object(Books, "_is_ample", lambda books: True),
        mock.patch.object(LedgerAudit, "violations", lambda *_: []),
    ):
        found = (violation.what for seed in seeds for violation in maintenance.run(seed))
        assert any("bytes of pieces" in what for what in found)
