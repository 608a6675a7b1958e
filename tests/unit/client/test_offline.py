"""`tailrace.evaluate`, on arrays in memory and in files."""

import dask.array as da
import h5py
import netCDF4
import numpy as np
import pytest
import scipy.io
import xarray as xr
import zarr

import tailrace
from tests.unit.harness import Simulation

PHI = np.random.default_rng(0).normal(size=(7, 6, 5)).astype("f4")
VOLUME = np.linspace(1, 2, 6)[:, None]
TIMES = np.array([0, 0.5, 1.5, 1.5, 4, 5, 9])


def recipe(arrays):
    phi = arrays["phi"]
    return {
        "rate": tailrace.derivative(phi[:, 1:, ::2]),
        "total": (phi * arrays["volume"]).sum(axis=(1, 2))[1::2],
        "apart": phi[:, :2, :2] - phi[:, -2:, -2:].lag(3),
        "mean": tailrace.time_average(tailrace.derivative(phi)),
        "modes": tailrace.incremental_pca(phi, 2, 2)["explained_variance"],
    }


def test_it_gives_what_several_workers_do():
    arrays = {"phi": PHI, "volume": VOLUME}
    results = tailrace.evaluate(recipe, arrays, TIMES, static=["volume"])
    sim = Simulation(arrays, times=TIMES, static={"volume"})
    assert [result.status for result in results["rate"]] == ["warmup", "ok", "ok", "failed", "ok", "ok", "ok"]
    for name, analysis in recipe(sim).items():
        for own, expected in zip(results[name], sim.run(analysis, seed=0), strict=True):
            assert (own.step, own.status, own.reason) == (expected.step, expected.status, expected.reason)
            assert own.time == TIMES[own.step]
            if own.status == "ok":
                np.testing.assert_allclose(own.value, expected.value, rtol=1e-5)


def weighted(arrays):
    return {"it": (arrays["phi"] * arrays["volume"]).sum(axis=(1, 2))}


@pytest.mark.parametrize("times", [TIMES, np.datetime64("2020-01-01") + (1000 * TIMES).astype("m8[ms]")])
def test_xarray_gives_the_times_and_says_what_is_static(times):
    recorded = xr.Dataset(
        {"phi": (("r", "time", "z"), PHI.swapaxes(0, 1).astype(">f4")), "volume": ("z", VOLUME[:5, 0])},
        {"time": times},
    )
    results = tailrace.evaluate(weighted, recorded.chunk(time=1))["it"]
    assert [result.time for result in results] == TIMES.tolist()
    np.testing.assert_allclose([result.value for result in results], (PHI * VOLUME[:5, 0]).sum((1, 2)))


def test_time_is_the_step_by_default_and_a_step_can_be_one_number():
    results = tailrace.evaluate(lambda arrays: {"it": tailrace.derivative(arrays["e"])}, {"e": [1, 3, 7]})
    assert [(result.time, result.value) for result in results["it"]] == [(0, None), (1, 2), (2, 4)]


@pytest.mark.parametrize(
    ("arrays", "options", "words"),
    [
        ({"phi": PHI}, {}, "there is no array 'volume'"),
        ({"phi": PHI, "volume": VOLUME}, {}, "name those that have no time axis in `static`"),
        ({"phi": PHI, "volume": PHI}, {"time": [1, 2]}, "each of the 7 steps"),
        ({"phi": PHI, "volume": PHI}, {"static": ["mesh"]}, "`static` names"),
        ({"phi": np.ma.masked_less(PHI, 0), "volume": PHI}, {}, "masked"),
        ({"phi": list(np.ma.masked_less(PHI, 0)), "volume": PHI}, {}, "masked"),
        ({"phi": da.from_array(np.ma.masked_less(PHI, 0)), "volume": PHI}, {}, "masked"),
        ({"phi": xr.DataArray(PHI, dims=("member", "frame", "z"))}, {}, "name it with `time_dim`"),
        ({"phi": xr.DataArray(PHI, dims=("member", "frame", "z"))}, {"time_dim": "t"}, "the axes are"),
        (PHI, {}, "by name"),
    ],
)
def test_unusable_input_is_refused_with_a_way_out(arrays, options, words):
    with pytest.raises((KeyError, TypeError, ValueError), match=words):
        tailrace.evaluate(weighted, arrays, **options)


def test_xarray_labels_reach_the_recipe():
    phi = xr.DataArray(PHI, {"r": ("r", np.linspace(0, 1, 6), {"units": "m"})}, ("t", "r", "zeta"))

    def edge(arrays):
        assert arrays["phi"].labels.coord_units == {"r": "m"}
        return {"it": arrays["phi"].sel(r=slice(0.7, 1)).max("zeta")}

    values = [result.value for result in tailrace.evaluate(edge, {"phi": phi})["it"]]
    np.testing.assert_array_equal(values, phi.sel(r=slice(0.7, 1)).max("zeta"))


def test_a_capture_has_the_steps_on_which_its_condition_is_warming_up():
    def recipe(arrays):
        level = arrays["x"].max(axis=1).window(4, hop=4).max(axis=1)
        return {"event": tailrace.capture(arrays["x"], when=level > 10, before=2, after=2)}

    results = tailrace.evaluate(recipe, {"x": np.arange(24.0)[:, None]})["event"]
    assert [each.value.read()[:, 0].tolist() for each in results if each.value] == [[9, 10, 11, 12, 13]]


def test_a_packed_variable_has_the_type_of_the_values_that_it_gives():
    class Packed:
        dtype, shape = np.dtype("int16"), (2, 3)

        def __getitem__(self, key):
            assert isinstance(key[0], int), "a reader with a file for each step takes no slice of time"
            return np.ma.array(np.arange(6).reshape(2, 3)[key] / 4)

    results = tailrace.evaluate(lambda arrays: {"mean": arrays["x"].mean(axis=1)}, {"x": Packed()})
    assert [each.value for each in results["mean"]] == [0.25, 1]


SECONDS = 3600.0 * np.arange(len(PHI))
DATES = np.datetime64("2020-01-01", "s") + SECONDS.astype("m8[s]")


STEPS = range(len(PHI))


def assert_means(arrays, times=STEPS, **options):
    results = tailrace.evaluate(lambda arrays: {"it": arrays["phi"].mean(axis=(-2, -1))}, arrays, **options)
    assert [result.time for result in results["it"]] == list(times)
    means = [np.mean(result.value) for result in results["it"]]
    np.testing.assert_allclose(means, PHI.mean((1, 2)), atol=1e-6)


def model(dim="time", **coords):
    return xr.Dataset({"phi": ((dim, "y", "x"), PHI)}, {name: (dim, times) for name, times in coords.items()})


@pytest.mark.parametrize(
    "dataset",
    [
        model("valid", valid=DATES).expand_dims(member=3),
        model("Time", XTIME=DATES),
        model(time=DATES).assign(
            bounds=(("time", "ends"), DATES[:, None]), text=("time", DATES.astype("S19"))
        ),
        model(time=xr.date_range("2001-02-28T22", periods=len(PHI), freq="h", calendar="noleap")),
    ],
    ids=["ensemble", "dates apart", "unused variables", "no leap years"],
)
def test_a_models_output_has_its_own_times(dataset, tmp_path):
    dataset.to_netcdf(tmp_path / "run.nc")
    with xr.open_dataset(tmp_path / "run.nc") as opened:
        assert_means(opened, SECONDS)


def test_the_analyst_can_name_the_time_axis_and_give_dates():
    assert_means(model("frame").expand_dims(member=3), time_dim="frame")
    assert_means({"phi": np.moveaxis(PHI, 0, -1)}, SECONDS, time=DATES.tolist(), time_dim=-1)


def test_files_are_read_through_their_own_libraries(tmp_path):
    late = model().transpose("y", "time", "x")
    late.to_netcdf(tmp_path / "4.nc", encoding={"phi": {"zlib": True, "chunksizes": (2, 3, 2)}})
    late.to_netcdf(tmp_path / "3.nc", engine="scipy")
    with (
        netCDF4.Dataset(tmp_path / "4.nc") as new,
        scipy.io.netcdf_file(tmp_path / "3.nc", mmap=False) as old,
    ):
        assert_means(new.variables)
        assert_means(old.variables)
    with h5py.File(tmp_path / "run.h5", "w") as file:
        file["phi"], file["notes/author"] = PHI, "nobody"
        assert_means(file)


@pytest.mark.parametrize(("room_bytes", "reads"), [(1 << 20, 1), (2 * PHI[0].nbytes, 2)])
def test_a_chunk_of_many_steps_is_read_once_if_there_is_room(room_bytes, reads, monkeypatch):
    class Counting(zarr.storage.WrapperStore):
        async def get(self, key, *args, **options):
            keys.append(key)
            return await super().get(key, *args, **options)

    def two(arrays):
        return {"all": arrays["phi"], "some": 2 * arrays["phi"][::2]}

    keys, store = [], zarr.storage.MemoryStore()
    model().to_zarr(store, encoding={"phi": {"chunks": (4, 6, 5)}}, consolidated=False)
    monkeypatch.setattr("tailrace.datasets.arrays.READ_AHEAD_BYTES", room_bytes)
    opened = xr.open_dataset(Counting(store.with_read_only(True)), engine="zarr", consolidated=False)
    results = tailrace.evaluate(two, opened)
    np.testing.assert_array_equal([result.value for result in results["all"]], PHI)
    np.testing.assert_array_equal([result.value for result in results["some"]], 2 * PHI[::2])
    assert keys.count("phi/c/0/0/0") == reads


@pytest.mark.parametrize(("dim", "name"), [("time", "time"), ("t", "t_array"), ("Time", "XTIME")])
def test_a_files_array_of_times_counts_whichever_library_opens_it(dim, name, tmp_path):
    model(dim).assign({name: (dim, TIMES)}).to_netcdf(path := tmp_path / "run.nc")
    for opened in xr.open_dataset, h5py.File:
        with opened(path) as file:
            assert_means(file, TIMES)
    with netCDF4.Dataset(path) as file:
        assert_means(file.variables, TIMES)


def test_what_a_killed_model_never_wrote_is_not_taken_for_data(tmp_path):
    with netCDF4.Dataset(path := tmp_path / "run.nc", "w") as file:
        file.createDimension("time", None)
        file.createVariable("time", "f8", "time")[:2] = [0, 1]
        file.createVariable("iteration", "i4", "time")[:3] = [0, 10, 20]
        file.createVariable("phi", "f4", "time")[:2] = [5, 6]
    with xr.open_dataset(path) as file:
        results = tailrace.evaluate(dict, file)["phi"]
        np.testing.assert_array_equal([result.value for result in results], [5, 6, np.nan])
        np.testing.assert_array_equal([result.time for result in results], [0, 1, np.nan])


@pytest.mark.parametrize("form", ["NETCDF3_CLASSIC", "NETCDF3_64BIT_DATA"])
@pytest.mark.parametrize("unlimited", [[], ["time"]])
def test_a_classic_file_that_lacks_its_last_bytes_is_refused(form, unlimited, tmp_path):
    path = tmp_path / "run.nc"
    model(time=SECONDS).to_netcdf(path, format=form, engine="netcdf4", unlimited_dims=unlimited)
    with xr.open_dataset(path, engine="netcdf4") as opened:
        assert_means(opened, SECONDS)
    path.write_bytes(path.read_bytes()[:-4])
    with xr.open_dataset(path, engine="netcdf4") as opened, netCDF4.Dataset(path) as plain:
        for arrays in opened, plain.variables:
            with pytest.raises(ValueError, match="truncated"):
                assert_means(arrays)


def test_a_packed_step_that_was_never_written_is_refused(tmp_path):
    with netCDF4.Dataset(tmp_path / "run.nc", "w") as file:
        file.createDimension("time", 2), file.createDimension("x", 2)
        packed = file.createVariable("phi", "i2", ("time", "x"))
        packed.scale_factor, packed.add_offset = 0.01, 280.0
        packed[0] = [280 - 327.67, 280]
    with xr.open_dataset(tmp_path / "run.nc") as opened, pytest.raises(ValueError, match="step 1 of 'phi'"):
        tailrace.evaluate(lambda arrays: {"it": arrays["phi"][:, 0]}, opened)
