"""Two simulations that start together are told apart by their launchers, and one is never split."""

import os
import subprocess
import sys
from contextlib import ExitStack
from itertools import product
from subprocess import PIPE

import numpy as np
import pytest

import tailrace
from tailrace.bridge.launch import find_launch
from tailrace.bridge.names import stated_names
from tests.system import BIN, PATIENCE_S, eventually

BLOCKS = [{"u": tailrace.Block((2,), (rank,), (1,), "i8")} for rank in range(2)]
SAY_NAME = """
import os, sys
from tailrace.bridge.launch import find_launch
from tailrace.bridge.names import Names
launch_id, place = find_launch(Names("", "", ""), 0, int(sys.argv[1]), None)
os.write(1, f"{'' if place.is_lone_process else launch_id}\\n".encode())
"""
SAY_MEMBER_AND_NAME = """
import os
from mpi4py.MPI import COMM_WORLD as world
import tailrace
comm, block = world.Split(world.rank % 2), tailrace.Block((2,), (world.rank // 2,), (1,), "i8")
with tailrace.Bridge("absent.json", comm=comm, arrays={"u": block}) as bridge:
    join = bridge._machine.join
    os.write(1, f"{world.rank % 2} {join.launch_id} {join.place.first}\\n".encode())
"""


CONTAINER = ["unshare", "--pid", "--fork", "--mount-proc"]
REMOTE_SHELL = f"""#!{sys.executable}
import subprocess, sys
proxy = next(place for place, word in enumerate(sys.argv) if "hydra_pmi_proxy" in word)
sys.exit(subprocess.call(" ".join(sys.argv[proxy:]), shell=True))
"""
"""Stands in for ssh. It starts the proxy on this machine, with none of the descriptors of `mpiexec`."""


def names_under_mpiexec(processes, size, options=("-launcher", "fork"), wrapper=()):
    """Each rank is on a node of its own, and behind a shell script."""
    hosts = [*options, "-localhost", "127.0.0.1", "-hosts", "127.0.0.1,127.0.0.2", "-n", str(processes)]
    rank = [*wrapper, "sh", "-c", '"$@"; :', "sh", sys.executable, "-c", SAY_NAME, str(size)]
    return subprocess.check_output([BIN / "mpiexec", *hosts, *rank], text=True).splitlines()


@pytest.mark.parametrize("options", [[], ["-pmi-port"]])
@pytest.mark.parametrize("wrapper", [[], CONTAINER])
def test_mpich_gives_each_launch_one_name(tmp_path, options, wrapper):
    if subprocess.call([*wrapper, "true"]):
        pytest.skip("a PID namespace needs root")
    (shell := tmp_path / "ssh").write_text(REMOTE_SHELL)
    shell.chmod(0o700)
    options = [*options, "-launcher", "ssh", "-launcher-exec", shell]
    first, second = (names_under_mpiexec(2, 2, options, wrapper) for _ in range(2))
    assert first[0] == first[1] != second[0] == second[1]


def test_each_communicator_of_one_launch_has_its_own_name():
    command = [BIN / "mpiexec", "-n", "4", sys.executable, "-c", SAY_MEMBER_AND_NAME]
    names = [line[2:] for line in sorted(subprocess.check_output(command, text=True).splitlines())]
    assert names[0] == names[1] != names[2] == names[3]


def test_a_launch_that_is_only_part_of_a_simulation_gives_no_name():
    assert names_under_mpiexec(2, size=4) == ["", ""]


def open_mpi(launch, process, size=2):
    return {"OMPI_COMM_WORLD_SIZE": size, "OMPI_COMM_WORLD_RANK": process, "PMIX_NAMESPACE": launch}


def prterun(launch, process, size=None):
    return {"PRTE_LAUNCHED": 1, "PMIX_RANK": process, "PMIX_NAMESPACE": launch}


def intel_mpi(launch, process, size=2):
    hydra = {"MPI_LOCALNRANKS": 1, "PMI_FD": 9, "PMI_SIZE": size, "PMI_RANK": process}
    return hydra | {"I_MPI_HYDRA_UUID": launch}


def jsrun(launch, process, size=2):
    return {
        "JSM_NAMESPACE_SIZE": size,
        "JSM_NAMESPACE_RANK": process,
        "LSB_JOBID": 7,
        "PMIX_NAMESPACE": launch,
    }


def flux(launch, process, size=2):
    return {"FLUX_JOB_SIZE": size, "FLUX_TASK_RANK": process, "FLUX_JOB_ID": f"ƒ{launch}"}


def srun(launch, process, size=2):
    return {"SLURM_STEP_NUM_TASKS": size, "SLURM_PROCID": process, "SLURM_JOB_ID": 7, "SLURM_STEP_ID": launch}


def pals(launch, process, size=2):
    return {"PALS_APID": launch, "PALS_RANKID": process, "PMI_SIZE": size}


LAUNCHERS = [open_mpi, prterun, intel_mpi, jsrun, flux, srun, pals]
HIDDEN = object()


@pytest.fixture
def found(monkeypatch):
    """Gives the launch id and place of a rank of two, which has only these variables."""

    def found(variables, rank=0, task=None):
        """`task` has the variables of the process that Slurm has started, unless that is `HIDDEN`."""
        with monkeypatch.context() as patch:
            patch.setattr(os, "environ", {name: str(value) for name, value in variables.items()})
            if task is not HIDDEN:
                patch.setattr("tailrace.bridge.launch._variables_of_slurm_task", lambda: set(task or ()))
            return find_launch(stated_names(None, None, None), rank, 2, None)

    return found


@pytest.mark.parametrize("name", [{}, {"TAILRACE_SIMULATION": "edge"}])
@pytest.mark.parametrize("outer_size", [None, 1, 2, 8])
@pytest.mark.parametrize("inner", LAUNCHERS)
def test_each_launch_has_one_id_of_its_own_whatever_has_started_its_launcher(found, inner, outer_size, name):
    for outer in LAUNCHERS:
        inherited, ids = name | (outer("outer", 0, outer_size) if outer_size else {}), []
        if inner is prterun and outer is open_mpi and outer_size:
            continue  # It tells no size of its own, so the inherited one counts.
        for launch, rank in product("12", range(2)):
            own = inherited | inner(launch, rank)
            launch_id, place = found(own, rank, task=own if inner is srun else outer("outer", 0))
            assert not (place.is_ambiguous and inner is not prterun), outer.__name__
            ids.append(launch_id)
        assert ids[0] == ids[1] != ids[2] == ids[3], outer.__name__


@pytest.mark.parametrize("mpi", [open_mpi, prterun, intel_mpi])
def test_the_slurm_steps_that_carry_the_daemons_of_an_mpi_launch_do_not_split_it(found, mpi):
    carriers = [{}, srun("1", 0), srun("2", 1)]
    assert len({found(carrier | mpi("launch", 0), task=carrier)[0] for carrier in carriers}) == 1


@pytest.mark.parametrize("mpi", [open_mpi, intel_mpi])
def test_slurm_steps_within_an_mpi_launch_stay_apart_in_containers(found, mpi):
    ids = [found(mpi("outer", 0) | srun(step, rank), rank, HIDDEN)[0] for step in "12" for rank in range(2)]
    assert ids[0] == ids[1] != ids[2] == ids[3]


@pytest.mark.parametrize("mpi", [open_mpi, intel_mpi])
def test_containers_do_not_split_an_mpi_launch_whose_daemons_slurm_has_started(found, mpi):
    """One step has all the daemons, or the steps have fewer tasks than there are ranks."""
    for carriers in [srun("1", 0), srun("1", 1)], [{}, srun("1", 0, 1)], [srun("1", 0, 1), srun("2", 0, 1)]:
        ranks = [found(own | mpi("launch", rank), rank, HIDDEN) for rank, own in enumerate(carriers)]
        assert ranks[0][0] == ranks[1][0] and not any(place.is_ambiguous for _, place in ranks)


SAY_PLACE = """
import multiprocessing, subprocess, sys
from tailrace.bridge.launch import find_launch
from tailrace.bridge.names import Names

def say():
    launch_id, place = find_launch(Names("", "", ""), int(sys.argv[2]), 2, None)
    print("refused" if place.is_ambiguous else launch_id)

if sys.argv[1] == "multiprocessing":
    multiprocessing.get_context("fork").Process(target=say).start()
elif sys.argv[1] == "subprocess":
    subprocess.run([sys.executable, sys.argv[0], "rank", sys.argv[2]])
else:
    say()
"""


@pytest.mark.parametrize(
    "starter",
    [
        "multiprocessing",
        pytest.param(
            "subprocess", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 6321")
        ),
    ],
)
def test_ranks_of_simulations_that_the_tasks_of_one_launch_have_started_do_not_mix(tmp_path, starter):
    """The first task's rank 0 and the second task's rank 1 come before their other halves."""
    (script := tmp_path / "task.py").write_text(SAY_PLACE)

    def said(task):
        variables = os.environ | {name: str(value) for name, value in srun("1", task).items()}
        return subprocess.check_output([sys.executable, script, starter, str(task)], env=variables, text=True)

    first, second = said(0), said(1)
    assert first != second or first == "refused\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 8016")
def test_halves_of_two_unnamed_simulations_in_one_process_form_no_run(cluster, client):
    job = client.submit(lambda arrays: {"u": arrays["u"]}, name="halves")
    try:
        with (
            tailrace.Bridge(cluster.address, rank=0, size=2, arrays=BLOCKS[0]) as of_one,
            tailrace.Bridge(cluster.address, rank=1, size=2, arrays=BLOCKS[1]) as of_another,
        ):
            assert not (of_one.wait_for_analysis(PATIENCE_S) and of_another.wait_for_analysis(PATIENCE_S))
    finally:
        job.cancel()


@pytest.mark.parametrize("variable", ["SLURM_JOB_ID", "SLURM_RESTART_COUNT"])
def test_the_same_step_of_another_job_or_of_a_requeued_one_is_another_launch(found, variable):
    assert found(srun("0", 0))[0] != found(srun("0", 0) | {variable: 1})[0]


@pytest.mark.parametrize(("launcher", "variable"), [(flux, "FLUX_JOB_ID_PATH"), (jsrun, "LSB_JOBID")])
def test_so_is_the_same_id_within_another_allocation(found, launcher, variable):
    assert found(launcher("1", 0))[0] != found(launcher("1", 0) | {variable: 1})[0]


def test_a_given_id_comes_first_then_the_launchers_then_the_name_and_then_the_process(found):
    given, name = {"TAILRACE_LAUNCH": "given"}, {"TAILRACE_SIMULATION": "edge"}
    assert found(given | name | srun("1", 0))[0] == "given"
    assert found(name | srun("1", 0))[0] == found(srun("1", 0))[0]
    assert found(name | srun("1", 0, size=1))[0] == found(name)[0] == "edge"
    for nothing in ({}, {"PBS_JOBID": 7}, {"LSB_JOBID": 7}, {"TAILRACE_LAUNCH": ""}, srun("1", 0, size=1)):
        assert found(nothing)[1].is_lone_process


@pytest.mark.parametrize(
    "variables", [srun("1", 0, size=4), prterun("1", 2), open_mpi("1", 1) | flux("1", 0, size=4)]
)
def test_a_part_of_a_launch_is_ambiguous_unless_it_has_a_name_or_an_id(found, variables):
    assert found(variables)[1].is_ambiguous
    for stated in ("TAILRACE_SIMULATION", "TAILRACE_LAUNCH"):
        assert not found(variables | {stated: "edge"})[1].is_ambiguous


def test_an_argument_comes_before_its_variable_and_must_be_a_short_text(monkeypatch):
    monkeypatch.setenv("TAILRACE_SIMULATION", "edge")
    monkeypatch.setenv("TAILRACE_FOLLOWS", "0123\n")
    assert stated_names(None, np.str_("1"), None) == ("edge", "1", "0123")
    assert stated_names("", None, "") == ("", "", "")
    for wrong, error in [(b"0123", TypeError), ("0" * 1001, ValueError), ("\udcff", ValueError)]:
        with pytest.raises(error, match="follows"):
            stated_names(None, None, wrong)


def test_ranks_of_two_simulations_form_no_run_together(cluster, client, monkeypatch):
    def join(member, rank):
        monkeypatch.setenv("TAILRACE_SIMULATION", f"member {member}")
        return tailrace.Bridge(cluster.address, rank=rank, size=2, arrays=BLOCKS[rank])

    job = client.submit(lambda arrays: {"u": arrays["u"]})
    bridges = {(1, 0): join(1, 0), (2, 1): join(2, 1)}
    eventually(lambda: "TAILRACE_SIMULATION" in client.status().waiting_for)
    bridges |= {(2, 0): join(2, 0), (1, 1): join(1, 1)}
    served = eventually(lambda: [who for who, bridge in bridges.items() if bridge.wait_for_analysis(0)])[0][0]
    for member in (served, 3 - served):
        for rank in range(2):
            assert bridges[member, rank].wait_for_analysis(PATIENCE_S)
        for rank in range(2):
            bridges[member, rank].put({"u": np.full(1, member)})
        for rank in range(2):
            bridges[member, rank].close()
    results = job.results("u", timeout=PATIENCE_S)
    assert [next(results).value.tolist() for _ in range(2)] == [[served] * 2, [3 - served] * 2]


def test_the_ranks_of_one_process_need_no_id(cluster, client):
    job = client.submit(lambda arrays: {"u": arrays["u"]}, name="by hand")
    bridges = [tailrace.Bridge(cluster.address, rank=n, size=2, arrays=BLOCKS[n]) for n in range(2)]
    is_one_run = all(bridge.wait_for_analysis(PATIENCE_S) for bridge in bridges)
    for bridge in bridges:
        bridge.close()
    job.cancel()
    assert is_one_run


def test_two_simulations_with_the_same_launch_id_are_told_what_to_set(cluster):
    with ExitStack() as stack:
        for _ in range(2):
            bridge = stack.enter_context(tailrace.Bridge(cluster.address, rank=0, size=2, arrays=BLOCKS[0]))
        with pytest.raises(ValueError, match=r"claim to be rank 0.*TAILRACE_SIMULATION"):
            bridge.wait_for_analysis(PATIENCE_S)


THREADS_AND_CHILD = """
import os, secrets, threading, time
from tailrace.bridge.launch import find_launch
from tailrace.bridge.names import Names
def say():
    os.write(1, f"{find_launch(Names('', '', ''), 0, 2, None)[0]}\\n".encode())
draw = secrets.token_hex
secrets.token_hex = lambda size: time.sleep(0.2) or draw(size)  # Drawing lets other threads run.
threads = [threading.Thread(target=say) for _ in range(2)]
for action in (threading.Thread.start, threading.Thread.join):
    for thread in threads:
        action(thread)
os.wait() if os.fork() else say()
"""


def test_threads_that_open_their_bridges_at_once_have_one_id_and_a_forked_child_has_another():
    said = subprocess.check_output([sys.executable, "-c", THREADS_AND_CHILD], text=True, timeout=PATIENCE_S)
    first_thread, second_thread, child = said.splitlines()
    assert first_thread == second_thread != child


HALF = """
import sys, tailrace
address, rank = sys.argv[1], int(sys.argv[2])
block = tailrace.Block((2,), (rank,), (1,), "i8")
with tailrace.Bridge(address, rank=rank, size=2, arrays={"u": block}) as bridge:
    print(bridge.wait_for_analysis(), flush=True)
    sys.stdin.read()
"""


def test_separate_processes_are_told_to_set_a_launch_id_and_then_form_a_run(cluster, client):
    def start_pair(**variables):
        options = {"stdin": PIPE, "stdout": PIPE, "stderr": PIPE, "text": True, "env": os.environ | variables}
        for rank in "01":
            command = [sys.executable, "-c", HALF, cluster.address, rank]
            process = stack.enter_context(subprocess.Popen(command, **options))
            stack.callback(process.kill)
            yield process

    job = client.submit(lambda arrays: {"u": arrays["u"]}, name="separate")
    with ExitStack() as stack:
        first, _ = start_pair()
        assert any("export TAILRACE_LAUNCH=$(uuidgen)" in line for line in first.stderr)
        for process in list(start_pair(TAILRACE_LAUNCH="given")):
            assert process.stdout.readline() == "True\n"
    job.cancel()


def test_all_ranks_have_the_id_of_rank_0_through_redistributions_and_the_next_run_has_another(
    cluster, client
):
    def join(rank):
        return tailrace.Bridge(cluster.address, rank=rank, size=2, arrays=BLOCKS[rank], launch="the same")

    job, ids = client.submit(lambda arrays: {"u": arrays["u"]}, name="ids"), []
    for _ in range(2):
        with join(1) as second:
            assert second.id == "not-yet-in-a-run"
            with join(0) as first:
                ids.append(first.id)
                for blocks in (BLOCKS[::-1], BLOCKS):
                    assert first.wait_for_analysis(PATIENCE_S) and second.wait_for_analysis(PATIENCE_S)
                    assert first.id == second.id == ids[-1]
                    for bridge, own in zip((first, second), blocks, strict=True):
                        bridge.put({"u": np.zeros(1, "i8")})
                        bridge.redistribute(own)
    job.cancel()
    assert ids[0] != ids[1] and set(map(len, ids)) == {len("not-yet-in-a-run")}
