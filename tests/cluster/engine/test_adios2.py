"""The ADIOS2 engine, loaded by the real library into programs that know nothing of Tailrace."""

import json
import subprocess
import sys
from itertools import islice

import numpy as np
import openpmd_api
import pytest
import xarray as xr

import tailrace
from tests.cluster import commands
from tests.cluster.native import run, running
from tests.cluster.native.engine import PLUGIN, RAISE, launch_command, submitted
from tests.cluster.playing import published, values
from tests.system import PATIENCE_S


@pytest.fixture(scope="module")
def launch(environment, cluster, tmp_path_factory):
    """A function that runs one of the C++ programs on some ranks, with these parameters in its XML file."""
    folder = tmp_path_factory.mktemp("programs")

    def launch(program, arguments, ranks=2, **parameters):
        parameters = {"address": cluster.address} | parameters
        run(*launch_command(program, folder, ranks, parameters), *arguments, env=environment, cwd=folder)

    return launch


def plain_recipe(arrays):
    return {
        "sample": arrays["phi"][:, ::109, ::257] + 0,
        "sum": arrays["phi"].sum(axis=(1, 2)),
        "load": arrays["load"] + arrays["mesh/area"].sum(),
        "count": arrays["e"].count(),
        "last": arrays["e"]["id"].max(initial=0),
    }


@pytest.mark.parametrize("order", "CF")
def test_a_settings_file_connects_a_compiled_program(order, launch, client):
    with submitted(client, plain_recipe, order) as job:
        launch("writer", [order], Static="mesh", Particles="e")
        results = published(job.latest())
        assert (job.latest().ending, tables(job)["sum"].value.units) == ("closed", "V")

    step, i, j = np.ogrid[:4, :1200, :1800]
    phi = 1e7 * step + 1e4 * i + j
    np.testing.assert_array_equal(values(results["sample"]), phi[:, ::109, ::257])
    np.testing.assert_array_equal(values(results["sum"]), phi.sum(axis=(1, 2)))
    np.testing.assert_array_equal(values(results["load"]), 10 * step[:, 0] + [6, 7])
    assert values(results["count"]) == [0, 3, 6, 9]
    assert values(results["last"]) == [0, 2**60, 2**60 + 1, 2**60 + 2]
    assert [result.time for result in results["sum"]] == [0, 0.5, 1, 1.5]


FIELD = np.random.default_rng(0).normal(size=(6, 8, 5))
COUNTS = [0, 7, 1, 0, 300, 20]


def store(component, data, edges):
    component.reset_dataset(openpmd_api.Dataset(data.dtype, data.shape))
    for start, stop in zip([0, *edges], [*edges, len(data)], strict=True):
        if stop > start:
            component[start:stop] = data[start:stop].copy()


def write_series(path, steps=range(6), speed=0, edges=lambda step: [3, 4], encoding="variable_based"):
    """Iteration 10 n has FIELD[n] and COUNTS[n] particles. Returns the files."""
    options = {} if "%" in path.name else {"iteration_encoding": encoding}
    series = openpmd_api.Series(str(path), openpmd_api.Access.create, json.dumps(options))
    for step in steps:
        iteration = series.write_iterations()[10 * step]
        iteration.time, iteration.time_unit_SI = step / 3, 1e-15
        mesh = iteration.meshes["E"]
        mesh.axis_labels, mesh.grid_spacing = ["z", "x"], [0.25 + 1e-15 * speed * step, 1 / 3]
        mesh.grid_global_offset = [-1 + speed * step, 2]
        mesh.unit_dimension = {openpmd_api.Unit_Dimension.L: -3}
        mesh["z"].position, mesh["z"].unit_SI = [0.5, 0], 2.0
        store(mesh["z"], FIELD[step] / 2, edges(step))
        species, rows = iteration.particles["e"], np.arange(COUNTS[step])
        store(species["position"]["z"], rows.astype("f4"), [len(rows) // 3])
        store(species["id"], 2**60 + rows.astype("u8"), [len(rows) // 3])
        species["position"]["z"].unit_SI = 0.5
        for component, value in [(species["positionOffset"]["z"], 1e9 + step), (species["charge"], -1.5)]:
            component.reset_dataset(openpmd_api.Dataset(np.dtype(float), rows.shape))
            component.make_constant(value)
        iteration.close()
    series.close()
    return sorted(path.parent.glob(path.name.replace("%03T", "*")))


def openpmd_recipe(arrays):
    e = arrays["e"]
    return {
        "field": arrays["E/z"][:, :],
        "iteration": arrays["iteration"] + 0,
        "front": (arrays["E/z"].coords["z"] + 0 * arrays["E/z"]).max(axis=(1, 2)),
        "z": e["position/z"].sum(),
        "charge": e["charge"].sum(),
        "last": e["id"].max(initial=0),
    }


def tables(job):
    return {
        name: job.latest().results(name, timeout=PATIENCE_S).to_xarray() for name in job.latest().analyses
    }


@pytest.mark.parametrize(("name", "ranks"), [("data.bp5", 2), ("data_%03T.bp5", 4)])
def test_openpmd_gives_the_same_arrays_live_as_in_a_replay(name, ranks, launch, cluster, client, tmp_path):
    files = write_series(tmp_path / name, speed=3)
    with submitted(client, openpmd_recipe, f"live-{ranks}") as job:
        launch("copier", files, ranks, Moving="z")
        live = tables(job)
    with submitted(client, openpmd_recipe, f"replay-{ranks}") as job:
        assert commands.run("replay", cluster.address, tmp_path / name)[0] == 0
        for analysis, table in tables(job).items():
            xr.testing.assert_identical(
                table.value.drop_vars("run", errors="ignore"),
                live[analysis].value.drop_vars("run", errors="ignore"),
            )

    field = live["field"].value
    np.testing.assert_array_equal(field, FIELD)
    np.testing.assert_allclose(live["field"].time, np.arange(6) / 3e15, rtol=1e-15)
    np.testing.assert_allclose(field.x, 2 + np.arange(5) / 3, rtol=1e-15)
    assert (field.z[0], field.z.units, field.units) == (-0.875, "m", "m^-3")
    assert list(live["field"].z_shift) == list(live["front"].value - 0.875) == [0, 3, 6, 9, 12, 15]
    assert list(live["iteration"].value) == [0, 10, 20, 30, 40, 50]
    assert list(live["z"].value) == [(1e9 + step + np.arange(n) / 2).sum() for step, n in enumerate(COUNTS)]
    assert list(live["charge"].value) == [-1.5 * n for n in COUNTS]
    assert live["last"].value.values.tolist() == [n and 2**60 + n - 1 for n in COUNTS]


def averaging_recipe(arrays):
    return {"mean": tailrace.time_average(arrays["E/z"])}


def test_a_restart_goes_on_from_the_checkpoints_iteration(launch, client, tmp_path):
    parameters = {"Interval": "10", "CheckpointInterval": "20", "Moving": "z:-1"}
    with submitted(client, averaging_recipe, "restart") as job:
        launch("copier", write_series(tmp_path / "first.bp5", range(4), speed=3), **parameters)
        launch("copier", write_series(tmp_path / "second.bp5", range(3, 6), speed=3), 3, **parameters)
        results = published(job.latest())["mean"]
    assert [(result.step, result.since) for result in results] == [(3, 0), (4, 0), (5, 0)]
    np.testing.assert_allclose(results[-1].value, np.trapezoid(FIELD, axis=0) / 5)


def test_blocks_move_between_ranks_at_the_given_interval(launch, client, tmp_path):
    """Rank 0 keeps its block, rank 2 gets its first, and then loses it again."""
    files = write_series(tmp_path / "data.bp5", edges=lambda step: [3, 5] if step in (2, 3) else [3])
    with submitted(client, averaging_recipe, "moving") as job:
        launch("copier", files, 3, Interval=10, RedistributeInterval=20, Static="iteration")
        results = list(islice(job.results("mean", timeout=PATIENCE_S), 6))
    assert [(result.step, result.since) for result in results] == [(step, 0) for step in range(6)]
    np.testing.assert_allclose(results[-1].value, np.trapezoid(FIELD, axis=0) / 5)


@pytest.mark.parametrize(
    ("series", "parameters", "words"),
    [
        ({"steps": range(3, 6)}, {}, "begins at iteration 30"),
        ({"speed": 1e13}, {}, "changed their spacing"),
        ({"edges": lambda step: [1 + step]}, {}, "set RedistributeInterval"),
        ({"encoding": "group_based"}, {}, "in a step of its own"),
        ({}, {"Moving": "y"}, "is no axis"),
    ],
)
def test_a_series_that_cannot_be_carried_is_refused(series, parameters, words, launch, tmp_path):
    files, parameters = write_series(tmp_path / "data.bp5", **series), parameters | RAISE
    with pytest.raises(AssertionError, match=words):
        launch("copier", files, 1, address=tmp_path / "none.json", FirstWait=0, StepWait=0, **parameters)


def store_constant(component, length):
    component.reset_dataset(openpmd_api.Dataset(np.dtype(float), [length]))
    component.make_constant(3.0)


@pytest.mark.parametrize("missing", ["applied", "e", "ions"])
def test_what_an_iteration_leaves_out_is_not_taken_from_the_one_before(missing, launch, tmp_path):
    options = json.dumps({"iteration_encoding": "variable_based"})
    series = openpmd_api.Series(str(tmp_path / "data.bp5"), openpmd_api.Access.create, options)
    for number, left_out in enumerate([None, None, missing]):
        iteration = series.write_iterations()[number]
        store(iteration.meshes["rho"], np.ones(8), [4])
        if left_out != "applied":
            store_constant(iteration.meshes["applied"], 8)
        if left_out != "e":
            store(iteration.particles["e"]["position"]["z"], np.ones(6), [3])
        if left_out != "ions":
            store_constant(iteration.particles["ions"]["position"]["z"], 6)
        iteration.close()
    series.close()
    with pytest.raises(AssertionError, match=f"'{missing}' (is missing|have changed)"):
        launch(
            "copier",
            [tmp_path / "data.bp5"],
            address=tmp_path / "none.json",
            FirstWait=0,
            StepWait=0,
            **RAISE,
        )


SCRIPT = """
import json, sys, adios2, numpy as np
adios = adios2.Adios()
io = adios.declare_io("output")
io.set_engine("plugin")
io.set_parameters(json.loads(sys.argv[1]))
def write(name, length=4, start=0, shape=4):
    stream.write(name, np.full(length, 1.0 + start), [shape], [start], [length])
with adios2.Stream(io, "unused", "w") as stream:
    for step in range(3):
        stream.begin_step()
        write("phi")
        exec(sys.argv[2])
        stream.end_step()
"""


def fail(environment, parameters, statement="pass"):
    command = [sys.executable, "-c", SCRIPT, json.dumps(PLUGIN | RAISE | parameters), statement]
    with running(*command, env=environment, stderr=subprocess.PIPE) as host:
        errors = host.communicate(timeout=PATIENCE_S)[1]
    assert host.returncode == 1
    return errors.splitlines()[-1]


@pytest.mark.parametrize(
    ("parameters", "statement", "words"),
    [
        ({"Address": ""}, "", "needs the parameter Address"),
        ({"Intervall": "10"}, "", "did you mean Interval?"),
        ({"FirstWait": "soon"}, "", "FirstWait"),
        ({"Interval": "10"}, "", "leave the parameter Interval out"),
        ({"Time": "t"}, "", "no such single value"),
        ({"Particles": "ions"}, "", "no variable begins with 'ions/'"),
        ({}, "stream.write('local', np.ones(3), [], [], [3])", "'local' has no global shape"),
        ({}, "write('/data/0/fields/rho')", "attribute_writing_ranks"),
    ],
)
def test_a_mistake_is_named_before_a_cluster_is_needed(parameters, statement, words, environment, tmp_path):
    assert words in fail(environment, {"Address": str(tmp_path / "none.json")} | parameters, statement)


@pytest.mark.parametrize(
    ("statement", "words"),
    [
        ("step == 1 and write('late')", "'late' was not in the first step"),
        ("step == 0 and write('mesh')", "Static or Ignore"),
        ("write('growing', 4 + step, shape=4 + step)", "'growing' has changed"),
    ],
)
def test_a_step_that_cannot_be_carried_aborts_the_run(statement, words, environment, cluster, client):
    with submitted(client, lambda arrays: {"sum": arrays["phi"].sum(axis=1)}, f"abort-{len(words)}") as job:
        assert words in fail(environment, {"Address": str(cluster.address)}, statement)
        assert [result.value for result in published(job.latest())["sum"] if result.status == "ok"] == [4]
        assert words in job.latest().aborted


def test_blocks_that_overlap_are_refused(environment, cluster):
    assert "overlap" in fail(environment, {"Address": str(cluster.address)}, "write('phi', 2)")


def test_nodal_blocks_share_their_faces(environment, cluster, client):
    parameters = json.dumps(PLUGIN | {"Address": str(cluster.address), "Nodal": "B, E/*:0"})
    with submitted(client, lambda arrays: {"field": arrays["E/x"] + 0}, "nodal") as job:
        run(sys.executable, "-c", SCRIPT, parameters, "write('E/x', 3); write('E/x', 2, 2)", env=environment)
        np.testing.assert_array_equal(values(published(job.latest())["field"]), [[1, 1, 3, 3]] * 3)


def test_values_that_are_read_only_on_some_steps_arrive_on_those(environment, cluster, client):
    parameters = json.dumps(PLUGIN | {"Address": str(cluster.address), "Ignore": "lo*"})
    statement = "write('rare'); stream.write('local', np.ones(3), [], [], [3])"

    def recipe(arrays):
        return {"phi": arrays["phi"].sum(axis=1), "rare": arrays["rare"][::2].sum(axis=1)}

    with submitted(client, recipe, "rare") as job:
        run(sys.executable, "-c", SCRIPT, parameters, statement, env=environment)
        assert [values(results) for results in published(job.latest()).values()] == [[4] * 3, [4] * 2]


FILE_FOR_EACH_STEP = """
import json, sys, adios2, numpy as np
adios = adios2.Adios()
io = adios.declare_io("output")
io.set_engine("plugin")
io.set_parameters(json.loads(sys.argv[1]))
column = io.define_variable("e/x", np.ones(3), [], [], [3])
for step in range(3):
    with io.open(f"step{step}.bp", adios2.bindings.Mode.Write) as engine:
        if step != 1:
            engine.put(column, np.ones(3))
"""


def test_a_file_is_a_step_even_if_the_rank_puts_nothing_in_it(environment, cluster, client):
    parameters = json.dumps(PLUGIN | {"Address": str(cluster.address), "Particles": "e"})
    with submitted(client, lambda arrays: {"count": arrays["e"].count()}, "files") as job:
        run(sys.executable, "-c", FILE_FOR_EACH_STEP, parameters, env=environment)
        assert values(published(job.latest())["count"]) == [3, 0, 3]


def test_a_program_with_its_own_copy_of_adios2_is_refused(environment, tmp_path):
    engine = {"type": "plugin", "pretend_engine": "bp5", "parameters": PLUGIN | {"Address": "none.json"}}
    script = "import sys, openpmd_api as io\n"
    script += "io.Series('a.bp5', io.Access.create, sys.argv[1]).snapshots()[0].close()"
    command = [sys.executable, "-c", script, json.dumps({"adios2": {"engine": engine}})]
    done = subprocess.run(command, env=environment, cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode and "this program has its ADIOS2 in" in done.stderr


def test_a_missing_adios2_is_named(tmp_path):
    code, _, errors = commands.run("config", "--adios2-plugin", env={"ADIOS2_ROOT": str(tmp_path)})
    assert code == 1 and "needs ADIOS2 2.12 or later" in errors
