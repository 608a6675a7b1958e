"""The memory limits that the manual gives, at their full scale."""

import numpy as np
import pytest

import tailrace
from tailrace.graph import compile_job, source
from tailrace.protocol.arrays.declaration import Layout
from tailrace.protocol.arrays.decomposition import Decomposition
from tailrace.protocol.control.jobs import Read
from tailrace.protocol.control.placement import JobEntry, Member, Pipeline, Placement, Watermark
from tailrace.protocol.control.run_state import Cursor, RunState
from tailrace.protocol.wire.documents import Run
from tailrace.scheduler.flow.ledger import Ledger
from tailrace.scheduler.placement import assignment, memory_plan
from tailrace.scheduler.placement.demand import Claim, Demand
from tests.unit.scheduler.test_budget import MB, plan, reading, rows

GB = 1000 * MB


def on_256_workers(demand, limit_bytes, machines=32):
    members = [Member(str(number), "", str(number % machines), 0, int(limit_bytes)) for number in range(256)]
    return memory_plan.plan(assignment.arrange(Placement(), members, demand, {}), demand)


def books(budget, cursors):
    jobs = [
        JobEntry(
            job,
            claims[0].job_name,
            "run",
            "running",
            0,
            0,
            [Pipeline(n, "", spec.steps, spec.depth) for n, _, spec, *_ in claims],
        )
        for job, claims in budget.reservations.demand.by_job().items()
    ]
    ledger, run_state = Ledger(), RunState(cursors=cursors)
    ledger.adopt(budget.reservations, jobs, set(), run_state)
    return ledger.books(run_state)


def holding(first, stop, lag=0, suspended=False):
    return Cursor(0, Watermark(first), list(range(first - lag, stop)), suspended=suspended)


@pytest.fixture(scope="module")
def halden():
    """Pipeline 0 is the derivative, which lags by one step."""
    spans = (
        [(start, start + 125, 1) for start in range(0, 8000, 125)],
        [(start, start + 94, 1) for start in range(0, 6016, 94)],
    )
    blocks = {
        64 * i + j: (x, y, (0, 1024, 1)) for i, x in enumerate(spans[0]) for j, y in enumerate(spans[1])
    }
    phi = source("", layout := Layout("phi", (8000, 6016, 1024), "float32", Decomposition.of(blocks.items())))
    analyses = {
        "growth": abs(tailrace.derivative(phi)).max(axis=(1, 2, 3)),
        "modes": tailrace.incremental_pca(phi, 8, feature_axes=(3,)),
        "alert": tailrace.alert(phi, above=3.0),
    }
    claims = [Claim(n, 0, spec) for n, spec in enumerate(compile_job("", analyses, None).analyses)]
    return Demand(Run("run", {"phi": layout}, [""] * 4096, [None] * 4096, 0.2), claims)


@pytest.mark.parametrize("hung", range(3))
def test_haldens_main_job_goes_on_beside_a_hung_analysis_in_13_gb(halden, hung):
    budget = on_256_workers(halden, 13 * GB)
    assert not budget.shortfall
    cursors = {n: holding(50, 51, lag=n == 0) for n in range(3)}
    cursors[hung] = holding(10, 13, lag=hung == 0, suspended=True)
    assert books(budget, cursors).lend(51, cursors.keys() - {hung})


def test_in_21_gb_it_has_room_for_all_five_steps_that_come_before_a_hang_is_known(halden):
    cursors = {0: holding(10, 14, lag=1), 1: holding(14, 14), 2: holding(14, 14)}
    assert books(on_256_workers(halden, 21 * GB), cursors).lend(14, cursors.keys())


@pytest.mark.parametrize("machines", [32, 8])
def test_ten_jobs_that_read_a_tenth_of_16384_ranks_fit_in_32_gb(machines):
    sizes = np.where(np.arange(16384) % 1000, 4_800_000, 48 * MB).tolist()
    spec = reading(
        reads={rank: [Read("x", ((rank, rank + 1, 1), (0, size, 1)))] for rank, size in enumerate(sizes)}
    )
    run = Run("run", rows(16384, 48 * MB), [""] * 16384, [None] * 16384, 0.2)
    demand = Demand(run, [Claim(job, 0, spec, job, str(job)) for job in range(10)])
    assert not on_256_workers(demand, 32 * GB, machines).shortfall


def test_500_analyses_of_one_job_reserve_no_more_steps_than_two():
    few, many = (plan([reading()] * count, [12 * GB] * 4) for count in (2, 500))
    assert not many.shortfall
    assert (many.reservations.reserved == few.reservations.reserved).all()
