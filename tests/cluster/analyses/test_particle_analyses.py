"""Analyses of particles on a real cluster: through restarts, in reactions, in recordings and from files."""

import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import numpy as np
import openpmd_api
import pytest
from numpy.testing import assert_allclose, assert_array_equal

import tailrace
from tests.cluster import commands
from tests.system import PATIENCE_S, wait_to_join
from tests.unit.graph.test_particles import FIRST_ID, table

COUNTS = (0, 50, 3, 5000, 0, 1, 200, 7, 2, 4, 5, 6, 9, 8)
STEPS = [table(rows) for rows in COUNTS]
RECIPE = f"""import numpy as np
import tailrace

def analyses(arrays):
    e = arrays["e"]
    counts = np.histogram2d(e["u"], e["w"], 4, [(-2, 2), (0, 1)])[0]
    return {{
        "average": tailrace.time_average(tailrace.derivative(counts)),
        "modes": tailrace.incremental_pca(e[e["u"] > 0][["x", "u", "w"]], 2)["explained_variance"],
        "speed": tailrace.derivative(e.track([{FIRST_ID}])["x"]),
        "fastest": e[["id", "u"]].top(10, by="u"),
        "runaway": tailrace.alert(e["u"], above=2),
    }}
"""
exec(RECIPE, RECIPE_NAMES := {})


@contextmanager
def simulation(address, ranks, first_step=0, unread=()):
    """Yields a function that puts one step."""
    dtypes = {name: values.dtype for name, values in STEPS[0].items()} | dict.fromkeys(unread, "f8")
    options = {"arrays": {"e": tailrace.Particles(dtypes, {"u": "mc"})}, "first_step": first_step}

    def put(step):
        columns = STEPS[step] | dict.fromkeys(unread, STEPS[step]["x"])
        assert all(bridge.wait_for_analysis(PATIENCE_S) for bridge in bridges)
        for bridge in bridges:
            own = {name: np.array_split(values, ranks)[bridge.rank] for name, values in columns.items()}
            bridge.put({"e": own}, wait=False, checkpoint=step == 3)

    with ExitStack() as stack:
        bridges = [
            stack.enter_context(tailrace.Bridge(address, rank=rank, size=ranks, **options))
            for rank in range(ranks)
        ]
        wait_to_join(*bridges)
        yield put


@pytest.mark.slow
def test_states_and_recordings_go_on_in_a_new_cluster_with_other_ranks_and_columns(tmp_path):
    (file := tmp_path / "beam.py").write_text(RECIPE)
    kept = tmp_path / "kept"
    for ranks, steps, unread in (3, range(6), ()), (2, range(4, len(STEPS)), ["y"]):
        with (
            tailrace.LocalCluster(workers=2) as cluster,
            commands.Command("submit", cluster.address, file, "--keep", kept) as recorder,
        ):
            with simulation(cluster.address, ranks, steps[0], unread) as put:
                for step in steps:
                    put(step)
            assert recorder.wait() == 0
    recorded, unbroken = (
        tailrace.open_results(kept),
        tailrace.evaluate(RECIPE_NAMES["analyses"], {"e": STEPS}),
    )
    for name in "average", "modes", "speed":
        assert_allclose(recorded[name].value[1:], [row.value for row in unbroken[name][1:]], atol=1e-9)
    assert recorded["runaway"]["count"].values.tolist() == [(step["u"] > 2).sum() for step in STEPS]
    fastest = recorded["fastest"]
    assert (fastest.u.dims[1], fastest.u.units) == ("particle", "mc")
    for ids, found, step in zip(fastest.id.values, fastest.found.values, STEPS, strict=True):
        assert ids[found].tolist() == step["id"][np.argsort(-step["u"])[:10]].tolist()
    code, output, _ = commands.run("plan", file, "--keep", kept, "--ranks", "2x4", "--workers", 2)
    assert code == 0 and "u > 0.0" in output and output.count("goes on") == 3, output
    assert "1,024 particles" in output


def test_a_plan_shows_the_columns_and_rows_that_would_be_sent(tmp_path):
    (file := tmp_path / "beam.py").write_text(RECIPE)
    declared = "e=particles:id=u8,x=f8,u=f4,w=f8:every=5"
    _, output, _ = commands.run("plan", file, "--array", declared, "--ranks", 40, "--workers", 2, "--json")
    (reading,) = (
        analysis["arrays"]["e"] for analysis in json.loads(output)["analyses"] if analysis["name"] == "modes"
    )
    assert [reading[key] for key in ("region", "sent", "row_bytes", "ranks")] == [
        "u > 0.0",
        "u, w, x",
        20,
        40,
    ]


def test_an_alert_on_particles_captures_their_spectrum_and_a_peek_borrows_its_average(cluster, client):
    with simulation(cluster.address, 2) as put, ThreadPoolExecutor() as pool:
        e = client.array("e")
        spectrum = np.histogram(e["u"], 5, (-4, 4))[0]
        steps_seen = tailrace.scan(lambda total, count: (total + (count >= 0),) * 2, 0, e.count())
        event = tailrace.capture(spectrum, when=tailrace.alert(e["u"], above=3)["fired"], before=2)
        job = client.submit({"event": event, "seen": steps_seen})
        for step in range(4):
            put(step)
        peeks = [pool.submit(client.peek, x, PATIENCE_S) for x in (steps_seen, e[["id"]].rows(10))]
        while not all(peek.done() for peek in peeks):
            put(2)
        assert peeks[0].result() > 4
        assert peeks[1].result()["id"].tolist() == sorted(STEPS[2]["id"].tolist())
    (captured,) = (row.value for row in job.results("event", timeout=PATIENCE_S) if row.value)
    assert_array_equal(captured.read(), [np.histogram(step["u"], 5, (-4, 4))[0] for step in STEPS[1:4]])


@pytest.mark.parametrize("padded", [False, True])
def test_a_capture_keeps_a_whole_table(cluster, client, tmp_path, padded):
    with simulation(cluster.address, 2, unread=["time"]) as put:
        e = client.array("e")
        leaders = e[["id", "u", "time"]].top(10, by="u", padded=padded)
        job = client.submit({"event": tailrace.capture(leaders, when=e.count() > 1000, before=2, after=1)})
        for step in range(6):
            put(step)
    (captured,) = (row.value for row in job.results("event", timeout=PATIENCE_S) if row.value)
    captured.save(tmp_path / "event.zarr")
    saved, columns = tailrace.open_capture(tmp_path / "event.zarr"), captured.read()
    assert captured.nbytes == sum(column.nbytes for column in columns.values())
    for place, step in enumerate(STEPS[1:5]):
        rows, found = np.argsort(-step["u"])[:10], columns["found"][place]
        for name, source in ("id", "id"), ("u", "u"), ("time", "x"):
            assert_array_equal(columns[name][place, found], step[source][rows], strict=True)
    for name, variable in ("id", "id"), ("u", "u"), ("time", "value.time"), ("found", "found"):
        assert_array_equal(saved[variable].values, columns[name], strict=True)
    assert (saved.u.dims, saved.u.units, list(saved.step)) == (("step", "particle"), "mc", [1, 2, 3, 4])


def write_series(path):
    """Some steps have no particles. Those have empty records."""
    series = openpmd_api.Series(str(path), openpmd_api.Access.create)
    for step, columns in enumerate(STEPS):
        iteration = series.iterations[step]
        iteration.time = 0.5 * step
        species, rows = iteration.particles["ions"], len(columns["x"])
        position, offset = species["position"]["x"], species["positionOffset"]["x"]
        position.unit_SI = 0.5
        species["mass"].reset_dataset(openpmd_api.Dataset(np.dtype(float), [1]))  # FBPIC writes it so.
        species["mass"].make_constant(2.0)
        for component, values in (
            (position, columns["u"]),
            (offset, columns["x"]),
            (species["id"], columns["id"]),
        ):
            component.reset_dataset(openpmd_api.Dataset(values.dtype, [rows]))
            if rows:
                component.store_chunk(values)
        iteration.close()
    series.close()


@pytest.mark.parametrize("name", ["data%T.h5", "data.bp"])
def test_replay_plays_the_particles_of_an_openpmd_series(name, cluster, client, tmp_path):
    write_series(tmp_path / name)
    job = client.submit(lambda arrays: {"rows": arrays["ions"].rows(5000)}, name=name)
    code, _, errors = commands.run("replay", cluster.address, tmp_path / name, "--ranks", 3)
    assert code == 0, errors
    for result, step in zip(job.latest().results("rows", timeout=PATIENCE_S), STEPS, strict=True):
        order = np.argsort(step["id"])
        assert result.value["mass"].tolist() == [2] * len(order)
        assert result.time == 0.5 * result.step
        assert_array_equal(result.value["id"], step["id"][order], strict=True)
        assert_array_equal(result.value["position/x"], (step["x"] + step["u"] / 2)[order])
    assert job.latest().labels("rows")["position/x"].units == "m"
    job.cancel()
