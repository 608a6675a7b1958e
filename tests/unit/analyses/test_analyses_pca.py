"""`incremental_pca` against a batch PCA of all used steps."""

import numpy as np
import pytest
from sklearn.decomposition import PCA

from tailrace import derivative, incremental_pca
from tailrace.analyses.pca import basis
from tailrace.analyses.pca.svd import PROBES, TRIALS, Bookkeeping, advance
from tests.unit.harness import Simulation

EXACT, TRUNCATED = (2,), None
both_methods = pytest.mark.parametrize("axes", [EXACT, TRUNCATED], ids=["exact", "truncated"])


def field(steps, shape=(30, 24), modes=40, decay=0.7):
    rng = np.random.default_rng(5)
    amplitudes = rng.normal(size=(steps, modes)) * decay ** np.arange(modes)
    return np.tensordot(amplitudes, rng.normal(size=(modes, *shape)), 1) + 0.25


def as_rows(steps, axes):
    axes = axes or tuple(range(1, steps.ndim))
    moved = np.moveaxis(steps, axes, range(-len(axes), 0))
    return moved.reshape(-1, np.prod(moved.shape[-len(axes) :])).astype(np.result_type(steps, float))


def assert_batch(value, steps, axes, tolerance):
    rows = as_rows(steps, axes)
    batch = PCA(len(value.explained_variance), svd_solver="full").fit(rows)
    assert value.n_samples == len(rows)
    np.testing.assert_allclose(value.explained_variance, batch.explained_variance_, rtol=tolerance)
    np.testing.assert_allclose(
        value.explained_variance_ratio, batch.explained_variance_ratio_, rtol=tolerance
    )
    # Where a row's largest magnitude comes with both signs, as in boolean data, rounding picks the sign.
    tied = np.isclose(batch.components_.max(axis=1), -batch.components_.min(axis=1), rtol=1e-12, atol=0)
    signs = np.where(tied, np.sign(np.vecdot(value.components, batch.components_)), 1)
    np.testing.assert_allclose(value.components * signs[:, None], batch.components_, atol=10 * tolerance)
    np.testing.assert_allclose(value.mean, batch.mean_, rtol=1e-13, atol=tolerance * rows.std())


@pytest.mark.parametrize("order", "CF")
@pytest.mark.parametrize("axes", [(3,), (1,), (-2,), (1, 3), (3, 2), (1, 2, 3)])
def test_feature_axes_equal_scikit_learn(axes, order):
    phi = field(8, (9, 7, 6)).astype("f4")
    sim = Simulation({"phi": phi}, (5, [1, 3, 4]), order=order)
    values = sim.values(incremental_pca(sim["phi"], 3, axes), workers=3, skipped={2}, seed=2)
    assert_batch(values[4], phi[[0, 1, 3, 4, 5]], axes, 1e-5)
    assert_batch(values[-1], np.delete(phi, 2, axis=0), axes, 1e-5)
    assert values[-1].error == 0


def test_ranks_that_divide_only_the_features_share_the_work():
    phi = field(2, (257, 256, 32), modes=3).astype("f4").repeat(2, axis=1)
    sim = Simulation({"phi": phi}, (1, 1, 4))
    analysis = incremental_pca(sim["phi"], 3, 3)
    scratch = sim.compile(analysis).scratch_bytes
    assert max(scratch.values()) < 0.3 * phi[0].nbytes
    value = sim.values(analysis, workers=4)[-1]
    rows = as_rows(phi, (3,))
    np.testing.assert_allclose(
        value.explained_variance, np.linalg.eigvalsh(np.cov(rows.T))[:-4:-1], rtol=1e-6
    )
    np.testing.assert_allclose(value.mean, rows.mean(axis=0), atol=1e-6)


@both_methods
@pytest.mark.parametrize(
    "convert",
    [
        lambda phi: (1e19 * (1 + 1e-3 * phi)).astype("f4"),
        lambda phi: (1e-19 * phi).astype("f4"),
        lambda phi: 1e9 + phi,
        lambda phi: phi.astype("f2"),
        lambda phi: (128 + 10 * phi).astype("u1"),
        lambda phi: phi > 0,
    ],
    ids=["density", "tiny", "offset", "half", "unsigned", "bool"],
)
def test_types_and_physical_units(axes, convert):
    phi = convert(field(10))
    sim = Simulation({"phi": phi}, (3,))
    assert_batch(sim.values(incremental_pca(sim["phi"], 3, axes))[-1], phi, axes, 1e-5)


def faded_variances(rows, samples_a_step, forget):
    weights = np.repeat(forget ** np.arange(len(rows) // samples_a_step)[::-1], samples_a_step)
    centred = (rows - np.average(rows, 0, weights)) * np.sqrt(weights)[:, None]
    return np.linalg.svd(centred, compute_uv=False) ** 2 / (weights.sum() - weights @ weights / weights.sum())


@pytest.mark.parametrize("forget", [1, 0.5])
@pytest.mark.parametrize("amplitude", [1, 1e19, 1e-100])
@pytest.mark.parametrize("drift", [0, 0.3])
def test_a_mode_whose_tails_underflow_has_the_batchs_variances(drift, amplitude, forget):
    step, radius, angle = np.ogrid[:8, :256, :48]
    x, phase = (radius - 30 - drift * step) / 5, angle * np.pi / 8 - 0.3 * step
    phi = amplitude * np.exp(0.05 * step - x**2) * (np.cos(phase) + 0.3 * x * np.sin(phase))
    sim = Simulation({"phi": phi}, (1, 2))
    for count, value in enumerate(sim.values(incremental_pca(sim["phi"], 8, 1, forget=forget)), 1):
        right = faded_variances(as_rows(phi[:count], (1,)), 48, forget)[:8]
        np.testing.assert_allclose(value.explained_variance, right, 0, 1e-12 * right[0])
        assert value.explained_variance_ratio.sum() <= 1 + 1e-12


@pytest.mark.parametrize("imaginary", [0, 1j])
def test_many_small_features_keep_their_directions_beside_a_huge_one_and_a_tail(imaginary):
    rng = np.random.default_rng(0)
    small = (rng.normal(size=(200, 40)) + imaginary * rng.normal(size=(200, 40))) @ rng.normal(size=(40, 40))
    huge, tail = rng.normal(size=(200, 1)), small[:, :1] * np.exp(-(np.linspace(6, 27, 60) ** 2))
    sim = Simulation({"phi": np.hstack([small, 1e19 * huge, tail]).reshape(2, 100, -1)}, (2, 1))
    value = sim.values(incremental_pca(sim["phi"], 6, 2))[-1]
    explained = np.linalg.qr(np.hstack([huge, np.ones_like(huge)])).Q
    _, singular, modes = np.linalg.svd(small - explained @ (explained.T @ small), full_matrices=False)
    np.testing.assert_allclose(value.explained_variance[1:], singular[:5] ** 2 / 199, 1e-10)
    np.testing.assert_allclose(abs(np.vecdot(value.components[1:, :40], modes[:5])), 1, 1e-10)


@pytest.mark.parametrize("dtype", ["f4", "f8"])
def test_a_field_that_fades_by_more_than_its_digits_within_a_batch_is_followed(dtype):
    phi = (1e30 * np.exp(-3.0 * np.arange(30))[:, None, None] * field(30, modes=3)).astype(dtype)
    sim = Simulation({"phi": phi})
    value = sim.values(incremental_pca(sim["phi"], 2, forget=0.01))[-1]
    right = faded_variances(as_rows(phi, None), 1, 0.01)
    np.testing.assert_allclose(value.explained_variance, right[:2], 1e-6)


def test_the_weak_directions_of_a_maxwellian_are_right():
    density, flow, temperature = 1 + 0.1 * np.random.default_rng(2).normal(size=(3, 4, 60, 1))
    phi = (1e19 * density * np.exp(-((np.linspace(-3, 5, 64) - flow) ** 2) / (2 * temperature))).astype("f4")
    sim = Simulation({"phi": phi}, (2,))
    value = sim.values(incremental_pca(sim["phi"], 8, 2))[-1]
    assert value.explained_variance_ratio[-1] < 1e-6
    assert_batch(value, phi, (2,), 1e-6)


@both_methods
def test_complex_components_are_the_right_singular_vectors(axes):
    phi = field(20).view(complex).reshape(10, 30, 24)
    sim = Simulation({"phi": phi}, (3, 2))
    value = sim.values(incremental_pca(sim["phi"], 3, axes))[-1]
    rows = as_rows(phi, axes)
    _, singular, vectors = np.linalg.svd(rows - rows.mean(axis=0), full_matrices=False)
    largest = vectors[range(3), abs(vectors[:3]).argmax(axis=1)]
    np.testing.assert_allclose(value.components, vectors[:3] / np.sign(largest)[:, None], atol=1e-9)
    np.testing.assert_allclose(value.explained_variance, singular[:3] ** 2 / (len(rows) - 1))
    np.testing.assert_allclose(value.mean, rows.mean(axis=0))


@both_methods
@pytest.mark.parametrize("bad", [np.nan, np.inf])
def test_a_step_that_is_not_finite_is_left_out(axes, bad):
    phi = field(9).astype("f4")
    phi[0, 3, 3] = phi[4, 29, 1] = bad
    sim = Simulation({"phi": phi}, (3,))
    values = sim.values(incremental_pca(sim["phi"], 3, axes))
    assert [value.steps_left_out for value in values] == [1] * 4 + [2] * 5
    assert values[0].n_samples == 0
    np.testing.assert_allclose(values[4].components, values[3].components, atol=1e-7)
    assert np.isnan(values[4].scores).all()
    assert_batch(values[-1], np.delete(phi, [0, 4], axis=0), axes, 1e-5)


@both_methods
@pytest.mark.parametrize("dtype", ["f4", "f8"])
def test_a_constant_field_has_no_directions(axes, dtype):
    sim = Simulation({"phi": np.full((4, 30, 24), 1.1e19, dtype)}, (3,))
    for value in sim.values(incremental_pca(sim["phi"], 3, axes)):
        assert not np.any([value.explained_variance, value.explained_variance_ratio])
        assert not value.components.any()
        assert (value.mean == np.array(1.1e19, dtype)).all()


@pytest.mark.parametrize("shape", [(6, 5), (30, 24)])
def test_components_appear_as_the_samples_come(shape):
    sim = Simulation({"phi": field(6, shape).astype("f4")}, (3,))
    for rank, value in enumerate(sim.values(incremental_pca(sim["phi"], 4))):
        present = np.arange(4) < rank
        np.testing.assert_array_equal(value.explained_variance > 0, present)
        np.testing.assert_allclose(value.components @ value.components.T, np.diag(present), atol=1e-6)


@both_methods
def test_components_can_be_thinned_or_left_out(axes):
    sim = Simulation({"phi": field(6)}, (4, 3))
    full, thin, bare = (
        sim.values(incremental_pca(sim["phi"], 3, axes, **options))[-1]
        for options in ({}, {"thin": 11}, {"components": False})
    )
    cut = (..., *[slice(None, None, 11)] * len(full.feature_shape))
    expected = full.components.reshape(3, *full.feature_shape)[cut]
    signs = thin.scores / full.scores
    np.testing.assert_array_equal(abs(signs), 1)
    np.testing.assert_allclose(thin.components * signs[:, None], expected.reshape(3, -1), atol=1e-14)
    np.testing.assert_allclose(thin.mean, full.mean.reshape(full.feature_shape)[cut].ravel(), atol=1e-14)
    assert (bare.components, bare.mean) == (None, None)
    np.testing.assert_array_equal(bare.explained_variance, full.explained_variance)


@both_methods
def test_the_warm_up_of_the_input_is_no_sample(axes):
    phi = field(8)
    sim = Simulation({"phi": phi}, (3,))
    values = sim.values(incremental_pca(derivative(sim["phi"]), 3, axes))
    assert_batch(values[-1], np.diff(phi, axis=0), axes, 1e-9)


def test_a_long_pod_stays_close_to_the_batch():
    phi = field(120).astype("f4")
    sim = Simulation({"phi": phi}, (3, 2))
    value = sim.values(incremental_pca(sim["phi"], 4), workers=3)[-1]
    assert_batch(value, phi, None, 1e-5)
    assert 0 < value.error < value.dropped < 1e-5


def test_threads_and_tiles_leave_the_result_as_it_is(monkeypatch):
    monkeypatch.setattr(basis, "THREADED_FEATURES", 1000)
    phi = field(20, (150, 101), modes=12).astype("f4")
    sim = Simulation({"phi": phi}, (1,))
    assert_batch(sim.values(incremental_pca(sim["phi"], 8))[-1], phi, None, 1e-5)


def test_a_wave_that_starts_late_is_found():
    rng = np.random.default_rng(1)
    amplitudes = rng.normal(size=(1000, 200)) / np.arange(1, 201)
    amplitudes[:, -2:] = 0
    phases = 0.3 * np.arange(300)
    amplitudes[-300:, -2:] = 0.6 * np.column_stack([np.sin(phases), np.cos(phases)])
    phi = (amplitudes @ np.linalg.qr(rng.normal(size=(600, 200))).Q.T).astype("f4")
    sim = Simulation({"phi": phi}, (1,))
    value = sim.values(incremental_pca(sim["phi"], 8, components=False))[-1]
    batch = PCA(8, svd_solver="full").fit(phi.astype(float))
    np.testing.assert_allclose(value.explained_variance, batch.explained_variance_, rtol=5e-3)


@pytest.mark.parametrize("spare", [0, 8])
def test_dropped_bounds_the_true_error_and_error_estimates_it(spare):
    phi = field(90, decay=0.95)
    sim = Simulation({"phi": phi})
    for value in sim.values(incremental_pca(sim["phi"], 4, spare=spare))[40::5]:
        batch = PCA(4, svd_solver="full").fit(as_rows(phi[: value.n_samples], None))
        shortfall = batch.explained_variance_ratio_ - value.explained_variance_ratio
        assert 0 < shortfall.min() < shortfall.sum() < value.dropped < 1
        worst = (shortfall / batch.explained_variance_ratio_).max()
        assert worst / 5 < value.error < worst * 5


def test_the_basis_stays_with_the_ranks_and_does_not_grow():
    sizes, sent = [], []
    for steps, width in (15, 100), (30, 100), (15, 200):
        sim = Simulation({"phi": field(steps, (200, width)).astype("f4")}, ([10, 100], 2))
        sim.values(incremental_pca(sim["phi"], 2, components=False, spare=2), workers=6)
        sizes.append(
            {
                partition: sum(map(len, [packed, *blobs.values()]))
                for partition, (packed, blobs) in sim.last_run.state.items()
            }
        )
        sent.append(max(size for _, size in sim.last_run.sent))
    assert sent[0] == sent[1] == sent[2] < 42_000
    assert sizes[0] == pytest.approx(sizes[1], abs=100)
    frozen_bytes, batch = 4 * 2 + 2 * (2 + TRIALS + PROBES) + 4 + 8, 5
    for rank, rows in enumerate([10, 10, 90, 90, 100, 100]):
        age = 1 + (14 + rank) % batch
        assert sizes[0][rank] == pytest.approx(rows * 50 * (frozen_bytes + 4 * age), abs=2000)


def test_memory_is_reserved_for_what_the_chunks_hold_and_renew_in_turn():
    phi = np.random.default_rng(0).random((19, 17, 16_400), "f4")
    sim = Simulation({"phi": phi}, (17,))
    analysis = incremental_pca(sim["phi"], 8, components=False)
    spec = sim.compile(analysis)
    sim.values(analysis)
    blobs = [
        (step, len(blob)) for state in sim.last_run.state.values() for (step, _), blob in state.blobs.items()
    ]
    held, renewed = sum(size for _, size in blobs), sum(size for step, size in blobs if step == 18)
    assert (held, renewed) == (38 * phi[0].nbytes, (17 + 29) * phi[0, 0].nbytes)
    assert sum(spec.state_bytes[rank] for rank in range(17)) == pytest.approx(held, abs=200)
    assert sum(spec.renewed_bytes[rank] for rank in range(17)) == pytest.approx(renewed, abs=200)


def test_a_state_that_is_cut_into_other_chunks_goes_on_to_the_same_result():
    """Two chunks, which renew their bases on different steps, are joined in the middle of a batch."""
    phi = field(40, (600,)).astype("f4")[:, None]

    def blank(dtype, *rows):
        return basis.uniform(np.dtype(dtype).type(0), (*rows, 300))

    def join(*arrays):
        return np.concatenate([*map(np.asarray, arrays)], axis=-1)

    empty = basis.Stack(
        blank("i4", 3), blank("i2", 20 + PROBES), *map(blank, ["f4", "f8", "u1"]), (blank("f4", 1),) * 7
    )
    stacks, tally = [empty, empty], Bookkeeping.empty(23, 1, 7, np.dtype("f8"))
    for step, samples in enumerate(phi):
        if step == 11:
            first, second = stacks
            arrays = map(join, first[:-1], second[:-1])
            stacks = [basis.Stack(*arrays, tuple(map(join, first.snapshots, second.snapshots)))]
            assert len(set(stacks[0].age)) == 2
        pieces = np.split(samples, len(stacks), axis=1)
        taken = [basis.take_step(stacks[n], piece, None, tally, n) for n, piece in enumerate(pieces)]
        stacks, tally = [stack for stack, _ in taken], advance(tally, sum(part for _, part in taken), 1)
        if step in (11, 39):
            batch = PCA(3, svd_solver="full").fit(phi[: step + 1, 0].astype(float))
            rows = basis.present_rows(stacks[0], tally, slice(None), np.arange(600))
            # Each renewal rounds the rows as float32 would. That moves a singular value by no more than
            # the size of the change (Weyl's inequality), and its square by twice as much in proportion.
            change = (1 + step // 7) * np.finfo("f4").eps * np.sqrt(tally.kept.sum())
            errors = abs(tally.kept[:3] / step / batch.explained_variance_ - 1)
            assert (errors < 2 * change / batch.singular_values_).all()
            np.testing.assert_allclose(abs(np.vecdot(rows[:3], batch.components_)) ** 2, tally.kept[:3], 1e-6)
            np.testing.assert_allclose(rows[-1], batch.mean_, atol=1e-9)


def weighted_batch(rows, weights, forget, samples_a_step, count):
    """Variances, the mean, and components that are orthonormal under the weights."""
    fading = np.repeat(forget ** np.arange(len(rows) // samples_a_step)[::-1], samples_a_step)
    roots = np.sqrt(weights).ravel()
    mean = np.average(rows, axis=0, weights=fading)
    centred = np.sqrt(fading)[:, None] * (rows - mean)
    times, singular, _ = np.linalg.svd(centred * roots, full_matrices=False)
    components = (times[:, :count] / singular[:count]).conj().T @ centred
    return singular**2 / (fading.sum() - fading @ fading / fading.sum()), mean, components


@pytest.mark.parametrize(
    ("shape", "axes"), [((30, 24), (2,)), ((30, 24), None), ((2, 50, 44), (3, 2))], ids=str
)
@pytest.mark.parametrize(
    ("dtype", "kind", "forget"),
    [("f4", "numpy", 1), ("f4", "static", 0.9), ("f8", "none", 0.8), ("c16", "numpy", 0.9)],
)
def test_weights_forgetting_and_scores_equal_the_batch(shape, axes, dtype, kind, forget):
    if len(shape) == 3 and dtype != "f4":
        shape, axes = (1, 30, 24), (3, 2)
    phi = field(40, shape, modes=6)
    phi = (phi[:20] + 1j * phi[20:] if dtype == "c16" else phi[:20]).astype(dtype)
    feature_shape = [phi.shape[axis] for axis in axes] if axes else shape
    volumes = np.random.default_rng(0).uniform(0, 3, (feature_shape[0], 1)[: len(feature_shape)])
    volumes[3] = 0
    sim = Simulation({"phi": phi, "volumes": volumes}, {"phi": (3, 2), "volumes": (2,)}, static={"volumes"})
    given = {"numpy": volumes, "static": sim["volumes"], "none": None}[kind]
    value = sim.values(incremental_pca(sim["phi"], 3, axes, weights=given, forget=forget), seed=1)[-1]

    rows = as_rows(phi, axes)
    weights, last = np.broadcast_to(1 if given is None else volumes, feature_shape), len(rows) // len(phi)
    variances, mean, components = weighted_batch(rows, weights, forget, last, 3)
    components /= np.sign(components[range(3), abs(components).argmax(axis=1)])[:, None]
    # On this many float32 features, rounding comes to either side of 1e-6, according to the processor.
    rtol = 5e-6 if shape == (2, 50, 44) else 1e-6
    np.testing.assert_allclose(value.explained_variance, variances[:3], rtol=rtol)
    np.testing.assert_allclose(value.explained_variance_ratio, variances[:3] / variances.sum(), rtol=1e-5)
    np.testing.assert_allclose(value.mean, mean, atol=1e-6)
    np.testing.assert_allclose(value.components, components, atol=1e-5)
    scores = (rows[-last:].mean(axis=0) - mean) * weights.ravel() @ components.conj().T
    np.testing.assert_allclose(value.scores, scores, atol=1e-4 * abs(scores).max())
    assert value.n_samples == len(rows)


@pytest.mark.parametrize("axes", [(2, 1), (2,)], ids=["truncated", "exact"])
@pytest.mark.parametrize("kind", ["numpy", "static"])
def test_a_cell_without_weight_may_hold_nan(axes, kind):
    phi = field(9, modes=5).astype("f4")
    sea = np.random.default_rng(0).random([phi.shape[axis] for axis in axes]) > 0.3
    masked = np.where(sea.T, phi, np.nan)
    masked[4, *np.argwhere(np.broadcast_to(sea.T, phi.shape[1:]))[0]] = np.nan
    sim = Simulation({"phi": masked, "sea": sea}, {"phi": (3, 2), "sea": (2,)}, static={"sea"})
    value = sim.values(incremental_pca(sim["phi"], 3, axes, weights=sim["sea"] if kind == "static" else sea))[
        -1
    ]
    assert value.steps_left_out == 1
    assert_batch(value, np.delete(phi * sea.T, 4, axis=0), axes, 1e-5)


def test_scores_without_components_keep_their_signs_from_step_to_step():
    phi = field(60, modes=3, decay=0.3).astype("f4")
    sim = Simulation({"phi": phi}, (3,))
    scores = np.array(sim.values(incremental_pca(sim["phi"], 2, components=False)["scores"]))
    batch = PCA(2).fit_transform(as_rows(phi, None))
    assert all(abs(np.corrcoef(scores[20:, n], batch[20:, n])[0, 1]) > 0.97 for n in range(2))


@pytest.mark.parametrize("dtype", ["f4", "c8"])
@pytest.mark.parametrize("side", [12, 30], ids=["exact", "truncated"])
def test_the_score_of_a_standing_wave_keeps_its_sign(side, dtype):
    """Its largest entries have opposite signs, and noise decides which of them leads."""
    amplitudes, wave = np.sin(0.3 * np.arange(40)), np.sin(2 * np.pi * np.arange(side) / side)
    noise = np.random.default_rng(0).normal(size=(40, side, side))
    phi = (amplitudes[:, None, None] * wave + 1e-3 * noise).astype(dtype)
    sim = Simulation({"phi": phi}, (3,))
    scores = np.array(sim.values(incremental_pca(sim["phi"], 2, components=False)["scores"]))[1:, 0]
    right = (amplitudes - np.cumsum(amplitudes) / np.arange(1, 41))[1:] * side / 2**0.5
    np.testing.assert_allclose(scores / np.sign(scores[0]), right, atol=0.01)


def test_only_the_fields_that_are_published_are_gathered():
    sim = Simulation({"phi": np.broadcast_to(np.float32(0), (1, 300, 300, 300))}, (4, 4))
    pca = incremental_pca(sim["phi"], 8)
    assert pca["scores"].window(4).shape[1:] == (4, 8)
    for small in pca["scores"], pca["explained_variance"], pca["error"] > 0.1:
        assert max(sim.compile(small).scratch_bytes.values()) < sim.arrays["phi"].nbytes / 15
    with pytest.raises(ValueError, match=r"thin=N or components=False"):
        sim.compile(pca)


def test_a_static_weight_that_is_negative_fails_the_step():
    sim = Simulation({"phi": field(1), "volumes": -np.ones((30, 24))}, static={"volumes"})
    (result,) = sim.run(incremental_pca(sim["phi"], 2, weights=sim["volumes"]))
    assert "not negative" in result.reason


@pytest.mark.parametrize("splits", [(1, 2, 2), (2, 2, 1)])
def test_many_features_with_several_samples_a_step(splits):
    phi = field(36, (50, 44), modes=12).reshape(6, 6, 50, 44)
    sim = Simulation({"phi": phi}, splits)
    assert_batch(sim.values(incremental_pca(sim["phi"], 3, (2, 3)))[-1], phi, (2, 3), 1e-9)


@pytest.mark.parametrize(
    ("arguments", "way_out"),
    [
        ({"feature_axes": (0, 1)}, "time"),
        ({"feature_axes": 4}, "out of bounds"),
        ({"feature_axes": ()}, "spatial axis"),
        ({"feature_axes": 3, "n_components": 301}, "only 300 features"),
        ({"n_components": 0.95}, "whole number"),
        ({"feature_axes": (2, 3)}, "90,000 features and 300 samples.*slice"),
        ({"forget": 0}, "0.99 remembers"),
        ({"forget": 1.5}, "at most 1"),
        ({"weights": np.ones((300, 2))}, "do not broadcast"),
        ({"weights": np.full(300, np.nan)}, "finite"),
        ({"thin": (2, 2)}, "each of the 3"),
    ],
)
def test_refusals_name_the_way_out(arguments, way_out):
    sim = Simulation({"phi": np.broadcast_to(np.float32(0), (1, 300, 300, 300))})
    with pytest.raises(ValueError, match=way_out):
        incremental_pca(sim["phi"], **{"n_components": 2, **arguments})


def worst_error(value, steps):
    rows = as_rows(steps[: value.n_samples], None)
    true = np.linalg.svd(rows - rows.mean(axis=0), compute_uv=False) ** 2 / (len(rows) - 1)
    return abs(value.explained_variance / true[: len(value.explained_variance)] - 1).max()


@pytest.mark.parametrize(("count", "spare"), [(1, 2), (4, 0), (4, 8)])
@pytest.mark.parametrize("seed", range(6))
def test_error_is_within_a_factor_of_five_on_other_fields(seed, count, spare):
    rng = np.random.default_rng(100 + seed)
    phi = rng.normal(size=(70, 40)) * 0.95 ** np.arange(40) @ rng.normal(size=(40, 600))
    sim = Simulation({"phi": phi}, (1 + seed % 3,))
    for value in sim.values(incremental_pca(sim["phi"], count, spare=spare, components=False))[30::3]:
        assert worst_error(value, phi) / 5 < value.error < worst_error(value, phi) * 5


def test_neither_error_nor_the_scores_signs_depend_on_the_signs_that_lapack_picks(monkeypatch):
    sim, eigh, rng = Simulation({"phi": field(40, decay=0.95)}), np.linalg.eigh, np.random.default_rng(0)

    def with_other_signs(matrix):
        values, columns = eigh(matrix)
        return values, columns * rng.choice([-1, 1], len(values))

    first = sim.values(incremental_pca(sim["phi"], 4, spare=0, components=False))[-1]
    monkeypatch.setattr(np.linalg, "eigh", with_other_signs)
    second = sim.values(incremental_pca(sim["phi"], 4, spare=0, components=False))[-1]
    assert second.error == pytest.approx(first.error, rel=1e-6)
    np.testing.assert_allclose(second.scores, first.scores, rtol=1e-6)


def weak_modes_after_a_noisy_start():
    rng = np.random.default_rng(0)
    phi = rng.normal(size=(500, 4)) * np.linspace(1, 0.7, 4) @ np.linalg.qr(rng.normal(size=(1000, 4))).Q.T
    phi[:40] += rng.normal(size=(40, 1000)) * 0.35
    sim = Simulation({"phi": phi}, (1,))
    value = sim.values(incremental_pca(sim["phi"], 4, components=False))[-1]
    return value, worst_error(value, phi)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 213")
def test_weak_modes_after_a_noisy_start_have_their_variances():
    assert weak_modes_after_a_noisy_start()[1] < 0.05


def test_error_shows_what_a_noisy_start_has_cost():
    value, worst = weak_modes_after_a_noisy_start()
    assert worst / 3 < value.error < worst * 3


@pytest.mark.parametrize("static", [False, True])
def test_weights_bring_features_of_any_size_to_the_front(static):
    rng, scale = np.random.default_rng(0), np.repeat([1e19, 1e-6], 8)
    unit = rng.normal(size=(3, 400, 16))
    unit[..., 8:] = unit[..., 8:] @ rng.normal(size=(8, 8))
    phi = (unit * scale).astype("f4")
    sim = Simulation({"phi": phi, "w": scale**-2}, {"phi": (2,), "w": (1,)}, static={"w"})
    value = sim.values(incremental_pca(sim["phi"], 3, 2, weights=sim["w"] if static else scale**-2))[-1]
    batch = PCA(3).fit(phi.reshape(-1, 16) / scale)
    np.testing.assert_allclose(value.explained_variance, batch.explained_variance_, rtol=1e-9)
    np.testing.assert_allclose(abs(value.components / scale), abs(batch.components_), atol=1e-9)


@pytest.mark.parametrize("method", ["full", "sketch"])
@pytest.mark.parametrize("dtype", ["f4", "f8", "c8"])
def test_huge_values_under_a_weight_of_0_change_nothing(dtype, method):
    phi, weights = (1e-30 * field(25, modes=3)).astype(dtype), (np.arange(30) >= 2)[:, None]
    walled = np.where(weights, phi, 1e19 * np.random.default_rng(0).uniform(1, 1.1, phi.shape)).astype(dtype)
    sim = Simulation({"walled": walled, "bare": phi * weights})
    found, right = (
        sim.values(incremental_pca(sim[name], 3, weights=weights, method=method))[-1]
        for name in ("walled", "bare")
    )
    assert found.steps_left_out == 0
    np.testing.assert_allclose(found.explained_variance, right.explained_variance, rtol=1e-6)
    np.testing.assert_allclose(found.components, right.components, atol=1e-6)


def test_no_chunk_of_the_basis_travels_although_many_spare_directions_make_the_record_large():
    sim = Simulation({"phi": field(2, (400, 400), modes=3).astype("f4")}, (4,))
    spec = sim.compile(incremental_pca(sim["phi"], 4, thin=8, spare=60))
    sim.values(spec)
    assert max(size_bytes for _, size_bytes in sim.last_run.sent) < spec.state_bytes.largest / 2
