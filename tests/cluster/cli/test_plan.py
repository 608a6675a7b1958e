"""`tailrace plan` says beforehand what a real cluster then does."""

import json
import re
import shutil
from contextlib import ExitStack

import click
import numpy as np
import pytest

import tailrace
from tailrace.campaign import files
from tailrace.campaign.recipes import ALL_VERSIONS, COPIES
from tailrace.cli.plan import imagined_run
from tailrace.formats import versioned
from tailrace.protocol.arrays.assembly import assemble
from tailrace.protocol.control import memory
from tests.cluster import batch_jobs, commands, playing
from tests.cluster.commands import Command
from tests.system import eventually

FIELD = ("--array", "phi=float64:1000x1500", "--ranks", "2x2")
RECIPES = {
    "lags": '{"sum": x.sum(axis=(1, 2)), "change": (x - x.lag(3))[:, :200].sum(axis=(1, 2))}',
    "average": '{"average": tailrace.time_average(x).max(axis=(1, 2))}',
    "both": '{"average": tailrace.time_average(x).max(axis=(1, 2)), "old": (x * x.lag(20)).max(axis=(1, 2))}',
    "event": '{"event": tailrace.capture(x, when=x.max(axis=(1, 2)) > 3, before=2)}',
}
LABELLED = """import tailrace
print("This is no part of the plan.")

def analyses(arrays):
    u, gain = arrays["u"].sel(r=0.1), float(open({gain_file!r}).read())
    return {{
        "same": tailrace.time_average(u),
        "edited": tailrace.time_average({factor} * u),
        "calibrated": tailrace.time_average(gain * u),
    }}
"""


def write_recipe(folder, name):
    text = f'import tailrace\n\ndef analyses(arrays):\n    x = arrays["phi"]\n    return {RECIPES[name]}\n'
    (file := folder / f"{name}.py").write_text(text)
    return file


def plan(*arguments):
    code, output, errors = commands.run("plan", *arguments, "--json")
    planned = json.loads(output)
    assert code == bool(planned["refusal"]) and planned["refusal"] in errors
    return planned


@pytest.mark.parametrize("is_enough", [True, False])
@pytest.mark.parametrize(
    ("names", "machines"), [(["lags"], 1), pytest.param(["event", "average"], 2, marks=pytest.mark.slow)]
)
def test_a_cluster_takes_the_jobs_at_the_named_limit_and_not_below(tmp_path, names, machines, is_enough):
    files, workers = [write_recipe(tmp_path, name) for name in names], 2 * machines
    arguments = (*files, *FIELD, "--workers", workers, "--machines", machines)
    needs = plan(*arguments)["needs"]
    limit_bytes = needs["memory_limit_bytes"] - (not is_enough) * 10**6
    assert limit_bytes < 10**9, "a larger limit is rounded up by more than a megabyte"
    with tailrace.LocalCluster(workers=0, memory_limit=limit_bytes) as cluster:
        for worker in range(workers):
            cluster.add_worker(machine=str(worker % machines))
        with playing.run(cluster, {"phi": np.ones((1, 1000, 1500))}, {"phi": (2, 2)}) as ranks:
            *_, (code, _, errors) = [commands.run("submit", cluster.address, file) for file in files]
            assert code == (not is_enough)
            if is_enough:
                ranks.put()
                sent = [bridge.statistics().sent_bytes for bridge in ranks.bridges]
                assert (sum(sent), max(sent)) == (needs["step_bytes"], needs["rank_step_bytes"])
            else:
                refused = plan(*arguments, "--memory-limit", limit_bytes)
                assert errors.strip().endswith(refused["refusal"].partition("refused: ")[2] or "a refusal")
                assert refused["needs"] == needs


@pytest.mark.slow
def test_it_takes_the_arrays_from_a_directory_and_foretells_each_states_fate(cluster, client, tmp_path):
    file, gain_file, kept = tmp_path / "edge.py", tmp_path / "gain", tmp_path / "kept"
    block = tailrace.Block((2,), (0,), (2,), "float64", dims=["r"], coords={"r": [0.1, 1.0]}, units="V")

    def edit(factor):
        gain_file.write_text(str(factor))
        file.write_text(LABELLED.format(gain_file=str(gain_file), factor=factor))

    def batch_job(steps):
        with Command("submit", cluster.address, file, "--keep", kept) as recorder:
            with tailrace.Bridge(
                cluster.address, rank=0, size=1, arrays={"u": block}, first_step=steps[0]
            ) as bridge:
                batch_jobs.put(bridge, steps)
                (job,) = (job for job in client.status().jobs if job.state == "running")
            assert recorder.wait() == 0
        client.job("edge").cancel()
        return {analysis.name: analysis.resumed for analysis in job.analyses}

    def fates(*options):
        return {
            analysis["name"]: analysis["resumed"]
            for analysis in plan(file, "--keep", kept, *options)["analyses"]
        }

    edit(2)
    batch_job(range(5))
    edit(3)
    stored = {path: path.stat().st_mtime_ns for path in kept.rglob("*")}
    foretold = fates()
    assert foretold["same"] == "goes on from its state after step 3"
    assert foretold["calibrated"].startswith("starts afresh")
    (state,) = re.findall(r"its definition has changed. It could adopt (step-3-\w+)", foretold["edited"])
    assert fates("--adopt", f"edited={state}", "--ranks", 2) == foretold | {"edited": foretold["same"]}
    assert {path: path.stat().st_mtime_ns for path in kept.rglob("*")} == stored
    purged = shutil.copytree(kept, tmp_path / "purged", ignore=shutil.ignore_patterns("*.npz"))
    assert re.fullmatch(r"starts afresh, since .*\.npz is missing", fates("--keep", purged)["same"])
    assert batch_job(range(4, 5)) == foretold


def test_the_text_gives_each_contract_and_rates(tmp_path):
    code, output, _ = commands.run("plan", write_recipe(tmp_path, "lags"), *FIELD, "--period", 2)
    assert code == 0
    assert re.search(r"lags +change +phi +\[:200, :\] +every step +elements +2 +2.4 MB +20%", output)
    assert re.search(r"lags +sum +phi +\[:, :\] +every step +sums +4 +32 bytes", output)
    assert "lags, sum, phi: the ranks reduce it, since" in output
    assert "lags, change, phi: the workers make a reduction, since it needs an earlier step" in output
    assert re.search(r"All ranks send up to +2.4 MB a step, or 1.2 MB/s", output)
    assert re.search(r"A worker needs +--memory-limit \d+MB", output)


@pytest.mark.parametrize(
    ("array", "cause"), [("psi=float32:8x8", "has no array 'phi'"), ("phi=float64:8000x8000", "put_timeout")]
)
def test_a_refusal_that_no_memory_would_end_names_no_limit(tmp_path, array, cause):
    planned = plan(write_recipe(tmp_path, "lags"), "--array", array, "--ranks", 1, "--memory-limit", "1GB")
    assert cause in planned["refusal"] and planned["needs"] is None


def test_arrays_are_described_as_ranks_would_declare_them():
    run = imagined_run(
        ["phi=f4:5x4:dims=x,y:every=10", "r=float64:5:static", "energy=f8:"], "2x2", None, None, None
    )
    declared = [
        {"phi": tailrace.Block((5, 4), (x, y), (rows, 2), "f4", every=10, dims=["x", "y"])}
        | {
            "r": tailrace.Block((5,), (x,), (rows,), "f8", static=True),
            "energy": tailrace.Block((), (), (), "f8"),
        }
        for x, rows in [(0, 3), (3, 2)]
        for y in (0, 2)
    ]
    assert (run.size, run.layouts) == (4, assemble(declared))


@pytest.mark.parametrize(
    ("arrays", "ranks", "cause"),
    [
        ([], "4", "describe the simulation"),
        (["phi=f4:8x8"], None, "needs --ranks"),
        (["phi=f4:8x8"], "16", "no array can be cut"),
        (["phi=f4:8x8"], "2x0", "not a grid"),
        (["phi=8x8"], "2", "not like"),
        (["phi=real:8x8"], "2", "'real' not understood"),
        (["u=f4:2x20000000:static", "v=f4:2x20000000:static"], "2", "160,000,000 bytes of static .* 0.32 s"),
    ],
)
def test_a_wrong_description_is_named(arrays, ranks, cause):
    with pytest.raises(click.UsageError, match=cause):
        imagined_run(arrays, ranks, None, None, None)


@pytest.mark.parametrize(("ranks", "put_timeout_s"), [("2x2", None), ("2", 0.32)])
def test_static_arrays_fit_on_more_ranks_or_in_a_longer_put(ranks, put_timeout_s):
    arrays = ["u=f4:2x40000000:static", "changing=f4:2x40000000"]
    assert imagined_run(arrays, ranks, None, None, put_timeout_s).layouts["u"].static


def test_the_arrays_of_format_4_are_read(tmp_path):
    stored = b"""{"format":4,"arrays":{"u":{"name":"u","shape":[2],"dtype":"float64","every":3,
    "static":false,"blocks":[1,"AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAQAAAAAAAAABAAAAAAAAAAIAAAAAAAAA"],
    "labels":{"dims":["r"],"coords":{"r":[0.1,1.0]},"units":"V","coord_units":{}}}},
    "buffer_bytes":[4096],"put_timeout_s":0.5}"""
    (tmp_path / "arrays.json").write_bytes(versioned.with_checksum(stored))
    labels = {"dims": ["r"], "coords": {"r": [0.1, 1.0]}, "units": "V"}
    blocks = [tailrace.Block((2,), (start,), (1,), "float64", every=3, **labels) for start in (0, 1)]
    run = imagined_run([], None, tmp_path, None, None)
    assert (run.layouts, run.buffer_bytes, run.put_timeout_s) == (assemble([{"u": blocks}]), [4096], 0.5)


def test_the_plan_is_for_the_loss_of_a_rack_if_there_are_several(tmp_path):
    arguments = (write_recipe(tmp_path, "lags"), "--array", "phi=float64:4000x5000", "--ranks", "8x8")
    arguments += ("--workers", 8, "--machines", 8)
    one, two = (plan(*arguments, "--racks", racks)["needs"] for racks in (1, 2))
    assert (one["loss"], two["loss"]) == ("worker", "rack")
    assert two["memory_limit_bytes"] > one["memory_limit_bytes"]
    assert "9 racks need at least as many --machines" in commands.run("plan", *arguments, "--racks", 9)[2]


@pytest.mark.slow
@pytest.mark.parametrize("limit", ["3GB", "3.2GB", "3.51GB"])
def test_more_memory_does_not_get_a_recipe_refused(tmp_path, limit):
    field = ("--array", "phi=float64:4000x5000", "--ranks", "8x8")
    planned = plan(write_recipe(tmp_path, "average"), *field, "--machines", 2, "--memory-limit", limit)
    assert not planned["refusal"]


@pytest.mark.slow
def test_a_recipe_without_room_for_earlier_checkpoints_keeps_the_latest_in_each_run(tmp_path):
    """Five versions of its state take under a third of the memory, but do not fit beside its lags."""
    file, state_bytes = write_recipe(tmp_path, "both"), 1000 * 1500 * 8
    limit_bytes = plan(file, *FIELD, "--workers", 2)["needs"]["memory_limit_bytes"]
    assert COPIES * ALL_VERSIONS * state_bytes < 0.9 * memory.checkpoint_room([limit_bytes] * 2)
    with tailrace.LocalCluster(2, limit_bytes) as cluster, tailrace.Client(cluster.address) as client:
        for step in range(2):
            with ExitStack() as stack:
                bridges = [stack.enter_context(quarter(cluster.address, rank, step)) for rank in range(4)]
                if step == 0:
                    assert commands.run("submit", cluster.address, file)[0] == 0
                assert all(bridge.wait_for_analysis(60) for bridge in bridges)
                for bridge in bridges:
                    bridge.put({"phi": np.full((500, 750), 2.0 * step)}, checkpoint=True, wait=False)
                assert client.status().state == "healthy"
                results = client.job("both").results("average", timeout=60)
                assert next(result for result in results if result.step == step).value == step


def quarter(address, rank, first_step):
    block = tailrace.Block((1000, 1500), (500 * (rank // 2), 750 * (rank % 2)), (500, 750), "float64")
    return tailrace.Bridge(address, rank=rank, size=4, arrays={"phi": block}, first_step=first_step)


@pytest.mark.parametrize("folder", ["", "states", "recipes"])
def test_a_plan_refuses_a_directory_that_everybody_may_write_to(tmp_path, folder):
    (tmp_path / "kept" / folder).mkdir(parents=True)
    (tmp_path / "kept" / folder).chmod(0o777)
    code, _, errors = commands.run(
        "plan", write_recipe(tmp_path, "lags"), *FIELD, "--keep", tmp_path / "kept"
    )
    assert code == 1 and "chmod -R o-w" in errors


SUMS = """
import tailrace
def analyses(arrays):
    return {"sum": tailrace.scan(lambda total, now: (total + now,) * 2, 0.0, arrays["u"].mean(axis=1))}
"""


@pytest.mark.slow
def test_it_finds_the_state_from_before_a_rollback_that_only_the_recording_lists(cluster, client, tmp_path):
    file, kept = tmp_path / "sums.py", tmp_path / "kept"
    file.write_text(SUMS)
    for steps in range(8), range(4, 8):
        with Command("submit", cluster.address, file, "--keep", kept) as recorder:
            with batch_jobs.bridge_at(cluster.address, steps[0]) as bridge:
                batch_jobs.put(bridge, steps[:4])
                eventually(lambda: [*kept.glob("states/step-3-*/parts.json")])
                batch_jobs.put(bridge, steps[4:])
            assert recorder.wait() == 0
        client.job("sums").cancel()
        if steps[0] == 0:
            shutil.copytree(kept / "states", tmp_path / "backup")
    shutil.rmtree(kept / "states")
    shutil.copytree(tmp_path / "backup", kept / "states")
    (abandoned,) = files.read_history(kept / "states").segments
    assert commands.run("forget", kept, abandoned.run)[0] == 0
    (analysis,) = plan(file, "--keep", kept, "--first-step", "8")["analyses"]
    assert analysis["resumed"].startswith(
        "goes on from its state after step 3, since it has none after step 7"
    )
