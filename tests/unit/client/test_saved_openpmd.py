"""What `replay` reads of an openPMD series."""

import numpy as np
import openpmd_api
import pytest
from numpy.testing import assert_allclose, assert_array_equal

import tailrace
from tailrace.datasets.files import open_arrays


@pytest.fixture(params=["h5", "bp5"])
def path(request, tmp_path):
    return tmp_path / f"data_%T.{request.param}"


def iterations(path, count):
    series = openpmd_api.Series(str(path), openpmd_api.Access.create)
    for step in range(count):
        iteration = series.iterations[step]
        iteration.time = float(step)
        yield step, iteration
        iteration.close()
    series.close()


def store(component, values, shape=None):
    component.reset_dataset(openpmd_api.Dataset(values.dtype, shape or values.shape))
    component.store_chunk(values, [0] * values.ndim, values.shape)


def make_constant(component, value, shape):
    component.reset_dataset(openpmd_api.Dataset(np.dtype(float), shape))
    component.make_constant(value)


def values_of(path, analysis):
    with open_arrays(path) as stored:
        return [result.value for result in tailrace.evaluate(lambda x: {"it": analysis(x)}, stored)["it"]]


@pytest.mark.parametrize("value", [np.int8(-5), np.uint8(53)])
def test_a_constant_may_be_a_byte(value, path):
    for _, iteration in iterations(path, 2):
        make_constant(iteration.meshes["material"], value, [3])
    assert values_of(path, lambda arrays: arrays["material"].max(axis=1)) == [value] * 2


@pytest.mark.parametrize(("first", "later"), [(0, np.float32(0.75)), (0.0, np.uint64(2**60 + 1)), (0.5, 1)])
def test_the_type_holds_the_values_of_all_iterations(first, later, path):
    for step, iteration in iterations(path, 2):
        for component in iteration.meshes["j"], iteration.particles["ions"]["id"]:
            store(component, np.full(3, later)) if step else make_constant(component, first, [3])
    for analysis in lambda arrays: arrays["j"].max(axis=1), lambda arrays: arrays["ions"]["id"].max():
        assert [np.asarray(value).item() for value in values_of(path, analysis)] == [first, later]


@pytest.mark.parametrize("unit", [1.989e40, 1e-50])
def test_single_precision_is_scaled_beyond_its_range(unit, path):
    for _, iteration in iterations(path, 1):
        for component in iteration.meshes["mass"], iteration.particles["stars"]["mass"]:
            store(component, np.full(3, 0.5, "f4"))
            component.unit_SI = unit
    for analysis in lambda arrays: arrays["mass"].max(axis=1), lambda arrays: arrays["stars"]["mass"].max():
        assert_allclose(values_of(path, analysis), [unit / 2])


@pytest.mark.parametrize(
    "path",
    [
        "bp5",
        pytest.param("h5", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 11403")),
    ],
    indirect=True,
)
def test_cells_that_were_never_written_are_nan(path):
    for _, iteration in iterations(path, 2):
        store(iteration.meshes["refined"], np.ones(2), [4])
    assert_array_equal(values_of(path, lambda arrays: arrays["refined"]), [[1, 1, np.nan, np.nan]] * 2)


@pytest.mark.parametrize("name", ["data.h5", "data_%T.h5", "data_%06T.h5"])
@pytest.mark.parametrize("chunks", ["[2]", '"none"'])
def test_chunks_and_datasets_that_hdf5_never_stored_are_nan(name, chunks, tmp_path):
    options = f'{{"hdf5": {{"dataset": {{"chunks": {chunks}}}}}}}'
    series = openpmd_api.Series(str(path := tmp_path / name), openpmd_api.Access.create, options)
    series.meshes_path = "fields"
    for step, length in enumerate([5, 0, 5 if "none" in chunks else 2]):
        iteration = series.iterations[10 * step]
        iteration.time = float(step)
        for component in iteration.meshes["u"], iteration.meshes["E"]["x"], iteration.particles["ions"]["id"]:
            component.reset_dataset(openpmd_api.Dataset(np.dtype(float), [5]))
            if length:
                component.store_chunk(np.zeros(length), [0], [length])
    series.close()
    expected = [[0] * 5, [np.nan] * 5, [0] * 5 if "none" in chunks else [0, 0, np.nan, np.nan, np.nan]]
    assert_array_equal(values_of(path, lambda arrays: arrays["u"]), expected)
    assert_array_equal(values_of(path, lambda arrays: arrays["E/x"]), expected)
    with pytest.raises(ValueError, match="iteration 10 were never written"):
        values_of(path, lambda arrays: arrays["ions"]["id"].max())


def test_a_species_that_was_not_written_is_not_empty_and_spoils_no_mesh(path):
    for step, iteration in iterations(path, 2):
        store(iteration.meshes["rho"], np.ones(2))
        if step:
            store(iteration.particles["ions"]["position"]["z"], np.zeros(5))
    assert values_of(path, lambda arrays: dict(arrays)["rho"].sum(axis=1)) == [2, 2]
    with pytest.raises(ValueError, match="'ions' was not written in iteration 0"):
        values_of(path, lambda arrays: arrays["ions"].count())


def test_a_constant_column_needs_no_positions(path):
    for _, iteration in iterations(path, 1):
        store(iteration.particles["ions"]["momentum"]["x"], np.zeros(5))
        make_constant(iteration.particles["ions"]["charge"], 2.0, [5])
    assert values_of(path, lambda arrays: arrays["ions"]["charge"].sum()) == [10]


@pytest.mark.parametrize("shape", [(2, 3), (2, 3, 4)])
def test_the_librarys_default_labels_name_no_axis_of_a_mesh(shape, path):
    for _, iteration in iterations(path, 1):
        store(iteration.meshes["rho"], np.ones(shape))
    with open_arrays(path) as stored:
        assert stored["rho"].dims == ("time", "dim_1", "dim_2", "dim_3")[: len(shape) + 1]


def variable_based(tmp_path, *steps):
    series = openpmd_api.Series(str(path := tmp_path / "data.bp5"), openpmd_api.Access.create)
    series.iteration_encoding = openpmd_api.Iteration_Encoding.variable_based
    for step, written in enumerate(steps):
        iteration = series.write_iterations()[step]
        store(iteration.meshes["u"], written, [len(steps[0])])
        iteration.close()
    series.close()
    return path


def test_integers_that_one_step_of_a_variable_based_series_lacks_are_refused(tmp_path):
    path = variable_based(tmp_path, *(np.ones(length, int) for length in (2, 1, 2)))
    with pytest.raises(ValueError, match="never written"):
        values_of(path, lambda arrays: arrays["u"])


def test_no_value_of_a_byte_passes_for_unwritten(tmp_path):
    path = variable_based(tmp_path, np.arange(256, dtype="u1"))
    assert_array_equal(values_of(path, lambda arrays: arrays["u"]), [range(256)])


def test_cells_that_one_step_of_a_variable_based_series_lacks_are_nan(tmp_path):
    path = variable_based(tmp_path, *map(np.ones, (2, 1, 2)))
    assert_array_equal(values_of(path, lambda arrays: arrays["u"]), [[1, 1], [1, np.nan], [1, 1]])
