"""An array that has not been read yet reaches the workers as it was on the call's line, or not at all."""

import operator
from dataclasses import dataclass
from pathlib import Path
from types import SimpleNamespace

import dask
import dask.array as da
import h5py
import netCDF4
import numpy as np
import psutil
import pytest
import xarray as xr
import zarr
from msgspec.structs import replace

from tailrace.campaign.identity.digests import Digests
from tailrace.campaign.legs import noting, transcripts
from tailrace.executor.copies.installed import lazy_arrays
from tailrace.executor.copies.taking import Copy, CopyError
from tailrace.protocol.arrays.labels import Labels
from tailrace.protocol.state.legs import Leg
from tests.unit.harness import Simulation


def write(path, weight):
    weights = xr.Dataset({"w": ("x", np.full(8, weight))})
    weights.to_zarr(path, mode="w", consolidated=False)


def opened(path, **options):
    return xr.open_zarr(path, consolidated=False, **options)


OPENERS = [
    lambda path: opened(path, chunks=None),
    lambda path: opened(path, chunks={"x": 8}),
    lambda path: {"w": opened(path, chunks=None)["w"][::-1]},
    lambda path: {"w": zarr.open_array(path / "w", mode="r")},
]


@pytest.mark.parametrize("open_file", OPENERS)
def test_a_function_keeps_its_values_when_the_file_is_written_anew(open_file, tmp_path):
    write(tmp_path, 1.0)
    sim, file = Simulation({"x": np.ones((1, 8))}), open_file(tmp_path)
    total = sim["x"].apply(lambda x: x @ np.asarray(file["w"][:]), shape=(), dtype=float)
    write(tmp_path, 100.0)
    assert sim.values(total) == [8]


@pytest.mark.parametrize("open_file", OPENERS)
def test_a_call_that_would_read_too_much_is_refused(open_file, tmp_path, monkeypatch):
    write(tmp_path, 1.0)
    monkeypatch.setattr(lazy_arrays, "MOST_BYTES", 63)
    file = open_file(tmp_path)
    with pytest.raises(CopyError, match=r"file cannot be copied: .* Select what you need"):
        Copy([lambda: file["w"]], "it")


@pytest.mark.parametrize("open_file", OPENERS)
@pytest.mark.parametrize("use", [operator.mul, lambda x, w: x.map(lambda step: step * da.asarray(w))])
def test_an_operand_from_an_opened_file_keeps_its_values_in_a_transcript(open_file, use, tmp_path):
    write(tmp_path, 1.0)
    sim = Simulation({"x": np.ones((1, 8))})
    run = SimpleNamespace(id=Leg("run"), layouts={"x": replace(sim.layouts["x"], labels=Labels(("x",)))})
    weighted = use(noting.noted_arrays(run)["x"], open_file(tmp_path)["w"])
    assert np.sum(sim.values(transcripts.rebuilt({"it": weighted}, run)["it"])) == 8
    write(tmp_path, 100.0)
    assert np.sum(sim.values(transcripts.rebuilt({"it": weighted}, run)["it"])) == 8
    assert np.sum(sim.values(weighted)) == 8


@pytest.mark.parametrize("encoding", [{}, {"dtype": "i2", "scale_factor": 0.5, "_FillValue": -1}])
@pytest.mark.parametrize("turn", [lambda w: w.T, lambda w: w[::-1].T[:, ::-1], lambda w: w.T.isel(x=[0, 1])])
def test_so_does_a_transposed_array_as_an_operand_and_in_a_function(turn, encoding, tmp_path):
    values, path = np.arange(6.0).reshape(2, 3), tmp_path / "weights.nc"
    xr.Dataset({"w": (("y", "x"), values.T)}).to_netcdf(path, encoding={"w": encoding})
    sim = Simulation({"u": np.ones((1, 2, 3))})
    run = SimpleNamespace(id=Leg("run"), layouts={"u": replace(sim.layouts["u"], labels=Labels(("x", "y")))})
    with xr.open_dataset(path) as file:
        u, weights = noting.noted_arrays(run)["u"], turn(file["w"])
        analyses = {
            "operand": u * weights,
            "held": u.apply(lambda _: weights.values, shape=(2, 3), dtype=float),
        }
    path.unlink()
    for analysis in transcripts.rebuilt(analyses, run).values():
        np.testing.assert_array_equal(sim.values(analysis), [values])


@pytest.mark.parametrize(
    "open_file", [lambda path: zarr.open_array(path / "w"), lambda path: zarr.open_group(path, mode="r")]
)
def test_a_zarr_group_or_a_writable_array_is_refused(open_file, tmp_path):
    write(tmp_path, 1.0)
    stored = open_file(tmp_path)
    with pytest.raises(CopyError, match=r"stored cannot be copied: .*mode='r'.*inside the function"):
        Copy([lambda: stored], "it")


@dataclass
class Proxy:
    """It reads its file when it is asked for its values, as the images of many libraries do."""

    path: Path

    def __array__(self, dtype=None, copy=None):
        return np.load(self.path)


def delayed_read(path):
    return xr.DataArray(da.from_delayed(dask.delayed(np.load)(path), (8,), float), dims="x")


@pytest.mark.parametrize("open_file", [Proxy, delayed_read])
def test_an_operand_that_reads_a_file_by_itself_keeps_its_values_in_a_transcript(open_file, tmp_path):
    np.save(path := tmp_path / "w.npy", np.ones(8))
    sim = Simulation({"x": np.ones((1, 8))})
    run = SimpleNamespace(id=Leg("run"), layouts={"x": replace(sim.layouts["x"], labels=Labels(("x",)))})
    weighted = noting.noted_arrays(run)["x"] * open_file(path)
    np.save(path, np.full(8, 100.0))
    assert np.sum(sim.values(transcripts.rebuilt({"it": weighted}, run)["it"])) == 8


def test_a_zarr_array_in_memory_is_copied():
    weights = zarr.array(np.ones(8))
    copy = Copy([weights], "it")
    weights[:] = 100
    assert copy.open().value(0)[:].sum() == 8


def in_hdf5(path):
    with h5py.File(path := path / "w.h5", "w") as file:
        file["w"] = np.ones(8)
    weights = h5py.File(path, "r+")["w"]
    return weights, weights, weights.file.close


def in_netcdf(path):
    xr.Dataset({"w": ("x", np.ones(8))}).to_netcdf(path := path / "w.nc")
    file = netCDF4.Dataset(path, "r+")
    return file["w"], file["w"], file.close


def in_memory_map(path):
    np.save(path := path / "w.npy", np.ones(8))
    return np.load(path, mmap_mode="r"), np.load(path, mmap_mode="r+"), tuple


def in_writable_zarr(path):
    write(path, 1.0)
    return (weights := zarr.open_array(path / "w")), weights, tuple


USES = {
    "operand": operator.mul,
    "index": lambda x, w: np.where(x > 0, w, 0),
    "product": lambda x, w: x @ w,
    "in map": lambda x, w: x.map(lambda step: step * w),
    "from_array": lambda x, w: x.map(lambda step: step * da.from_array(w)),
    "variable": lambda x, w: x.apply(lambda step: step * w[:], shape=(8,), dtype=float),
}


@pytest.mark.parametrize("use", USES)
@pytest.mark.parametrize("open_file", [in_hdf5, in_netcdf, in_memory_map, in_writable_zarr])
def test_other_arrays_in_files_keep_their_values_or_are_refused(open_file, use, tmp_path):
    weights, writable, close = open_file(tmp_path)
    sim = Simulation({"x": np.ones((1, 8))})
    run = SimpleNamespace(id=Leg("run"), layouts=sim.layouts)
    try:
        weighted = USES[use](noting.noted_arrays(run)["x"], weights)
        writable[:] = 100
    except CopyError:
        assert use not in ("operand", "index", "product")
        assert open_file is not in_memory_map
    else:
        assert np.sum(sim.values(weighted)) == 8
        assert np.sum(sim.values(transcripts.rebuilt({"it": weighted}, run)["it"])) == 8
    finally:
        close()


@pytest.mark.parametrize("options", [{}, {"cache": False}, {"chunks": {}}])
@pytest.mark.parametrize(
    "pick",
    [
        lambda file: file.t,
        lambda file: file.t[1],
        lambda file: file.t[1, 2],
        lambda file: file.t.T[::-1],
        lambda file: file.t[[0, 2], [1, 3]],
        lambda file: file.t.isel(level=("n", [0, 2]), x=("n", [1, 3])),
        lambda file: file.scale,
    ],
)
def test_a_change_in_place_lasts_only_as_long_as_it_would_with_the_file(pick, options, tmp_path):
    def lowered(file):
        values = pick(file).values
        values -= 1
        return values.tolist()

    saved = xr.Dataset({"t": (("level", "x"), np.arange(12.0).reshape(3, 4)), "scale": 2.0})
    saved.to_zarr(tmp_path, consolidated=False)
    file = xr.open_dataset(tmp_path, engine="zarr", consolidated=False, **options)
    copied = Copy([file], "it").open().value(0)
    assert [lowered(copied) for _ in range(2)] == [lowered(file) for _ in range(2)]


def test_a_zarr_array_keeps_its_name_and_stays_read_only(tmp_path):
    write(tmp_path, 1.0)
    copied = Copy([zarr.open_group(tmp_path, mode="r")["w"]], "it").open().value(0)
    assert (copied.name, copied.basename, copied.read_only, copied[:].sum()) == ("/w", "w", True, 8)


def test_copying_leaves_the_analysts_array_as_it_was(tmp_path):
    write(tmp_path, 1.0)
    before = Digests({}).of(weights := zarr.open_array(tmp_path / "w", mode="r"))
    Copy([weights], "it")
    assert Digests({}).of(weights) == before


def test_many_small_operands_from_a_file_leave_a_job_its_transcript(tmp_path):
    values = np.random.default_rng(0).random((20, 8000))
    xr.Dataset({"w": (("mode", "x"), values)}).to_zarr(tmp_path, consolidated=False)
    sim = Simulation({"x": np.ones((1, 8000))})
    run = SimpleNamespace(id=Leg("run"), layouts={"x": replace(sim.layouts["x"], labels=Labels(("x",)))})
    x, patterns = noting.noted_arrays(run)["x"], opened(tmp_path, chunks=None)["w"]
    rebuilt = transcripts.rebuilt({str(mode): x * patterns[mode] for mode in range(20)}, run)
    np.testing.assert_array_equal(sim.values(rebuilt["19"]), values[19:])


@pytest.mark.parametrize("is_closed_first", [False, True])
def test_a_copy_keeps_no_file_open_that_its_function_has_not_read(is_closed_first, tmp_path):
    xr.Dataset({"w": ("x", np.ones(8))}).to_netcdf(path := tmp_path / "history.nc")
    file = xr.open_dataset(path)
    if is_closed_first:
        file.close()
    copy = Copy([file], "it")
    if not is_closed_first:
        file.close()
    loaded = copy.open()
    assert str(path) not in [found.path for found in psutil.Process().open_files()]
    assert loaded.value(0)["w"].sum() == 8


def test_an_array_of_a_closed_dataset_keeps_its_values(tmp_path):
    xr.Dataset({"w": ("x", np.ones(8))}).to_netcdf(path := tmp_path / "weights.nc")
    (file := xr.open_dataset(path)).close()
    copy = Copy([file], "it")
    xr.Dataset({"w": ("x", np.zeros(8))}).to_netcdf(path)
    assert copy.open().value(0)["w"].sum() == 8


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 8306")
def test_an_operand_without_a_pickle_is_refused_on_its_line_or_works_in_a_later_leg():
    class Weights(np.ndarray):
        def __reduce_ex__(self, protocol):
            raise TypeError("it has no pickle")

    sim = Simulation({"u": np.ones((1, 3))})
    run = SimpleNamespace(id=Leg("run"), layouts=sim.layouts)
    try:
        analyses = {"operand": noting.noted_arrays(run)["u"] * np.arange(3.0).view(Weights)}
    except (TypeError, ValueError):
        return
    try:
        transcripts.rebuilt(analyses, run)
    except ValueError as error:
        raise AssertionError("it was accepted, and fails in the next leg") from error
