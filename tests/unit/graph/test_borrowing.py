"""Which running analysis a peek may take its state from."""

import numpy as np
import pytest

import tailrace
from tailrace import incremental_pca as pca
from tailrace import time_average as average
from tailrace.graph import compile_job, source
from tailrace.graph.compile.borrowing import borrow
from tailrace.protocol.arrays.assembly import assemble
from tailrace.protocol.arrays.declaration import Layout
from tailrace.protocol.arrays.decomposition import Decomposition
from tailrace.protocol.state.legs import NO_LEG
from tests.unit.harness import blocks_on

LAYOUT = assemble([{"phi": tailrace.Block((60, 40), (20 * n, 0), (20, 40), "f4")} for n in range(3)])["phi"]
WEIGHTS = np.linspace(1, 2, 40)


def total(x, start=0.0, factor=1):
    return tailrace.scan(lambda state, step: (factor * state + step,) * 2, start, x)


def mean_spectrum(x):
    return average(abs(np.fft.rfft(x, axis=2)))


def can_borrow(peeked, running, layout=LAYOUT):
    peek, lender = (
        compile_job("", {"x": tailrace.capture(x, x.time > 0) if large else x}, None).analyses[0]
        for x, large in [(peeked(source(NO_LEG, layout)), True), (running(source(NO_LEG, layout)), False)]
    )
    return borrow(peek, 1, lender) is not None


@pytest.mark.parametrize(
    ("peeked", "running"),
    [
        (average, lambda x: average(x).max(axis=(1, 2))),
        (lambda x: average(x)[:, :10], lambda x: average(x)[:, ::10]),
        (lambda x: x - average(x), lambda x: average(x**2).sum(axis=1) + average(x).sum(axis=1)),
        (lambda x: average(abs(x - x.lag(1))), lambda x: average(abs(x - x.lag(1)))[:, ::4]),
        (lambda x: average(abs(np.fft.rfft(x))), lambda x: average(abs(np.fft.rfft(x))).sum(axis=1)),
        (lambda x: average(tailrace.derivative(x)), lambda x: average(tailrace.derivative(x))[:, ::4]),
        (lambda x: average(x.window(3).std(axis=1)), lambda x: average(x.window(3).std(axis=1))[:, ::4]),
        (lambda x: total(average(x)), lambda x: total(average(x)).sum(axis=2)),
        (lambda x: pca(x, 3)["components"], lambda x: pca(x, 3, components=False)),
        (lambda x: pca(x, 3)["mean"], lambda x: pca(x, 3)["explained_variance"]),
        (lambda x: pca(x, 3, weights=WEIGHTS)["mean"], lambda x: pca(x, 3, weights=WEIGHTS, thin=4)),
        (lambda x: pca(x, 3, 2)["components"], lambda x: pca(x, 3, 2, thin=4)),
    ],
)
def test_the_same_scan_lends_its_state_whatever_its_job_publishes(peeked, running):
    assert can_borrow(peeked, running)


@pytest.mark.parametrize(
    ("peeked", "running"),
    [
        (average, lambda x: average(2 * x)),
        (lambda x: average(2 * x), lambda x: average(3 * x)),
        (average, lambda x: average(x)[:, :10]),
        (lambda x: average(x[:, :, :20]), lambda x: average(x[:, :, 20:])),
        (lambda x: average(x - x.mean(axis=(1, 2), keepdims=True)), average),
        (total, lambda x: total(x, start=1.0)),
        (total, lambda x: total(x, factor=2)),
        (lambda x: total(total(total(x))), lambda x: total(total(total(x, factor=2)))),
        (lambda x: pca(x, 3)["mean"], lambda x: pca(x, 4)),
        (lambda x: pca(x, 3)["mean"], lambda x: pca(x, 3, forget=0.9)),
        (lambda x: pca(x, 3, weights=WEIGHTS)["mean"], lambda x: pca(x, 3, weights=WEIGHTS[::-1])),
    ],
)
def test_state_that_differs_or_is_partly_missing_is_not_lent(peeked, running):
    assert not can_borrow(peeked, running)


@pytest.mark.parametrize(
    ("peeked", "running"),
    [
        (lambda x: pca(x, 2)["mean"], lambda x: pca(x, 2, thin=12, method="full")),
        (mean_spectrum, lambda x: mean_spectrum(x).max(axis=1)),
    ],
)
def test_a_state_on_staggered_blocks_is_lent_whatever_its_job_publishes(peeked, running):
    blocks = Decomposition.of(blocks_on((5, 4, 4), 9, is_staggered=True).items())
    assert can_borrow(peeked, running, Layout("phi", (45, 36, 36), "float64", blocks, 1, False))
