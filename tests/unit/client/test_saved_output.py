"""`tailrace.evaluate`, on files as models write them."""

import h5py
import netCDF4
import numpy as np
import pytest
import scipy.io
import xarray as xr
import zarr

import tailrace

PHI = np.random.default_rng(0).normal(size=(7, 6, 5)).astype("f4")
TIMES = np.array([0, 0.5, 1.5, 1.5, 4, 5, 9])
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
