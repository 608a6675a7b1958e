"""The compiler's estimates of a step's memory, against what the tasks really allocate."""

import tracemalloc
from unittest import mock

import dask.array as da
import numpy as np
import pytest

import tailrace
from tailrace.executor.kernels import slabs
from tests.unit import harness

SPACE = (1, 2, 3)
TILE_BYTES = 1 << 20
"""No estimate has the temporaries of a kernel that works in tiles."""
ANALYSES = {
    "spectrum": lambda u: abs(np.fft.fft2(u)) ** 2,
    "whole transform": lambda u: np.fft.fftn(u, axes=SPACE),
    "transform across ranks": lambda u: np.fft.fft(u, axis=1),
    "padded transform": lambda u: np.fft.fft(u, n=200),
    "padded, then cropped": lambda u: np.fft.fft2(u[:, :2], s=(4, 4096)),
    "inverse, padded first": lambda u: np.fft.irfft2(u[:, :2], s=(8192, 4)),
    "there and back": lambda u: np.fft.irfft2(np.fft.rfft2(u)),
    "many transforms": lambda u: sum(np.fft.fft(u * n) for n in range(1, 6)),
    "two uses": lambda u: np.fft.fft(u) * np.fft.fft(u, axis=2).conj(),
    "transform in time": lambda u: np.fft.fft(u.window(2), axis=1),
    "unwrap": lambda u: np.unwrap(u, axis=1),
    "argsort": np.argsort,
    "nanmedian": lambda u: np.nanmedian(u, axis=3),
    "weighted quantile": lambda u: np.quantile(u, 0.3, axis=2, weights=np.ones(128), method="inverted_cdf"),
    "cumsum": lambda u: np.cumsum(u, axis=1),
    "einsum": lambda u: np.einsum("tijk,tijl->tkl", u, u),
    "matmul": lambda u: u @ np.ones((64, 64)),
    "repeat": lambda u: np.repeat(u, 3, axis=3),
    "variance of a short axis": lambda u: u.reshape(-1, 2, 4096, 128).var(axis=1),
    "variance in time": lambda u: u.window(2).std(axis=1),
    "argmax of a short axis": lambda u: np.argmax(u.reshape(-1, 2, 4096, 128), axis=1),
    "nanargmax": lambda u: np.nanargmax(u, axis=1),
    "groupby": lambda u: u.groupby(np.arange(128 * 128 * 64, dtype="u1").reshape(u.shape[1:])).mean(),
    "packed derivative": lambda u: abs(tailrace.derivative(u.packed())),
    "complex matmul": lambda u: u @ np.full((64, 8), 1j),
    "gradient of integers": lambda u: np.gradient((100 * u).astype("i2"), np.arange(128) ** 1.5, axis=2),
    "dask spectrum": lambda u: u.map(lambda step: (abs(da.fft.fft(step)) ** 2).mean(axis=(0, 1))),
    "dask nanvar": lambda u: u.map(da.nanvar),
    "apply": lambda u: u.apply(np.max, shape=(), dtype="f4"),
}


@pytest.mark.parametrize("name", ANALYSES)
def test_a_step_allocates_no_more_than_is_reserved_for_it(name):
    sim = harness.Simulation({"u": np.random.default_rng(0).random((2, 128, 128, 64), "f4")})
    value = ANALYSES[name](sim["u"])
    spec = sim.compile(value.sum(axis=tuple(range(1, value.ndim))) if value.ndim > 1 else value)
    assert peak_bytes(sim, spec) <= spec.scratch_bytes.total + spec.working_bytes + TILE_BYTES


@pytest.mark.parametrize("order", "CF")
@pytest.mark.parametrize("axes", [(0,), (1,), (2,), (0, 2), (0, 1, 2)])
@pytest.mark.parametrize("elements", [1, 20, 80])
def test_slabs_give_what_the_whole_block_would(monkeypatch, elements, axes, order):
    monkeypatch.setattr(slabs, "SLAB_ELEMENTS", elements)
    block = np.random.default_rng(0).random((5, 6, 7)).copy(order)
    for function in (lambda x: np.fft.rfftn(x, axes=axes)), (lambda x: np.median(x, axes, keepdims=True)):
        np.testing.assert_allclose(slabs.by_slabs(function, axes, block), function(block), 1e-13, strict=True)


def test_an_analysis_says_whether_it_calls_code_whose_memory_is_unknown():
    def own(block):
        return block

    sim = harness.Simulation({"u": np.zeros((1, 8, 8))})
    u = sim["u"]
    unknown = [
        u.apply(own, shape=(8, 8), dtype=float),
        u.map_blocks(own).sum(axis=1),
        tailrace.scan(lambda total, x: (total + x.map_blocks(own), total), lambda x: 0 * x, u),
    ]
    known = [tailrace.time_average(u), tailrace.alert(u, above=1), u.map(lambda x: x * 2)]
    assert [sim.compile(x).runs_own_code for x in unknown + known] == [True] * 3 + [False] * 3


def peak_bytes(sim, analysis):
    finish, peaks = harness._Run.finish, []

    def traced(run):
        tracemalloc.start()
        try:
            return finish(run)
        finally:
            peaks.append(tracemalloc.get_traced_memory()[1])
            tracemalloc.stop()

    with mock.patch.object(harness._Run, "finish", traced):
        assert sim.values(analysis, workers=1)
    return max(peaks)


@pytest.mark.parametrize("statistic", [lambda x: x[(abs(x) < 0.9) & (x * x > 0.01)].max(), np.median])
def test_a_statistic_of_particles_takes_no_more_memory_for_more_rows(statistic):
    peaks = []
    for rows in 3_000_000, 9_000_000:
        x = np.random.default_rng(0).random(rows, "f4")
        sim = harness.Simulation({"e": [{"x": x}]}, (1,))
        analysis = statistic(sim["e"]["x"])
        assert sim.values(analysis) == [statistic(x)]
        peaks.append(peak_bytes(sim, analysis))
    assert peaks[1] <= peaks[0] + TILE_BYTES


@pytest.mark.parametrize("invert", [False, True])
def test_a_search_in_a_large_table_makes_no_copy_of_it(invert):
    table, values = np.arange(0.0, 4e6, 2), np.linspace(0, 5e6, 200).round()
    sim = harness.Simulation({"u": values[None]})
    found = np.isin(sim["u"], table, invert=invert)
    np.testing.assert_array_equal(sim.values(found), [np.isin(values, table, invert=invert)])
    assert peak_bytes(sim, found) < table.nbytes


def test_a_search_in_a_large_unsorted_table_of_dense_labels_sorts_nothing_in_a_step():
    table = np.random.default_rng(0).permutation(np.arange(0, 2_000_000, 2))
    sim = harness.Simulation({"u": np.arange(200)[None]})
    spec = sim.compile(np.isin(sim["u"], table).sum(axis=1))
    with mock.patch("numpy.unique", side_effect=AssertionError("NumPy has fallen back on sorting")):
        assert sim.values(spec) == [100]


def test_a_transform_that_crops_before_it_pads_reserves_for_no_larger_stage():
    sim = harness.Simulation({"u": np.zeros((1, 64, 8192), "f4")}, (1,))
    plain, turned = (sim.compile(np.fft.fft2(sim["u"], s=s).sum(axis=(1, 2))) for s in (None, (8192, 64)))
    assert turned.working_bytes <= plain.working_bytes


def test_the_singular_values_of_one_chunk_take_no_room_for_vectors():
    sim = harness.Simulation({"u": (steps := np.random.default_rng(0).random((1, 300, 200), "f4"))}, (1,))
    spec = sim.compile(sim["u"].map(lambda step: np.linalg.svd(step, compute_uv=False)))
    np.testing.assert_allclose(sim.values(spec), np.linalg.svdvals(steps), rtol=1e-5, strict=True)
    assert spec.working_bytes <= 10 * steps.nbytes
