"""The sketched POD against a batch PCA, and its fold against the definition."""

import hashlib
import math
from itertools import permutations, product

import numpy as np
import pytest

from tailrace import derivative, incremental_pca
from tailrace.analyses.pca import api, folding
from tailrace.graph import compile_job, source
from tailrace.protocol.arrays.declaration import Layout
from tailrace.protocol.arrays.decomposition import Decomposition
from tailrace.protocol.arrays.labels import Labels
from tailrace.protocol.state.legs import Leg
from tailrace.simd import _native
from tests.unit.analyses.test_analyses_pca import as_rows, field, weighted_batch
from tests.unit.harness import Simulation, grid

HALDEN = (4096, 3456, 3456)


def scramble(number):
    bits = (number.astype(np.uint64) + 1) * np.uint64(0x9E3779B97F4A7C15)
    bits = (bits ^ bits >> 30) * np.uint64(0xBF58476D1CE4E5B9)
    bits = (bits ^ bits >> 27) * np.uint64(0x94D049BB133111EB)
    return bits ^ bits >> 31


def fold_by_definition(shape, start, piece):
    first, *middle, last = np.indices(piece.shape, np.uint64).reshape(len(shape), -1) + np.c_[
        list(start)
    ].astype("u8")
    depth = np.ravel_multi_index(np.int64([0 * first, *middle]), (1, *shape[1:-1])).astype("u8")

    def number(down, across, depth):
        return (down * math.ceil(shape[-1] / 192) + across) * math.prod(shape[1:-1]) + depth

    down, across, layer = first // 192, last // 192, depth // 192
    hashes, point = scramble(number(down, across, depth)), depth + scramble(layer) % 2**32
    groups = (
        2 * number(down, across - across % 192, depth - depth % 192**2),
        2 * number(down - down % 192, across, depth - depth % 192**2) + 1,
    )
    rows = (scramble(groups[0]) % 2**32 + 35 * point + 59 * across + first) % 192
    columns = (scramble(groups[1]) % 2**32 + 91 * point + 59 * (down + layer) + last) % 192
    negative = which = 0
    for bits, index, bucket in (hashes, first, rows), (hashes >> 32, last, columns):
        negative ^= bits >> 12 & 1 ^ scramble(~(bits % 4096 + index % 192)) >> 63
        which ^= bits >> 16 + bucket // 32 & 1
    sums = np.zeros((192, 2, 192))
    np.add.at(sums, (rows, which, columns), np.where(negative, -1, 1) * piece.ravel())
    return sums.ravel()


def folded(shape, start, piece, weights=None):
    folding.fold(shape, sums := np.zeros(folding.SUMS), start, piece, weights)
    return sums


@pytest.mark.parametrize("lanes", [4, 8, 16])
@pytest.mark.parametrize("dtype", ["f4", "f8", "i2"])
@pytest.mark.parametrize("size", [(270, 3, 300), (300, 40, 1), (2, 5, 3), (1, 1, 700)], ids=str)
def test_the_fold_follows_its_definition_in_any_order_of_memory(size, dtype, lanes):
    rng, shape, start = np.random.default_rng(0), (5000, 70, 100_000), (185, 7, 65_400)
    piece = rng.integers(-999, 999, size).astype(dtype)
    _native.limit_lanes(lanes)
    try:
        for weights in None, rng.integers(0, 3, size) ** 2.0, rng.integers(0, 3, (size[0], 1, 1)) ** 2:
            right = fold_by_definition(shape, start, piece * (1 if weights is None else np.sqrt(weights)))
            gaps = (
                piece if weights is None or dtype == "i2" else np.where(weights, piece, np.nan).astype(dtype)
            )
            for layout in gaps, np.asfortranarray(gaps), np.flip(np.flip(gaps).copy()):
                np.testing.assert_array_equal(folded(shape, start, layout, weights), right)
    finally:
        _native.limit_lanes(1 << 20)


@pytest.mark.parametrize("components", [2, 3, 4, 8, 13])
@pytest.mark.parametrize("size", [(40_000,), (3, 2, 600)], ids=str)
def test_the_fold_of_a_short_last_axis_follows_its_definition(size, components):
    rng, shape = np.random.default_rng(0), (*(length + 300 for length in size), 600)
    piece = rng.integers(-999, 999, (*size, components)).astype("f4")
    weights = rng.integers(0, 3, (*size, 1)) ** 2.0
    for column in 0, 190, 300:
        start = (*[185] * len(size), column)
        right = fold_by_definition(shape, start, piece * np.sqrt(weights))
        np.testing.assert_array_equal(folded(shape, start, np.where(weights, piece, np.nan), weights), right)
        for axes in np.s_[:], np.s_[::-1]:
            place, own = (shape[axes], start[axes]), piece.transpose(range(piece.ndim)[axes])
            np.testing.assert_array_equal(folded(*place, own), fold_by_definition(*place, own))


@pytest.mark.parametrize(
    "size", [(13, 192, 13), (3456, 1, 1), (1, 3456, 1), (1, 1, 3456), (1, 1, 192**2)], ids=str
)
def test_no_cells_of_a_line_or_a_thin_block_share_a_bucket(size):
    sums = folded((4096, 4096, 10**5), (30, 192, 192**2), np.ones(size))
    assert np.count_nonzero(abs(sums).reshape(folding.TILE_SHAPE).sum(axis=1)) == math.prod(size)


def test_the_fold_and_the_tiles_that_saved_states_rest_on_are_unchanged():
    sums = folded((600, 9, 700), (200, 2, 100), np.arange(300 * 4 * 500.0).reshape(300, 4, 500))
    assert hashlib.sha256((sums + 0.0).astype("<f8").tobytes()).hexdigest()[:16] == "7c7aa6c1ff38499c"
    tiles = [
        folding.tile_edges(shape, np.dtype("f4")) for shape in [(1, 99), (400,) * 3, (13856,) * 2, HALDEN]
    ]
    orders = [
        folding.axis_order(shape) for shape in [(9,), (99, 8), (17, 1, 17, 16), (3, 99, 99, 99), (2, 99, 2)]
    ]
    assert orders == [[None, 0], [1, 0], [0, 3, 2], [1, 0, 2, 3], [0, 2, 1]]
    assert tiles[0] == ((0, 1), (0, 49, 99))
    assert [[len(axis) - 1 for axis in tile] for tile in tiles[1:]] == [[2, 2, 1], [4, 2], [4, 4, 4]]


def assert_near_batch(value, steps, cut=(), weights=1, forget=1):
    """A field of a few tiles has errors of about 0.5%, which leave the modes of these spectra 2% off."""
    rows, count = as_rows(steps, None), len(value.explained_variance)
    weights = np.broadcast_to(weights, steps.shape[1:])
    variances, mean, components = weighted_batch(rows, weights, forget, 1, count)
    worst = abs(value.explained_variance / variances[:count] - 1).max()
    assert (value.method, value.n_samples) == ("sketch", len(rows))
    assert worst < min(0.015, 5 * value.error)
    np.testing.assert_allclose(
        value.explained_variance_ratio, variances[:count] / variances.sum(), rtol=0.015
    )
    shown = components.reshape(count, *steps.shape[1:])[:, *cut]
    assert value.feature_shape == shown.shape[1:]
    shown = shown.reshape(count, -1)
    signs = np.sign(np.vecdot(shown, value.components))
    distances = np.linalg.norm(value.components - signs[:, None] * shown, axis=1)
    assert (distances < 0.03 * np.linalg.norm(shown, axis=1)).all()
    np.testing.assert_allclose(value.mean, mean.reshape(steps.shape[1:])[cut].ravel(), atol=1e-6 * rows.std())
    scores = (rows[-1] - mean) * weights.ravel() @ components.conj().T / signs
    np.testing.assert_allclose(value.scores, scores, atol=0.02 * np.sqrt(variances[0]))


def test_slabs_pencils_and_cubes_in_either_order_give_one_result():
    phi = (1e19 * (1 + 1e-3 * field(20, (70, 60, 50), modes=6, decay=0.5))).astype("f4")
    values = []
    for splits, order in ((1,), "C"), ((5,), "F"), ((1, 1, 9), "C"), ((1, 3, 4), "F"), ((7, 7, 7), "C"):
        sim = Simulation({"phi": phi}, splits, order=order)
        analysis = incremental_pca(
            sim["phi"], 3, method="sketch", components=np.s_[3:, :, -1], thin=(2, 1, 1)
        )
        values.append(sim.values(analysis, workers=3, skipped={4}, seed=1)[-1])
    assert_near_batch(values[0], np.delete(phi, 4, axis=0), np.s_[3::2, :, -1])
    for value, name in product(values[1:], ["explained_variance", "scores", "components", "mean", "error"]):
        right = getattr(values[0], name)
        np.testing.assert_allclose(getattr(value, name), right, atol=1e-6 * abs(np.max(right)))


@pytest.mark.parametrize(
    ("dtype", "kind", "forget"), [("f4", "static", 0.9), ("f8", "numpy", 1), ("c8", "numpy", 0.8)]
)
def test_weights_forgetting_gaps_and_complex_fields(dtype, kind, forget):
    phi = field(24, (300, 280), modes=5, decay=0.4)
    phi = (phi[:12] + 1j * phi[12:] if dtype == "c8" else phi[:12]).astype(dtype)
    volumes = np.random.default_rng(0).uniform(0, 3, (300, 1) if dtype == "f8" else (300, 280))
    volumes[:20] = phi[:, :20] = 0
    given = np.where(volumes, phi, np.nan).astype(dtype)
    given[[0, 5], 100, 100] = np.inf
    sim = Simulation({"phi": given, "v": volumes}, {"phi": (3, 2), "v": (2,)}, static={"v"})
    weights = sim["v"] if kind == "static" else volumes
    values = sim.values(
        incremental_pca(sim["phi"], 2, method="sketch", thin=5, weights=weights, forget=forget)
    )
    assert np.isnan(values[5].scores).all()
    assert (values[-1].steps_left_out, values[-1].n_mode_samples) == (2, 10)
    assert_near_batch(values[-1], np.delete(phi, [0, 5], axis=0), np.s_[::5, ::5], volumes, forget)


def test_a_warming_input_one_axis_and_reordered_axes():
    phi = field(9, (40, 1, 30), modes=4, decay=0.4)
    sim = Simulation({"phi": phi}, (3,))
    value = sim.values(incremental_pca(derivative(sim["phi"]), 2, (3, 1), method="sketch"))[-1]
    assert_near_batch(value, np.diff(phi, axis=0)[:, :, 0].transpose(0, 2, 1))
    value = sim.values(incremental_pca(sim["phi"][:, :, 0, 0], 2, method="sketch", components=7))[-1]
    assert_near_batch(value, phi[:, :, 0, 0], (7,))


def test_a_field_with_components_on_its_outer_axes_and_weights_for_them():
    phi, weights = field(8, (2, 60, 50, 3), modes=4, decay=0.4).astype("f4"), np.array([1, 0, 4])
    sim = Simulation({"phi": phi}, (1, 3, 2))
    value = sim.values(incremental_pca(sim["phi"], 2, method="sketch", weights=weights))[-1]
    assert_near_batch(value, phi, weights=weights)


def test_a_constant_field_has_no_directions():
    sim = Simulation({"phi": np.full((3, 400, 400), 1.1e19, "f4")}, (3,))
    value = sim.values(incremental_pca(sim["phi"], 3, method="sketch", thin=9))[-1]
    assert not np.any([*value.explained_variance, value.error, *value.components.flat])
    assert (value.mean == np.float32(1.1e19)).all()


def error_by_definition(phi, count):
    """From the batch PCA's modes, for a field of two tiles that lie above each other."""
    mixes = np.linalg.eigh(gram(phi))[1].T[-count:]
    variances = []
    for mode in np.tensordot(mixes, phi - phi.mean(axis=0, dtype=float), 1):
        tiles = zip((0, len(mode) // 2), np.split(mode, 2), strict=True)
        sums = np.array([fold_by_definition(mode.shape, (row, 0), tile) for row, tile in tiles])
        products = 2 * sums.reshape(-1, 2, 192).prod(axis=1) / np.sum(sums**2)
        usual = 2 / folding.SUMS * (np.sum(sums**2, axis=1) / np.sum(sums**2)) ** 2
        variances.append(np.maximum(np.sum(products.reshape(2, -1) ** 2, axis=1), usual).sum())
    excess = math.sqrt(2 * math.log(2 * count) * max(variances))
    return excess / (1 + excess)


def test_error_follows_the_fold_of_modes_that_are_spread_or_lie_in_one_place():
    rng, shape = np.random.default_rng(3), (1024, 512)
    down, across = (np.cos(np.pi * np.outer(range(1, 9), np.arange(512) + 0.5) / 512) for _ in range(2))
    errors = []
    for halves in 1, 2:
        modes = np.zeros((8, *shape), "f4")
        modes[:, : 512 * halves] = np.tile(down[:, :, None] * across[::-1, None], (halves, 1))
        phi = np.tensordot((rng.normal(size=(14, 8)) * 0.6 ** np.arange(8)).astype("f4"), modes, 1)
        sim = Simulation({"phi": phi}, (2, 2))
        value = sim.values(incremental_pca(sim["phi"], 8, method="sketch", components=False))[-1]
        worst = abs(value.explained_variance / np.linalg.eigvalsh(gram(phi))[:-9:-1] - 1).max()
        assert worst / 5 < value.error < worst * 5
        assert value.error == pytest.approx(error_by_definition(phi, 8), rel=0.002)
        errors.append(value.error)
    assert errors[0] / errors[1] == pytest.approx(2**0.5, rel=0.1)


def test_error_covers_a_small_mode_whether_or_not_its_cells_share_buckets():
    rng, shape = np.random.default_rng(0), (80, 80, 80)
    steps = (rng.normal(size=(8, 4)) * 0.5 ** np.arange(4)) @ rng.normal(size=(4, 12**3))
    block = np.ravel_multi_index(np.indices((12, 12, 12)).reshape(3, -1) + 20, shape)
    scattered = rng.choice(math.prod(shape), len(block), replace=False)
    for cells in block, scattered:
        phi = np.ones((8, *shape))
        phi.reshape(8, -1)[:, cells] += steps
        sim = Simulation({"phi": phi}, (2, 2))
        value = sim.values(incremental_pca(sim["phi"], 4, method="sketch", components=False))[-1]
        worst = abs(value.explained_variance / np.linalg.eigvalsh(gram(phi))[:-5:-1] - 1).max()
        assert worst < 2e-6 < value.error < 0.011 if cells is block else worst / 5 < value.error < worst * 5


def gram(steps):
    centred = as_rows(steps, None) - as_rows(steps, None).mean(axis=0)
    return centred @ centred.T / (len(steps) - 1)


def test_published_points_change_neither_variances_nor_scores():
    sim = Simulation({"phi": field(6)}, (2, 2))
    first, *others = (
        sim.values(incremental_pca(sim["phi"], 3, method="sketch", **options))[-1]
        for options in ({"components": False}, {"thin": 4}, {"components": np.s_[..., 5]})
    )
    assert (first.components, first.mean) == (None, None)
    for other in others:
        np.testing.assert_array_equal(other.scores, first.scores)
        np.testing.assert_array_equal(other.explained_variance, first.explained_variance)


@pytest.mark.parametrize(("method", "shape"), [("sketch", (30, 24)), ("full", (30, 24)), ("full", (30, 14))])
def test_a_part_of_the_components_keeps_its_coordinates(method, shape):
    phi, r = field(6, shape, decay=0.3), np.linspace(0, 1, 30)
    sim = Simulation({"phi": phi}, (4, 3))
    x = sim["phi"].labelled(Labels(("r", "theta"), {"r": r}, None, {}))
    whole = sim.values(incremental_pca(x, 2, method=method))[-1]
    analysis = incremental_pca(x, 2, method=method, components=np.s_[5:-3, 9], thin=3)
    part, labels = sim.values(analysis)[-1], analysis.published_labels()["mode"]
    assert (part.feature_shape, part.method, labels.dims) == ((8,), method, ("r",))
    np.testing.assert_array_equal(labels.coords["r"], r[5:-3:3])
    right = whole.components.reshape(2, *shape)[:, 5:-3:3, 9] * (whole.scores / part.scores)[:, None]
    np.testing.assert_allclose(part.components, right, atol=1e-9)
    np.testing.assert_allclose(part.mean, phi.mean(axis=0)[5:-3:3, 9])


def unread(shape, splits):
    return source(Leg("run"), Layout("phi", shape, "float32", Decomposition.of(grid(shape, splits).items())))


def state_bytes(analyses):
    return [sum(pipeline.state_bytes.values()) for pipeline in compile_job("job", analyses, None).analyses]


def test_the_arrays_of_a_saved_sketch_depend_on_neither_ranks_nor_points():
    maps = [
        compile_job("job", {"pod": incremental_pca(unread((400,) * 3, splits), 8, **points)}, None)
        .analyses[0]
        .states
        for splits, points in [((3,), {"thin": 9}), ((2, 5), {"components": False})]
    ]
    rows = ["int32[8, 4, 73728]", "int16[36, 4, 73728]", "float32[4, 73728]", "float64[4, 73728]"]
    assert maps[0].arrays == maps[1].arrays
    assert [*maps[0].arrays.values()][:-1] == [*rows, "uint8[4, 73728]", *["float64[1, 4, 73728]"] * 7]
    assert "0.12 of components and mean at [0:397:9, 0:397:9, 0:397:9]: float32[45, 45, 45]" in {
        slot.array for slot in maps[0].slots
    }


def test_auto_sketches_a_large_pod_unless_the_job_reads_whole_modes():
    x, field_bytes = unread((400, 400, 400), (2, 2)), 256e6
    whole = incremental_pca(x, 8)
    scores, plane = whole["scores"], whole["components"][:, 0, :160_000]
    assert max(state_bytes({"a": scores, "b": incremental_pca(x, 8, thin=8)})) < 0.25 * field_bytes
    assert min(state_bytes({"a": scores, "b": plane})) > 30 * field_bytes
    assert state_bytes({"a": scores})[0] < 0.2 * field_bytes
    assert state_bytes({"a": incremental_pca(x[:, 1:], 8)["scores"]})[0] > 30 * field_bytes
    with pytest.raises(ValueError, match='method="full"'):
        state_bytes({"a": incremental_pca(x, 8, method="sketch")["mean"][:, :5]})


def test_a_job_that_reads_whole_modes_has_the_full_method_throughout(monkeypatch):
    monkeypatch.setattr(api, "SKETCHED_BYTES", 1000)
    monkeypatch.setattr(api, "MAX_RESULT_BYTES", 1000)
    sim = Simulation({"phi": field(6)}, (2, 2))
    auto, full = (incremental_pca(sim["phi"], 2, method=method) for method in ("auto", "full"))
    for name in "components", "scores":
        found, right = (
            sim.values(x[name].lag(1).sum(axis=1) + x["mean"].sum(axis=1, keepdims=True))
            for x in (auto, full)
        )
        np.testing.assert_array_equal(found, right)
    assert (sim.values(auto)[-1].method, sim.values(auto["method"])[-1]) == ("full", "sketch")


@pytest.mark.parametrize("splits", [(4096,), (1, 64, 64), (16, 16, 16)], ids=str)
def test_no_worker_of_256_has_much_more_to_do_than_the_others(splits):
    spec = compile_job("job", {"pod": incremental_pca(unread(HALDEN, splits), 8, thin=64)}, None).analyses[0]
    piece_bytes = 4 * math.prod(HALDEN) / 4096
    for by_partition, most_pieces in (spec.state_bytes, 3), (spec.scratch_bytes, 5):
        by_worker = np.bincount(
            [partition // 16 + 1 for partition in by_partition], list(by_partition.values())
        )
        assert by_worker.max() < most_pieces * piece_bytes
    assert spec.program.nbytes < 4 << 20


def test_small_pieces_share_their_sums():
    spec = Simulation({"phi": np.broadcast_to(np.float32(0), (1, 400, 400, 400))}, (16, 16, 16))
    spec = spec.compile(incremental_pca(spec["phi"], 8)["scores"])
    assert sum(spec.renewed_bytes.values()) < 0.04 * 256e6


@pytest.mark.parametrize(
    ("arguments", "way_out"),
    [
        ({"method": "exact"}, "one of"),
        ({"method": "sketch", "feature_axes": 2}, 'method="full"'),
        ({"components": np.s_[:, :, 0]}, "without time"),
        ({"components": [1, 2]}, "slices and whole numbers"),
        ({"components": np.s_[30]}, "at least one point"),
        ({"components": np.s_[::-1]}, "ascending"),
    ],
)
def test_refusals_name_the_way_out(arguments, way_out):
    with pytest.raises(ValueError, match=way_out):
        incremental_pca(unread((30, 24), (2,)), 2, **arguments)


@pytest.mark.parametrize("order", list(permutations(range(3))), ids=str)
@pytest.mark.parametrize("kind", ["whole", "two axes", "static"])
def test_weights_reach_their_cells_under_every_order_of_axes(kind, order):
    phi = field(6, (2, 30, 20), modes=3, decay=0.4).transpose(0, *np.add(order, 1))
    shape = (2, 30, 1) if kind == "two axes" else (2, 30, 20)
    weights = (np.random.default_rng(0).random(shape) ** 4).transpose(order)
    sim = Simulation({"phi": phi, "w": weights}, {"phi": (2, 2), "w": (1,)}, static={"w"})
    given = sim["w"] if kind == "static" else weights
    value = sim.values(incremental_pca(sim["phi"], 2, method="sketch", weights=given))[-1]
    assert_near_batch(value, phi, weights=weights)


def test_modes_and_mean_follow_a_field_that_has_decayed():
    phi = (field(120, modes=3, decay=0.4) * np.logspace(0, -12, 120)[:, None, None]).astype("f4")
    sim = Simulation({"phi": phi}, (2,))
    value = sim.values(incremental_pca(sim["phi"], 2, method="sketch", forget=0.5))[-1]
    _, mean, components = weighted_batch(as_rows(phi, None), np.ones(phi.shape[1:]), 0.5, 1, 2)
    np.testing.assert_allclose(abs(value.components), abs(components), atol=1e-4)
    np.testing.assert_allclose(value.mean, mean, rtol=1e-4, atol=1e-4 * abs(mean).max())


def test_error_allows_for_an_overlap_that_lies_in_one_sum():
    phi = np.zeros((3, 400, 32, 240), "f4")
    phi[:, 319:399, 1, 160:240] = np.array([1, -2, 4])[:, None, None]
    sim = Simulation({"phi": phi}, (2,))
    value = sim.values(incremental_pca(sim["phi"], 1, method="sketch", components=False, spare=0))[-1]
    worst = abs(value.explained_variance[0] / (6400 * 9) - 1)
    assert 0.01 < worst < 5 * value.error


@pytest.mark.parametrize(
    ("shape", "is_spoiled"), [((2, 30, 1), True), ((1, 30, 20), False), ((2, 1, 1), False)]
)
def test_only_a_state_whose_weights_were_scrambled_cannot_be_taken_up(shape, is_spoiled):
    x, weights = unread((2, 30, 20), (2,)), np.random.default_rng(0).random(shape)
    plain, weighted = (
        compile_job("job", {"pod": incremental_pca(x, 2, method="sketch", weights=given)}, None).analyses[0]
        for given in (None, weights)
    )
    assert (weighted.states.arrays != plain.states.arrays) == is_spoiled


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 212")
def test_the_variance_of_a_very_small_mode_is_right_to_a_hundredth():
    phi = np.zeros((3, 400, 32, 240), "f4")
    phi[:, 319:399, 1, 160:240] = np.array([1, -2, 4])[:, None, None]
    sim = Simulation({"phi": phi}, (2,))
    value = sim.values(incremental_pca(sim["phi"], 1, method="sketch", components=False, spare=0))[-1]
    assert value.explained_variance[0] == pytest.approx(6400 * 9, rel=0.01)
