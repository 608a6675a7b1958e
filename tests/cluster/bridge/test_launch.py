"""Two simulations that start together are told apart by their launchers, and one is never split."""

import os
import subprocess
import sys
from contextlib import ExitStack
from subprocess import PIPE

import numpy as np
import pytest

import tailrace
from tailrace.bridge.launch import simulation_name
from tests.system import BIN, PATIENCE_S, eventually

BLOCKS = [{"u": tailrace.Block((2,), (rank,), (1,), "i8")} for rank in range(2)]
SAY_NAME = """
import os, sys
from tailrace.bridge.launch import simulation_name
os.write(1, f"{simulation_name(int(sys.argv[1]))}\\n".encode())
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


@pytest.mark.parametrize(
    ("common", "variable"),
    [
        ({"SLURM_JOB_ID": "7", "SLURM_STEP_NUM_TASKS": "2"}, "SLURM_STEP_ID"),
        ({"SLURM_STEP_ID": "0", "SLURM_STEP_NUM_TASKS": "2"}, "SLURM_JOB_ID"),
        ({"OMPI_COMM_WORLD_SIZE": "2", "SLURM_STEP_ID": "0", "SLURM_STEP_NUM_TASKS": "2"}, "PMIX_NAMESPACE"),
        ({"PMI_SIZE": "2", "SLURM_STEP_ID": "0", "SLURM_STEP_NUM_TASKS": "2"}, "I_MPI_HYDRA_UUID"),
        ({"PRTE_LAUNCHED": "1"}, "PMIX_NAMESPACE"),
        ({"PBS_JOBID": "7.server", "PMI_SIZE": "2"}, "PALS_APID"),
        ({"PBS_JOBID": "7.server"}, "PALS_APID"),
        ({"FLUX_JOB_SIZE": "2", "PMI_SIZE": "2", "PMI_FD": "9", "LSB_JOBID": "7"}, "FLUX_JOB_ID"),
        ({"FLUX_JOB_SIZE": "2", "FLUX_JOB_ID": "ƒ2"}, "FLUX_JOB_ID_PATH"),
        ({"JSM_NAMESPACE_SIZE": "2", "LSB_JOBID": "7"}, "PMIX_NAMESPACE"),
        ({"JSM_NAMESPACE_SIZE": "2", "OMPI_COMM_WORLD_SIZE": "2", "PMIX_NAMESPACE": "1"}, "LSB_JOBID"),
        ({"LSB_JOBID": "7", "LSB_DJOB_NUMPROC": "2"}, "LSB_JOBINDEX"),
        ({}, "PBS_JOBID"),
    ],
)
def test_other_launchers_and_users_name_a_simulation_by_a_variable(monkeypatch, common, variable):
    names = set()
    for value in "12":
        monkeypatch.setattr(os, "environ", common | {variable: value})
        names.add(simulation_name(2))
    assert len(names - {""}) == 2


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


def test_ranks_that_were_started_by_hand_and_that_nothing_tells_apart_form_one_run(cluster, client):
    job = client.submit(lambda arrays: {"u": arrays["u"]}, name="by hand")
    bridges = [tailrace.Bridge(cluster.address, rank=n, size=2, arrays=BLOCKS[n]) for n in range(2)]
    is_one_run = all(bridge.wait_for_analysis(PATIENCE_S) for bridge in bridges)
    for bridge in bridges:
        bridge.close()
    job.cancel()
    assert is_one_run


HALF = """
import sys, time, tailrace
address, rank = sys.argv[1], int(sys.argv[2])
block = tailrace.Block((2,), (rank,), (1,), "i8")
with tailrace.Bridge(address, rank=rank, size=2, arrays={"u": block}) as bridge:
    while True:
        print(bridge.wait_for_analysis(), flush=True)
        time.sleep(0.1)
"""


def test_two_simulations_that_are_started_by_hand_together_are_refused_until_they_are_named():
    def start_pair():
        for rank in "01":
            command = [sys.executable, "-c", HALF, cluster.address, rank]
            process = stack.enter_context(subprocess.Popen(command, stdout=PIPE, stderr=PIPE, text=True))
            stack.callback(process.kill)
            yield process

    with ExitStack() as stack:
        cluster = stack.enter_context(tailrace.LocalCluster(workers=1))
        stack.enter_context(tailrace.Client(cluster.address)).submit(lambda arrays: {"u": arrays["u"]})
        early = list(start_pair())
        assert all("True\n" in process.stdout for process in early)
        for process in [*start_pair(), *early]:
            assert "TAILRACE_SIMULATION" in process.communicate(timeout=PATIENCE_S)[1]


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
