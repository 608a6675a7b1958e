"""A scan as its users run it: members come, queue, restart and end, and one table has their results."""

import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil
import pytest

import tailrace
from tailrace.net import loops
from tailrace.pool.agent import LOOK_S
from tailrace.pool.folder import PoolFolder
from tailrace.protocol.state_machine import TICK_S
from tailrace.scheduler.leadership.folder import LogFolder
from tests.cluster.batch_jobs import RECIPE, bridge_at, put
from tests.cluster.commands import Command, run
from tests.cluster.manual.test_docs import blocks
from tests.promises.harness.processes import paused
from tests.system import PATIENCE_S, eventually


def totals(arrays):
    return {"sum": tailrace.scan(lambda total, now: (total + now, total + now), 0.0, arrays["u"][:, 0])}


def latest(arrays):
    return {"u": arrays["u"][:, 0]}


def simulate(address, name, steps, base=0, **parameters):
    with bridge_at(address, steps[0], simulation=name, parameters=parameters) as bridge:
        put(bridge, steps, base)


def states(pool):
    return {member.name: member.state for member in pool.members()}


def await_end(pool, *names):
    eventually(lambda: all(states(pool).get(name) == "ended" for name in names), "the members' end")


def sums(steps, base=0):
    return np.cumsum(base + np.arange(steps)).tolist()


@pytest.fixture
def local():
    with tailrace.LocalPool(members=2, memory_limit="1GB") as local:
        yield local


@pytest.fixture
def pool(local):
    with tailrace.Pool(local.address) as pool:
        yield pool


def test_more_members_than_places_lose_no_step_and_make_one_table(pool, tmp_path):
    pool.submit(totals, "flux", keep=tmp_path / "kept")
    lengths = {"a": 3, "../b <i>": 5, ".c": 2, "d": 4}
    with ThreadPoolExecutor(4) as threads:
        runs = [
            threads.submit(
                simulate, pool.address, name, range(length), 100 * length, drive=length / 2, kind=name
            )
            for name, length in lengths.items()
        ]
        for member in runs:
            member.result()
    await_end(pool, *lengths)
    table = pool.table("flux", "sum")
    assert table.identical(tailrace.open_results(tmp_path / "kept")["sum"])
    assert table.value.dims == table.time.dims == ("member", "step")
    for name, length in lengths.items():
        own = table.sel(member=name)
        assert own.value.values[:length].tolist() == sums(length, 100 * length)
        assert own.status.values.tolist() == ["ok"] * length + [""] * (5 - length)
        assert (own.drive.item(), own.kind.item()) == (length / 2, name)
    assert [path.name for path in tmp_path.iterdir()] == ["kept"]


def test_a_waiting_member_says_so_and_a_restart_gets_its_state_back(pool, tmp_path):
    pool.submit(totals, "flux", keep=tmp_path)
    simulate(pool.address, "a", range(4))
    await_end(pool, "a")
    with bridge_at(pool.address, 0, simulation="b") as b, bridge_at(pool.address, 0, simulation="c") as c:
        put(b, range(1))
        put(c, range(1))
        with bridge_at(pool.address, 4, simulation="a") as restarted:
            eventually(lambda: pool.members()[0].remark == "number 1 in the queue")
            assert states(pool) == {"a": "queued", "b": "running", "c": "running"}
            assert "has yet to give 'a' a place" in restarted.statistics().waiting_for
            b.close()
            put(restarted, range(4, 6))
    await_end(pool, "a", "b", "c")
    assert pool.table("flux", "sum").value.sel(member="a").values.tolist() == sums(6)


def test_without_keep_results_stay_until_the_place_is_needed_and_a_state_stays_longer(pool, caplog):
    pool.submit(latest, "plain")
    pool.submit(totals, "flux", members="with-*")
    simulate(pool.address, "with-state", range(2))
    simulate(pool.address, "x", range(3))
    eventually(lambda: pool.table("plain", "u").status.values.tolist() == [["ok", "ok", ""], ["ok"] * 3])
    simulate(pool.address, "y", range(1))
    eventually(lambda: states(pool) == {"with-state": "finished", "x": "ended", "y": "finished"})
    assert "keeps its place for" in pool.members()[0].remark
    assert pool.table("plain", "u").member.values.tolist() == ["with-state", "y"]
    assert "lacks 1 members, such as 'x'" in caplog.text
    pool.cancel("flux")
    eventually(lambda: not pool.members()[0].remark)


def test_a_job_reaches_a_running_member_and_can_be_submitted_anew(pool):
    with bridge_at(pool.address, 0, simulation="a") as bridge:
        client, step = pool.client("a"), 0

        def serves(analysis):
            nonlocal step
            put(bridge, [step]) if bridge.wait_for_analysis(0.1) else bridge.put({"u": np.zeros(2)})
            step += 1
            return [job.analyses for job in client.jobs()][-1:] == [[analysis]]

        pool.submit(latest, "job")
        eventually(lambda: serves("u"))
        with pytest.raises(ValueError, match="cancel it first"):
            pool.submit(totals, "job")
        pool.cancel("job")
        pool.submit(totals, "job")
        eventually(lambda: serves("sum"))


def test_a_members_scheduler_has_the_pools_lost_timeout(tmp_path):
    folder = f"{tmp_path}/scan/"
    with (
        Command("pool", folder, "--memory-limit", "1GB", "--lost-timeout", 60),
        tailrace.Pool(folder) as pool,
    ):
        pool.submit(totals, "job")
        with bridge_at(folder, 0, simulation="a") as bridge:
            put(bridge, range(1))
            (contact_file,) = tmp_path.glob("scan/clusters/*/contact.json")
            assert LogFolder(contact_file).read().leader.lost_timeout_ticks == round(60 / TICK_S)
        assert Command("stop", folder).wait() == 0


def test_a_member_outlives_the_pools_processes_and_a_machine(tmp_path):
    folder, kept = f"{tmp_path}/scan/", tmp_path / "kept"
    (recipe := tmp_path / "flux.py").write_text(RECIPE)

    def agent(machine):
        return Command("pool", folder, "--machine", machine, "--places", 2, "--memory-limit", "1GB")

    def is_healthy_on(*machines):
        status = pool.members()[0].status
        serving = status and sorted(worker.machine for worker in status.workers if worker.state == "serving")
        return serving == list(machines) and status.state == "healthy"

    with agent("m1") as m1, agent("m2") as m2, tailrace.Pool(folder) as pool:
        assert Command("submit", folder, recipe, "--keep", kept).wait() == 0
        eventually(lambda: len(pool.machines()) == 2)
        with bridge_at(folder, 0, simulation="a") as bridge:
            put(bridge, range(2))
            assert pool.members()[0].machines == ["m1", "m2"]
            m2.process.kill()
            m2.process.wait()
            put(bridge, range(2, 4))
            with agent("m2") as successor:
                successor.line("serving the pool")
                m1.__exit__()  # That is the member's home, with its recorder.
                put(bridge, range(4, 6))
                eventually(lambda: is_healthy_on("m2", "m2"), "two workers on the machine that is left")
                put(bridge, range(6, 8))
                bridge.close()
                await_end(pool, "a")
                with Command("status", folder, "--json") as status:
                    assert status.wait() == 0
                assert json.loads("".join(status.out))["members"][0]["run"]["accepted"] == 8
                assert Command("stop", folder).wait() == successor.wait() == 0
        eventually(lambda: not [own for own in m2.family() if own.status() != psutil.STATUS_ZOMBIE])
    assert tailrace.open_results(kept)["sum"].value.values.tolist() == [sums(8)]


def test_the_manuals_examples_run(local, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "scan").symlink_to(local.address)
    (submitting, reading), names = blocks("docs/scans.md", "python"), {"tailrace": tailrace}
    exec(submitting, names)
    for drive in 10, 20:
        simulate("scan/", f"c1_{drive}", range(2 + drive // 10), drive, drive=drive)
    await_end(names["pool"], "c1_10", "c1_20")
    exec(reading, names)
    assert names["over_members"].values.tolist() == [15, 15.5, 16, 21.5]
    assert names["against_drive"].to_series().to_dict() == {10: 11, 20: 21.5}


def test_a_cluster_is_not_stopped_for_a_placement_that_has_passed():
    with tailrace.LocalCluster(2) as cluster, tailrace.Client(cluster.address) as client:
        client.submit(latest)
        idle = loops.call(client.directory.present_placement()).version
        with bridge_at(cluster.address, 0) as bridge:
            assert bridge.wait_for_analysis(PATIENCE_S)
            assert not loops.call(client.directory.stop_cluster(idle))
            put(bridge, range(2))


def test_a_member_has_the_parameters_of_its_latest_run_and_not_those_of_another_launch(pool, tmp_path):
    def drives():
        return {member.name: member.parameters["drive"] for member in pool.members()}

    pool.submit(totals, "flux", keep=tmp_path)
    pool.submit(latest, "plain")  # It keeps the cluster standing between the runs.
    for drive in range(4):
        simulate(pool.address, "a", range(2 * drive, 2 * drive + 2), drive=drive)
        eventually(lambda drive=drive: drives() == {"a": drive})
    eventually(lambda: pool.table("flux", "sum").drive.values.tolist() == [3])
    assert not list(Path(pool.address).glob("members/a/launch-*"))


def alerts(arrays):
    return {"high": tailrace.alert(arrays["u"], above=101.5), "u": arrays["u"][:, 0]}


@pytest.mark.parametrize("is_late", [False, True])
def test_watch_prints_each_members_results_once_and_runs_the_command(pool, tmp_path, is_late):
    pool.submit(alerts, "job", keep=tmp_path / "kept")
    fired, told = tmp_path / "fired", tmp_path / "told"
    commands = "--on-alert", f"cat >> {fired}", "--notify", f"cat >> {told}"
    with Command("watch", pool.address, "job", "--json", *commands) as watch:
        watch.line("Waiting for results of job")
        with bridge_at(pool.address, 0, simulation="b <i>") as bridge:
            put(bridge, range(1), 100)
            watch.line('"b <i>"')
            with paused([watch.process.pid] * is_late):
                put(bridge, range(1, 4), 100)
                bridge.close()
                await_end(pool, "b <i>")
        with bridge_at(pool.address, 0, simulation="a") as bridge:
            put(bridge, range(2))
            watch.line('"a"')
        await_end(pool, "a")
        pool.cancel("job")
        assert watch.wait() == 0
    printed = [
        (line["member"], line["value"]) for line in map(json.loads, watch.out) if line["analysis"] == "u"
    ]
    assert sorted(printed) == [("a", 0), ("a", 1), *(("b <i>", value) for value in range(100, 104))]
    alert = json.loads(fired.read_text())
    assert (alert["member"], alert["step"], alert["value"]["fired"]) == ("b <i>", 2, True)
    events = sorted(
        (event["member"], event["event"]) for event in map(json.loads, told.read_text().splitlines())
    )
    assert events == [("a", "closed"), ("b <i>", "closed"), ("b <i>", "fired")]


def test_plan_takes_a_members_cluster_and_recording_from_the_pool(pool, tmp_path):
    (recipe := tmp_path / "flux.py").write_text(RECIPE)
    assert run("submit", pool.address, recipe, "--keep", tmp_path / "kept")[0] == 0
    simulate(pool.address, "a", range(4))
    await_end(pool, "a")
    arguments = "plan", pool.address, recipe, "--keep", tmp_path / "kept", "--json"
    plan = json.loads(run(*arguments, env={"TAILRACE_SIMULATION": "a"})[1])
    assert (plan["workers"], plan["machines"], plan["first_step"], plan["refusal"]) == (2, 1, 4, "")
    assert plan["steps_of_room"], "this is known only with a memory limit"
    assert "needs the member's name" in run(*arguments)[2]


def test_an_ordinary_cluster_names_the_simulations_that_wait_and_points_to_the_pool():
    with tailrace.LocalCluster(2) as cluster, tailrace.Client(cluster.address) as client:
        client.submit(latest)
        with bridge_at(cluster.address, 0, simulation="a") as first:
            put(first, range(1))
            assert client.status().waiting_simulations == []
            with bridge_at(cluster.address, 0, simulation="[b]"), bridge_at(cluster.address, 0):
                eventually(lambda: client.status().waiting_simulations == ["", "[b]"])
                out = run("status", cluster.address)[1]
                assert "Running simulation: 'a'\nWaiting simulations: unnamed, '[b]'\n" in out
                assert "`tailrace pool`" in out
            eventually(lambda: not client.status().waiting_simulations)


def test_a_member_that_has_rolled_back_frees_its_place(pool, tmp_path):
    """The workers still hold the state from the first run's end, which the directory has no use for."""
    pool.submit(totals, "flux", keep=tmp_path)
    pool.submit(latest, "plain")  # It keeps the cluster standing between the runs.
    for steps in range(3), range(2, 6), range(6, 11):
        simulate(pool.address, "a", steps)
    with bridge_at(pool.address, 0, simulation="b") as b, bridge_at(pool.address, 0, simulation="c") as c:
        put(b, range(1))
        put(c, range(1))
    assert pool.table("flux", "sum").value.sel(member="a").values.tolist() == sums(11)


def test_launches_that_end_in_the_queue_leave_one_description_for_their_member(pool):
    def files(name):
        return sorted(path.name for path in Path(pool.address, "members", name).iterdir())

    def give_up(name, drive):
        with bridge_at(pool.address, 0, simulation=name, parameters={"drive": drive}):
            eventually(lambda: name in PoolFolder(pool.address).plan().queue)
        eventually(lambda: files(name) == ["unplaced.json"])

    pool.submit(latest, "plain")
    with bridge_at(pool.address, 0, simulation="b") as b, bridge_at(pool.address, 0, simulation="c") as c:
        put(b, range(1))
        put(c, range(1))
        give_up("a", 1)
        give_up("a", 2)
        member = pool.members()[0]
        assert (member.parameters, member.remark) == ({"drive": 2}, "it ended before it had a place")
        with bridge_at(pool.address, 0, simulation="a", parameters={"drive": 3}) as paused_launch:
            eventually(lambda: "a" in PoolFolder(pool.address).plan().queue)
            PoolFolder(pool.address).forget_launches("a")  # As for a rank that is silent for a while.
            b.close()
            put(paused_launch, range(1))
            eventually(lambda: "member.json" in files("a"))
    assert pool.members()[0].parameters == {"drive": 3}


def test_a_member_whose_results_are_not_kept_waits_for_a_watch_that_is_behind(pool):
    def is_wanted_back():
        seat = PoolFolder(pool.address).plan().seats.get("a")
        return seat is None or seat.is_wanted_back

    pool.submit(latest, "job")
    with (
        Command("watch", pool.address, "job", "--json") as watch,
        bridge_at(pool.address, 0, simulation="b") as b,
    ):
        watch.line("Waiting for results of job")
        put(b, range(1))
        with bridge_at(pool.address, 0, simulation="a") as a:
            put(a, range(1))
            watch.line('"a"')
            with bridge_at(pool.address, 0, simulation="c") as c:
                with paused([watch.process.pid]):
                    put(a, range(1, 4))
                    a.close()
                    eventually(is_wanted_back)
                    c.wait_for_analysis(3 * LOOK_S)  # That is time enough to stop the cluster.
                put(c, range(1))
        pool.cancel("job")
        assert watch.wait() == 0
    assert [line["step"] for line in map(json.loads, watch.out) if line["member"] == "a"] == [0, 1, 2, 3]
