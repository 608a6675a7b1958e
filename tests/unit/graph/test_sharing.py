"""Analyses that have costly work in common, and expressions that are written twice."""

import pickle

import numpy as np
import pytest

import tailrace
from tailrace.executor import outcomes, pieces, program
from tailrace.graph import compile_job
from tests.unit.harness import Simulation

STEPS = np.random.default_rng(0).standard_normal((4, 9, 10, 8), np.float32)
SPACE = (1, 2, 3)


@pytest.fixture
def sim():
    return Simulation({"x": STEPS}, splits=([2, 7], 2))


def power(x):
    return abs(np.fft.rfft(x, axis=1)) ** 2


def pipelines_of(analyses):
    job = compile_job("job", analyses, None)
    assert list(job.by_name()) == list(analyses)
    return [[sharer.name for sharer in pipeline.sharers or [pipeline]] for pipeline in job.analyses]


def run_shared(sim, analyses, **options):
    """By analysis: each step's status, and its value or reason."""
    (pipeline,) = compile_job("job", analyses, None).analyses
    steps = [result.value for result in sim.run(pipeline, **options)]
    return {
        name: [(status, pickle.loads(value) if value else reason) for status, reason, value in outcomes]
        for name, outcomes in zip(analyses, zip(*steps, strict=True), strict=True)
    }


def count_tasks(analyses):
    pipelines = compile_job("job", analyses, None).analyses
    return sum(
        1 for pipeline in pipelines for _ in program.load(pipeline.program.pack(), pipeline.partitions)
    )


def test_only_analyses_of_one_costly_field_and_with_no_state_share_a_pipeline(sim):
    x = sim["x"]
    analyses = {
        "spectrum": power(x).mean(axis=(2, 3)),
        "plain": x.max(axis=SPACE),
        "modes": tailrace.incremental_pca(power(x), 2),
        "alert": tailrace.alert(power(sim["x"]), above=30),
        "also plain": x.max(axis=SPACE) + 1,
        "rare": power(x)[::2].max(axis=SPACE),
        "other axis": abs(np.fft.rfft(x, axis=2)).max(axis=SPACE),
        "old": power(x).max(axis=SPACE).lag(3),
        "window": power(x).max(axis=SPACE).window(2),
        "stop": tailrace.steer("stop", power(x).max(axis=SPACE)),
    }
    assert pipelines_of(analyses) == [
        ["spectrum", "alert"],
        *([n] for n in analyses if n not in ("spectrum", "alert")),
    ]


def test_an_alert_does_not_share_the_fate_of_code_that_it_does_not_need(sim):
    smooth = sim["x"].map_blocks(lambda piece: piece / 2)
    analyses = {
        "alert": tailrace.alert(smooth, above=1),
        "applied": smooth.apply(lambda step: step.max(), shape=(), dtype="f4"),
        "mean": smooth.mean(axis=SPACE),
        "mapped": smooth.map(lambda a: a + 1, elementwise=True).max(axis=SPACE),
    }
    assert pipelines_of(analyses) == [["alert", "mean"], ["applied", "mapped"]]


@pytest.mark.parametrize("seed", range(3))
def test_shared_analyses_give_what_they_give_alone(sim, seed):
    x = sim["x"]
    analyses = {
        "mean": power(x).mean(axis=(2, 3)),
        "spread": power(x).std(axis=1),
        "peak": power(x).max(axis=SPACE),
        "least": power(x).min(axis=2),
        "growth": tailrace.derivative(power(x).sum(axis=SPACE)),
        "band": power(x)[:, 1:3, 4:].sum(axis=3),
    }
    for name, shared in run_shared(sim, analyses, workers=3, seed=seed).items():
        for (status, value), alone in zip(shared, sim.run(analyses[name]), strict=True):
            assert status == alone.status
            np.testing.assert_array_equal(value if status == "ok" else None, alone.value)


def test_an_exception_fails_only_the_analyses_behind_it(sim):
    def unless_step_two(step):
        if np.array_equal(step, peaks[2]):
            raise ValueError("not this one")
        return step.sum()

    peaks = sim.values(peak := power(sim["x"]).max(axis=1))
    fussy = peak.apply(unless_step_two, shape=(), dtype="f4")
    calm = peak.apply(lambda step: step.sum(), shape=(), dtype="f4")
    results = run_shared(sim, {"fussy": fussy, "calm": calm, "behind": fussy + calm}, seed=0)
    assert [status for status, _ in results["calm"]] == ["ok"] * 4
    for name in "fussy", "behind":
        assert [status for status, _ in results[name]] == ["ok", "ok", "failed", "ok"]
        assert "not this one" in results[name][2][1]


def test_of_results_that_do_not_fit_together_the_largest_fail():
    sizes = [40 << 20, 8, 30 << 20]
    assert [status for status, _, _ in outcomes.bundle(*map(bytes, sizes))] == ["failed", "ok", "ok"]


def test_what_is_written_twice_is_computed_once(sim):
    def written():
        return np.fft.fft(np.roll(sim["x"], 1, 2) * np.arange(8.0), axis=1)

    once = written()
    assert count_tasks({"it": (written() + written()).sum(axis=SPACE)}) == count_tasks(
        {"it": (once + once).sum(axis=SPACE)}
    )


def test_expressions_that_differ_a_little_are_told_apart(sim):
    def variants(x):
        weights = np.ones(8)
        for weights[3] in (1.0, 2.0):
            yield np.fft.fft(x * weights, axis=1)
        yield from (np.fft.fft(x, axis=1, norm=norm) for norm in ("ortho", "forward"))
        yield from (np.fft.fft(np.copysign(x, zero), axis=1) for zero in (0.0, -0.0))
        yield from (np.fft.fft(array, axis=1) for array in (x[:, ::-1], x.astype("f2"), x.astype("i1")))
        yield from (x.std(axis=1, ddof=ddof, keepdims=True) + 0 * x for ddof in (0, 1))

    together = sim.values(np.stack(list(variants(sim["x"])), axis=1))
    np.testing.assert_allclose(together, np.stack(list(variants(STEPS)), axis=1), atol=1e-4)


def test_a_stored_operation_does_not_widen_the_contract(sim):
    grown = np.exp(sim["x"])
    assert sim.mask(grown.max(axis=3)[:, 3, 4] / grown.min(axis=3)[:, 3, 4], "x").sum() == 8


def test_analyses_that_read_packed_values_share_no_pipeline_and_so_no_scales():
    sim = Simulation({"phi": np.ones((1, 64)), "moments": np.ones((1, 64, 2))})
    power, packed = abs(np.fft.rfft(sim["phi"])).max(1), sim["moments"].packed()
    analyses = {"particles": power * packed[..., 0].sum(1), "heat": power * packed[..., 1].sum(1)}
    assert len(compile_job("job", analyses, None).analyses) == 2


def test_particles_that_a_rank_could_not_send_fail_only_the_sharers_that_read_them(monkeypatch):
    def refuse(*_):
        raise pieces.TooManyParticles("rank 0 has too many")

    monkeypatch.setattr(pieces.ColumnReader, "_sent", refuse)
    sim = Simulation({"x": STEPS, "e": [{"w": np.ones(5)}] * len(STEPS)})
    spectrum = power(sim["x"]).sum(axis=SPACE)
    found = run_shared(sim, {"spectrum": spectrum, "per_charge": spectrum / sim["e"]["w"].sum()})
    assert {status for status, _ in found["spectrum"]} == {"ok"}
    assert all(reason.startswith("TooManyParticles: rank 0") for _, reason in found["per_charge"])
