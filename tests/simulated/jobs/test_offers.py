"""How far offers reach, how soon a change of the jobs takes effect, and a planted bug for each invariant."""

import pytest
from msgspec.structs import replace

from tailrace.protocol.control.run_state import Offer
from tailrace.scheduler.flow import leases
from tailrace.scheduler.flow.offering import Round
from tailrace.scheduler.flow.rate import AHEAD_S, FIRST_AHEAD, MIN_AHEAD
from tailrace.scheduler.flow.steps import StepTable
from tests.simulated import users
from tests.simulated.flow_invariants import broken
from tests.simulated.invariants import Invariants
from tests.simulated.story import SIZE, Story

PIECE_BYTES = 8 * users.length(1)


@pytest.fixture(autouse=True)
def floats():
    """Ranks send summaries only of floats."""
    with users.in_floats():
        yield


def statuses(reader):
    return {got.status for got in reader.reading.results}


@pytest.mark.parametrize(("period_s", "pieces"), [(0.1, 64), (1, 8), (2.9, 4), (5, 4)])
def test_no_step_is_skipped_while_the_scheduler_is_away_for_six_seconds(period_s, pieces):
    story = Story(period_s=period_s, buffer_bytes=pieces * PIECE_BYTES)
    story.world.run((FIRST_AHEAD + 0.8) * period_s)
    story.world.kill(story.cluster.scheduler)
    story.world.run(5.7)  # The workers take the rest of the time to find the next one.
    story.cluster.restart_scheduler()
    story.world.run(3 + 2 * period_s)
    assert story.finish() == [] and statuses(story.reader) == {"ok"}


@pytest.mark.parametrize("holds_gil", [False, True])
@pytest.mark.parametrize("priority", [-1, 0, 1])
@pytest.mark.parametrize("period_s", [0.5, 5])
def test_a_job_comes_is_replaced_and_goes_promptly_and_costs_an_alert_nothing(period_s, priority, holds_gil):
    story = Story(analysis="peak", period_s=period_s, buffer_bytes=4 * PIECE_BYTES, holds_gil=holds_gil)
    world, simulation = story.world, story.simulation
    world.run(FIRST_AHEAD * period_s)
    # A rank that holds the GIL needs one put to take up the contract, and one to vote.
    most_steps = max(MIN_AHEAD, AHEAD_S / period_s + 1) + 2 * holds_gil
    readers = []
    for job, replaces in (200, None), (300, 200):
        submitted_at = simulation.position
        readers.append(story.submit(job, "total", priority=priority, replaces=replaces))
        assert world.run(60, lambda: len(readers[-1].reading.results) > 2)
        assert readers[-1].reading.results[0].step <= submitted_at + most_steps
    cancelled_at = simulation.position
    assert story.cancel(300).last_step < cancelled_at + most_steps
    world.run(3 * period_s)
    assert [statuses(reader) for reader in (story.reader, *readers)] == [{"ok"}] * 3


@pytest.mark.parametrize(
    "misses_turn",
    [
        False,
        pytest.param(True, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2964")),
    ],
)
def test_a_job_starts_promptly_though_a_rank_that_holds_the_gil_misses_one_turn(misses_turn, monkeypatch):
    story = Story(analysis="peak", period_s=5, buffer_bytes=4 * PIECE_BYTES, holds_gil=True)
    world, simulation = story.world, story.simulation
    world.run(FIRST_AHEAD * simulation.period_s)
    submitted_at, begin = simulation.position, simulation._begin

    def begin_without_news(rank, due):
        if misses_turn and rank == 0 and len(simulation.receipts[0]) == submitted_at + 1:
            story.cut_off(simulation.nodes[0])
            world.after(0.05, world.heal, set(world.cuts))
        begin(rank, due)

    monkeypatch.setattr(simulation, "_begin", begin_without_news)
    story.cluster.submit(200, SIZE, ("total",))
    (reader,) = story.cluster.read(200, ("total",))
    assert world.run(90, lambda: reader.reading.results)
    assert reader.reading.results[0].step <= submitted_at + MIN_AHEAD + 2


@pytest.mark.parametrize("holds_gil", [False, True])
@pytest.mark.parametrize("period_s", [5, 20])
def test_a_replacement_takes_over_steps_that_were_promised_long_ahead(period_s, holds_gil):
    """A slow run has been promised its first eight steps."""
    story = Story(period_s=period_s, holds_gil=holds_gil)
    submitted_at, promised = story.simulation.position, max(story.cursors[100].leased)
    successor = story.submit(200, "total", replaces=100)
    assert story.world.run(12 * period_s, lambda: story.reader.done and len(successor.reading.results) > 2)
    first = successor.reading.results[0].step
    assert story.results[-1].step + 1 == first <= min(promised, submitted_at + MIN_AHEAD + holds_gil)
    assert statuses(story.reader) == statuses(successor) == {"ok"}


def test_no_step_goes_to_both_jobs_if_the_scheduler_is_late_with_its_verdict_on_a_replacement():
    story = Story(period_s=5)
    story.cluster.submit(200, SIZE, ("total",), replaces=100)
    view = story.primary(0).machine.view
    assert any(story.world.run(0.0002) or view.run_state.offered_to(200) for _ in range(10_000))
    story.cluster.scheduler.paused = True
    story.world.run(22)
    coordinator = story.world.nodes[view.workers[view.pipelines[100].coordinators[0]].address].machine
    published_before = coordinator.pipelines.coordinators[100].committed.step
    assert published_before <= min(view.run_state.offered_to(200)) < story.simulation.position
    story.world.resume(story.cluster.scheduler)
    (successor,) = story.cluster.read(200, ("total",))
    assert story.world.run(20, lambda: story.reader.done and successor.reading.results)
    assert story.results[-1].step + 1 == successor.reading.results[0].step


def test_an_alert_costs_a_lower_job_no_step_when_one_takes_longer_than_a_period():
    story = Story(analysis="peak", period_s=5, buffer_bytes=4 * PIECE_BYTES)
    world, lower = story.world, story.submit(200, "change", priority=-1)
    assert world.run(60, lambda: len(lower.reading.results) > FIRST_AHEAD)
    world.hung.add(200)
    world.run(2.3 * 5)  # The next step comes after one period.
    world.hung.clear()
    world.run(25)
    assert statuses(lower) == {"warmup", "ok"}


def after_each_round(change):
    """Plants a bug that tampers with the records whenever the run state is written from them."""

    def plant(monkeypatch):
        written_into = StepTable.written_into
        monkeypatch.setattr(
            StepTable, "written_into", lambda table, schedule: change(written_into(table, schedule))
        )

    return plant


def with_each_offer(change):
    def plant(monkeypatch):
        add = StepTable.add
        monkeypatch.setattr(StepTable, "add", lambda table, offer: [add(table, n) for n in change(offer)])

    return plant


def replacing(owner, name, replacement):
    return lambda monkeypatch: monkeypatch.setattr(owner, name, replacement)


def lease_to_all(run_state, jobs, progress, agreed, renew=leases.renew):
    return renew(run_state, jobs, progress, [replace(offer, readers=(100, 200)) for offer in agreed])


def serve_every_level(offering, level, lead):
    return offering._extend(level, lead)


def with_stale_offer(schedule):
    return replace(schedule, offers=[*schedule.offers, Offer(1 << 40, schedule.reached - 1)])


PLANTED = {
    "has changed": after_each_round(
        lambda schedule: replace(
            schedule, offers=[replace(n, revision=-schedule.serial) for n in schedule.offers]
        )
    ),
    "used again": with_each_offer(lambda offer: [replace(offer, id=0)]),
    "taken back": replacing(StepTable, "_is_declined", lambda *_: True),
    "dropped before": after_each_round(lambda schedule: replace(schedule, admitted=schedule.admitted[:1])),
    "leased, but not admitted": after_each_round(
        lambda schedule: replace(schedule, admitted=[n for n in schedule.admitted if n >= schedule.reached])
    ),
    "without an offer": replacing(leases, "renew", lease_to_all),
    "holds a step twice": with_each_offer(lambda offer: [offer, offer]),
    "after a rank had put it": after_each_round(with_stale_offer),
    "offered to nobody": with_each_offer(lambda offer: [replace(offer, readers=())]),
    "past a higher priority": replacing(Round, "serve", serve_every_level),
}


@pytest.mark.parametrize("complaint", [None, *PLANTED])
def test_each_planted_bug_breaks_its_invariant(monkeypatch, complaint):
    """One job is slow, and a rank is paused for a while, so some offers stay open or are never made."""
    story = Story(buffer_bytes=4 * PIECE_BYTES)
    story.submit(200, "peak", priority=-1)
    world, invariants = story.world, Invariants(story.cluster, story.simulation, storm=False)
    world.run(1)
    world.pipeline_task_s[200 if complaint == "without an offer" else 100] = 1000
    if complaint:
        PLANTED[complaint](monkeypatch)

    def has_complained():
        found, invariants.violations = invariants.violations, []
        return any(complaint is None or complaint in violation.what for violation in found)

    story.simulation.nodes[1].paused = True
    world.after(1, world.resume, story.simulation.nodes[1])
    assert any(world.run(0.002) or has_complained() for _ in range(10_000)) == bool(complaint)


@pytest.mark.parametrize(("uncommitted", "is_broken"), [(0, False), (1, True)])
def test_an_offer_passes_a_higher_priority_only_if_that_has_steps_of_its_run_left(uncommitted, is_broken):
    story = Story()
    story.submit(200, "peak", priority=-1)
    assert story.world.run(10, lambda: 200 in story.cursors)
    before = replace(
        story.scheduler.registry.admission.run_state, end=story.cursors[100].watermark.step + uncommitted
    )
    offer = Offer(before.next_offer, before.schedule.after_promised, (200,))
    after = replace(before, schedule=replace(before.schedule, offers=[*before.schedule.offers, offer]))
    complaints = [*broken(before, after, story.scheduler.placement.fed(), None)]
    assert complaints == [f"step {offer.step} was offered past a higher priority"] * is_broken


def test_a_rank_is_told_of_the_largest_blocks_on_its_machine():
    sessions = [node.machine.session for node in Story().simulation.nodes]
    own, most = zip(*(session.assignment.block_bytes for session in sessions), strict=True)
    assert len(set(own)) > 1 and list(most) == [max(own[rank // 3 * 3 :][:3]) for rank in range(SIZE)]


def test_the_books_count_the_tiles_of_an_invitation_that_is_agreed_to_and_then_passed_over(monkeypatch):
    """That happens if the job's equals are promised later steps meanwhile. The new job is then cancelled."""
    start_job = leases.start_job
    monkeypatch.setattr(leases, "start_job", lambda *arguments: start_job(*arguments[:4]))
    story = Story(analysis="pair")
    invariants = Invariants(story.cluster, story.simulation, storm=False)
    story.world.hung.add(100)
    story.simulation.halted = set(range(SIZE))  # So the first invitation is agreed to.
    story.submit(200, "total")
    assert story.world.run(5, lambda: 200 in story.cursors)
    story.simulation.go_on()
    first = story.cursors[200].first
    assert story.world.run(30, lambda: story.simulation.position >= first)
    story.cancel(200)
    story.simulation.last_step = story.simulation.position  # The coming steps would hide a lack in the books.
    story.world.run(3)
    held = [key for node in story.cluster.workers for key in node.machine._replicas.items]
    assert any(key.readers == (100, 200) and key.step < first for key in held)
    assert invariants.violations == []
