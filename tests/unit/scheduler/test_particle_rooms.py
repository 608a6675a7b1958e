"""The rooms for particles fit a worker together, and cost the same however jobs and workers are arranged."""

import re
from itertools import permutations, product

import pytest
from msgspec.structs import replace

from tailrace.protocol.arrays.declaration import Layout
from tailrace.protocol.arrays.decomposition import Decomposition
from tailrace.protocol.arrays.particles import ColumnRead, ColumnSpec
from tailrace.protocol.control import memory, particle_rooms
from tailrace.protocol.control.jobs import Read
from tailrace.protocol.control.placement import PEEK_PRIORITY
from tailrace.scheduler.placement import memory_plan
from tailrace.scheduler.placement.demand import Claim, Demand
from tailrace.scheduler.placement.loads import NOW
from tests.unit.scheduler.test_budget import MB, RANKS, placed, reading

GB = 1000 * MB
CELLS = {rank: ((rank, rank + 1, 1),) for rank in range(RANKS)}
LAYOUT = Layout("e", (RANKS,), "uint8", Decomposition.of(CELLS.items()), columns=(ColumnSpec("v", "f8"),))
READS = {rank: [Read("e", cell, column=ColumnRead("v", "f8"))] for rank, cell in CELLS.items()}
PARTICLES = reading(reads=READS)
OWN_CODE = replace(PARTICLES, runs_own_code=True)


def reservations(jobs, limit_bytes, numbers=range(9), standbys=(1, 2, 3, 0)):
    """`jobs` has the analyses of each priority."""
    placement, demand = placed(limits=[limit_bytes] * 4)
    claims = [
        Claim(10 * job + place, priority, spec, job, f"at {priority}")
        for job, (priority, specs) in zip(numbers, jobs.items(), strict=False)
        for place, spec in enumerate(specs)
    ]
    run = replace(demand.run, layouts=demand.run.layouts | {"e": LAYOUT})
    return memory_plan.Reservations(replace(placement, standbys=[*standbys]), Demand(run, claims))


def rooms_of(plan, worker=0):
    readers = particle_rooms.readers_among([(claim.priority, claim.spec) for claim in plan.demand.claims])
    return particle_rooms.of_worker(plan.placement, worker, readers)


@pytest.mark.parametrize("limit_bytes", [2 * GB, 4 * GB, 64 * GB])
def test_five_priorities_and_a_peek_fit_below_an_analysts_own_code(limit_bytes):
    jobs = {5: [OWN_CODE, PARTICLES]} | dict.fromkeys([4, 3, 2, 1], [PARTICLES] * 2)
    plan = reservations(jobs | {PEEK_PRIORITY: [PARTICLES]}, limit_bytes)
    assert plan.shortfall() == ""
    assert all(size_bytes > limit_bytes // 2000 for size_bytes in rooms_of(plan).sizes.values())


@pytest.mark.parametrize(
    ("top", "limit_bytes", "priorities"), [(PARTICLES, 64 * GB, 5), (OWN_CODE, 4 * GB, 2)]
)
def test_each_room_is_half_of_the_one_above_while_they_fit(top, limit_bytes, priorities):
    jobs = {0: [top] * 2} | {-above: [PARTICLES] * 2 for above in range(1, priorities)}
    halves = {-above: memory.particle_room(limit_bytes, above) // 2 for above in range(priorities)}
    assert rooms_of(reservations(jobs, limit_bytes)).sizes == halves


def test_the_rooms_cost_the_same_whatever_the_jobs_numbers_and_the_standbys():
    jobs, costs = {2: [OWN_CODE], 1: [PARTICLES] * 2, 0: [PARTICLES]}, set()
    for numbers, standbys in product(permutations(range(3)), [(1, 2, 3, 0), (1, 0, 0, 0)]):
        plan = reservations(jobs, 4 * GB, numbers, standbys)
        costs.add(tuple(int(plan.fixed[job][NOW, 0]) // MB for job in numbers))
    assert costs == {(1038, 779, 259)}


@pytest.mark.parametrize("depth", [0, 1])
@pytest.mark.parametrize("standbys", [(1, 2, 3, 0), (1, 0, 0, 0), (0, 0, 0, 1)])
def test_a_worker_may_be_sent_no_more_than_it_has_reserved(standbys, depth):
    plan = reservations({0: [replace(PARTICLES, depth=depth)]}, 4 * GB, standbys=standbys)
    for holder in range(4):
        served = [worker for worker in range(4) if standbys[worker] == holder != worker]
        copied_bytes = sum(rooms_of(plan, worker).copied_sizes[0] for worker in served)
        assert rooms_of(plan, holder).sizes[0] + copied_bytes <= plan.fixed[0][NOW, holder]


def test_a_refusal_names_the_least_limit_although_the_rooms_grow_with_it():
    jobs = {3: [OWN_CODE, PARTICLES], 2: [PARTICLES] * 2, 1: [PARTICLES] * 2, 0: [reading(MB)]}
    named = re.search(r"limit of ([\d,.]+) MB", reservations(jobs, GB).shortfall())[1]
    limit_bytes = round(float(named.replace(",", "")) * MB)
    assert limit_bytes < 10 * GB and not reservations(jobs, limit_bytes).shortfall()
    assert reservations(jobs, limit_bytes - MB).shortfall()


def test_a_refusal_says_so_if_no_limit_would_do():
    jobs = {2: [PARTICLES] * 2, 1: [OWN_CODE, PARTICLES], 0: [reading(100 * MB)]}
    assert reservations(jobs, 20 * GB).shortfall().startswith("no memory limit would do")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 9105")
def test_a_third_priority_fits_on_large_workers_below_two_with_several_readers():
    jobs = {2: [PARTICLES] * 2, 1: [OWN_CODE, PARTICLES], 0: [reading(100 * MB)]}
    assert not reservations(jobs, 20 * GB).shortfall()
