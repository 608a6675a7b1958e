"""Additions to common.py: a cluster and the commands as processes of their own, and a rank in this one."""

import os
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
from common import bridge_of, kill, start, until

import tailrace

SUM = """
import tailrace

def add(total, now):
    return total + now, total + now

def analyses(arrays):
    return {"sum": tailrace.scan(add, 0.0, arrays["u"][:, 0])}
"""
"""A recipe whose value at a step is the sum of all that its state has taken in."""


class Cluster:
    """`tailrace scheduler` and `tailrace worker`, started in the folder. They end with the `with` block."""

    count = 0

    def __init__(self, folder, workers=2, memory="1GB", python=sys.executable, contact_folder=None):
        Cluster.count += 1
        self.folder, self.python = folder, python
        self.address = str((contact_folder or folder) / f"contact-{Cluster.count}.json")
        self.scheduler = self.start("scheduler", "--contact-file", self.address, log="cluster.log")
        self.workers = [
            self.start("worker", self.address, "--memory-limit", memory, log="cluster.log")
            for _ in range(workers)
        ]

    def start(self, *arguments, log="commands.log"):
        with open(self.folder / log, "a") as file:
            return start(
                self.python, "-B", "-m", "tailrace", *arguments, cwd=self.folder, stdout=file, stderr=file
            )

    def command(self, name, *arguments, **options):
        """Starts `tailrace NAME ADDRESS ARGUMENTS`. What it says goes to the log."""
        return self.start(name, self.address, *arguments, **options)

    def keep(self, *arguments, recipe="edge.py", directory="kept"):
        """Starts the recorder, and waits until it records or has ended."""
        before = said(self.folder).count("Recording job")
        recorder = self.command("submit", recipe, "--keep", directory, *arguments)
        until(lambda: said(self.folder).count("Recording job") > before or recorder.poll() is not None)
        return recorder

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        for process in (*self.workers, self.scheduler):
            kill(process)


def said(folder, log="commands.log"):
    return (folder / log).read_text() if (folder / log).exists() else ""


def rank(address, first=0, **options):
    bridge = bridge_of(address, dtype="float64", first_step=first, **options)
    assert bridge.wait_for_analysis(60), "no job"
    return bridge


def put(bridge, steps, base=0, every=10, pause=0.02):
    """Puts `u[:] = base + step` at the time `step`, with a checkpoint before each multiple of `every`."""
    for step in steps:
        marks = bool(every) and (step + 1) % every == 0
        receipt = bridge.put({"u": np.full(8, float(base + step))}, time=float(step), checkpoint=marks)
        receipt.wait(20)
        assert (receipt.step, receipt.status) == (step, "accepted"), receipt
        time.sleep(max(pause, 0.7) if marks else pause)


def batch_job(folder, first, stop, *arguments, python=sys.executable, **options):
    """A new cluster, a recorder, and a run that closes well."""
    with Cluster(folder, python=python) as cluster:
        recorder = cluster.keep(*arguments)
        with rank(cluster.address, first) as bridge:
            put(bridge, range(first, stop), **options)
        assert recorder.wait(60) == 0, said(folder)


def rows(directory, analysis, field="value"):
    """By step: the recorded (status, value, since, reason)."""
    data = tailrace.open_results(directory)[analysis]
    values = data[field].values.tolist() if field in data else [None] * data.sizes["step"]
    columns = data.status.values.tolist(), values, data.since.values.tolist(), data.reason.values.tolist()
    return dict(zip(data.step.values.tolist(), zip(*columns, strict=False), strict=False))


SLURM = """hostname localhost; ip link set lo up; ip address add 127.0.0.2/8 dev lo
(umask 077 && head -c 128 /dev/urandom >munge.key)
munged --force --socket="$PWD/munge.socket" --key-file="$PWD/munge.key" --pid-file="$PWD/munge.pid" \\
    --log-file="$PWD/munge.log" --seed-file="$PWD/munge.seed"
mkdir state; slurmctld
for n in 1 2 3 4; do mkdir spool-n$n; unshare --mount sh -ec "mount -t tmpfs none /dev/shm; exec slurmd -N n$n"; done
until [[ $(sinfo --noheader --format='%D %T') == '4 idle' ]]; do sleep 0.3; done"""  # noqa: E501
SLURM_CONF = """ClusterName=test SlurmctldHost=localhost(127.0.0.1) CommunicationParameters=NoCtldInAddrAny,NoInAddrAny
AuthType=auth/munge AuthInfo=socket={0}/munge.socket,cred_expire=10 SlurmUser=root StateSaveLocation={0}/state
SlurmdSpoolDir={0}/spool-%n SlurmctldPidFile={0}/slurmctld.pid SlurmdPidFile={0}/%n.pid SlurmctldLogFile={0}/slurmctld.log
SlurmdLogFile={0}/%n.log ProctrackType=proctrack/linuxproc TaskPlugin=task/none MpiDefault=pmi2 MailProg=/bin/true
SelectType=select/linear SchedulerParameters=sched_interval=1,batch_sched_delay=0 SlurmdParameters=config_overrides
ReturnToService=2 KillWait=20"""  # noqa: E501
SLURM_NODES = """
NodeName=n[1-4] NodeHostname=localhost NodeAddr=127.0.0.1 Port=[7001-7004] CPUs=2
PartitionName=all Nodes=ALL Default=YES MaxTime=INFINITE State=UP
"""
ONE_RANK_MPI = """from types import SimpleNamespace as N
MPI = N(LOR=0, COMM_WORLD=N(rank=0, size=1, Get_rank=lambda: 0, Get_size=lambda: 1, bcast=lambda x: x, allreduce=lambda x, _: x))
"""  # noqa: E501
"""Stands in for mpi4py beside the example's restarting.py, which has one rank here. So no MPI library is needed."""  # noqa: E501


def own_namespaces():
    """Runs this script again with a loopback and process ids of its own, so that all that it starts ends with it."""  # noqa: E501
    if not os.environ.get("OWN_NAMESPACES"):
        unshare = ["unshare", "--net", "--uts", "--pid", "--mount-proc", "--kill-child"]
        inside = [
            "bash",
            "-c",
            '"$@"; exit',
            "init",
            sys.executable,
            "-B",
            *sys.argv,
        ]  # The shell reaps orphans.
        os.execvpe("unshare", [*unshare, *inside], os.environ | {"OWN_NAMESPACES": "1"})


def private_slurm(folder):
    """Starts a Slurm of four nodes, as the project's tests do. Returns a copy of $TAILRACE_REPO/examples/slurm."""  # noqa: E501
    import shutil

    from common import cleanup, until

    (folder / "slurm.conf").write_text("\n".join(SLURM_CONF.format(folder).split()) + SLURM_NODES)
    path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
    os.environ.update(
        SLURM_CONF=str(folder / "slurm.conf"),
        PATH=path,
        INTERFACE="lo",
        WORKER_MEMORY="1GB",
        RANKS_PER_NODE="1",
    )
    subprocess.run(["bash", "-ec", SLURM], cwd=folder, check=True, timeout=60)
    cleanup.callback(
        lambda: (
            shell("scancel --partition=all"),
            until(lambda: time.sleep(0.3) or not shell("squeue --noheader"), 40),
        )
    )
    work = shutil.copytree(Path(os.environ["TAILRACE_REPO"], "examples/slurm"), folder / "work")
    (work / "mpi4py.py").write_text(ONE_RANK_MPI)
    return work


def shell(text, cwd=None):
    return subprocess.run(
        text, shell=True, cwd=cwd, text=True, capture_output=True, check=True
    ).stdout.strip()


def slurm_states():
    return shell("squeue --noheader --states=all --sort=i --format=%T").split()
