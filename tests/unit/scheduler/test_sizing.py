"""The memory limits that the manual gives, at their full scale, and the checkpoints that fit in them."""

import re
from bisect import bisect_left

import numpy as np
import pytest
from msgspec.structs import replace

import tailrace
from tailrace.campaign import recipes
from tailrace.cli.plan import imagined_run
from tailrace.cli.plan.rehearsal import Cluster, CompiledRecipe, rehearse
from tailrace.graph import compile_job, source
from tailrace.protocol.arrays.declaration import Layout
from tailrace.protocol.arrays.decomposition import Decomposition
from tailrace.protocol.control import memory
from tailrace.protocol.control.jobs import Read
from tailrace.protocol.control.placement import JobEntry, Member, Pipeline, Placement, Watermark
from tailrace.protocol.control.run_state import Cursor, RunState
from tailrace.protocol.state.legs import NO_LEG, Leg
from tailrace.protocol.wire import documents
from tailrace.protocol.wire.campaign_messages import Compile, Compiled, Propose
from tailrace.protocol.wire.documents import Run
from tailrace.scheduler.flow.ledger import Ledger
from tailrace.scheduler.jobs.supervisor import Supervisor
from tailrace.scheduler.placement import assignment, memory_plan
from tailrace.scheduler.placement.demand import Claim, Demand
from tailrace.scheduler.placement.loads import NOW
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
            Leg("run"),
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
    phi = source(
        NO_LEG, layout := Layout("phi", (8000, 6016, 1024), "float32", Decomposition.of(blocks.items()))
    )
    analyses = {
        "growth": abs(tailrace.derivative(phi)).max(axis=(1, 2, 3)),
        "modes": tailrace.incremental_pca(phi, 8, feature_axes=(3,)),
        "alert": tailrace.alert(phi, above=3.0),
    }
    claims = [Claim(n, 0, spec) for n, spec in enumerate(compile_job("", analyses, None).analyses)]
    return Demand(Run(Leg("run"), {"phi": layout}, [""] * 4096, [None] * 4096, 0.2), claims)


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
    run = Run(Leg("run"), rows(16384, 48 * MB), [""] * 16384, [None] * 16384, 0.2)
    demand = Demand(run, [Claim(job, 0, spec, job, str(job)) for job in range(10)])
    assert not on_256_workers(demand, 32 * GB, machines).shortfall


@pytest.mark.parametrize("seed", range(30))
def test_uneven_ranks_fit_after_any_loss_in_the_least_limit_that_admits_them(seed):
    rng = np.random.default_rng(seed)
    ranks, workers = int(rng.integers(20, 400)), int(rng.integers(3, 9))
    sizes = (rng.integers(MB, 2 * MB, ranks) * rng.choice([0, 1, 10], ranks, p=[0.1, 0.85, 0.05])).tolist()
    reads = {rank: [Read("x", ((rank, rank + 1, 1), (0, n, 1)))] for rank, n in enumerate(sizes) if n}
    run = Run(Leg("run"), rows(ranks, 20 * MB), [""] * ranks, [None] * ranks, 0.2)
    demand = Demand(run, [Claim(0, 0, reading(reads=reads))])

    def placed(limit_bytes):
        members = [Member(str(number), "", "", 0, limit_bytes) for number in range(workers)]
        return assignment.arrange(Placement(), members, demand, {})

    def admits(limit_bytes):
        return not memory_plan.plan(placed(limit_bytes), demand).shortfall

    limits = range(150 * MB, 10 * GB, MB)
    before = placed(limits[bisect_left(limits, True, key=admits)])
    for lost in before.members:
        left = [member for member in before.members if member != lost]
        assert assignment.arrange_for_backlog(before, left, demand, {}, []).fit(NOW)


@pytest.mark.parametrize("limit_bytes", [GB, 10 * GB, 32 * GB, 500 * GB])
def test_the_limit_that_a_refusal_names_is_the_least_with_that_room(limit_bytes):
    shares = memory.divide(limit_bytes)
    assert memory.limit_for(shares.data_bytes, 0) == pytest.approx(limit_bytes)
    assert memory.limit_for(0, shares.task_bytes) == pytest.approx(limit_bytes)
    assert memory.limit_for(0, 0, shares.data_bytes + shares.result_bytes) == pytest.approx(limit_bytes)


CAMPAIGN = 7


def average(arrays):
    return {"average": tailrace.time_average(arrays["phi"]).max(axis=(1, 2))}


def compiled(run, cluster):
    recipe, order = (
        recipes.pack(average),
        Compile(CAMPAIGN, "job", run.id, None, "", cluster.checkpoint_room(), 1),
    )
    job = documents.pack(recipes.compile_recipe(recipe, run, order).job)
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
    registry.open(run := replace(run, id=Leg("next")))
    placement = registry.place(placement, 3, (cluster.members(), []), {}, set())
    campaigns, offer = Supervisor(registry), compiled(run, cluster)
    campaigns.note_compiled(offer.compiled, offer.job, placement.members[0].id, placement.epoch)
    campaigns.serve(placement, ticks=0)
    assert kept_checkpoints(registry) == checkpoints


def test_500_analyses_of_one_job_reserve_no_more_steps_than_two():
    few, many = (plan([reading()] * count, [12 * GB] * 4) for count in (2, 500))
    assert not many.shortfall
    assert (many.reservations.reserved == few.reservations.reserved).all()


@pytest.mark.parametrize(("priority", "is_refused"), [(-1, True), (0, False)])
def test_no_lower_priority_may_cut_the_share_of_an_analysts_own_code(priority, is_refused):
    """The lag takes more than the room that the executors' whole share leaves."""
    own, lagging = reading(1000, runs_own_code=True), reading(MB, depth=75)
    run = Run(Leg("run"), rows(len(own.reads), MB), [""] * len(own.reads), [None] * len(own.reads), 0.2)
    demand = Demand(run, [Claim(0, 0, own, 0, "check"), Claim(1, priority, lagging, 1, "lag")])

    def shortfall(limit_bytes):
        members = [Member(name, "", "", 0, limit_bytes) for name in "ab"]
        return memory_plan.plan(assignment.arrange(Placement(), members, demand, {}), demand).shortfall

    reserved_bytes = 79 * MB * run.size
    assert bool(refusal := shortfall(memory.BASE_BYTES + int(reserved_bytes / 0.75))) == is_refused
    if is_refused:
        assert not shortfall(int(MB * float(re.search(r"of ([\d,.]+) MB", refusal)[1].replace(",", ""))))


def test_many_small_analyses_leave_room_for_their_executors_and_a_stand_in():
    """An executor that has worked was measured at 9 MiB, and a stand-in at 30."""
    limit_bytes = 1400 * MB
    capacity_bytes = plan([reading(1000)] * 60, [limit_bytes] * 2).reservations.capacity.max()
    assert capacity_bytes + ((60 * 9 + 30) << 20) <= memory.divide(limit_bytes).common_bytes
