"""An array that has not been read yet reaches the workers as it was on the call's line, or not at all."""

import operator
import pickle
from contextlib import nullcontext, suppress
from types import SimpleNamespace

import dask.array as da
import numpy as np
import pytest
import xarray as xr
import zarr
from msgspec.structs import replace

from tailrace.campaign import transcripts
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
    weighted = use(transcripts.noted_arrays(run)["x"], open_file(tmp_path)["w"])
    assert np.sum(sim.values(transcripts.rebuilt({"it": weighted}, run)["it"])) == 8
    write(tmp_path, 100.0)
    with nullcontext() if use is operator.mul else suppress(ValueError):
        assert np.sum(sim.values(transcripts.rebuilt({"it": weighted}, run)["it"])) == 8
    assert np.sum(sim.values(weighted)) == 8


def test_a_function_still_writes_to_the_store_of_a_zarr_array(tmp_path):
    sim, saved = Simulation({"x": np.ones((1, 8))}), zarr.create_array(tmp_path, shape=8, dtype=float)
    sim.values(sim["x"].apply(lambda x: saved.__setitem__(..., x) or 0, shape=(), dtype=int))
    assert saved[:].sum() == 8
