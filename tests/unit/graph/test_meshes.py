"""What unstructured meshes need: sparse matrices, connectivities, `np.bincount` and percentiles."""

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal
from scipy import sparse

from examples.analyses.mesh import mesh_analyses
from tailrace.campaign.identity.digests import Digests
from tailrace.protocol.arrays.labels import Labels
from tests.unit.harness import Simulation

RNG = np.random.default_rng(0)
NODES = RNG.normal(size=(2, 3000))
VECTORS = RNG.normal(size=(2, 3000, 2)).astype("f4")
TRIANGLES = RNG.integers(0, 3000, (5000, 3))
SURFACES = RNG.integers(0, 7, 5000)


@pytest.fixture
def sim():
    return Simulation(
        {"temperature": NODES, "v": VECTORS, "triangles": TRIANGLES}, (4,), static={"triangles"}
    )


def matrix_with(rows, kind=sparse.csr_array):
    return kind(sparse.random(rows, 3000, 0.002, random_state=0))


@pytest.mark.parametrize("kind", [sparse.csr_array, sparse.coo_matrix, sparse.lil_matrix])
@pytest.mark.parametrize("rows", [5, 4000])
def test_a_sparse_matrix_multiplies_each_step_from_either_side(sim, kind, rows):
    matrix, x, v = matrix_with(rows, kind), sim["temperature"], sim["v"]
    dense = matrix.toarray()
    assert_allclose(sim.values(matrix @ x), NODES @ dense.T, atol=1e-12, strict=True)
    assert_allclose(sim.values((x @ matrix.T)[:, 1:4]), (NODES @ dense.T)[:, 1:4], atol=1e-12)
    assert_allclose(sim.values(matrix @ v), dense @ VECTORS, atol=1e-12, strict=True)
    assert_allclose(sim.values(v.swapaxes(1, 2) @ matrix.T), VECTORS.swapaxes(1, 2) @ dense.T, atol=1e-12)
    assert_array_equal(sim.mask(matrix @ x, "temperature"), dense.any(axis=0))


def test_a_sparse_matrix_must_fit_and_takes_no_other_maths(sim):
    with pytest.raises(ValueError, match="does not fit"):
        sim["temperature"] @ matrix_with(5)
    with pytest.raises(TypeError):
        matrix_with(5, sparse.csr_matrix) * sim["temperature"]


def test_a_recipe_knows_a_sparse_matrix_by_its_entries():
    same, again, other = (Digests({}).of(factor * matrix_with(5)) for factor in (1, 1, 2))
    assert same == again != other


def test_the_simulations_own_connectivity_indexes_a_field(sim):
    assert_array_equal(sim.values(sim["temperature"][..., sim["triangles"]]), NODES[:, TRIANGLES])
    assert_array_equal(sim.values(sim["v"][:, sim["triangles"][:, 0], 1:]), VECTORS[:, TRIANGLES[:, 0], 1:])
    with pytest.raises(IndexError, match="other axes first"):
        sim["v"][:, sim["triangles"], 0]


def test_bincount_has_the_length_of_fixed_labels_and_needs_one_for_others(sim):
    x, labels = sim["temperature"], SURFACES[:3000]
    assert_allclose(sim.values(np.bincount(labels, x)), [np.bincount(labels, step) for step in NODES])
    assert_array_equal(sim.values(np.bincount(x > 1, minlength=2)), [np.bincount(step > 1) for step in NODES])
    assert "the label 1" in sim.run(np.bincount(x > 1, minlength=1))[0].reason
    with pytest.raises(TypeError, match="minlength"):
        np.bincount(x > 1)


def test_a_static_array_sorts_a_field_into_bins(sim):
    x, labels, known = sim["temperature"], sim["triangles"][:3000, 0] % 7, TRIANGLES[:3000, 0] % 7
    sums = [np.bincount(known, step) for step in NODES]
    means = np.bincount(labels, x, minlength=7) / np.bincount(labels, minlength=7)
    assert_allclose(sim.values(means), sums / np.bincount(known))
    assert_allclose(sim.values(np.histogram(labels, 7, weights=x)[0]), sums)
    densities = [np.histogram2d(known, step, density=True)[0] for step in NODES]
    assert_allclose(sim.values(np.histogram2d(labels, x, density=True)[0]), densities)


def test_a_sparse_product_of_booleans_is_boolean(sim):
    touches = matrix_with(40) > 0
    assert_array_equal(sim.values(~(touches @ (sim["temperature"] > 1))), ~((NODES > 1) @ touches.T))


def test_the_percentiles_of_a_field_are_exact_and_leave_it_where_it_is():
    field, levels = RNG.normal(size=(1, 1000, 1000)), [0, 1, 50, 99.99]
    sim = Simulation({"x": field}, (2, 2), order="F")
    (found,) = sim.values(np.percentile(sim["x"], levels, axis=(1, 2)), workers=4)
    assert_array_equal(found, np.percentile(field, levels))
    assert sum(size for _, size in sim.last_run.sent) < field.nbytes / 10


def test_the_example(sim):
    areas, matrix = RNG.uniform(size=5000), matrix_with(5)
    analyses = mesh_analyses(sim, TRIANGLES, areas, SURFACES, matrix)
    sums = np.bincount(SURFACES, NODES[1, TRIANGLES].mean(axis=1) * areas)
    assert_allclose(sim.values(analyses["profile"])[1], sums / np.bincount(SURFACES, areas))
    assert_allclose(sim.values(analyses["probes"])[1], matrix @ NODES[1])
    assert_allclose(sim.values(analyses["levels"])[1], np.percentile(NODES[1], [50, 90, 99]))


def square_grid():
    phi, psi = np.arange(32.0).reshape(2, 4, 4), np.indices((4, 4))[1]
    sim = Simulation({"phi": phi, "psi": psi}, static={"psi"})
    on_grid = sim["phi"].labelled(Labels(("r", "z"), {"r": (0.0, 1.0, 2.0, 3.0)}))
    return sim, on_grid, sim["psi"].labelled(Labels(("z", "r")))


def test_weights_pair_by_name_with_a_static_array():
    sim, phi, psi = square_grid()
    for sums in (
        np.histogram(psi, 4, (0, 4), weights=phi)[0],
        np.histogram2d(psi, psi, 4, [(0, 4)] * 2, weights=phi)[0].sum(-1),
        np.bincount(psi, weights=phi, minlength=4),
    ):
        assert_allclose(sim.values(sums), sim.arrays["phi"].sum(2))


def test_a_histogram_of_the_time_or_by_constant_labels_has_a_place_to_run():
    sim, phi, _ = square_grid()
    assert_array_equal(sim.values(np.histogram(phi.time, 2, (0, 2))[0]), np.eye(2))
    zones = np.bincount(np.digitize(phi.coords["r"], [1.5]), weights=phi.sum("z"), minlength=2)
    assert_allclose(sim.values(zones), sim.arrays["phi"].reshape(2, 2, 8).sum(2))


def test_a_nameless_axis_takes_no_label_that_may_be_its_neighbours():
    _, phi, _ = square_grid()
    profile = phi.mean("z")
    assert (phi.map(abs) * phi.coords["r"]).dims == ("time", None, None)
    assert (phi.map(abs) * phi).dims == phi.dims
    assert (profile.map(abs) * profile).dims == profile.dims


def test_a_label_that_keepdims_has_placed_stays_on_a_square_grid():
    sim, r = Simulation({"u": np.arange(9.0).reshape(1, 3, 3) ** 2}), np.array([1.0, 2, 4])
    u = sim["u"].labelled(Labels(("r", "z"), {"r": tuple(r)}))
    weighted = (u.map(abs) - u.mean("z", keepdims=True)) * u.coords["r"]
    steps = sim.arrays["u"]
    np.testing.assert_allclose(sim.values(weighted), (steps - steps.mean(2, keepdims=True)) * r[:, None])
