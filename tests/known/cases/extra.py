"""Additions to common.py: a cluster of the commands, and ranks that are processes of their own."""

import os
import pickle
import subprocess
import sys
import time

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import numpy as np
from common import cleanup, start, until

import tailrace


def variant(*names):
    """The one of these words that is among the arguments, or else the first."""
    return next((name for name in names if name in sys.argv[1:]), names[0])


class Cluster:
    """`tailrace scheduler` and `tailrace worker`, started in the folder. They end with the case."""

    count = 0

    def __init__(self, folder, workers=2, memory="1GB", python=sys.executable, network=None, **variables):
        Cluster.count += 1
        self.network = network
        self.folder, self.python, self.memory, self.variables = folder, python, memory, variables
        self.address = str(folder / f"contact-{Cluster.count}.json")
        self.scheduler = self.start(
            "scheduler", "--contact-file", self.address, log="cluster.log", machine="m0"
        )
        self.workers = []
        for _ in range(workers):
            self.add_worker()

    def add_worker(self, machine=None):
        options = "--memory-limit", self.memory, "--machine", machine or f"m{len(self.workers)}"
        self.workers.append(
            self.start("worker", self.address, *options, log="cluster.log", machine=options[-1])
        )

    def start(self, *arguments, log="commands.log", machine=None):
        words = self.python, "-B", "-m", "tailrace", *arguments
        if self.network and machine:
            words = *self.network.on(machine), *words, "--host", self.network.hosts[machine]
        with open(self.folder / log, "a") as file:
            options = {"cwd": self.folder, "stdout": file, "stderr": file, "env": os.environ | self.variables}
            return start(*words, **options)

    def client(self):
        client = cleanup.enter_context(tailrace.Client(self.address))
        assert until(
            lambda: [each.state for each in client.status().workers] == ["serving"] * len(self.workers)
        )
        return client


def block(shape=(8,), start=None, size=None, dtype="f8", **options):
    """A declaration for `Rank`. By default the block is the whole array."""
    return "Block", (shape, start or (0,) * len(shape), size or shape, dtype), options


RANK = """
import pickle, sys, tailrace
made = lambda x: [*map(made, x)] if isinstance(x, list) else getattr(tailrace, x[0])(*x[1], **x[2])
declared = lambda arrays: {name: made(x) for name, x in arrays.items()}
address, arrays, options = pickle.load(sys.stdin.buffer)
bridge, receipts = tailrace.Bridge(address, arrays=declared(arrays), **options), []
def put(*arguments, settle=30, **options):
    receipts.append(bridge.put(*arguments, **options))
    settle and receipts[-1].wait(settle)
    return receipts[-1].status
statuses = lambda: {each.step: each.status for each in receipts}
redistribute = lambda arrays: bridge.redistribute(declared(arrays))
wait_for_analysis = bridge.wait_for_analysis
close = lambda *arguments: list(bridge.close(*arguments).undelivered)
while sys.stdin.buffer.peek(1):
    name, arguments, options = pickle.load(sys.stdin.buffer)
    pickle.dump(globals()[name](*arguments, **options), sys.stdout.buffer)
    sys.stdout.flush()
"""


class Rank:
    """A bridge in another process. `put` waits `settle` seconds for the verdict, and `statuses()` has all of them."""  # noqa: E501

    def __init__(self, address, arrays=None, python=sys.executable, on=(), **options):
        self.process = start(*on, python, "-B", "-c", RANK, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self._send((address, arrays or {"u": block()}, {"rank": 0, "size": 1} | options))

    def _send(self, message):
        pickle.dump(message, self.process.stdin.buffer)
        self.process.stdin.flush()

    def __getattr__(self, name):
        return lambda *arguments, **options: (
            self._send((name, arguments, options)) or pickle.load(self.process.stdout.buffer)
        )

    def play(self, steps, data=lambda step: {"u": np.full(8, float(step))}, clock=float, marks=(), **options):
        """Puts these steps one by one, and all must be accepted. `marks` are those with a checkpoint."""
        for step in steps:
            assert self.wait_for_analysis(60), "no job"
            status = self.put(data(step), clock(step), checkpoint=step in marks, **options)
            assert status == "accepted", (step, status)
            time.sleep(1 if step in marks else 0.05)


def total(x, **options):
    """The sum of all that its state has taken in."""
    return tailrace.scan(lambda total, now: (total + now,) * 2, 0.0, x, **options)


def up_to(job, analysis, last, timeout=60):
    """By step: the results until one of that step has come. Those of a later run overwrite an earlier one's."""  # noqa: E501
    found = {}
    for result in job.results(analysis, timeout=timeout):
        found[result.step] = result
        if result.step >= last:
            break
    return found


def shell(command):
    subprocess.run(command, shell=True, check=True)


def own_namespaces():
    """Starts this script again with a network and mounts of its own, and so needs root."""
    if os.environ.get("INSIDE_NAMESPACE") != str(os.getpid()):
        os.environ["INSIDE_NAMESPACE"] = str(os.getpid())
        os.execvp("unshare", ["unshare", "-n", "-m", sys.executable, *sys.argv])
    shell("ip link set lo up")


class Network:
    """Machines on a bridge, inside `own_namespaces`. Each process on one has its own mounts too."""

    def __init__(self):
        own_namespaces()
        shell(
            "mount -t tmpfs none /run && mkdir /run/netns && ip link add br0 address 02:00:00:00:00:01 type bridge"  # noqa: E501
        )
        shell("ip addr add 10.78.0.1/24 dev br0 && ip link set br0 up")
        self.hosts = {"here": "10.78.0.1"}

    def on(self, name):
        """The words that start a command on that machine."""
        if name not in self.hosts:
            self.hosts[name] = f"10.78.0.{len(self.hosts) + 1}"
            shell(f"ip netns add {name} && ip link add name v{name} type veth peer name e0 netns {name}")
            shell(f"ip link set v{name} master br0 up && ip -n {name} addr add {self.hosts[name]}/24 dev e0")
            shell(f"ip -n {name} link set e0 up && ip -n {name} link set lo up")
        return "nsenter", f"--net=/run/netns/{name}", "unshare", "-m"

    def cut(self, name, *others):
        """Drops all that passes between that machine and the others."""
        hosts = "{" + ", ".join(self.hosts[each] for each in others) + "}"
        for hook, end in ("input", "saddr"), ("output", "daddr"):
            chain = f"add table ip f; add chain ip f {hook} {{ type filter hook {hook} priority 0; }}"
            shell(f"ip netns exec {name} nft '{chain}; add rule ip f {hook} ip {end} {hosts} drop'")
