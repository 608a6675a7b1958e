"""The ledger as a property: random jobs come, hang and go, while workers join and are lost.

What the workers really hold is worked out apart from the ledger, from the tiles that the ranks would cut.
"""

import random
from itertools import count

import numpy as np
import pytest
from msgspec.structs import replace

from tailrace.protocol.control import memory
from tailrace.protocol.control.jobs import Read, Steps
from tailrace.protocol.control.placement import (
    Backlog,
    Draining,
    JobEntry,
    Member,
    Pipeline,
    Placement,
    Watermark,
)
from tailrace.protocol.control.run_state import Cursor, RunState, Schedule
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.wire import tiles
from tailrace.protocol.wire.documents import Run
from tailrace.scheduler.flow.books import Books
from tailrace.scheduler.flow.ledger import Ledger
from tailrace.scheduler.placement import assignment, loads, memory_plan
from tailrace.scheduler.placement.demand import Claim, Demand
from tests.simulated.flow_invariants import LedgerAudit
from tests.unit.scheduler.test_budget import MB, reading, rows

RANKS, PIECE_BYTES = 12, 100 * MB
RUN = Run(Leg("run"), rows(RANKS, PIECE_BYTES), [""] * RANKS, [None] * RANKS, 10.0)
SPANS = [
    (0, PIECE_BYTES),
    (0, PIECE_BYTES),
    (0, PIECE_BYTES // 2),
    (PIECE_BYTES // 2, PIECE_BYTES),
    (0, 1000),
]


class Model:
    """A scheduler that has nothing but a ledger. Every step that it lends is admitted at once."""

    def __init__(self, seed):
        self.rng, self.numbers, self.ledger = random.Random(seed), count(100, 10), Ledger()
        self.audit = LedgerAudit()
        self.limit_bytes = self.rng.choice([6000, 12_000, 24_000]) * MB
        self.members = [self.new_member() for _ in range(self.rng.randint(3, 9))]
        self.placement, self.jobs, self.claims, self.cursors = Placement(), {}, {}, {}
        self.step, self.tiles, self.slow = 0, {}, set()
        self.has_lost_data = False
        """Whether a worker without a standby was lost. Only then may the reservations no longer fit."""
        self.regroup()

    def new_member(self, share=1.0):
        name = str(next(self.numbers))
        return Member(name, "", name, 0, int(share * self.limit_bytes))

    @property
    def run_state(self):
        leased = sorted({step for cursor in self.cursors.values() for step in cursor.leased})
        return RunState(Schedule(reached=self.step, leased=leased), cursors=dict(self.cursors))

    def arranged(self, members):
        backlog = self.ledger.backlog(self.run_state)
        present = Demand(RUN, list(self.claims.values()))
        return assignment.arrange_for_backlog(self.placement, members, present, {}, backlog).placement

    def regroup(self):
        self.placement = self.arranged(self.members)
        self.budget = memory_plan.plan(self.placement, Demand(RUN, list(self.claims.values())))
        newcomers = self.jobs.keys() - self.cursors.keys()
        self.ledger.adopt(self.budget.reservations, list(self.jobs.values()), newcomers, self.run_state)

    def draw_analysis(self):
        start, stop = self.rng.choice(SPANS)
        ranks = range(self.rng.choice([RANKS, RANKS, RANKS // 2]))
        reads = {rank: [Read("x", ((rank, rank + 1, 1), (start, stop, 1)))] for rank in ranks}
        steps = Steps(self.step, stride=self.rng.choice([1, 1, 1, 3]))
        return reading(reads=reads, depth=self.rng.choice([0, 0, 1, 3]), steps=steps)

    def submit(self):
        priority = self.rng.choice([-1, 0, 0, 1])
        self.admit([self.draw_analysis() for _ in range(self.rng.choice([1, 1, 2, 3]))], priority)

    def admit(self, analyses, priority):
        job = next(self.numbers)
        claims = {
            number: Claim(number, priority, spec, job, str(job)) for number, spec in enumerate(analyses, job)
        }
        together = Demand(RUN, list((self.claims | claims).values()))
        if not memory_plan.plan(
            assignment.arrange(self.placement, self.members, together, {}), together
        ).shortfall:
            pipelines = [Pipeline(n, "", claim.spec.steps, claim.spec.depth) for n, claim in claims.items()]
            self.jobs[job] = JobEntry(job, str(job), RUN.id, "running", 0, 0, pipelines, priority, job)
            self.claims |= claims
            self.regroup()

    def cancel(self):
        for job in self.rng.sample(list(self.jobs), min(1, len(self.jobs))):
            for pipeline in self.jobs.pop(job).pipelines:
                del self.claims[pipeline.id]
                self.cursors.pop(pipeline.id, None)
            self.regroup()

    def hang_or_wake(self):
        for pipeline in self.rng.sample(list(self.cursors), min(1, len(self.cursors))):
            cursor = self.cursors[pipeline]
            self.cursors[pipeline] = replace(cursor, suspended=pipeline in self.slow and not cursor.suspended)
            self.slow = self.slow - {pipeline} if cursor.suspended else self.slow | {pipeline}

    def join(self):
        self.members.append(self.new_member(self.rng.choice([1, 1, 0.5])))
        self.regroup()

    def lose(self):
        """A loss is provided for whenever the books balance. Tiles without a second copy are gone."""
        if len(self.members) > 2 and self.ledger.books(self.run_state).is_balanced():
            worker = self.rng.choice(range(len(self.members)))
            self.has_lost_data |= self.placement.standbys[worker] == worker
            self.tiles = {
                step: [(rank, tile) for rank, tile in held if {*self.placement.holders(rank)} != {worker}]
                for step, held in self.tiles.items()
            }
            del self.members[worker]
            self.regroup()

    def start_jobs(self):
        self.ledger.settle(self.run_state)
        for job in self.jobs.keys() - self.cursors.keys() - self.held_back():
            self.cursors |= {
                pipeline.id: Cursor(self.step, Watermark()) for pipeline in self.jobs[job].pipelines
            }

    def held_back(self):
        return self.ledger.waiting

    def is_offered_steps(self, pipeline):
        return not self.cursors[pipeline].suspended

    def put(self):
        books, clauses = self.ledger.books(self.run_state), []
        asking = [
            self.claims[n]
            for n in self.cursors
            if self.is_offered_steps(n) and self.step in self.claims[n].spec.steps
        ]
        for priority in (1, 0, -1):
            level = {claim.pipeline for claim in asking if claim.priority == priority}
            for takers in (level - books.crowded_out, level & books.crowded_out):
                if books.lend(self.step, takers):
                    clauses += [self.claims[pipeline] for pipeline in sorted(takers)]
                elif not self.has_lost_data or self.budget.reservations.fit(loads.NOW):
                    assert not all(map(self.keeps_up, takers)), "an analysis that keeps up was refused a step"
        for claim in clauses:
            cursor = self.cursors[claim.pipeline]
            self.cursors[claim.pipeline] = replace(cursor, leased=[*cursor.leased, self.step])
        self.tiles[self.step] = [(rank, tile) for rank in range(RANKS) for tile in cut(clauses, rank)]
        self.step += 1

    def keeps_up(self, pipeline):
        """Whether its job has one step under way at most, apart from those of one hung analysis."""
        cursors = [self.cursors[own.id] for own in self.jobs[self.claims[pipeline].job].pipelines]
        under_way = {step for cursor in cursors if not cursor.suspended for step in cursor.uncommitted()}
        return len(under_way) <= 1 and sum(cursor.suspended for cursor in cursors) <= 1

    def commit(self):
        for pipeline in self.cursors.keys() - self.slow:
            cursor = self.cursors[pipeline]
            for step in cursor.uncommitted()[:1]:
                kept = max(0, cursor.leased.index(step) + 1 - self.claims[pipeline].spec.depth)
                self.cursors[pipeline] = replace(
                    cursor, watermark=Watermark(step + 1), leased=cursor.leased[kept:]
                )

    def check(self):
        assert list(self.audit.violations(self.ledger, self.run_state)) == []
        held_bytes = np.zeros(len(self.members))
        for step in self.run_state.schedule.leased:
            holders = {pipeline for pipeline, cursor in self.cursors.items() if step in cursor.leased}
            for rank, tile in self.tiles[step]:
                if holders.intersection(tile.readers):
                    held_bytes[self.placement.holders(rank)] += tiles.read_bytes(tile.reads, RUN.layouts)
        room_bytes = [memory.divide(member.memory_limit_bytes).data_bytes for member in self.members]
        assert (held_bytes <= room_bytes).all(), "a worker is overfilled"

    def play(self, events=150):
        rare = [self.submit, self.submit, self.submit, self.cancel, self.join, self.lose, self.lose]
        for event in self.rng.choices(
            [*rare, *[self.hang_or_wake] * 4, *[self.put, self.commit] * 14], k=events
        ):
            event()
            self.start_jobs()
            self.check()


@pytest.mark.parametrize("ends_at_once", [False, True])
def test_a_step_costs_the_tile_that_it_shares_with_a_later_job_whose_offer_was_declined(ends_at_once):
    def reading_up_to(stop):
        return reading(reads={n: [Read("x", ((n, n + 1, 1), (0, stop, 1)))] for n in range(RANKS)})

    model = Model(0)
    model.admit([reading_up_to(PIECE_BYTES // 2)], 0)
    (first,) = model.claims
    model.cursors[first] = Cursor(0, Watermark(0), [0])
    model.admit([reading_up_to(PIECE_BYTES * 3 // 4)], 0)
    _, later = model.claims
    run_state = model.run_state
    declined = replace(run_state, schedule=replace(run_state.schedule, declined={0: [later]}))
    if ends_at_once:
        plan = memory_plan.plan(model.placement, Demand(RUN, [model.claims[first]]))
        model.ledger.adopt(plan.reservations, [model.jobs[first]], set(), declined)
    else:
        model.ledger.settle(declined)
    clauses = list(model.claims.values())
    (shared,) = cut(clauses, 0)
    assert shared.readers == (first, later)
    assert model.ledger.backlog(run_state)[0][0] >= PIECE_BYTES * 3 // 4


def cut(claims, rank):
    clauses = [
        tiles.Clause(
            claim.pipeline, 0, claim.spec.steps, claim.spec.reads[rank], claim.priority, claim.spec.depth
        )
        for claim in claims
        if rank in claim.spec.reads
    ]
    return tiles.divide(clauses, RUN.layouts)


@pytest.mark.parametrize("seed", range(40))
def test_no_worker_overfills_and_no_job_that_keeps_up_is_refused_a_step(seed):
    Model(seed).play()


@pytest.mark.parametrize("seed", [321, 342, 546])
def test_that_holds_for_the_loss_of_a_large_worker_beside_small_ones(seed):
    Model(seed).play()


def test_a_slow_analysis_cannot_pile_up_tiles_for_free_that_it_shares_with_a_quick_one():
    model, analyses = Model(0), [reading(PIECE_BYTES, ranks) for ranks in (RANKS, 2)]
    model.admit([reading(PIECE_BYTES // 4, RANKS)], priority=-1)
    model.admit(analyses, priority=0)
    model.start_jobs()
    assert len(model.cursors) == 3
    model.slow = {max(model.cursors)}
    for _ in range(200):
        model.put()
        model.commit()
        model.check()


def test_a_step_that_a_new_job_has_joined_keeps_its_price_once_that_job_has_committed_it():
    """The ranks put it after the submit, so the slow job holds the large tile that the two share."""
    model = Model(0)
    model.admit([reading(PIECE_BYTES // 4, RANKS)], priority=0)
    model.start_jobs()
    (slow,) = model.cursors
    model.cursors[slow] = replace(model.cursors[slow], leased=[0])
    model.admit([reading(PIECE_BYTES, RANKS)], priority=1)
    model.start_jobs()
    (quick,) = model.cursors.keys() - {slow}
    for leased in [0], []:
        model.cursors[quick] = replace(model.cursors[quick], leased=leased)
        model.ledger.settle(model.run_state)
        assert model.ledger.backlog(model.run_state)[0].min() >= PIECE_BYTES


def _without_cover(weights, machines):
    return 0 * weights


def _only_loans(books, *_):
    return books._is_ample()


@pytest.mark.parametrize(
    ("words", "bugs"),
    [
        ("started without its reservation", [(Model, "held_back", lambda model: set())]),
        (
            "although it hangs",
            [(Model, "is_offered_steps", lambda *_: True), (Model, "keeps_up", lambda *_: False)],
        ),
        ("promised twice", [(Books, "_is_ample", lambda books: True)]),
        ("cannot have a step that it has reserved", [(Books, "_allows", _only_loans)]),
        ("overfilled|was refused", [(loads, "shares_after_loss", _without_cover)]),
    ],
)
def test_a_planted_bug_breaks_an_invariant(monkeypatch, words, bugs):
    for bug in bugs:
        monkeypatch.setattr(*bug)
    with pytest.raises(AssertionError, match=words):
        for seed in range(200):
            Model(seed).play()


@pytest.mark.parametrize("hangs", [False, True])
def test_equals_go_on_without_a_job_whose_earlier_leg_holds_its_room_only_if_that_hangs(hangs):
    model = Model(0)
    model.admit([reading(reads={0: [Read("x", ((0, 1, 1), (0, PIECE_BYTES, 1)))]})], priority=0)
    model.start_jobs()
    (job,) = model.jobs.values()
    pieces = ((model.limit_bytes, RANKS),)
    draining = replace(job.pipelines[0], id=1, phase=Draining(1, 0, backlog=Backlog(pieces, pieces, pieces)))
    model.jobs[1] = replace(job, id=1, run=Leg("earlier"), pipelines=[draining])
    model.cursors[1] = Cursor(0, Watermark(), [0], is_draining=True)
    model.regroup()
    books = model.ledger.books(model.run_state, {1}) if hangs else model.ledger.books(model.run_state)
    assert (job.id in books.crowded_out) == hangs
