"""The target's jobs fit in the memory that it allows."""

import pytest
from msgspec.structs import replace

from benchmarks.workload import Field, ten_jobs
from tailrace.graph import compile_job, source
from tailrace.protocol.arrays.declaration import Layout
from tailrace.protocol.arrays.decomposition import Decomposition
from tailrace.protocol.control.placement import Member, Placement
from tailrace.protocol.state.legs import NO_LEG, Leg
from tailrace.protocol.wire.documents import Run
from tailrace.scheduler.placement import assignment, memory_plan
from tailrace.scheduler.placement.demand import Claim, Demand
from tailrace.scheduler.placement.loads import NOW

GB = 10**9


def target(ranks, heavy, names):
    """Recipes of `benchmarks/target.py`, which keep one checkpoint. Heavy ranks have ten times the median."""
    blocks = list(map(Field(ranks, (150, 125, 64), 0, heavy=heavy).block, range(ranks)))
    boxes = Decomposition.of((rank, block.box) for rank, block in enumerate(blocks))
    x = source(NO_LEG, layout := Layout("x", blocks[0].global_shape, "float32", boxes))
    specs = {name: compile_job("", {name: ten_jobs()[name](x)}, None).analyses[0] for name in set(names)}
    claims = [
        Claim(job, int(name == "alert"), replace(specs[name], snapshots=1), job, str(job))
        for job, name in enumerate(names)
    ]
    return Demand(Run(Leg("run"), {"x": layout}, [""] * ranks, [None] * ranks, 0.2), claims)


@pytest.mark.parametrize(
    ("ranks", "heavy", "workers", "groups", "names"),
    [
        (512, 4, 8, 8, list(ten_jobs())),
        (16384, 16, 256, 8, list(ten_jobs())),
        (16384, 16, 256, 8, ["growth"] * 10),
    ],
    ids=["one machine", "8 racks", "8 racks, all lag"],
)
def test_the_targets_ten_jobs_fit_in_32_gb_before_and_after_a_loss(ranks, heavy, workers, groups, names):
    demand = target(ranks, heavy, names)
    members = [Member(str(number), "", str(number % groups), 0, 32 * GB) for number in range(workers)]
    before = assignment.arrange(Placement(), members, demand, {})
    assert not memory_plan.plan(before, demand).shortfall
    for lost in "0", "7":
        left = [member for member in members if member.machine != lost]
        after = assignment.arrange_for_backlog(before, left, demand, {}, [])
        assert after.fit(NOW) and not assignment.exposure(after.placement)
