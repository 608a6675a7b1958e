"""`tailrace replay`, on files as their own libraries write them."""

import re
import time

import h5py
import numpy as np
import openpmd_api
import pytest
import xarray as xr
import zarr

import tailrace
from tests.cluster.commands import run
from tests.system import PATIENCE_S

PHI = np.random.default_rng(0).normal(size=(12, 7, 5))
TIMES, R = 0.5 * np.arange(12) ** 2, 1 + np.arange(7) / 4
LABELLED = xr.Dataset(
    {"phi": (("time", "r", "z"), PHI, {"units": "V"}), "area": ("r", R), "note": "text", "gain": 2.0},
    {"time": TIMES, "r": ("r", R, {"units": "m"})},
)


def netcdf(folder):
    chunks = {"phi": {"zlib": True, "chunksizes": (7, 5, 5)}}
    LABELLED.transpose("r", ...).to_netcdf(folder / "run.nc", encoding=chunks)
    return [folder / "run.nc"]


def netcdf_3(folder):
    LABELLED.rename(time="frame").to_netcdf(folder / "run", format="NETCDF3_64BIT")
    return [folder / "run", "--time-dim", "frame"]


def labelled_zarr(folder):
    LABELLED.drop_vars("note").to_zarr(folder / "run.zarr", consolidated=False)
    return [folder / "run.zarr"]


def plain_zarr(folder):
    zarr.save_group(folder / "run.zarr", phi=np.moveaxis(PHI, 0, -1), clock=TIMES)
    return [folder / "run.zarr", "--time-dim", "-1", "--time", "clock"]


def hdf5(folder):
    with h5py.File(folder / "run.h5", "w") as file:
        file.create_dataset("fields/phi", data=PHI.astype(">f8"), chunks=(1, 7, 5), fletcher32=True)
        file["t"], file["area"], file["note"] = TIMES, R, "text"
    return [folder / "run.h5", "--static", "area"]


def dedalus(folder):
    """Its dimension scales lie in a group beside the fields, where netCDF cannot find them."""
    with h5py.File(folder / "run.h5", "w") as file:
        file["tasks/phi"], file["scales/sim_time"] = PHI, TIMES
        file["scales/sim_time"].make_scale("sim_time")
        file["tasks/phi"].dims[0].attach_scale(file["scales/sim_time"])
    return [folder / "run.h5", "--array", "tasks/phi"]


def openpmd(folder, name="data%T.h5"):
    series = openpmd_api.Series(str(folder / name), openpmd_api.Access.create)
    for step, values in enumerate(PHI):
        iteration = series.iterations[5 * step]
        iteration.time, iteration.time_unit_SI = 4 * TIMES[step], 0.25
        mesh = iteration.meshes["E"]
        mesh.axis_labels, mesh.grid_spacing, mesh.grid_global_offset = ["r", "z"], [0.25, 1], [0.875, step]
        mesh["phi"].position, mesh["phi"].unit_SI = [0.5, 0], 2.0
        mesh["phi"].reset_dataset(openpmd_api.Dataset(values.dtype, values.shape))
        mesh["phi"].store_chunk(values / 2)
        scalar = iteration.meshes["rho"]
        scalar.reset_dataset(openpmd_api.Dataset(values.dtype, [3]))
        scalar.make_constant(1.0)
        iteration.close()
    series.close()
    return [folder / name]


def openpmd_in_one_file(folder):
    return openpmd(folder, "data.h5")


def openpmd_of_adios2(folder):
    return openpmd(folder, "data_%06T.bp")


def submit(client):
    def recipe(arrays):
        def slowly(step):
            time.sleep(0.05)
            return step

        phi = next(arrays[name] for name in arrays if name.endswith("phi"))
        return {
            "field": phi.apply(slowly, shape=phi.shape[1:], dtype=float).labelled(phi.labels),
            "rate": tailrace.derivative(phi),
        }

    return client.submit(recipe, name="job", replace=True)


WRITERS = netcdf, netcdf_3, labelled_zarr, plain_zarr, hdf5, openpmd, openpmd_in_one_file, openpmd_of_adios2


@pytest.mark.parametrize("write", [*WRITERS, dedalus])
def test_a_slow_job_gets_every_step_with_its_time_and_labels(write, cluster, client, tmp_path):
    job = submit(client)
    code, _, err = run("replay", cluster.address, *write(tmp_path), "--ranks", 3)
    assert code == 0 and "Replayed 12 steps" in err
    table = job.latest().results("field", timeout=PATIENCE_S).to_xarray()
    np.testing.assert_array_equal(table.value, PHI)
    np.testing.assert_array_equal(table.time, TIMES)
    if write not in (plain_zarr, hdf5, dedalus):
        assert (table.r.values.tolist(), table.r.units) == (R.tolist(), "m")
        assert "z" in table.dims
    if "openpmd" in write.__name__:
        assert (list(table.z), list(table.z_shift)) == ([*range(5)], [*range(12)])
    else:
        assert "z" not in table.coords
    assert job.latest().ending == "closed"


def test_evaluate_follows_a_saved_window_too():
    saved = LABELLED.assign_coords(r_shift=("time", 2 * TIMES))
    results = tailrace.evaluate(lambda arrays: {"r": arrays["phi"].coords["r"] + 0 * arrays["phi"]}, saved)[
        "r"
    ]
    assert [result.shift for result in results] == [{"r": 2 * now} for now in TIMES]
    np.testing.assert_array_equal([result.value[:, 0] for result in results], R + 2 * TIMES[:, None])


def test_a_damaged_chunk_is_named_and_aborts_the_run(cluster, client, tmp_path):
    job, arguments = submit(client), hdf5(tmp_path)
    stored = arguments[0].read_bytes()
    arguments[0].write_bytes(stored.replace(PHI[4, 0].astype(">f8").tobytes(), bytes(40)))
    code, _, err = run("replay", cluster.address, *arguments)
    assert code == 1 and "step 4 of 'fields/phi' cannot be read" in err
    results = job.latest().results("field", timeout=PATIENCE_S)
    assert [result.step for result in results if result.status == "ok"] == [0, 1, 2, 3]
    assert job.latest().ending == "aborted"


def group_for_each_step(folder):
    with h5py.File(folder / "run.h5", "w") as file:
        file.update({f"step_{step}/phi": values for step, values in enumerate(PHI)})
    return [folder / "run.h5"]


def cut_short(folder, write=netcdf):
    path, *_ = write(folder)
    path.write_bytes(path.read_bytes()[:2000])
    return [path]


@pytest.mark.parametrize(
    ("write", "words"),
    [
        (netcdf_3, "name it with --time-dim"),
        (hdf5, "no time axis with --static"),
        (group_for_each_step, "may be one step each"),
        (cut_short, "truncated"),
        (lambda folder: cut_short(folder, netcdf_3), "truncated"),
        (lambda folder: [folder / "none.h5"], "No such file"),
        (lambda _: [__file__], "it is not HDF5, netCDF, Zarr or openPMD"),
    ],
)
def test_an_ambiguous_or_damaged_file_is_refused_before_a_cluster_is_needed(write, words, tmp_path):
    code, _, err = run("replay", tmp_path / "none.json", write(tmp_path)[0])
    assert code == 1 and words in err and "Traceback" not in err


def netcdf_with_extras(folder):
    """It has a type of its own, a curved grid, and a group with other times."""
    extras = LABELLED.assign(mode=1j * LABELLED.phi).assign_coords(R=(("r", "z"), PHI[0]))
    extras["crs"] = np.int32(1 - 2**31)  # This is what netCDF reads where nothing was written.
    extras.to_netcdf(folder / "run.nc", auto_complex=True)
    xr.Dataset(coords={"time": np.arange(30.0)}).to_netcdf(folder / "run.nc", mode="a", group="probes")
    return [folder / "run.nc"]


def hdf5_with_extras(folder):
    """Only its first axis has a scale, and it has types that netCDF or a bridge does not know."""
    with h5py.File(folder / "run.h5", "w") as file:
        file["phi"], file["mode"], file["time"], file["R"] = PHI, 1j * PHI, TIMES, PHI[0]
        file["half"], file["long"], file["nothing"] = PHI.astype("f2"), PHI.astype("g"), h5py.Empty("f4")
        file["time"].make_scale()
        for name in "phi", "half":
            file[name].dims[0].attach_scale(file["time"])
    return [folder / "run.h5", "--static", "R"]


@pytest.mark.parametrize("write", [netcdf_with_extras, hdf5_with_extras])
def test_what_else_a_file_holds_spoils_nothing(write, cluster, client, tmp_path):
    job = client.submit(
        lambda arrays: {"it": arrays["phi"] * arrays["R"] + arrays["mode"].imag}, name="job", replace=True
    )
    code, _, err = run("replay", cluster.address, *write(tmp_path))
    assert code == 0 and re.search(r"The times are 'time'. Static arrays: .*R", err), err
    table = job.latest().results("it", timeout=PATIENCE_S).to_xarray()
    np.testing.assert_allclose(table.value, PHI * PHI[0] + PHI)
    np.testing.assert_array_equal(table.time, TIMES)


def test_the_steps_numbers_are_the_times_only_if_asked_for_beside_what_could_be_times(
    cluster, client, tmp_path
):
    job = submit(client)
    zarr.save_group(path := tmp_path / "run.zarr", phi=PHI, wall_time=TIMES)
    code, _, err = run("replay", cluster.address, path)
    assert code == 1 and "['wall_time'] could have the steps' times" in err and "--time step" in err
    code, _, err = run("replay", cluster.address, path, "--time", "step")
    assert code == 0 and "The times are the steps' numbers" in err
    assert [result.time for result in job.latest().results("rate", timeout=PATIENCE_S)] == [*range(12)]


def test_steps_whose_particles_fit_no_worker_fail_the_command(tmp_path):
    series = openpmd_api.Series(path := str(tmp_path / "data_%T.h5"), openpmd_api.Access.create)
    for step, rows in enumerate([10, 10, 8_000_000, 10]):
        series.iterations[step].time = float(step)
        column = series.iterations[step].particles["e"]["position"]["x"]
        column.reset_dataset(openpmd_api.Dataset(np.dtype(float), [rows]))
        column.make_constant(1.0)
    series.close()
    with (
        tailrace.LocalCluster(workers=2, memory_limit="400MB") as own,
        tailrace.Client(own.address) as client,
    ):
        client.submit(lambda arrays: {"mean": arrays["e"]["position/x"].mean()})
        code, _, err = run("replay", own.address, path)
    assert code == 1 and "the steps [2] were skipped" in err, err
