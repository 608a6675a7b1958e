"""An array that has not been read yet reaches the workers as it was on the call's line, or not at all."""

import operator
import pickle
from types import SimpleNamespace

import dask.array as da
import numpy as np
import psutil
import pytest
import xarray as xr
import zarr
from msgspec.structs import replace

from tailrace.campaign.identity.digests import Digests
from tailrace.campaign.legs import noting, transcripts
from tailrace.executor.copies.taking import Copy
from tailrace.protocol.arrays.labels import Labels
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
def test_one_that_has_no_room_is_read_only_while_its_values_are_the_same(open_file, tmp_path):
    write(tmp_path, 1.0)
    pickled = pickle.dumps(Copy([open_file(tmp_path)], "it", lazy_bytes=0))
    write(tmp_path, 1.0)
    assert np.asarray(pickle.loads(pickled).value(0)["w"][:]).sum() == 8
    write(tmp_path, 100.0)
    file = pickle.loads(pickled).value(0)
    with pytest.raises(RuntimeError, match="has changed since the call"):
        np.asarray(file["w"][:])


@pytest.mark.parametrize("open_file", OPENERS)
@pytest.mark.parametrize("use", [operator.mul, lambda x, w: x.map(lambda step: step * da.asarray(w))])
def test_an_operand_from_an_opened_file_keeps_its_values_in_a_transcript(open_file, use, tmp_path):
    write(tmp_path, 1.0)
    sim = Simulation({"x": np.ones((1, 8))})
    run = SimpleNamespace(id="run", layouts={"x": replace(sim.layouts["x"], labels=Labels(("x",)))})
    weighted = use(noting.noted_arrays(run)["x"], open_file(tmp_path)["w"])
    assert np.sum(sim.values(transcripts.rebuilt({"it": weighted}, run)["it"])) == 8
    write(tmp_path, 100.0)
    assert np.sum(sim.values(transcripts.rebuilt({"it": weighted}, run)["it"])) == 8
    assert np.sum(sim.values(weighted)) == 8


def test_a_function_still_writes_to_the_store_of_a_zarr_array(tmp_path):
    sim, saved = Simulation({"x": np.ones((1, 8))}), zarr.create_array(tmp_path, shape=8, dtype=float)
    sim.values(sim["x"].apply(lambda x: saved.__setitem__(..., x) or 0, shape=(), dtype=int))
    assert saved[:].sum() == 8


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
    copied = Copy([file], "it", lazy_bytes=1000).open().value(0)
    assert [lowered(copied) for _ in range(2)] == [lowered(file) for _ in range(2)]


def test_a_zarr_array_keeps_its_name_and_stays_read_only(tmp_path):
    write(tmp_path, 1.0)
    copied = Copy([zarr.open_group(tmp_path, mode="r")["w"]], "it", lazy_bytes=1000).open().value(0)
    assert (copied.name, copied.basename, copied.read_only, copied[:].sum()) == ("/w", "w", True, 8)


@pytest.mark.parametrize("room_bytes", [0, 1000])
def test_copying_leaves_the_analysts_array_as_it_was(room_bytes, tmp_path):
    write(tmp_path, 1.0)
    before = Digests({}).of(weights := zarr.open_array(tmp_path / "w", mode="r"))
    Copy([weights], "it", lazy_bytes=room_bytes)
    assert Digests({}).of(weights) == before


def test_many_small_operands_from_a_file_leave_a_job_its_transcript(tmp_path):
    values = np.random.default_rng(0).random((20, 8000))
    xr.Dataset({"w": (("mode", "x"), values)}).to_zarr(tmp_path, consolidated=False)
    sim = Simulation({"x": np.ones((1, 8000))})
    run = SimpleNamespace(id="run", layouts={"x": replace(sim.layouts["x"], labels=Labels(("x",)))})
    x, patterns = noting.noted_arrays(run)["x"], opened(tmp_path, chunks=None)["w"]
    rebuilt = transcripts.rebuilt({str(mode): x * patterns[mode] for mode in range(20)}, run)
    np.testing.assert_array_equal(sim.values(rebuilt["19"]), values[19:])


@pytest.mark.parametrize("room_bytes", [0, 1000])
@pytest.mark.parametrize("is_closed_first", [False, True])
def test_a_copy_keeps_no_file_open_that_its_function_has_not_read(room_bytes, is_closed_first, tmp_path):
    xr.Dataset({"w": ("x", np.ones(8))}).to_netcdf(path := tmp_path / "history.nc")
    file = xr.open_dataset(path)
    if is_closed_first:
        file.close()
    copy = Copy([file], "it", lazy_bytes=room_bytes)
    if not is_closed_first:
        file.close()
    loaded = copy.open()
    assert str(path) not in [found.path for found in psutil.Process().open_files()]
    assert loaded.value(0)["w"].sum() == 8


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bugs 5627 and 5628")
def test_an_array_of_a_closed_dataset_keeps_its_values(tmp_path):
    xr.Dataset({"w": ("x", np.ones(8))}).to_netcdf(path := tmp_path / "weights.nc")
    (file := xr.open_dataset(path)).close()
    copy = Copy([file], "it", lazy_bytes=1000)
    xr.Dataset({"w": ("x", np.zeros(8))}).to_netcdf(path)
    assert copy.open().value(0)["w"].sum() == 8
