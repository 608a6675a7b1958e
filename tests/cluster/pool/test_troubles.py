"""A scan amid signals, cancels, stray files and slips. No result is lost, and the queue moves on."""

import os
import shutil
import signal
import socket
import stat
import subprocess
import sys
import time
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path
from subprocess import PIPE
from unittest import mock

import numpy as np
import psutil
import pytest
from msgspec.structs import replace

import tailrace
from tailrace.campaign import files
from tailrace.net import contact
from tailrace.pool import roles
from tailrace.pool.folder import PoolFolder
from tailrace.pool.hosting import Home
from tailrace.pool.seating import MemberSeat, PoolMachine, SeatingPlan
from tailrace.recording.members import MemberRecordings
from tests.cluster.batch_jobs import RECIPE, bridge_at, put
from tests.cluster.commands import Command, run
from tests.cluster.pool.test_pool import await_end, latest, simulate, states, sums, totals
from tests.promises.harness.processes import paused, send
from tests.system import PATIENCE_S, ROOT, eventually


@pytest.fixture
def pool():
    with tailrace.LocalPool(members=1, memory_limit="1GB") as local, tailrace.Pool(local.address) as pool:
        yield pool


def agent(folder, machine):
    return Command("pool", folder, "--machine", machine, "--places", 2, "--memory-limit", "1GB")


@contextmanager
def two_machines(folder):
    """The first makes the plan, and is home to the first member."""
    with agent(folder, "m1") as m1, tailrace.Pool(folder) as pool:
        eventually((folder / "plan.lease").exists)
        with agent(folder, "m2") as m2:
            eventually(lambda: len(pool.machines()) == 2)
            yield pool, m1, m2


def recorded(kept):
    return tailrace.open_results(kept, simulation="a")["sum"].value.values.tolist()


def test_a_member_keeps_its_recorder_when_its_new_home_is_leaving_too(tmp_path):
    with two_machines(tmp_path / "scan") as (pool, m1, m2):
        pool.submit(totals, "flux", keep=tmp_path / "kept")
        with bridge_at(pool.address, 0, simulation="a") as bridge:
            put(bridge, range(2))
            with paused([m2.process.pid]):
                m1.process.terminate()
                eventually(lambda: PoolFolder(pool.address).plan().seats["a"].home == "m2")
                m2.process.terminate()
            put(bridge, range(2, 6))
        assert m1.wait() == m2.wait() == 0
    assert recorded(tmp_path / "kept") == sums(6)


def test_a_cancelled_job_is_recorded_to_its_end_without_its_home_and_then_frees_the_place(tmp_path):
    with two_machines(tmp_path / "scan") as (pool, m1, _):
        pool.submit(totals, "flux", keep=tmp_path / "kept")
        with bridge_at(pool.address, 0, simulation="a") as bridge:
            put(bridge, range(2))
            m1.__exit__()
            put(bridge, range(2, 5))
            with pool.client("a") as client:
                next(client.job("flux").results("sum", start=4))
            pool.cancel("flux")
        await_end(pool, "a")
    assert recorded(tmp_path / "kept") == sums(5)


def test_a_cancel_under_a_running_member_does_not_hold_its_place(pool, tmp_path):
    pool.submit(totals, "flux", keep=tmp_path)
    with bridge_at(pool.address, 0, simulation="a") as bridge:
        put(bridge, range(2))
        client = pool.client("a")
        next(client.job("flux").results("sum", start=1))
        pool.cancel("flux")
        eventually(lambda: client.status().jobs[-1].state == "cancelled")
    await_end(pool, "a")
    assert recorded(tmp_path) == sums(2)


def test_a_state_that_is_saved_by_hand_costs_no_result_and_comes_back(pool, tmp_path):
    pool.submit(totals, "flux")
    simulate(pool.address, "a", range(3))
    eventually(lambda: "unsaved state" in pool.members()[0].remark)
    pool.client("a").job("flux").save(tmp_path / "states")
    eventually(lambda: PoolFolder(pool.address).plan().idle == ["a"])
    assert pool.table("flux", "sum").value.values.tolist() == [sums(3)]
    with bridge_at(pool.address, 0, simulation="b") as other:
        put(other, range(1))
    pool.client("b").job("flux").save(tmp_path / "other")
    simulate(pool.address, "a", range(3, 5))
    eventually(lambda: pool.table("flux", "sum").value.sel(member="a").values.tolist() == sums(5)[3:])


def test_a_derivative_holds_no_place_and_a_refused_member_hides_no_other(caplog):
    def change(arrays):
        assert arrays["u"].shape[1] == 2
        return {"change": tailrace.derivative(arrays["u"][:, 0])}

    block = tailrace.Block((3,), (0,), (3,), "float64")
    with tailrace.LocalPool(members=2, memory_limit="1GB") as local, tailrace.Pool(local.address) as pool:
        pool.submit(change, "job")
        for name in "abc":
            simulate(pool.address, name, range(3))
        with tailrace.Bridge(pool.address, rank=0, size=1, arrays={"u": block}, simulation="odd"):
            eventually(lambda: "AssertionError" in pool.members()[-1].remark)
            assert pool.table("job", "change").member.values.tolist() == ["c"]
    assert "lacks the member 'odd'" in caplog.text


def test_a_launch_without_a_step_does_not_relabel_the_rows(pool, tmp_path):
    pool.submit(totals, "flux", keep=tmp_path)
    simulate(pool.address, "a", range(3), drive=1)
    await_end(pool, "a")
    with bridge_at(pool.address, 3, simulation="a", parameters={"drive": 2}) as bridge:
        assert bridge.wait_for_analysis(60)
    eventually(lambda: (pool.members()[0].state, pool.members()[0].parameters) == ("ended", {"drive": 2}))
    assert pool.table("flux", "sum").drive.values.tolist() == [1]


def test_renamed_results_stray_files_and_another_locale_stop_nobody(pool, tmp_path):
    pool.submit(totals, "flux", keep=tmp_path / "kept")
    (tmp_path / "kept").rename(tmp_path / "first-batch")
    for name in "queue/.DS_Store", "queue/notes", "members/.DS_Store", "members/notes", "jobs/._flux.json":
        Path(pool.address, name).write_text("stray")
    program = f"import {simulate.__module__} as own; own.simulate({pool.address!r}, '\\xb5', range(2))"
    ascii_only = {"LC_ALL": "C", "PYTHONCOERCECLOCALE": "0", "PYTHONUTF8": "0"}
    subprocess.run([sys.executable, "-c", program], env=os.environ | ascii_only, check=True, timeout=120)
    await_end(pool, "µ")
    assert states(pool) == {"µ": "ended"}
    assert pool.table("flux", "sum").value.values.tolist() == [sums(2)]


@pytest.mark.slow
def test_a_lower_job_that_waits_for_its_directory_keeps_no_higher_one_out(pool, tmp_path):
    pool.submit(latest, "safety", priority=1)
    pool.submit(totals, "flux", keep=tmp_path)
    (tmp_path / "a").mkdir()
    os.mkfifo(tmp_path / "a" / "recording.json")  # Reading it blocks, as on a file system that hangs.
    with bridge_at(pool.address, 0, simulation="a") as bridge:
        put(bridge, range(2))
        eventually(lambda: "job 'flux': it has yet to start" in pool.members()[0].remark)


@pytest.mark.slow
def test_a_paused_agent_gives_way_to_its_successor(tmp_path):
    with agent(tmp_path, "m") as first, ExitStack() as stack:
        first.line("serving the pool")
        with paused([first.process.pid]):
            stack.enter_context(agent(tmp_path, "m")).line("serving the pool")
        assert first.wait() == 1 and "has taken over" in first.err[-1]


def test_a_copy_of_the_folder_leaves_the_originals_members_alone(pool, tmp_path):
    pool.submit(totals, "flux")
    simulate(pool.address, "a", range(3))
    eventually(lambda: "unsaved state" in pool.members()[0].remark)
    passing = shutil.ignore_patterns("*.lease*", "pymp-*", "*.json?*")  # The last are drafts, which vanish.
    copy = shutil.copytree(pool.address, tmp_path / "copy", symlinks=True, ignore=passing)
    with Command("pool", copy, "--places", 2, "--memory-limit", "1GB") as second:
        second.line("serving the pool")
        assert run("stop", copy)[0] == second.wait() == 0
    assert pool.table("flux", "sum").value.values.tolist() == [sums(3)]


def test_a_submit_replaces_a_job_from_before_a_stop_and_keeps_out_of_the_pools_folder(tmp_path):
    with tailrace.Pool(tmp_path) as pool:
        with pytest.raises(ValueError, match="is the pool's folder"):
            pool.submit(totals, "flux", keep=tmp_path)
        pool.submit(totals, "flux", members="old")
        pool.stop()
        pool.submit(totals, "flux", members="new")
        assert [job.members for job in pool.jobs().values()] == ["new"]


@pytest.fixture
def open_umask():
    before = os.umask(0o002)
    yield
    os.umask(before)


def test_recipes_are_private_and_recordings_follow_the_umask(open_umask, tmp_path):
    def modes(folder):
        files = (path for path in Path(folder).rglob("*") if path.is_file())
        return {str(path): stat.S_IMODE(path.stat().st_mode) for path in files if ".lease" not in str(path)}

    (recipe := tmp_path / "flux.py").write_text(RECIPE)
    with agent(folder := tmp_path / "scan", "m"), tailrace.Pool(folder) as pool:
        assert run("submit", f"{folder}/", recipe, "--keep", tmp_path / "kept")[0] == 0
        with bridge_at(pool.address, 0, simulation="a") as bridge:
            put(bridge, range(2))
            eventually(lambda: list(folder.rglob("recipes-*")))
            secret = modes(folder / "jobs") | {
                path: mode
                for path, mode in modes(folder / "clusters").items()
                if "recipes-" in path or path.endswith("contact.json")
            }
            assert set(secret.values()) == {0o600} and len(secret) >= 4
        await_end(pool, "a")
        assert {path: mode for path, mode in modes(tmp_path / "kept").items() if mode != 0o664} == {}
        (job,) = pool.jobs().values()
    files = PoolFolder(folder)
    for path, read in (
        (files.recipe_file(job), lambda: files.recipe(job)),
        (files.job_file("flux"), files.jobs),
    ):
        path.chmod(0o664)
        with pytest.raises(ValueError, match="another user may have written"):
            read()


def test_a_submit_judges_an_edit_by_the_texts_that_the_members_have_had(pool, tmp_path):
    (recipe := tmp_path / "flux.py").write_text(RECIPE)
    assert run("submit", pool.address, recipe, "--keep", tmp_path / "kept")[0] == 0
    simulate(pool.address, "a", range(2))
    await_end(pool, "a")
    pool.cancel("flux")
    recipe.write_text(RECIPE + "\nLEVEL = 5\n")
    assert run("submit", pool.address, recipe, "--keep", tmp_path / "kept")[0] == 0
    assert len(PoolFolder(pool.address).recipe(pool.jobs()["flux"]).recipe.before_edit) == 1


def test_a_job_that_is_changed_goes_on_from_its_state_at_the_cancel(pool, tmp_path):
    pool.submit(totals, "flux", keep=tmp_path)
    with bridge_at(pool.address, 0, simulation="a") as bridge:
        for step in range(6):  # None is a checkpoint.
            assert bridge.wait_for_analysis(60)
            assert bridge.put({"u": np.full(2, float(step))}).wait(60) == "accepted"
        client = pool.client("a")
        next((old := client.job("flux")).results("sum", start=5))
        pool.cancel("flux")
        pool.submit(totals, "flux", keep=tmp_path)
        eventually(lambda: client.job("flux").id != old.id and client.job("flux").analyses)
        put(bridge, range(6, 16))
    await_end(pool, "a")
    last = tailrace.open_results(tmp_path, simulation="a")["sum"].dropna("step", subset=["value"])
    assert last.value.values[-1] == last.step.values.sum()


@pytest.mark.parametrize("redistributes", [False, True])
def test_no_step_is_analysed_behind_the_last_save_of_a_job_that_is_changed(pool, tmp_path, redistributes):
    """The member puts as fast as it can, so steps are on their way whenever the save begins."""
    pool.submit(totals, "flux", keep=tmp_path)
    with bridge_at(pool.address, 0, simulation="a") as bridge:

        def put_steps(count):
            for _ in range(count):
                assert bridge.wait_for_analysis(PATIENCE_S)
                bridge.put({"u": np.ones(2)}).wait(PATIENCE_S)
            if redistributes:
                bridge.redistribute({"u": tailrace.Block((2,), (0,), (2,), "float64")})

        put_steps(10)
        old = (client := pool.client("a")).job("flux")
        pool.cancel("flux")
        pool.submit(totals, "flux", keep=tmp_path)
        deadline = time.monotonic() + PATIENCE_S
        while client.job("flux").id == old.id:
            assert time.monotonic() < deadline
            put_steps(4)
        put_steps(10)
    await_end(pool, "a")
    rows = tailrace.open_results(tmp_path, simulation="a")["sum"]
    sums = rows.value.values[rows.status.values == "ok"]
    assert len(sums) > 10 and sums.tolist() == list(range(1, len(sums) + 1))


def test_a_job_that_is_cancelled_in_one_member_stays_so_and_keeps_its_results(pool):
    pool.submit(latest, "job")
    simulate(pool.address, "a", range(3))
    (job := pool.client("a").job("job")).cancel()
    eventually(lambda: "was cancelled in this member" in pool.members()[0].remark)
    assert pool.client("a").job("job").id == job.id
    assert pool.table("job", "u").value.values.tolist() == [[0, 1, 2]]


def test_a_table_names_the_results_that_it_leaves_out(pool, tmp_path, caplog):
    pool.submit(totals, "flux", keep=tmp_path)
    for name in "abc":
        simulate(pool.address, name, range(2))
    await_end(pool, *"abc")
    (tmp_path / "a" / "recording.json").unlink()
    (tmp_path / ".members" / "b.json").unlink()
    assert tailrace.open_results(tmp_path)["sum"].member.values.tolist() == ["c"]
    assert all(f"lacks the results in {tmp_path / name}," in caplog.text for name in "ab")


def test_a_repeated_sigterm_ends_the_members_only_once_the_pool_has_offered_that(tmp_path):
    """At a time limit Slurm sends two, some milliseconds apart."""
    with agent(tmp_path / "scan", "m1") as m1, tailrace.Pool(tmp_path / "scan") as pool:
        pool.submit(totals, "flux", keep=tmp_path / "kept")
        with bridge_at(pool.address, 0, simulation="a") as bridge:
            put(bridge, range(2))
            m1.process.terminate()
            eventually(lambda: pool.machines()[0].is_leaving)
            m1.process.terminate()
            with pytest.raises(subprocess.TimeoutExpired):
                m1.process.wait(3)
            m1.line("signal again")
            put(bridge, range(2, 4))
            m1.process.terminate()
            assert m1.wait() == 0


@pytest.mark.slow
def test_a_member_moves_with_its_state_long_after_all_its_processes_have_had_sigterm(tmp_path):
    with agent(tmp_path / "scan", "m1") as m1, tailrace.Pool(tmp_path / "scan") as pool:
        pool.submit(totals, "flux")
        with bridge_at(pool.address, 0, simulation="a") as bridge:
            put(bridge, range(4))
            first = psutil.Process(m1.process.pid)
            send(signal.SIGTERM, [own.pid for own in (first, *first.children(recursive=True))])
            for _ in "agent", "worker 0", "worker 1":
                m1.line("signal again")
            with agent(tmp_path / "scan", "m2"):
                assert m1.wait() == 0
                put(bridge, range(4, 6))
                with pool.client("a") as client:
                    last = next(client.job("flux").results("sum", start=5, timeout=PATIENCE_S))
                assert last.value == sums(6)[-1]


def test_a_renamed_folder_keeps_its_plan_when_another_takes_its_old_name(tmp_path):
    (old := PoolFolder(tmp_path / "scan")).lay_out()
    contact.write(old.plan_file, old.plan())
    renamed = PoolFolder(old.path.rename(tmp_path / "first-scan"))
    contact.write(renamed.plan_file, replace(renamed.plan(), queue=["a"]))
    old.lay_out()
    assert renamed.plan().queue == ["a"]


def test_a_seat_that_an_earlier_release_has_left_holds_up_no_member(tmp_path):
    (folder := PoolFolder(tmp_path / "scan")).lay_out()
    contact.write(folder.plan_file, SeatingPlan({"a": MemberSeat("left", "m1", ["m1", "m1"])}))
    (folder.clusters / "left").mkdir()
    contact.write(folder.clusters / "left" / "jobs.json", {"flux": "0123456789abcdef"})
    with agent(folder.path, "m1"), tailrace.Pool(folder.path) as pool:
        pool.submit(totals, "flux", keep=tmp_path / "kept")
        simulate(pool.address, "a", range(3))
        await_end(pool, "a")
    assert recorded(tmp_path / "kept") == sums(3)


def test_a_restarted_member_whose_cluster_is_silent_has_not_finished(pool, tmp_path):
    pool.submit(totals, "flux", keep=tmp_path)
    simulate(pool.address, "a", range(2))
    await_end(pool, "a")
    with bridge_at(pool.address, 2, simulation="a") as bridge:
        put(bridge, range(2, 4))
        eventually(lambda: not PoolFolder(pool.address).requests())
        (member,) = pool.members_by(lambda _: None)
        assert (member.state, member.remark) == ("running", "its cluster does not answer")


def test_a_cancelled_job_gets_the_parameters_that_a_lost_home_had_yet_to_record(tmp_path):
    with two_machines(tmp_path / "scan") as (pool, m1, m2):
        pool.submit(totals, "flux", keep=tmp_path / "kept")
        with bridge_at(pool.address, 0, simulation="a") as bridge:
            put(bridge, range(2))
            eventually((description := tmp_path / "kept" / ".members" / "a.json").exists)
            with paused([m2.process.pid]):
                m1.__exit__()
                description.unlink()
                pool.cancel("flux")
        await_end(pool, "a")
    assert "a" in [member.name for member in MemberRecordings(tmp_path / "kept").members()]


def test_a_signal_to_the_agent_alone_has_every_step_saved_while_the_member_goes_on(tmp_path):
    def saved_steps():
        return [state.state_version for state in files.read_history(tmp_path / "kept/a/states").snapshots]

    with agent(tmp_path / "scan", "m1") as m1, tailrace.Pool(tmp_path / "scan") as pool:
        pool.submit(totals, "flux", keep=tmp_path / "kept")
        with bridge_at(pool.address, 0, simulation="a") as bridge:
            put(bridge, range(4))
            eventually(lambda: 3 in saved_steps())
            m1.process.terminate()
            for step in range(4, 7):  # None is a checkpoint.
                assert bridge.wait_for_analysis(60)
                assert bridge.put({"u": np.full(2, float(step))}).wait(60) == "accepted"
                eventually(lambda step=step: step in saved_steps())
        assert m1.wait() == 0
    assert recorded(tmp_path / "kept") == sums(7)


def test_a_home_that_was_paused_amid_a_cancel_leaves_the_jobs_successor_alone(pool, tmp_path):
    pool.submit(totals, "flux", keep=tmp_path)
    folder, processes = PoolFolder(pool.address), mock.Mock(running=set)
    with bridge_at(pool.address, 0, simulation="a") as bridge:
        put(bridge, range(2))
        client, seat = pool.client("a"), folder.plan().seats["a"]
        cluster, old = folder.clusters / seat.cluster, client.job("flux")
        with closing(Home(folder, "a", cluster, processes, "127.0.0.1", None)) as paused_home:
            pool.cancel("flux")
            jobs = folder.jobs()
            pool.submit(totals, "flux", keep=tmp_path)
            eventually(lambda: client.job("flux").id != old.id and client.job("flux").analyses)
            paused_home.turn(seat, jobs, False)
        assert "cancel flux" not in [call.args[0] for call in processes.start.call_args_list]
        roles.cancel_job(cluster / "contact.json", jobs["flux"], "a", old.id)
        assert client.job("flux").present_listing().is_active


def test_a_running_member_returns_to_a_pool_that_was_stopped_and_started_again(tmp_path):
    with tailrace.Pool(folder := tmp_path / "scan") as pool, agent(folder, "m1") as first:
        pool.submit(latest, "flux")
        with bridge_at(pool.address, 0, simulation="a") as bridge:
            put(bridge, range(2))
            pool.stop()
            assert first.wait() == 0
            with agent(folder, "m1"):
                eventually(lambda: bridge.put({"u": np.zeros(2)}).wait(0.2) == "accepted")
                assert states(pool) == {"a": "running"}


@pytest.mark.slow
def test_a_dead_member_with_silent_workers_holds_no_place_and_is_recorded_when_they_return(tmp_path):
    folder, kept = tmp_path / "scan", tmp_path / "kept"
    script = "import sys; from tests.cluster.batch_jobs import bridge_at, put;"
    script += "put(bridge := bridge_at(sys.argv[1], 0, simulation='a'), range(3)); print(flush=True); input()"
    with agent(folder, "m1") as m1, tailrace.Pool(folder) as pool, ExitStack() as stack:
        pool.submit(totals, "flux", keep=kept)
        command = [sys.executable, "-c", script, pool.address]
        member = stack.enter_context(subprocess.Popen(command, cwd=ROOT, stdin=PIPE, stdout=PIPE))
        member.stdout.readline()
        eventually(lambda: not PoolFolder(folder).requests())
        member.send_signal(signal.SIGSTOP)  # So it never learns that its cluster is lost.
        with paused([process.pid for process in m1.family()]):
            member.kill()
            stack.enter_context(agent(folder, "m2"))
            with bridge_at(pool.address, 0, simulation="b") as bridge:
                eventually(lambda: states(pool).get("b") == "running")
                put(bridge, range(2))
                assert "silent workers" in pool.members()[0].remark
        await_end(pool, "a", "b")
    assert recorded(kept) == sums(3)


@pytest.mark.slow
def test_a_machine_that_does_not_reach_the_others_says_so(tmp_path):
    folder = PoolFolder(tmp_path)
    with (
        agent(tmp_path, "m1") as m1,
        socket.create_server(("127.0.0.1", 0), backlog=0) as deaf,
        socket.create_connection(deaf.getsockname()),  # It fills the backlog, so later dials get no answer.
    ):
        m1.line("serving the pool")

        def own_machine():
            for name in "m2", "m3":
                other = PoolMachine(name, "", 2, 2, address=contact.join(*deaf.getsockname()))
                contact.write(folder.machine_file(name), replace(other, reaches_most=True))
            return folder.machines()[0]

        eventually(lambda: own_machine().is_cut_off)
        deaf.shutdown(socket.SHUT_RDWR)
        eventually(lambda: own_machine().takes_members)
