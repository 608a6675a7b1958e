"""The example's batch script under a real Slurm."""

import os
import re
import shutil
import tempfile
from pathlib import Path

import numpy as np
import pytest

import tailrace
from tests.cluster import native
from tests.cluster.slurm import Slurm
from tests.system import BIN, ROOT, eventually

LOCAL = {"INTERFACE": "lo"}
"""The one setting that the script needs here. All others stay at their defaults."""
BLOWS_UP = """#!/usr/bin/env python
import os, sys, numpy as np, tailrace
bridge = tailrace.Bridge(sys.argv[1], rank=0, size=1, arrays={"x": tailrace.Block((2,), (0,), (2,), "f8")})
assert bridge.wait_for_analysis()
bridge.put({"x": np.array([1, np.inf])}).wait()
os._exit(7)
"""
OUTLIVES_THE_LAST_MEMBER = """#!/usr/bin/env python
import os, sys, time, numpy as np, tailrace
if os.environ["SLURM_PROCID"] != "0":
    sys.exit()
is_first = os.environ["SLURM_ARRAY_TASK_ID"] == "1"
with tailrace.Bridge(sys.argv[1], rank=0, size=1, arrays={"x": tailrace.Block((2,), (0,), (2,), "f8")}) as to:
    assert to.wait_for_analysis()
    to.put({"x": np.ones(2)})
    open("first-runs" if is_first else "last-runs", "w").close()
    while not os.path.exists("last-has-ended" if is_first else "first-runs"):
        time.sleep(0.1)
"""
SAVES_AT_THE_END = """import sys, tailrace
with tailrace.Client(sys.argv[1]) as client:
    print(client.submit({"top": client.array("x").max(axis=1)}).results("top").to_pandas().value[0])
"""
TWO_RACKS = """SwitchName=left Nodes=n[1-3]
SwitchName=right Nodes=n[4-5]
SwitchName=top Switches=left,right
"""
PRINTS_RACKS = """import sys, time, tailrace
with tailrace.Client(sys.argv[1]) as client:
    while len(workers := client.status().workers) < 3:
        time.sleep(0.1)
    print(*sorted(f"{worker.machine}:{worker.rack}" for worker in workers))
"""
PRINTS_PLACES = """import os, sys, tailrace
with tailrace.Client(sys.argv[1]) as client:
    while len(client.status().workers) < 2:
        pass
    job = client.submit({"top": client.array("x").max(axis=1)})
    assert next(job.results("top")).value == 1
    placement = client.directory.placement
    print(*(placement.members[n].machine for n in placement.primaries), *os.sched_getaffinity(0))
"""
PRINTS_CORES = """#!/usr/bin/env python
import os, sys, numpy as np, tailrace
rank = int(os.environ["SLURM_PROCID"])
print("rank", rank, os.environ["SLURMD_NODENAME"], *sorted(os.sched_getaffinity(0)))
block = tailrace.Block((2,), (rank,), (1,), "f8")
with tailrace.Bridge(sys.argv[1], rank=rank, size=2, arrays={"x": block}) as to:
    assert to.wait_for_analysis(120)
    to.put({"x": np.ones(1)})
"""
FORGETS = """#!/bin/sh
case "$*" in *--states=CANCELLED*) exit 0 ;; esac
exec {command} "$@"
"""
REMEMBERS = """#!/bin/sh
for each; do case $each in --jobs=*) jobs=$each ;; esac; done
{command} --noheader --states=all "$jobs" --format=%T | sed 's/CANCELLED/& by 0/'
"""
"""Stands in for `sacct`, which needs a database."""
FAILS_AT_FIRST = """#!/bin/sh
seen=$(dirname "$0")/$(echo "$0 $*" | md5sum | cut -c -32)
mkdir "$seen" 2>/dev/null && exit 1
exec {command} "$@"
"""


@pytest.fixture
def slurm(request):
    """A test may give the number of nodes and their topology as its parameter."""
    nodes, topology = getattr(request, "param", (4, ""))
    # The paths of Slurm's sockets must be short.
    with tempfile.TemporaryDirectory() as folder, Slurm(Path(folder), nodes, topology) as slurm:
        yield slurm


@pytest.fixture
def folder(tmp_path):
    yield (folder := shutil.copytree(ROOT / "examples" / "slurm", tmp_path / "my campaign"))
    for log in sorted(folder.glob("slurm-*.out")):
        print(log.name, log.read_text(), sep="\n")


def start_chain(slurm, folder, *options, steps=100_000, **variables):
    command = ("side_by_side.sbatch", "modes.py", "./restarting.py", steps)
    variables = LOCAL | {"KEEP": "kept", "LINKS": "5"} | variables
    return slurm.run("sbatch", "--parsable", *options, *command, cwd=folder, **variables)


def wait_for_recorded_steps(folder):
    """Waits until a step that the simulation has yet to reach has a recorded value."""
    step = 20 + (int(path.read_text().split()[0]) if (path := folder / "checkpoint.txt").exists() else 0)

    def has_value():
        data = (folder / "kept" / "recording.json").exists() and tailrace.open_results(folder / "kept")
        return data and "modes" in data and (data["modes"].status[step:] == "ok").any()

    eventually(has_value, "recorded steps")


def start_again(slurm, folder, job):
    eventually(lambda: slurm.jobs()[job] == "PENDING", "the job's return to the queue")
    slurm.run("scontrol", "update", f"JobId={job}", "StartTime=now")
    wait_for_recorded_steps(folder)


@pytest.mark.slow
def test_a_chain_outlives_an_analysis_node_and_goes_on_from_the_step_of_a_warning(slurm, folder):
    first = start_chain(slurm, folder, "--nodes=3", ANALYSIS_NODES="2")
    wait_for_recorded_steps(folder)
    slurm.lose(lost := slurm.node_of(first, "scheduler"))
    wait_for_recorded_steps(folder)
    assert list(slurm.jobs().values()) == ["RUNNING", "PENDING"] and slurm.node_of(first, "recorder") != lost

    twin = start_chain(slurm, folder, "--nodes=1")
    slurm.wait_for("RUNNING", "PENDING", "FAILED")
    assert "gives way" in (folder / f"slurm-{twin}.out").read_text()

    slurm.run("scancel", "--signal=USR1", first)  # This is what `--signal=USR1@180` does.
    slurm.wait_for("COMPLETED", "RUNNING", "FAILED", "PENDING")
    wait_for_recorded_steps(folder)
    slurm.run("scancel", list(slurm.jobs())[1])
    slurm.wait_for("COMPLETED", "CANCELLED", "FAILED", "CANCELLED")

    modes = tailrace.open_results(folder / "kept", superseded=True)["modes"]
    used = modes.where(modes.status == "ok", drop=True)
    assert (list(modes.step), len(set(used.run.values))) == (list(range(len(modes.step))), 2)
    np.testing.assert_array_equal(used.n_samples, 1 + np.arange(len(used.step)))
    last = int((modes.run == modes.run[0]).sum()) - 1
    assert set(modes.status.values[: last + 1]) <= {"ok", "skipped"}
    assert f"Stopped with a checkpoint after step {last}\n" in (folder / f"slurm-{first}.out").read_text()


@pytest.mark.parametrize("slurm", [(5, TWO_RACKS)], indirect=True, ids=["two racks"])
@pytest.mark.parametrize(
    ("nodes", "racks", "simulating"),
    [(5, "n3:left n4:right n5:right", ["n1", "n2"]), (4, "n2: n3: n4:", ["n1"])],
)
def test_racks_are_named_if_the_analysis_can_be_spread_evenly(slurm, folder, nodes, racks, simulating):
    (folder / "racks.py").write_text(PRINTS_RACKS)
    (folder / "node.sh").write_text('#!/bin/sh\ntouch "$SLURMD_NODENAME.simulated"\n')
    (folder / "node.sh").chmod(0o755)
    command = (f"--nodes={nodes}", f"--nodelist=n[1-{nodes}]", "side_by_side.sbatch", "racks.py", "./node.sh")
    slurm.run("sbatch", *command, cwd=folder, ANALYSIS_NODES="3", WORKERS_PER_NODE="1", **LOCAL)
    slurm.wait_for("COMPLETED")
    assert next(folder.glob("analysis-*.out")).read_text().strip() == racks
    assert sorted(path.stem for path in folder.glob("*.simulated")) == simulating


def test_on_shared_nodes_the_cores_are_divided_and_each_rank_sends_to_the_other_node(slurm, folder):
    *others, last = sorted(os.sched_getaffinity(0))
    (folder / "places.py").write_text(PRINTS_PLACES)
    (folder / "cores.py").write_text(PRINTS_CORES)
    (folder / "cores.py").chmod(0o755)
    command = ("--nodes=2", "--nodelist=n[1-2]", "side_by_side.sbatch", "places.py", "./cores.py")
    sizes = {"ANALYSIS_CORES": str(last), "WORKERS_PER_NODE": "1", "RANKS_PER_NODE": "1"}
    slurm.run("sbatch", *command, cwd=folder, **sizes, **LOCAL)
    slurm.wait_for("COMPLETED")
    assert next(folder.glob("analysis-*.out")).read_text().split() == ["n2", "n1", str(last)]
    for rank in range(2):
        assert (
            f"rank {rank} n{rank + 1} {' '.join(map(str, others))}\n"
            in next(folder.glob("slurm-*.out")).read_text()
        )


def test_a_chain_goes_on_after_a_link_was_suspended_and_resumed(slurm, folder):
    first = start_chain(slurm, folder)
    wait_for_recorded_steps(folder)
    slurm.run("scontrol", "suspend", first)
    eventually((sign := folder / f"tailrace-{first}.interrupted").exists, "the job's suspension")
    slurm.run("scontrol", "resume", first)
    eventually(lambda: not sign.exists(), "the job to go on")
    slurm.run("scancel", "--signal=USR1", first)
    slurm.wait_for("COMPLETED", "RUNNING", "PENDING")


@pytest.mark.slow
def test_a_requeued_link_has_one_successor_and_its_ranks_write_a_checkpoint_at_the_time_limit(slurm, folder):
    simulation = (folder / "restarting.py").read_text()
    slow = simulation.replace(
        "        if checkpoint and", "        time.sleep(3 * stopping)\n        if checkpoint and"
    )
    assert slow != simulation
    (folder / "restarting.py").write_text(slow)
    # The harmless signal takes the place of the warning.
    first = start_chain(slurm, folder, "--nodes=2", "--signal=CONT@1", RANKS_PER_NODE="2", WATCH_S="1")
    wait_for_recorded_steps(folder)
    slurm.run("scontrol", "requeue", first)
    start_again(slurm, folder, first)
    slurm.lose(slurm.node_of(first, "batch"))
    start_again(slurm, folder, first)
    slurm.run("scontrol", "update", f"JobId={first}", "EndTime=now+1")
    slurm.wait_for("TIMEOUT", "CANCELLED", "CANCELLED", "RUNNING", "PENDING")  # Each requeue withdrew a link.
    assert (folder / f"slurm-{first}.out").read_text().count("Stopped with a checkpoint after step") == 2


def test_the_results_of_a_simulation_that_fails_are_kept_and_one_that_finishes_ends_its_chain(slurm, folder):
    (folder / "blows_up.py").write_text(BLOWS_UP)
    (folder / "blows_up.py").chmod(0o755)
    (folder / "save.py").write_text(SAVES_AT_THE_END)
    command = ("side_by_side.sbatch", "save.py", "./blows_up.py")
    failing = slurm.run(
        "sbatch", "--parsable", "--nodes=1", *command, cwd=folder, RANKS_PER_NODE="1", **LOCAL
    )
    start_chain(slurm, folder, steps=5)
    slurm.wait_for("FAILED", "COMPLETED", "CANCELLED")
    assert "ExitCode=7:0" in slurm.run("scontrol", "show", "job", failing)
    assert (folder / f"analysis-{failing}.out").read_text() == "inf\n"
    assert not list(folder.glob("tailrace-*"))


def test_a_c_simulation_loads_python_from_its_nodes_own_storage(slurm, folder, tmp_path):
    program = native.build(native.HERE / "host.c", folder)
    (local := tmp_path / "local").mkdir()
    (folder / "save.py").write_text(
        SAVES_AT_THE_END.replace('"x").max(axis=1)', '"field").max(axis=(1, 2, 3))')
    )
    (folder / "traced.sh").write_text(
        f'#!/bin/sh\nLD_DEBUG=files LD_DEBUG_OUTPUT=loaded ./{program.name} "$1"\n'
    )
    (folder / "traced.sh").chmod(0o755)
    variables = LOCAL | {"RANKS_PER_NODE": "1", "LOCAL_DIR": str(local)}
    command = ("side_by_side.sbatch", "save.py", "./traced.sh")
    job = slurm.run("sbatch", "--parsable", "--nodes=1", *command, cwd=folder, **variables)
    slurm.wait_for("COMPLETED")
    assert float((folder / f"analysis-{job}.out").read_text()) == 149
    (loaded,) = folder.glob("loaded.*")
    assert re.search(rf"calling init: {local}/\S*libpython", loaded.read_text())
    assert not list(local.iterdir())


def test_a_chain_whose_recipe_would_be_refused_ends_before_the_simulation_starts(slurm, folder):
    job = start_chain(slurm, folder, PLAN="--array phi=float64:96x64 --ranks 4", WORKER_MEMORY="110MB")
    slurm.wait_for("FAILED")
    log = (folder / f"slurm-{job}.out").read_text()
    assert "A worker needs" in log and "would be refused" in log
    assert not (folder / "kept").exists()


@pytest.mark.parametrize("command", ["scancel", "squeue"])
def test_a_job_ends_although_slurms_controller_is_away_at_first(slurm, folder, tmp_path, command):
    (stand_in := tmp_path / command).write_text(FAILS_AT_FIRST.format(command=shutil.which(command)))
    stand_in.chmod(0o755)
    start_chain(slurm, folder, steps=5, LINKS="1", PATH=f"{tmp_path}:{BIN}:{os.environ['PATH']}")
    slurm.wait_for("COMPLETED")


def test_of_two_jobs_that_start_together_one_carries_the_campaign_on(slurm, folder):
    slurm.run("scontrol", "update", "PartitionName=all", "State=DOWN")
    for _ in range(2):
        start_chain(slurm, folder)
    slurm.run("scontrol", "update", "PartitionName=all", "State=UP")
    eventually(lambda: "FAILED" in slurm.jobs().values(), "a job that gives way")
    wait_for_recorded_steps(folder)
    assert sorted(slurm.jobs().values()) == ["FAILED", "PENDING", "RUNNING"]


@pytest.mark.timeout(900)  # It starts many processes, which takes minutes on a busy core.
@pytest.mark.slow
def test_a_chain_goes_on_after_its_recorder_its_scheduler_and_then_its_script_have_been_killed(slurm, folder):
    first = start_chain(slurm, folder)
    wait_for_recorded_steps(folder)
    steps = slurm.run("squeue", "--noheader", "--steps", f"--jobs={first}", "--format=%j %i")
    for name, news in ("recorder", "recorder was killed"), ("scheduler", "taking over as the scheduler"):
        slurm.run("scancel", "--signal=KILL", dict(line.split() for line in steps.splitlines())[name])
        eventually(lambda news=news: news in (folder / f"slurm-{first}.out").read_text())
        wait_for_recorded_steps(folder)
    slurm.run("scancel", "--batch", "--signal=KILL", first)
    eventually(lambda: slurm.jobs()[first] not in ("RUNNING", "COMPLETING"), "the job's end")
    wait_for_recorded_steps(folder)
    assert list(slurm.jobs().values())[1:] == ["RUNNING", "PENDING"]


def test_cancelling_a_suspended_link_ends_its_chain(slurm, folder):
    first = start_chain(slurm, folder)
    wait_for_recorded_steps(folder)
    slurm.run("scontrol", "suspend", first)
    slurm.run("scancel", first)
    eventually(lambda: set(slurm.jobs().values()) <= {"CANCELLED", "COMPLETED"}, "the chain's end")
    assert len(slurm.jobs()) == 2


@pytest.mark.parametrize("has_accounting", [True, False])
def test_a_chain_ends_although_slurm_has_forgotten_its_cancelled_link(
    slurm, folder, tmp_path, has_accounting
):
    if has_accounting:
        (stand_in := tmp_path / "sacct").write_text(REMEMBERS.format(command=shutil.which("squeue")))
        stand_in.chmod(0o755)
    (stand_in := tmp_path / "squeue").write_text(FORGETS.format(command=shutil.which("squeue")))
    stand_in.chmod(0o755)
    first = start_chain(slurm, folder, PATH=f"{tmp_path}:{BIN}:{os.environ['PATH']}")
    wait_for_recorded_steps(folder)
    slurm.run("scontrol", "suspend", first)
    eventually((sign := folder / f"tailrace-{first}.interrupted").exists, "the job's suspension")
    if has_accounting:
        sign.unlink()
    slurm.run("scancel", first)
    eventually(lambda: len(jobs := slurm.jobs()) > 2 or set(jobs.values()) <= {"CANCELLED", "COMPLETED"})
    assert len(slurm.jobs()) == 2


def test_a_chain_ends_if_a_link_that_slurm_has_requeued_is_cancelled_and_forgotten(slurm, folder, tmp_path):
    """This `scancel` withdraws no link, as if the script had been lost with its node."""
    (tmp_path / "squeue").write_text(FORGETS.format(command=shutil.which("squeue")))
    (tmp_path / "scancel").write_text(
        f'#!/bin/sh\ncase $1 in --*) exec {shutil.which("scancel")} "$@";; esac\n'
    )
    for name in ("squeue", "scancel"):
        (tmp_path / name).chmod(0o755)
    first = start_chain(slurm, folder, PATH=f"{tmp_path}:{BIN}:{os.environ['PATH']}")
    wait_for_recorded_steps(folder)
    slurm.run("scontrol", "requeuehold", first)
    eventually(lambda: slurm.jobs()[first] == "PENDING", "the job's return to the queue")
    slurm.run("scancel", first)
    eventually(lambda: len(jobs := slurm.jobs()) > 2 or set(jobs.values()) <= {"CANCELLED", "COMPLETED"})
    assert sorted(slurm.jobs().values()) == ["CANCELLED", "COMPLETED"]


@pytest.mark.slow
def test_the_member_that_has_an_arrays_own_id_ends_no_other(slurm, folder):
    (folder / "member").write_text(OUTLIVES_THE_LAST_MEMBER)
    (folder / "member").chmod(0o755)
    (folder / "top.py").write_text(SAVES_AT_THE_END)
    command = "side_by_side.sbatch", "top.py", "./member"
    last = slurm.run("sbatch", "--parsable", "--array=1-2", *command, cwd=folder, **LOCAL)
    eventually(lambda: slurm.jobs()[last] == "COMPLETED", "the last member's end")
    (folder / "last-has-ended").touch()
    eventually(lambda: not slurm.run("squeue", "--noheader"), "the first member's end")
    assert list(slurm.jobs().values()) == ["COMPLETED"] * 2


SAYS_LAUNCH = """#!/usr/bin/env python
import os
from tailrace.bridge.launch import find_launch
from tailrace.bridge.names import Names
launch_id, place = find_launch(Names("", "", ""), 0, 2, None)
os.write(1, f"{place.is_ambiguous} {launch_id}\\n".encode())
"""


@pytest.mark.slow
@pytest.mark.parametrize(
    "nested",
    [
        "mpiexec -n 2 sh -c 'srun --overlap --mpi=none --nodes=2 --ntasks=2 ./say.py'",
        "srun --overlap --mpi=none --ntasks=2 mpiexec -launcher fork -hosts 127.0.0.1 -n 2 ./say.py",
        "for _ in 1 2; do mpiexec -n 2 ./say.py; done",
    ],
    ids=["srun within mpiexec", "mpiexec within srun", "mpiexec by srun"],
)
def test_two_launches_within_another_launcher_each_have_one_id(slurm, tmp_path, nested):
    (tmp_path / "say.py").write_text(SAYS_LAUNCH)
    (tmp_path / "say.py").chmod(0o755)
    slurm.run("sbatch", "--nodes=2", "--ntasks=2", "--output=ids", f"--wrap={nested}", cwd=tmp_path)
    slurm.wait_for("COMPLETED")
    said = sorted((tmp_path / "ids").read_text().splitlines())
    assert said[0] == said[1] != said[2] == said[3] and all(line.startswith("False") for line in said), said
