"""A recipe's lazy array gives the values that its file has at each run, or the recipe is refused."""

import shutil

import numpy as np
import pytest
import xarray as xr
import zarr

from tailrace.campaign.recipe_modules import OpenRecipe
from tailrace.campaign.submitted import RecipeCopy


def write(path, gain=1.0, radii=(1, 2, 3), scale=0.5):
    weights = xr.Dataset({"w": ("r", gain * np.array(radii))}, {"r": list(radii)})
    packing = {"w": {"dtype": "int16", "scale_factor": scale, "_FillValue": -1}}
    weights.to_netcdf(path / "new.nc", encoding=packing)
    (path / "new.nc").replace(path / "w.nc")
    weights.to_netcdf(path / "classic.nc", encoding=packing, engine="scipy")
    for number in 2, 3:
        packing["w"]["chunks"] = 8
        options = {"mode": "w", "consolidated": False, "zarr_format": number}
        weights.to_zarr(path / f"{number}.zarr", encoding=packing | {"r": {"chunks": 8}}, **options)


def closed(dataset):
    dataset.close()
    return dataset


OPENERS = [
    lambda path: xr.open_dataset(path / "w.nc"),
    lambda path: closed(xr.open_dataset(path / "w.nc", chunks={})),
    lambda path: closed(xr.open_dataset(path / "classic.nc", engine="scipy")),
    lambda path: xr.open_zarr(path / "2.zarr", consolidated=False, chunks=None),
    lambda path: xr.open_zarr(path / "3.zarr", consolidated=False),
]


def submitted(path, open_file):
    """The copy of a recipe. The analyst's process no longer has its file open."""
    write(path)
    with open_file(path) as file:
        weights = file["w"]
        return RecipeCopy.of(lambda _: float(weights.sel(r=2)))


def at_a_run(copy):
    copy.headers.check()
    return OpenRecipe(copy.pickled).run({})


@pytest.mark.parametrize("open_file", OPENERS)
@pytest.mark.parametrize("radii", [(1, 2, 3), (1, 2, 3, 4)])
def test_a_file_may_get_other_values_and_may_grow(open_file, radii, tmp_path):
    copy = submitted(tmp_path, open_file)
    write(tmp_path, 10.0, radii)
    assert at_a_run(copy) == 20


@pytest.mark.parametrize("open_file", OPENERS)
@pytest.mark.parametrize("change", [{"radii": (2, 3, 4)}, {"radii": (1, 2)}, {"scale": 0.25}])
def test_new_values_are_not_read_with_old_coordinates_or_an_old_scale(open_file, change, tmp_path):
    copy = submitted(tmp_path, open_file)
    write(tmp_path, **change)
    with pytest.raises(
        ValueError, match=rf"{tmp_path.name}.*other coordinates.*inside the recipe's function"
    ):
        at_a_run(copy)


@pytest.mark.parametrize("is_removed", [False, True])
@pytest.mark.parametrize("is_group", [False, True])
def test_a_zarr_store_that_is_not_found_gives_no_zeros(tmp_path, monkeypatch, is_removed, is_group):
    monkeypatch.chdir(tmp_path)
    xr.Dataset({"w": ("r", [7.0, 7.0])}).to_zarr("w", zarr_format=2, consolidated=True)
    file = zarr.open_group("w", mode="r") if is_group else {"w": zarr.open_array("w/w", mode="r")}
    copy = RecipeCopy.of(lambda _: file["w"][1])
    assert at_a_run(copy) == 7
    shutil.rmtree("w") if is_removed else monkeypatch.chdir("w")
    with pytest.raises(ValueError, match=r"is not found.*by a path that the workers can reach"):
        at_a_run(copy)


def test_a_recipe_may_use_the_coordinates_of_a_netcdf_file_that_is_gone(tmp_path):
    write(tmp_path)
    with xr.open_dataset(tmp_path / "w.nc") as file:
        copy = RecipeCopy.of(lambda _: file["r"].values.tolist())
    (tmp_path / "w.nc").unlink()
    assert at_a_run(copy) == [1, 2, 3]


@pytest.mark.parametrize("is_removed", [False, True])
@pytest.mark.parametrize("is_consolidated", [False, True])
def test_a_dataset_that_has_been_loaded_needs_its_store_no_longer(tmp_path, is_removed, is_consolidated):
    store = {"store": tmp_path / "w", "zarr_format": 2, "consolidated": is_consolidated}
    xr.Dataset({"w": ("r", [7.0, 7.0])}).to_zarr(**store)
    loaded = xr.open_zarr(**store).load()
    copy = RecipeCopy.of(lambda _: float(loaded["w"][1]))
    shutil.rmtree(tmp_path / "w")
    if not is_removed:
        xr.Dataset({"w": ("r", [1])}).to_zarr(**store)
    assert at_a_run(copy) == 7
