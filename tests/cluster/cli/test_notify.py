"""`--notify`, as a user runs it."""

import json

import numpy as np
import pytest

import tailrace
from tests.cluster.commands import Command, one_rank, run, without_scheduler
from tests.system import eventually

RECIPE = """import tailrace

def checked(block):
    assert block.min() >= 0
    return block

def analyses(arrays):
    return {"hot": tailrace.alert(arrays["phi"].map_blocks(checked, dtype=float), above=5)}
"""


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
