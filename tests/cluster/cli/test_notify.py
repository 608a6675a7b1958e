"""`--notify`, as a user runs it."""

import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import islice

import numpy as np
import pytest

import tailrace
from tests.cluster.commands import Command, one_rank, run, without_scheduler
from tests.promises.harness.processes import paused
from tests.system import eventually

RECIPE = """import tailrace

def checked(block):
    assert block.min() >= 0
    return block

def analyses(arrays):
    return {"hot": tailrace.alert(arrays["phi"].map_blocks(checked, dtype=float), above=5)}
"""
GATED = """import pathlib, time, tailrace

def gated(block):
    while block.size and block.min() > 5 and not pathlib.Path({gate!r}).exists():
        time.sleep(0.01)
    return block

class Odd(Exception):
    def __init__(self, first, second):
        super().__init__(first)

def analyses(arrays):
    phi = arrays["phi"]
    return {{"hot": tailrace.alert(phi.map_blocks(gated, dtype=float), above=5), {more}}}
"""
WITH_PICTURE = """import numpy as np, tailrace

def analyses(arrays):
    phi = arrays["phi"]
    picture = phi.apply(lambda x: np.full(1_000_000, x[0]), shape=1_000_000, dtype=float)
    hot = tailrace.alert(phi, above=5)
    return {"hot": picture.map(lambda picture, hot: {"hot": hot, "picture": picture}, hot)}
"""
BLOCK = tailrace.Block((8,), (0,), (8,), "float64")


def put_all(bridge, *values):
    for value in values:
        assert bridge.wait_for_analysis(60)
        bridge.put({"phi": np.full(8, float(value))})


@pytest.fixture
def recipe(tmp_path):
    (path := tmp_path / "guard.py").write_text(RECIPE)
    return path


def events(log):
    return [*map(json.loads, log.read_text().splitlines())] if log.exists() else []


@pytest.mark.parametrize("keeps", [False, True])
def test_submit_tells_of_noise_blindness_an_abort_and_the_end(cluster, client, recipe, tmp_path, keeps):
    log = tmp_path / "told"
    client.submit(lambda arrays: {"old": arrays["phi"]}, name="guard").cancel()
    options = ["--notify", f"cat >> {log}; exit 3", *["--keep", tmp_path / "kept"] * keeps]
    with Command("submit", cluster.address, recipe, *options) as submit:
        submit.line("guard")
        with pytest.raises(ZeroDivisionError), one_rank(cluster.address) as put:
            steps = [put(value) for value in (6, 0, 7, 0, 8, -1, -1, -1, -1)]
            eventually(lambda: len(events(log)) >= 2)
            raise ZeroDivisionError
        eventually(lambda: "aborted" in [event["event"] for event in events(log)])
        block = tailrace.Block((8, 16), (0, 0), (8, 16), "float64")
        with tailrace.Bridge(cluster.address, rank=0, size=1, arrays={"phi": block}) as bridge:
            for value in 0.0, 9.0:
                bridge.redistribute({"phi": block})
                assert bridge.wait_for_analysis(60)
                last = bridge.put({"phi": np.full((8, 16), value)}).step
        assert submit.wait() == 0
    told = [(event["event"], event.get("step", -1), event["repeats"]) for event in events(log)]
    fired = [("fired", steps[0], 0), ("fired", steps[4], 2), ("fired", last, 0)]
    assert sorted(told) == sorted([*fired, ("blind", steps[7], 0), ("aborted", -1, 0), ("closed", -1, 0)])
    assert "ZeroDivisionError" in next(
        event["reason"] for event in events(log) if event["event"] == "aborted"
    )
    assert "".join(submit.err).count("exit code 3") == len(told)
    client.job("guard").cancel()


def test_watch_tells_of_a_cluster_that_is_stopped_under_a_run(recipe, tmp_path):
    log = tmp_path / "told"
    with tailrace.LocalCluster(workers=1) as cluster, tailrace.Client(cluster.address) as client:
        client.submit(lambda arrays: {"hot": tailrace.alert(arrays["phi"], above=5)}, name="guard")
        with one_rank(cluster.address) as put:
            put(0)
            with Command("watch", cluster.address, "guard", "--notify", f"cat >> {log}") as watch:
                watch.line("step 0")
                client.stop_cluster()
                assert watch.wait() == 0
    assert [event["event"] for event in events(log)] == ["cluster-lost"]


def test_each_run_is_judged_by_itself(cluster, client, recipe, tmp_path):
    log = tmp_path / "told"
    options = "--name", "runs", "--until", "cancelled", "--notify", f"cat >> {log}"
    with Command("submit", cluster.address, recipe, *options) as submit:
        submit.line("runs")
        for count, values in enumerate([[6], [6], [-1] * 3, [-1] * 3], 1):
            with one_rank(cluster.address) as put:
                [*map(put, values)]
            eventually(lambda count=count: len(events(log)) == 2 * count)
        client.job("runs").cancel()
    told = [event["event"] for event in events(log) if event["event"] != "closed"]
    assert told == ["fired", "fired", "blind", "blind"]


def test_submit_fails_after_a_run_for_which_its_recipe_was_refused(cluster, client, recipe):
    with Command("submit", cluster.address, recipe, "--name", "wrong", "--notify", "true") as submit:
        submit.line("wrong")
        block = tailrace.Block((8,), (0,), (8,), "float64")
        with tailrace.Bridge(cluster.address, rank=0, size=1, arrays={"psi": block}):
            eventually(lambda: "refused" in [job.state for job in client.status().jobs])
        code = submit.wait()
    client.job("wrong").cancel()
    assert code == 1 and "no array 'phi'" in submit.err[-1]


def test_a_command_that_gives_up_on_its_cluster_tells_of_that(recipe, tmp_path):
    log = tmp_path / "told"
    options = "--timeout", 6, "--notify", f"cat >> {log}"
    with tailrace.LocalCluster(workers=1) as cluster, one_rank(cluster.address) as put:
        assert run("submit", cluster.address, recipe)[0] == 0
        put(0)
        with Command("watch", cluster.address, "guard", *options) as watch:
            watch.line("quiet")
            with without_scheduler(cluster):
                cluster.workers[0].kill()
                assert watch.wait() == 1
    assert [event["event"] for event in events(log)] == ["cluster-lost"]


def test_watch_tells_of_a_pool_that_is_stopped_under_a_member(recipe, tmp_path):
    log = tmp_path / "told"
    with tailrace.LocalPool(members=1, memory_limit="1GB") as pool:
        assert run("submit", pool.address, recipe)[0] == 0
        block = tailrace.Block((8,), (0,), (8,), "float64")
        with tailrace.Bridge(pool.address, rank=0, size=1, arrays={"phi": block}, simulation="a") as bridge:
            assert bridge.wait_for_analysis(60)
            bridge.put({"phi": np.zeros(8)})
            with Command("watch", pool.address, "guard", "--notify", f"cat >> {log}") as watch:
                watch.line("quiet")
                assert run("stop", pool.address)[0] == watch.wait() == 0
    assert [(event["member"], event["event"]) for event in events(log)] == [("a", "cluster-lost")]


def test_submit_stays_for_an_alert_that_fires_after_the_runs_end(cluster, client, recipe, tmp_path):
    log, gate = tmp_path / "told", tmp_path / "gate"
    recipe.write_text(GATED.format(gate=str(gate), more=""))
    with Command("submit", cluster.address, recipe, "--name", "late", "--notify", f"cat >> {log}") as submit:
        submit.line("late")
        with tailrace.Bridge(cluster.address, rank=0, size=1, arrays={"phi": BLOCK}) as bridge:
            put_all(bridge, 0, 9)
        submit.line("waiting for the last results")
        gate.touch()
        assert submit.wait() == 0
    client.job("late").cancel()
    assert [event["event"] for event in events(log)] == ["closed", "fired"]


def test_notices_outlast_an_odd_value_and_need_no_memfd_create(cluster, client, recipe, tmp_path):
    """Conda's Pythons lack that function, and `Odd` cannot be unpickled."""
    log, odd = tmp_path / "told", '"odd": phi.map(__import__("dask").delayed(lambda _: Odd(1, 2)))'
    recipe.write_text(GATED.format(gate=str(tmp_path), more=odd))
    (tmp_path / "sitecustomize.py").write_text("import os; vars(os).pop('memfd_create', None)")
    options, env = ("--name", "odd", "--notify", f"cat >> {log}"), {"PYTHONPATH": str(tmp_path)}
    with Command("submit", cluster.address, recipe, *options, env=env) as submit:
        submit.line("odd")
        with tailrace.Bridge(cluster.address, rank=0, size=1, arrays={"phi": BLOCK}) as bridge:
            put_all(bridge, 0, 9)
        assert submit.wait() == 0
    client.job("odd").cancel()
    assert sorted(event["event"] for event in events(log)) == ["closed", "fired"]


@pytest.mark.parametrize("hangs", [False, pytest.param(True, marks=pytest.mark.slow)])
def test_a_late_watch_tells_of_a_firing_that_an_earlier_leg_still_owes(
    cluster, client, recipe, tmp_path, hangs
):
    log, gate, name = tmp_path / "told", tmp_path / "gate", f"legs-{hangs}"
    recipe.write_text(GATED.format(gate=str(gate), more=""))
    assert run("submit", cluster.address, recipe, "--name", name)[0] == 0
    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays={"phi": BLOCK}) as bridge:
        put_all(bridge, 0, 9)
        bridge.redistribute({"phi": BLOCK})
        put_all(bridge, 0)
        with Command("watch", cluster.address, name, "--json", "--on-alert", f"cat >> {log}") as watch:
            watch.line('"step": 2' if hangs else '"step": 0')
            gate.touch()
            eventually(lambda: len(watch.out) == 3 and events(log))
    client.job(name).cancel()
    assert [event["step"] for event in events(log)] == [1]
    if hangs:
        assert [json.loads(line)["step"] for line in watch.out] == [0, 2, 1]


@pytest.mark.parametrize(("keeps", "told"), [(True, ["closed", "fired"]), (False, ["blind", "closed"])])
@pytest.mark.slow
def test_a_watch_tells_of_a_member_that_came_and_went_during_its_pause(recipe, tmp_path, keeps, told):
    log = tmp_path / "told"
    with tailrace.LocalPool(members=1, memory_limit="1GB") as local, tailrace.Pool(local.address) as pool:
        assert run("submit", pool.address, recipe, *["--keep", tmp_path / "kept"] * keeps)[0] == 0
        with Command("watch", pool.address, "guard", "--json", "--notify", f"cat >> {log}") as watch:
            watch.line("Waiting for results")
            with paused([watch.process.pid]):
                for name in "ab":  # The second takes the place of the first, and makes it end.
                    with tailrace.Bridge(
                        pool.address, rank=0, size=1, arrays={"phi": BLOCK}, simulation=name
                    ) as bridge:
                        put_all(bridge, 0, 9)
            eventually(lambda: sum(event["member"] == "a" for event in events(log)) == 2)
            pool.cancel("guard")
            assert watch.wait() == 0
    assert sorted(event["event"] for event in events(log) if event["member"] == "a") == told
    assert [line["step"] for line in map(json.loads, watch.out) if line["member"] == "a"] == [0, 1] * keeps


def test_a_member_that_had_ended_before_the_submit_is_not_called_blind(recipe, tmp_path):
    log = tmp_path / "told"
    with tailrace.LocalPool(members=1, memory_limit="1GB") as local, tailrace.Pool(local.address) as pool:

        def simulate(name):
            with tailrace.Bridge(pool.address, rank=0, size=1, arrays={"phi": BLOCK}, simulation=name) as own:
                put_all(own, 0, 9)

        pool.submit(lambda arrays: {"phi": arrays["phi"]}, "earlier")
        simulate("a")
        assert run("submit", pool.address, recipe)[0] == 0
        with pool.client("a") as client:
            eventually(lambda: "guard" in [job.name for job in client.jobs()])
        with Command("watch", pool.address, "guard", "--notify", f"cat >> {log}") as watch:
            watch.line("Waiting for results")
            simulate("b")
            eventually(lambda: len(events(log)) >= 2)
            pool.cancel("guard")
            assert watch.wait() == 0
    assert sorted((event["member"], event["event"]) for event in events(log)) == [
        ("b", "closed"),
        ("b", "fired"),
    ]


def test_dropped_results_blind_a_watch_that_was_paused_but_not_one_that_starts_later(recipe, tmp_path):
    recipe.write_text(WITH_PICTURE)
    log, later_log = tmp_path / "told", tmp_path / "later"
    with (
        tailrace.LocalCluster(1, "500MB") as cluster,
        tailrace.Client(cluster.address) as client,
        tailrace.Bridge(cluster.address, rank=0, size=1, arrays={"phi": BLOCK}) as bridge,
    ):
        with Command("submit", cluster.address, recipe) as submit:
            assert submit.wait() == 0
        with Command("watch", cluster.address, "guard", "--notify", f"cat >> {log}") as watch:
            put_all(bridge, 0)
            watch.line("step 0")
            with paused([watch.process.pid]):
                put_all(bridge, *17 * [0], 9, *16 * [0])
                eventually(lambda: client.status().jobs[-1].analyses[0].committed == 35)
            watch.line("step 34")
            eventually(lambda: events(log))
        with Command("watch", cluster.address, "guard", "--notify", f"cat >> {later_log}") as watch:
            watch.line("step 34")
            put_all(bridge, 9)
            eventually(lambda: "fired" in [event["event"] for event in events(later_log)])
    assert events(log)[0]["event"] == "blind" and "dropped" in events(log)[0]["reason"]
    assert events(later_log)[0]["event"] == "fired"


def statuses(kept):
    rows = tailrace.open_results(kept)
    return rows["hot"].status.values.tolist() if "hot" in rows else []


def test_a_recorder_that_is_run_again_tells_of_what_fired_meanwhile(cluster, client, recipe, tmp_path):
    log, kept = tmp_path / "told", tmp_path / "kept"
    options = "--name", "again", "--keep", kept, "--notify", f"cat >> {log}"
    with Command("submit", cluster.address, recipe, *options) as first, ExitStack() as later:
        first.line("Recording job")
        with tailrace.Bridge(cluster.address, rank=0, size=1, arrays={"phi": BLOCK}) as bridge:
            put_all(bridge, 9, 0)
            eventually(lambda: events(log) and statuses(kept) == ["ok", "ok"])
            first.process.kill()
            first.wait()
            put_all(bridge, 9, 0)
            assert len([*islice(client.job("again").results("hot"), 4)]) == 4
            second = later.enter_context(Command("submit", cluster.address, recipe, *options))
            second.line("Recording job")
        assert second.wait() == 0
    client.job("again").cancel()
    assert [event["step"] for event in events(log) if event["event"] != "closed"] == [0, 2]


@pytest.mark.slow
@pytest.mark.xfail(raises=AssertionError, reason="bug 11002, which shows only while the old alert is behind")
def test_a_firing_that_lasts_through_a_replacement_is_told_once(cluster, client, recipe, tmp_path):
    log, gate = tmp_path / "told", tmp_path / "gate"
    recipe.write_text(GATED.format(gate=str(gate), more="").replace("while", "if").replace("0.01", "1"))
    assert run("submit", cluster.address, recipe, "--name", "behind")[0] == 0
    with Command("watch", cluster.address, "behind", "--json", "--on-alert", f"cat >> {log}") as watch:
        with tailrace.Bridge(cluster.address, rank=0, size=1, arrays={"phi": BLOCK}) as bridge:
            put_all(bridge, 0)
            watch.line('"step": 0')
            put_all(bridge, *[9] * 10)
            recipe.write_text(RECIPE)
            assert run("submit", cluster.address, recipe, "--name", "behind", "--replace")[0] == 0
            results = client.job("behind").results("hot")
            with ThreadPoolExecutor() as pool:
                first = pool.submit(next, results)
                eventually(lambda: put_all(bridge, 9) or first.done())
            gate.touch()
        wanted = range(first.result().step + 1)
        eventually(lambda: {json.loads(line)["step"] for line in watch.out[:]}.issuperset(wanted))
        client.job("behind").cancel()
        assert watch.wait() == 0
    assert [event["step"] for event in events(log)] == [1]


@pytest.mark.slow
def test_a_replacement_fires_at_once_though_the_old_alert_is_behind(cluster, client, recipe, tmp_path):
    log, gate = tmp_path / "told", tmp_path / "gate"
    slowly = GATED.format(gate=str(gate), more="").replace("while", "if").replace("0.01", "2")
    recipe.write_text(slowly.replace("above=5", "above=50"))
    assert run("submit", cluster.address, recipe, "--name", "slow")[0] == 0
    with Command("watch", cluster.address, "slow", "--json", "--on-alert", f"cat >> {log}") as watch:
        with tailrace.Bridge(cluster.address, rank=0, size=1, arrays={"phi": BLOCK}) as bridge:
            put_all(bridge, 0)
            watch.line('"step": 0')
            put_all(bridge, *[9] * 30)
            recipe.write_text(RECIPE)
            assert run("submit", cluster.address, recipe, "--name", "slow", "--replace")[0] == 0
            eventually(lambda: put_all(bridge, 9) or events(log))
            shown = {json.loads(line)["step"] for line in watch.out[:]}
            gate.touch()
        client.job("slow").cancel()
    assert not shown.issuperset(range(events(log)[0]["step"]))


@pytest.mark.slow
def test_a_recorder_that_is_run_again_tells_of_a_firing_whose_row_was_missed(
    cluster, client, recipe, tmp_path
):
    log, kept, gate = tmp_path / "told", tmp_path / "kept", tmp_path / "gate"
    recipe.write_text(GATED.format(gate=str(gate), more=""))
    options = "--name", "owed", "--keep", kept, "--notify", f"cat >> {log}"

    with Command("submit", cluster.address, recipe, *options) as first, ExitStack() as later:
        first.line("Recording job")
        with tailrace.Bridge(cluster.address, rank=0, size=1, arrays={"phi": BLOCK}) as bridge:
            put_all(bridge, 0, 9)
            bridge.redistribute({"phi": BLOCK})
            put_all(bridge, 0)
            eventually(lambda: statuses(kept) == ["ok", "missed", "ok"])
            first.process.kill()
            first.wait()
            gate.touch()
            assert any(result.step == 1 for result in client.job("owed").runs()[0].results("hot"))
            second = later.enter_context(Command("submit", cluster.address, recipe, *options))
            second.line("Recording job")
        assert second.wait() == 0
    client.job("owed").cancel()
    assert [event["step"] for event in events(log) if event["event"] == "fired"] == [1]
