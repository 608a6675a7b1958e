"""A step adds little to a large lag or window, so the plan reserves one version of it and not two."""

from bisect import bisect_left

import numpy as np
import pytest
from msgspec.structs import replace

from tailrace.campaign import stored_values
from tailrace.cli.plan import imagined_run
from tailrace.executor import packing
from tailrace.executor.kernels import histories
from tailrace.executor.program import ABSENT
from tailrace.graph import compile_job, source
from tailrace.protocol.control.by_partition import NO_AMOUNTS
from tailrace.protocol.control.jobs import StateSlot
from tailrace.protocol.control.placement import Member, Placement
from tailrace.protocol.state.legs import NO_LEG
from tailrace.scheduler.placement import assignment, memory_plan
from tailrace.scheduler.placement.demand import Claim, Demand
from tests.unit.harness import Simulation

ELEMENTS = packing.APART_BYTES // 8


@pytest.mark.parametrize(("length", "steps"), [(3, 5), (33, 36), (33, 37)])
@pytest.mark.parametrize("kind", ["window", "lag"])
def test_a_step_renews_and_holds_no_more_than_the_plan_says(kind, length, steps):
    sim = Simulation({"x": np.ones((steps, 2, ELEMENTS))}, (2,))
    y = sim["x"].map(lambda step: step.map_blocks(lambda block: block + 1, dtype=float))
    analysis = (y.window(length).max(1) if kind == "window" else y - y.lag(length)).max((1, 2))
    spec = sim.compile(analysis)
    sim.run(analysis)
    packed, blobs = sim.last_run.state[1]
    new_bytes = sum(len(blob) for (step, _), blob in blobs.items() if step == steps - 1)
    assert len(packed) < 4096
    assert 0 < new_bytes <= spec.renewed_bytes[1] <= spec.state_bytes[1] / 3
    assert sum(map(len, blobs.values())) <= spec.state_bytes[1]


@pytest.mark.parametrize("kind", ["window", "lag", "lag with a gap"])
def test_a_restored_history_frees_its_values_one_by_one(kind):
    values = np.arange(4.0)[:, None].repeat(ELEMENTS, 1)
    slot = StateSlot(0, 0, f"{kind} 0", ((0, ELEMENTS, 1),), kind=kind.split()[0], length=4)
    segments = (values[:2], (ABSENT,), values[3:]) if "gap" in kind else (values,)
    saved = histories.WindowState(3, 4, segments) if kind == "window" else histories.LagState(3, segments)
    restored = stored_values._from_record(stored_values.to_record(saved, slot), slot, 0)
    grow = histories.extend if kind == "window" else histories.remember
    after = grow(4, 1, restored, (4,), np.full(ELEMENTS, 4.0))
    packed, blobs = packing.pack_state(after, packing.PackedState(b"", {}), 4)
    assert len(packed) < 4096
    assert [np.frombuffer(blob)[0] for blob in blobs.values()] == (
        [1, 3, 4] if "gap" in kind else [1, 2, 3, 4]
    )


def test_a_float64_window_of_two_arrays_needs_about_what_two_versions_of_a_float32_one_do():
    run = imagined_run(["n=f4:8000x4000", "phi=f4:8000x4000"], "8x8", None, None, None)
    product = source(NO_LEG, run.layouts["n"]) * source(NO_LEG, run.layouts["phi"])

    def least_limit(steps, **changes):
        (spec,) = compile_job("", {"mean": steps.window(20).mean(1).max((1, 2))}, None).analyses
        demand = Demand(run, [Claim(0, 0, replace(spec, **changes))])

        def admits(limit_bytes):
            members = [Member(str(number), "", "", 0, limit_bytes) for number in range(2)]
            return not memory_plan.plan(
                assignment.arrange(Placement(), members, demand, {}), demand
            ).shortfall

        limits = range(10**9, 10**11, 10**8)
        return limits[bisect_left(limits, True, key=admits)]

    assert least_limit(product) < 1.15 * least_limit(+product, renewed_bytes=NO_AMOUNTS)
