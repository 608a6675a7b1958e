"""Dask code works with either kind of Dask array, and gets copies unless it asks not to."""

import os
import subprocess
import sys

import dask
import dask.array as da
import numpy as np
import pytest

import tailrace
from tailrace.analyses.pca.svd import advance
from tailrace.graph.dask import adapter
from tailrace.graph.rules import foreign
from tests.system import ROOT
from tests.unit.harness import Simulation

DATA = np.random.default_rng(0).normal(size=(4, 30, 20))
SIM = Simulation({"x": DATA}, (3, [7]))
X = SIM["x"]


def check_everything_that_is_traced():
    def equal(analysis, expected):
        np.testing.assert_allclose(SIM.values(analysis), expected)

    equal(X.map(lambda step: (2 * step).max(axis=0)), 2 * DATA.max(1))
    equal(tailrace.alert(X, above=1).map(lambda alert: alert.count), (DATA > 1).sum((1, 2)).tolist())
    equal(X.map_blocks(np.add, X[:, ::-1]), DATA + DATA[:, ::-1])
    equal(X.apply(np.sort, shape=(30, 20), dtype="f8"), np.sort(DATA))
    equal(np.cumsum(X, axis=1).argmax(axis=2), DATA.cumsum(1).argmax(2))
    equal(
        tailrace.time_average(X)[:, 0, 0],
        [DATA[0, 0, 0], *(np.trapezoid(DATA[:n, 0, 0]) / (n - 1) for n in (2, 3, 4))],
    )
    for initial in 0, da.zeros_like:
        equal(tailrace.scan(lambda total, step: (total + step,) * 2, initial, X), DATA.cumsum(0))
    for axes, samples in ((2,), DATA.reshape(-1, 20)), ((1, 2), DATA.reshape(4, -1)):
        variances = np.linalg.eigvalsh(np.cov(samples.T))[:-3:-1]
        np.testing.assert_allclose(
            SIM.values(tailrace.incremental_pca(X, 2, axes))[-1].explained_variance, variances
        )
    # Each of these arrays is freed before the next is made, which then tends to get the same `id`.
    equal(
        X.map(lambda step: [tailrace.reduce_chunks(np.max, max, step + n) for n in range(20)]),
        DATA.max((1, 2))[:, None] + np.arange(20),
    )
    if adapter.QUERY_PLANNING:
        with pytest.raises(NotImplementedError, match="DASK_ARRAY__QUERY_PLANNING=False"):
            X.map(lambda step: step @ step.T)


@pytest.mark.parametrize("setting", [True, False])
def test_either_setting_of_query_planning_works(setting):
    """Dask reads the setting once, so each needs a process of its own."""
    code = (
        "from tests.unit.graph import test_dask_adapter as tests; tests.check_everything_that_is_traced(); "
        f"assert tests.adapter.QUERY_PLANNING is {setting}"
    )
    environment = os.environ | {"DASK_ARRAY__QUERY_PLANNING": str(setting), "OMP_NUM_THREADS": "1"}
    subprocess.run([sys.executable, "-c", code], cwd=ROOT, env=environment, check=True)


def test_a_graph_that_lacks_a_chunk_is_refused_with_a_way_out():
    sim = Simulation({"x": DATA[:, :4]}, (2,))
    with pytest.raises(ValueError, match=r"rechunk\(-1\)"):
        sim.compile(sim["x"].map(da.linalg.qr))
    q, r = sim.values(sim["x"].map(lambda a: da.linalg.qr(a.rechunk(-1))))[0]
    np.testing.assert_allclose(q @ r, DATA[0, :4])


def test_an_analyst_can_reduce_chunks_in_a_tree_and_reserve_memory_for_it():
    def corners(step):
        return tailrace.reduce_chunks(
            lambda chunk, start: {start: chunk[0, 0]},
            lambda *parts: {start: value for part in parts for start, value in part.items()},
            step,
            labels=tailrace.chunk_starts(step),
            nbytes=1000,
        )

    sim = Simulation({"x": DATA}, (30, 2))
    analysis = sim["x"].map(corners)
    assert sim.values(analysis, seed=1)[0] == {(r, c): DATA[0, r, c] for r in range(30) for c in (0, 10)}
    assert max(sim.compile(analysis).scratch_bytes.values()) == 16 * 1000


def test_reduce_groups_gives_its_leaf_as_many_chunks_as_fit():
    def counts(step):
        chunk_bytes = step.blocks[0].nbytes
        return tailrace.reduce_groups(
            lambda *chunks: [len(chunks)], lambda *parts: np.concatenate(parts), step, 4 * chunk_bytes
        )

    sim = Simulation({"x": DATA}, (30,))
    assert sorted(sim.values(sim["x"].map(counts))[0]) == [2] + [4] * 7


def test_a_state_with_turnover_reserves_only_its_shares():
    def spec_with(add):
        def advance(total, step):
            total = tailrace.map_chunks(add, total, step, chunks=step.chunks, dtype=step.dtype)
            return total, total

        analysis = tailrace.scan(advance, da.zeros_like, X)
        np.testing.assert_allclose(SIM.values(analysis), DATA.cumsum(0))
        return SIM.compile(analysis)

    plain, marked = spec_with(np.add), spec_with(tailrace.with_turnover(np.add, renewed=0.25, held=0.5))
    assert plain.state_bytes.total == DATA[0].nbytes
    assert (marked.renewed_bytes.total, marked.state_bytes.total) == (DATA[0].nbytes / 4, DATA[0].nbytes / 2)


@pytest.mark.parametrize("mark", [tailrace.without_copies, lambda function: function])
def test_state_is_updated_in_place_only_by_a_function_that_asks_for_it(mark):
    class Copies(int):
        def __deepcopy__(self, memo):
            return Copies(self + 1)

    def update(state, step):
        fresh = dask.delayed(tailrace.without_copies(lambda: Copies(0)))()
        return fresh, dask.delayed(mark(lambda own, _: own > 0))(state, step[0, 0])

    was_copied = SIM.values(tailrace.scan(update, dask.delayed(Copies(0)), X))[1:]
    assert was_copied == [mark is not tailrace.without_copies] * 3


def test_a_function_without_copies_cannot_overwrite_a_state_that_is_also_published():
    def update(total, step):
        add = tailrace.without_copies(lambda total, step: np.add(total, step, out=total))
        return tailrace.map_chunks(add, total, step, chunks=total.chunks, dtype=total.dtype), total

    totals = SIM.values(tailrace.scan(update, lambda first: 0 * first, X))
    np.testing.assert_allclose(totals[1:], SIM.arrays["x"].cumsum(0)[:-1])


def test_the_code_of_the_built_in_analyses_is_trusted_no_more_than_an_analyst_s():
    assert foreign.needs_copies(advance)
