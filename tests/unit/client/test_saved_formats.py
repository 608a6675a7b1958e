"""A file gives the same values and times whichever library opens it, and as `replay` opens it."""

from contextlib import nullcontext, suppress
from functools import partial

import h5py
import netCDF4
import numpy as np
import pandas as pd
import pytest
import scipy.io
import xarray as xr
import zarr
from numpy.testing import assert_allclose, assert_array_equal

import tailrace
from tailrace.datasets import hdf5_sources
from tailrace.datasets.files import open_arrays

TIMES = np.arange(4) / 1024
PHI = np.arange(12.0).reshape(4, 3)
NETCDF_OPENERS = [open_arrays, netCDF4.Dataset, h5py.File, xr.open_dataset]
ZARR_OPENERS = [
    open_arrays,
    lambda path: nullcontext({"phi": zarr.open_group(path)["phi"]}),
    partial(xr.open_zarr, consolidated=False),
]


def read(opener, path, name="phi"):
    """Each step's time and value."""
    with opener(path) as file:
        results = tailrace.evaluate(lambda arrays: {"it": arrays[name]}, file)["it"]
    return [result.time for result in results], np.array([result.value for result in results])


def read_without_range(dataset):
    """It is refused as long as it has a range that some of its values lie outside of."""
    with pytest.raises(ValueError, match="outside the valid range in its attributes"):
        read(nullcontext, dataset)
    return read(nullcontext, dataset.assign(phi=dataset["phi"].drop_attrs(deep=False)))[1]


def write_netcdf(path, times=TIMES, dim="time", form="NETCDF4", **attributes):
    file = netCDF4.Dataset(path, "w", format=form)
    file.createDimension(dim, len(times)), file.createDimension("x", 3)
    file.createVariable(dim, "f8", dim)[:] = times
    file[dim].setncatts(attributes)
    return file


@pytest.mark.parametrize("opener", NETCDF_OPENERS)
@pytest.mark.parametrize(
    ("dim", "arrays", "coords", "times"),
    [
        ("step", {}, {"t": ("step", TIMES)}, TIMES),
        ("step", {"t_array": ("step", TIMES)}, {"step": range(4)}, TIMES),
        (
            "Time",
            {"t": ("Time", TIMES, {"units": "K"})},
            {"Time": ("Time", range(4), {"axis": "T"})},
            range(4),
        ),
        ("time", {}, {"time": pd.to_timedelta([0, 0.5, 1, 3], unit="s")}, [0, 0.5, 1, 3]),
        ("step", {"t": ("step", TIMES, {"units": "1/omega_p"})}, {}, TIMES),
        ("step", {"time": ("step", TIMES)}, {"step": np.arange(4.0)}, TIMES),
        ("timestep", {}, {"timestep": range(0, 8, 2)}, range(0, 8, 2)),
        ("t", {"time": ("t", TIMES)}, {"t": range(4)}, TIMES),
        ("Time", {"XTIME": ("Time", TIMES)}, {"Time": np.arange(4.0)}, TIMES),
        (
            "code_time",
            {"written": ("code_time", pd.date_range("2026", periods=4))},
            {"code_time": np.arange(0.0, 40, 10)},
            range(0, 40, 10),
        ),
        (
            "code_time",
            {"cpu_time": ("code_time", TIMES)},
            {"code_time": np.arange(0.0, 40, 10)},
            range(0, 40, 10),
        ),
    ],
    ids=[
        "coordinate t",
        "counted steps",
        "temperature",
        "durations",
        "own unit",
        "floats that count",
        "integers",
        "a counter called t",
        "a counter called Time",
        "round times beside dates",
        "round times beside a timer",
    ],
)
def test_the_times_are_those_that_the_file_declares(opener, dim, arrays, coords, times, tmp_path):
    xr.Dataset({"phi": ((dim, "x"), PHI), **arrays}, coords).to_netcdf(tmp_path / "run.nc")
    assert read(opener, tmp_path / "run.nc")[0] == list(times)


@pytest.mark.parametrize("opener", NETCDF_OPENERS)
@pytest.mark.parametrize(
    ("name", "unit"),
    [("t", "K"), ("t", "J"), ("t", "KeV"), ("t", "erg"), ("elapsed", "ms"), ("physical_time", "a/cs")],
)
def test_a_series_that_may_or_may_not_be_the_times_is_named(opener, name, unit, tmp_path):
    saved = xr.Dataset({"phi": (("step", "x"), PHI), name: ("step", TIMES, {"units": unit})})
    saved.to_netcdf(tmp_path / "run.nc")
    with pytest.raises(ValueError, match=f"'{name}'.* could have the steps' times"):
        read(opener, tmp_path / "run.nc")


@pytest.mark.parametrize("opener", NETCDF_OPENERS[:3])
@pytest.mark.parametrize(
    ("units", "step", "step_s"),
    [("seconds since 0001-01-01", 2.5e-6, 2.5e-6), ("days since 1850-01-01", 40000.25, 40000.25 * 86400)],
)
def test_dates_are_neither_rounded_nor_wrapped(opener, units, step, step_s, tmp_path):
    with write_netcdf(tmp_path / "run.nc", step * np.arange(1, 5), "ocean_time", units=units) as file:
        file.createVariable("phi", "f8", ("ocean_time", "x"))[:] = PHI
    assert_allclose(read(opener, tmp_path / "run.nc")[0], step_s * np.arange(4), rtol=1e-15)


def test_dates_in_nanoseconds_may_span_centuries():
    dates = np.array(["1850", "2200"], "M8[ns]")
    results = tailrace.evaluate(dict, {"x": [1, 2]}, time=dates)["x"]
    assert results[1].time == 127835 * 86400


@pytest.mark.parametrize("opener", NETCDF_OPENERS)
@pytest.mark.parametrize("fill", [None, -32768])
def test_packed_values_are_unpacked_and_only_the_files_fill_value_is_missing(opener, fill, tmp_path):
    with write_netcdf(tmp_path / "run.nc") as file:
        file.createVariable("phi", "i2", ("time", "x"), fill_value=fill).scale_factor = 0.5
        file["phi"][:2] = np.ma.masked_equal([[1, 2, 3], [-32767 / 2] * 3], 3)
        expected = file["phi"][:].filled(np.nan)
    assert np.isnan(expected[1]).all() == (fill is None)
    assert_array_equal(read(opener, tmp_path / "run.nc")[1], expected)


@pytest.mark.parametrize("opener", [open_arrays, netCDF4.Dataset, h5py.File])
def test_values_outside_the_valid_range_are_missing(opener, tmp_path):
    with write_netcdf(tmp_path / "run.nc") as file:
        file.createVariable("phi", "f8", ("time", "x"))[:] = PHI
        file["phi"].valid_range = [1.0, 9.0]
        expected = file["phi"][:].filled(np.nan)
    assert_array_equal(read(opener, tmp_path / "run.nc")[1], expected)


@pytest.mark.parametrize("opener", NETCDF_OPENERS)
@pytest.mark.parametrize("dtype", ["i2", "u2", "u4", "i8", "u8"])
def test_integers_that_were_never_written_are_refused(opener, dtype, tmp_path):
    with write_netcdf(tmp_path / "run.nc") as file:
        file.createVariable("phi", dtype, ("time", "x"))[:3] = 7
    with pytest.raises(ValueError, match=r"step 3 of 'phi'.*fill value"):
        read(opener, tmp_path / "run.nc")


@pytest.mark.parametrize(
    "opener",
    [
        partial(xr.open_dataset, engine="scipy"),
        lambda path: xr.load_dataset(path).astype(float),
        lambda path: nullcontext(dict(scipy.io.netcdf_file(path, mmap=False).variables)),
    ],
)
def test_floats_that_were_never_written_are_missing_without_the_netcdf_library(opener, tmp_path):
    with write_netcdf(tmp_path / "run.nc", form="NETCDF3_CLASSIC") as file:
        file.createVariable("phi", "f4", ("time", "x"))[:3] = 7
    assert_array_equal(read(opener, tmp_path / "run.nc")[1][:, 0], [7, 7, 7, np.nan])


def test_every_file_of_a_series_must_be_whole(tmp_path):
    paths = [tmp_path / "first.nc", tmp_path / "last.nc"]
    for number, path in enumerate(paths):
        saved = xr.Dataset(coords={"time": TIMES + number}).assign(phi=(("time", "x"), np.ones((4, 4096))))
        saved.to_netcdf(path, format="NETCDF3_64BIT", engine="netcdf4")
    assert read(xr.open_mfdataset, paths)[1].all()
    paths[1].write_bytes(paths[1].read_bytes()[:-800])
    with pytest.raises(ValueError, match=r"last\.nc is truncated"):
        read(xr.open_mfdataset, paths)


@pytest.mark.parametrize("opener", [open_arrays, h5py.File])
@pytest.mark.parametrize("form", ["group", "soft link", "hard link", "external link", "column", "row"])
def test_the_times_of_hdf5_are_found_wherever_they_lie(opener, form, tmp_path):
    with h5py.File(tmp_path / "clock.h5", "w") as other, h5py.File(tmp_path / "run.h5", "w") as file:
        file["phi"], other["now"], file["grid/loop"] = PHI, TIMES, h5py.SoftLink("/")
        file["grid/time" if form == "group" else "grid/now"] = TIMES
        forms = {
            "soft link": h5py.SoftLink("/grid/now"),
            "hard link": file.get("grid/now"),
            "external link": h5py.ExternalLink("clock.h5", "/now"),
            "column": TIMES[:, None],
            "row": TIMES[None],
        }
        file.update({"time": forms[form]} if form in forms else {})
    assert read(opener, tmp_path / "run.h5")[0] == list(TIMES)


def test_times_behind_a_broken_link_are_not_replaced_by_the_steps_numbers(tmp_path):
    with h5py.File(tmp_path / "run.h5", "w") as file:
        file["phi"], file["time"] = PHI, h5py.ExternalLink("gone.h5", "/time")
    with pytest.raises(ValueError, match="one real number for each"):
        read(open_arrays, tmp_path / "run.h5")


def test_a_dimension_scale_gives_the_times_and_makes_no_other_array_static(tmp_path):
    with h5py.File(path := tmp_path / "run.h5", "w") as file:
        file["tasks/phi"], file["tasks/energy"], file["sim_time"] = PHI, PHI[:, 0], TIMES
        file["wall_time"], file["power"] = TIMES + 9, PHI[:, 0]
        file["tasks/phi"].dims[0].label = file["power"].dims[0].label = "t"
        for name in "wall_time", "sim_time":
            file[name].make_scale(name)
            file["tasks/phi"].dims[0].attach_scale(file[name])
            file["power"].dims[0].attach_scale(file[name])
        assert read(nullcontext, file["tasks"])[0] == list(TIMES)
    np.testing.assert_equal(read(open_arrays, path, "tasks/energy"), (list(TIMES), PHI[:, 0]))


@pytest.mark.parametrize("opener", ZARR_OPENERS)
@pytest.mark.parametrize("version", [2, 3])
def test_zarr_has_its_axis_names_and_its_fill_value(opener, version, tmp_path):
    axes = ["x", "time"]
    named = {"attributes": {"_ARRAY_DIMENSIONS": axes}} if version == 2 else {"dimension_names": axes}
    group = zarr.open_group(tmp_path / "run.zarr", mode="w", zarr_format=version)
    group.create_array("phi", shape=(5, 3), chunks=(5, 1), dtype="f4", fill_value=-9999, **named)[:, :2] = 0
    assert_array_equal(read(opener, tmp_path / "run.zarr")[1], [[0] * 5, [0] * 5, [np.nan] * 5])


@pytest.mark.parametrize("opener", ZARR_OPENERS[:2])
@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize(
    "encoding", [{}, {"_FillValue": -1.0}, {"dtype": "i2", "scale_factor": 0.5, "_FillValue": -9}]
)
def test_what_xarray_wrote_to_zarr_is_decoded_beside_a_bare_array(opener, version, encoding, tmp_path):
    dates = np.datetime64("2020-01-01") + np.arange(4) * np.timedelta64(6, "h")
    saved = xr.Dataset({"phi": (("time", "x"), np.where(PHI == 4, np.nan, PHI))}, {"time": dates})
    path = tmp_path / "run.zarr"
    saved.to_zarr(path, encoding={"phi": encoding}, consolidated=False, zarr_format=version)
    zarr.open_group(path).create_array("energy", data=np.ones(4))
    np.testing.assert_equal(read(opener, path), ([0, 21600, 43200, 64800], saved.phi.values))


def test_a_timer_does_not_win_over_times_in_a_codes_own_unit(tmp_path):
    with h5py.File(tmp_path / "run.h5", "w") as file:
        file["phi"], file["t"], file["timers/time"] = PHI, TIMES, TIMES + 30
        file["t"].attrs["units"] = "1/omega_p"
    with pytest.raises(ValueError, match="could have the steps' times"):
        read(open_arrays, tmp_path / "run.h5")


def test_a_valid_range_counts_in_any_type_but_not_for_what_is_computed_from_it(tmp_path):
    saved = xr.Dataset({"phi": (("time", "x"), PHI.astype("f4"), {"valid_range": [1, 20.0]})})
    saved.to_zarr(path := tmp_path / "run.zarr", consolidated=False)
    assert_array_equal(read(open_arrays, path)[1], np.where(PHI, PHI, np.nan))
    with xr.set_options(keep_attrs=True):
        lower = xr.open_zarr(path, consolidated=False) - 273
    assert_array_equal(read_without_range(lower), PHI - 273)


@pytest.mark.parametrize("dim", ["t", "frame"])
def test_declared_times_win_over_iterations_that_are_stored_as_floats(dim):
    times = dim, np.arange(4) / 8, {"units": "s", "standard_name": "time"}
    dataset = xr.Dataset({"phi": ((dim, "x"), PHI), "simulation_time": times}, {dim: 100.0 * np.arange(4)})
    results = tailrace.evaluate(lambda arrays: {"it": arrays["phi"]}, dataset, time_dim=dim)["it"]
    assert [result.time for result in results] == [*times[1]]


@pytest.mark.parametrize("unit", ["fs", "Seconds", "a/cs"])
def test_whole_times_with_any_unit_of_time_win_over_the_dates_of_writing(unit):
    variables = {"phi": (("tau", "x"), PHI), "written": ("tau", pd.date_range("2026", periods=4))}
    dataset = xr.Dataset(variables, {"tau": ("tau", np.arange(4.0), {"units": unit})})
    results = tailrace.evaluate(lambda arrays: {"it": arrays["phi"]}, dataset, time_dim="tau")["it"]
    assert [result.time for result in results] == [0, 1, 2, 3]


@pytest.mark.parametrize("options", [{}, {"chunks": {}}, {"engine": "scipy"}], ids=str)
@pytest.mark.parametrize("cells", [np.s_[:], np.s_[1:], np.s_[:, 2]], ids=str)
def test_no_cell_that_was_assigned_in_xarray_is_masked_by_its_files_range(options, cells, tmp_path):
    saved = xr.Dataset({"phi": (("time", "x"), PHI, {"valid_range": [1, 20.0]})})
    saved.to_netcdf(path := tmp_path / "run.nc", format="NETCDF3_CLASSIC")
    with xr.open_dataset(path, **options) as file:
        file["phi"][cells] *= 1000
        assert_array_equal(read_without_range(file), file["phi"])


def test_the_first_files_valid_range_masks_nothing_of_the_later_ones(tmp_path):
    for number, scale in enumerate([1, 100]):
        variable = ("time", "x"), PHI[1:2] * scale, {"valid_max": 20.0 * scale}
        xr.Dataset({"phi": variable}, {"time": [number]}).to_netcdf(tmp_path / f"{number}.nc")
    with xr.open_mfdataset(f"{tmp_path}/*.nc") as both:
        assert_array_equal(read_without_range(both), [PHI[1], PHI[1] * 100])


def test_a_series_of_files_from_netcdf4_is_read_with_its_times_and_fill_values(tmp_path):
    for number in range(2):
        with netCDF4.Dataset(tmp_path / f"{number}.nc", "w", format="NETCDF4_CLASSIC") as file:
            file.createDimension("time", None)
            file.createDimension("x", 2)
            file.createVariable("time", "f8", ("time",))[:] = [number / 4]
            file.createVariable("x", "f8", ("x",))[:] = [5, 6]
            phi = file.createVariable("phi", "i2", ("time", "x"), fill_value=-1)
            if number:
                phi.scale_factor = 2.0
            phi[:] = np.ma.array([[2, 4]], mask=[[0, number]])
    times, values = read(netCDF4.MFDataset, f"{tmp_path}/*.nc")
    assert times == [0, 0.25]
    assert_array_equal(values, [[2, 4], [2, np.nan]])


def test_a_variable_of_a_series_has_its_times_unless_the_files_disagree_or_are_cut(tmp_path):
    def write(number, origin):
        with netCDF4.Dataset(tmp_path / f"{number}.nc", "w", format="NETCDF3_CLASSIC") as file:
            file.createDimension("time", None)
            file.createDimension("x", 5000)
            file.createVariable("time", "f8", ("time",))[:] = [number - origin]
            file["time"].units = f"hours since 2020-01-01 {origin:02}:00"
            file.createVariable("phi", "f8", ("time", "x"))[:] = np.ones((1, 5000))

    def times(time_of=lambda series: None):
        with netCDF4.MFDataset(f"{tmp_path}/*.nc") as series:
            results = tailrace.evaluate(dict, {"phi": series["phi"]}, time_of(series))
        return [result.time for result in results["phi"]]

    write(0, origin=0)
    write(1, origin=0)
    assert times() == [0, 3600]
    write(1, origin=1)
    with pytest.raises(ValueError, match="MFTime"):
        times()
    assert times(lambda series: netCDF4.MFTime(series["time"], calendar="standard")) == [0, 3600]
    write(1, origin=0)
    (tmp_path / "1.nc").write_bytes((tmp_path / "1.nc").read_bytes()[:-100])
    with pytest.raises(ValueError, match="truncated"):
        times()


def test_a_dead_cell_is_never_data_however_xarray_has_joined_cropped_or_converted_its_files(tmp_path):
    for number in range(2):
        variable = ("x", "time"), [[1.0], [-999.0]], {"valid_range": [0.0, 100.0]}
        xr.Dataset({"phi": variable}, {"time": [number + 0.5]}).to_netcdf(tmp_path / f"{number}.nc")
    with xr.open_mfdataset(f"{tmp_path}/*.nc") as both:
        cropped = both.sel(time=slice(1, None)), both.where(both.time > 1, drop=True)
        for dataset in both, both.transpose("time", ...), *cropped, both.compute(), both.astype("f4"):
            assert read_without_range(dataset)[-1].tolist() == [1, -999]
            assert_array_equal(read(nullcontext, dataset.where(dataset.phi >= 0))[1][-1], [1, np.nan])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 5233")
def test_nor_is_one_of_a_packed_file_once_xarray_has_forgotten_the_packing(tmp_path):
    attributes = {"valid_range": np.int16([-1000, 1000]), "scale_factor": 0.01}
    xr.Dataset({"phi": (("time", "x"), np.int16([[100, -9999]]), attributes)}).to_netcdf(tmp_path / "run.nc")
    with xr.open_dataset(tmp_path / "run.nc") as file, suppress(ValueError):
        assert np.isnan(read(nullcontext, file.astype("f4"))[1][0, 1])


@pytest.mark.parametrize("library", ["h5py", "netCDF4", "xarray", "zarr"])
@pytest.mark.parametrize("name", ["time", "t_array", "radius"])
def test_a_group_takes_no_step_numbers_for_times_that_lie_elsewhere_in_its_file(library, name, tmp_path):
    with netCDF4.Dataset(path := tmp_path / "run.nc", "w") as file:
        file.createDimension("time", None), file.createDimension("r", 3)
        file.createVariable(f"grids/{name}", "f8", ("time",))[:] = TIMES
        file.createVariable("out/fields/phi", "f8", ("time", "r"))[:] = PHI
    root = zarr.open_group(tmp_path / "run.zarr")
    root[f"grids/{name}"], root["out/fields/phi"] = TIMES, PHI
    openers = {"h5py": h5py.File, "netCDF4": netCDF4.Dataset, "xarray": xr.open_datatree}
    opener = openers.get(library, lambda _: nullcontext(root))

    def times(group, **options):
        results = tailrace.evaluate(lambda arrays: {"phi": arrays["phi"]}, group, **options)["phi"]
        return [result.time for result in results]

    with opener(path) as file:
        assert times(file["out/fields"], time=file[f"grids/{name}"]) == [*TIMES]
        if name == "radius":
            assert times(file["out/fields"]) == [0, 1, 2, 3]
        else:
            with pytest.raises(ValueError, match=f"/grids/{name}.* pass one as `time`"):
                times(file["out/fields"])


def means_in(path):
    with open_arrays(path) as stored:
        results = tailrace.evaluate(lambda arrays: {"mean": arrays["u"].mean(axis=1)}, stored)
        return [result.value for result in results["mean"]]


def join_virtually(path, source, fill=0):
    layout = h5py.VirtualLayout((3, 4), float)
    layout[:] = h5py.VirtualSource(source, "u", (4, 4))[1:]
    with h5py.File(path, "w") as file:
        file.create_virtual_dataset("u", layout, fill)


@pytest.mark.parametrize("left", [None, {}, {"u": np.ones((3, 4))}], ids=["no file", "no array", "short"])
def test_a_virtual_dataset_needs_its_sources_unless_it_fills_with_nan(left, tmp_path):
    with h5py.File(source := tmp_path / "rank%.h5", "w") as file:
        file["u"] = np.full((4, 4), 2.0)
    join_virtually(tmp_path / "joined.h5", "rank%%.h5")
    join_virtually(tmp_path / "marked.h5", "rank%%.h5", np.nan)
    assert means_in(tmp_path / "joined.h5") == [2] * 3
    source.unlink()
    assert np.isnan(means_in(tmp_path / "marked.h5")).all()
    if left is not None:
        with h5py.File(source, "w") as file:
            file.update(left)
    with pytest.raises(ValueError, match="virtual dataset '/u' has values in 'u' of rank%"):
        means_in(tmp_path / "joined.h5")


def test_a_raw_file_of_hdf5_must_be_whole(tmp_path):
    (raw := tmp_path / "raw").write_bytes(bytes(8) + np.full(12, 2.0).tobytes())
    with h5py.File(path := tmp_path / "run.h5", "w") as file:
        file.create_dataset("u", (3, 4), float, external=[(raw, 8, h5py.h5f.UNLIMITED)])
    assert means_in(path) == [2] * 3
    raw.write_bytes(raw.read_bytes()[:-8])
    with pytest.raises(ValueError, match="truncated"):
        means_in(path)


@pytest.mark.parametrize("second_steps", [None, 2, 3])
def test_so_does_a_virtual_dataset_that_grows_with_its_sources(second_steps, tmp_path):
    layout, unlimited = h5py.VirtualLayout((3, 4), float, maxshape=(None, 4)), h5py.h5s.UNLIMITED
    for rank, steps in enumerate([3, second_steps]):
        source = h5py.VirtualSource(f"{rank}.h5", "u", (3, 2), maxshape=(None, 2))
        layout[:unlimited, 2 * rank : 2 * rank + 2] = source[:unlimited]
        if steps:
            with h5py.File(tmp_path / f"{rank}.h5", "w") as file:
                file.create_dataset("u", data=np.full((steps, 2), 2.0), maxshape=(None, 2))
    with h5py.File(path := tmp_path / "joined.h5", "w") as file:
        file.create_virtual_dataset("u", layout, 0)
    if second_steps == 3:
        assert means_in(path) == [2] * 3
    else:
        with pytest.raises(ValueError, match=r"virtual dataset '/u' has values in 'u' of 1\.h5"):
            means_in(path)


@pytest.mark.parametrize(
    "opener",
    [
        netCDF4.Dataset,
        xr.open_dataset,
        xr.load_dataset,
        partial(xr.open_dataset, chunks={}),
    ],
)
def test_a_virtual_dataset_needs_its_sources_whichever_library_opens_it(opener, tmp_path):
    def means():
        with opener(path) as file:
            found = tailrace.evaluate(lambda arrays: {"mean": arrays["u"].mean(axis=1)}, {"u": file["u"]})
        return [result.value for result in found["mean"]]

    with h5py.File(source := tmp_path / "rank.h5", "w") as file:
        file["u"] = np.full((4, 4), 2.0)
    join_virtually(path := tmp_path / "joined.h5", source)
    assert means() == [2] * 3
    source.unlink()
    with pytest.raises(ValueError, match="virtual dataset"):
        means()


@pytest.mark.parametrize(("group", "name"), [("/", "v"), ("fields", "u"), ("fields", "v")])
def test_a_virtual_dataset_needs_its_sources_although_xarray_has_loaded_and_renamed_it(group, name, tmp_path):
    def means(array):
        found = tailrace.evaluate(lambda arrays: {"mean": arrays["v"].mean(axis=1)}, {"v": array})
        return [result.value for result in found["mean"]]

    join_virtually(path := tmp_path / "joined.h5", tmp_path / "missing.h5")
    with h5py.File(path, "a") as file:
        file.move("u", f"{group}/u".lstrip("/"))
        file["sound"] = np.ones((3, 4))
    assert means(xr.load_dataset(path)["sound"]) == [1] * 3
    with pytest.raises(ValueError, match="virtual dataset"):
        means(xr.load_dataset(path, group=group)["u"].rename(name))


@pytest.mark.parametrize("missing", [None, "1-1%.h5", "1-2%.h5"])
def test_so_does_a_virtual_dataset_with_a_numbered_file_for_each_step(missing, tmp_path):
    unlimited, creation = h5py.h5s.UNLIMITED, h5py.h5p.create(h5py.h5p.DATASET_CREATE)
    space = h5py.h5s.create_simple((0, 4), (unlimited, 4))
    for rank in range(2):
        space.select_hyperslab((0, 2 * rank), (unlimited, 1), (1, 1), (1, 2))
        creation.set_virtual(space, f"{rank}-%b%%.h5".encode(), b"u", h5py.h5s.create_simple((2,)))
        for name in {f"{rank}-{step}%.h5" for step in range(3)} - {missing}:
            with h5py.File(tmp_path / name, "w") as file:
                file["u"] = np.full(2, 2.0)
    with h5py.File(path := tmp_path / "joined.h5", "w") as file:
        h5py.h5d.create(file.id, b"u", h5py.h5t.NATIVE_DOUBLE, space, dcpl=creation)
    if missing:
        with pytest.raises(ValueError, match=f"has values in 'u' of {missing}"):
            means_in(path)
    else:
        assert means_in(path) == [2] * 3


@pytest.mark.parametrize("opener", [netCDF4.Dataset, xr.open_dataset, xr.load_dataset])
def test_without_h5py_a_virtual_dataset_is_refused_and_no_other(opener, tmp_path, monkeypatch, capfd):
    join_virtually(path := tmp_path / "joined.h5", tmp_path / "missing.h5")
    with h5py.File(path, "a") as file:
        file["sound"] = np.ones((3, 5))
    monkeypatch.setattr(hdf5_sources, "find_spec", lambda _: None)
    with opener(path) as file:
        found = tailrace.evaluate(lambda arrays: {"mean": arrays["u"].mean(axis=1)}, {"u": file["sound"]})
    assert [result.value for result in found["mean"]] == [1] * 3 and not capfd.readouterr().err
    with opener(path) as file, pytest.raises(ValueError, match="install h5py"):
        tailrace.evaluate(lambda arrays: {"mean": arrays["u"].mean(axis=1)}, {"u": file["u"]})
