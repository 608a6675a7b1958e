"""A real Slurm with several nodes on this machine, in namespaces that have only loopback and end with it."""

import os
import subprocess
from contextlib import suppress
from pathlib import Path

import psutil

from tests.system import BIN, eventually, lacking, need

CONFIGURATION = """ClusterName=test
SlurmctldHost=localhost(127.0.0.1)
CommunicationParameters=NoCtldInAddrAny,NoInAddrAny
AuthType=auth/munge
AuthInfo=socket={folder}/munge.socket,cred_expire=10
SlurmUser=root
StateSaveLocation={folder}/state
SlurmdSpoolDir={folder}/spool-%n
SlurmctldPidFile={folder}/slurmctld.pid
SlurmdPidFile={folder}/%n.pid
SlurmctldLogFile={folder}/slurmctld.log
SlurmdLogFile={folder}/%n.log
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=pmi2
MailProg=/bin/true
SelectType=select/linear
SchedulerParameters=sched_interval=1,batch_sched_delay=0
SlurmdParameters=config_overrides
ReturnToService=2
KillWait=20
NodeName=n[1-{nodes}] NodeAddr=127.0.0.1 Port=[7001-{last_port}] CPUs=4
PartitionName=all Nodes=ALL Default=YES MaxTime=INFINITE State=UP
"""
DAEMONS = """hostname localhost
ip link set lo up
ip address add 127.0.0.2/8 dev lo  # With 127.0.0.1 alone, getaddrinfo takes the machine to have no IPv4.
(umask 077 && head -c 128 /dev/urandom >munge.key)
munged --force --socket="$PWD/munge.socket" --key-file="$PWD/munge.key" --pid-file="$PWD/munge.pid" \\
    --log-file="$PWD/munge.log" --seed-file="$PWD/munge.seed"
echo 127.0.0.1 localhost $(seq --format=n%g "$1") >hosts
mount --bind hosts /etc/hosts
slurmctld
# Each node has its own name, and its own /dev/shm, where MPICH leaves files with the step's number.
for n in $(seq "$1"); do
    mkdir "spool-n$n"
    unshare --mount --uts sh -ec "hostname n$n; mount -t tmpfs none /dev/shm; exec slurmd -N n$n"
done
echo started
read -r
"""
NAMESPACES = ("unshare", "--net", "--uts", "--pid", "--mount-proc", "--kill-child")


class Slurm:
    def __init__(self, folder: Path, nodes: int, topology: str = ""):
        need("slurmctld", "slurmd", "sbatch", "munged", "unshare", "nsenter", "ip")
        if subprocess.run([*NAMESPACES, "true"], capture_output=True).returncode:
            lacking("the right to make namespaces")
        (folder / "state").mkdir()
        (folder / "slurm.conf").write_text(
            CONFIGURATION.format(folder=folder, nodes=nodes, last_port=7000 + nodes)
            + f"TopologyPlugin=topology/{'tree' if topology else 'none'}\n"
        )
        (folder / "topology.conf").write_text(topology)
        self._env = {name: value for name, value in os.environ.items() if not name.startswith("SLURM_")}
        self._env |= {"SLURM_CONF": str(folder / "slurm.conf"), "PATH": f"{BIN}:{os.environ['PATH']}"}
        self._daemons = subprocess.Popen(
            [*NAMESPACES, "bash", "-ec", DAEMONS, "daemons", str(nodes)],
            cwd=folder,
            env=self._env,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        assert self._daemons.stdout.readline() == b"started\n"
        eventually(lambda: self.run("sinfo", "--noheader", "--format=%D %T") == f"{nodes} idle")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._daemons.communicate()

    def run(self, *command, cwd=None, **variables):
        inside = ["nsenter", f"--target={self._daemons.pid}", "--net", "--uts", *map(str, command)]
        return subprocess.check_output(inside, cwd=cwd, env=self._env | variables, text=True).strip()

    def jobs(self):
        """The state of each job by its id, oldest first."""
        lines = self.run("squeue", "--noheader", "--states=all", "--sort=i", "--format=%A %T")
        return dict(line.split() for line in lines.splitlines())

    def wait_for(self, *states):
        eventually(lambda: tuple(self.jobs().values()) == states, f"jobs that are {states}")

    def node_of(self, job, step):
        steps = self.run("squeue", "--noheader", "--steps", f"--jobs={job}", "--format=%j %N")
        return dict(line.split() for line in steps.splitlines())[step]

    def lose(self, node):
        """Kills the node's daemons and tasks. Slurm is told at once, as it would take minutes to notice."""
        doomed = set()
        for process in psutil.Process(self._daemons.pid).children(recursive=True):
            with suppress(psutil.Error):
                if process.cmdline() == ["slurmd", "-N", node]:
                    doomed.add(process)
                elif process.environ().get("SLURMD_NODENAME") == node:
                    doomed |= {
                        process,
                        *(parent for parent in process.parents() if parent.name() == "slurmstepd"),
                    }
        # No process may act on another's death, so all are stopped first. Children then die before their
        # parents, because Linux wakes a stopped group that loses its parent.
        depths = {}
        for process in doomed:
            with suppress(psutil.NoSuchProcess):
                process.suspend()
                depths[process] = len(process.parents())
        for process in sorted(depths, key=depths.get, reverse=True):
            with suppress(psutil.NoSuchProcess):
                process.kill()
        self.run("scontrol", "update", f"NodeName={node}", "State=DOWN", "Reason=test")
