"""A step whose verdict no surviving worker has heard keeps it through two takeovers.

The scheduler's machine is lost with the root worker and its ranks, just after one of those was told
`accepted`. The other worker has the second copy, but a stalled link has kept the verdict from it. The next
scheduler dies right after its first placement. Under the third, nobody may be told `skipped`.

It needs root, and runs in a network namespace of its own. It exits with 1 if the verdicts differ.
"""

import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import psutil

import tailrace
from tests.promises.harness.processes import paused, send
from tests.system import PATIENCE_S, eventually

THIS_MODULE = [sys.executable, "-m", "tests.promises.two_takeovers"]
RANKS, LENGTH, STEP = 4, 100_000, 11
SETTLE_S = 0.7
"""Long enough for an offer or a placement to arrive."""


def simulate(address: str, rank: int) -> None:
    """Says its primary. For each line that it reads, it then puts a step and says the verdict."""
    block = tailrace.Block((RANKS * LENGTH,), (LENGTH * rank,), (LENGTH,), "float64")
    bridge = tailrace.Bridge(
        address, rank=rank, size=RANKS, buffer_bytes=8 * LENGTH, arrays={"u": block}, launch="by hand"
    )
    assert bridge.wait_for_analysis()
    print(bridge._machine.session.links.holders[0], flush=True)
    for line in sys.stdin:
        admission_s, verdict_s = map(float, line.split())
        bridge.wait_for_analysis(admission_s)
        print(bridge.put({"u": np.ones(LENGTH)}).wait(verdict_s), flush=True)


def begin_put(ranks: list, admission_s: float, verdict_s: float) -> None:
    for rank in ranks:
        print(admission_s, verdict_s, file=rank.stdin, flush=True)


def answers(ranks: list) -> list[str]:
    return [rank.stdout.readline().strip() for rank in ranks]


def put(ranks: list, verdict_s: float = 5) -> set[str]:
    begin_put(ranks, 5, verdict_s)
    return set(answers(ranks))


def stall_run_states(root: int, other: int) -> None:
    """Drops the packets of the busiest link between two workers' processes that carries no pieces."""
    lines = subprocess.check_output(["ss", "-tinpH"], text=True).replace("\n\t", " ").splitlines()
    by_ports = {tuple(re.findall(r"127\.0\.0\.1\]?:(\d+)", line)): line for line in lines}
    _, (port, peer) = max(
        (int(counts[2]), ports)
        for ports, line in by_ports.items()
        if f"pid={root}," in line and f"pid={other}," in by_ports.get(ports[::-1], "")
        if (counts := re.search(r"bytes_sent:(\d+).*data_segs_out:(\d+)", line))
        if int(counts[1]) < 8 * LENGTH
    )
    rule = f"type filter hook output priority 0; tcp sport {port} tcp dport {peer} drop;"
    subprocess.run(["nft", f"table inet stall {{ chain out {{ {rule} }}; }}"], check=True)


def pids(processes: list) -> list[int]:
    return [process.pid for process in processes]


def stand_ins(workers: list) -> list[int]:
    children = [child for worker in workers for child in psutil.Process(worker.pid).children()]
    return pids([child for child in children if "tailrace.scheduler" in child.cmdline()])


def verdicts(contact: Path, stack: ExitStack) -> list[str]:
    """Returns what the analyst and the surviving ranks are told of the step."""

    def start(*command):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        process = stack.enter_context(subprocess.Popen([*map(str, command)], text=True, **pipes))
        stack.callback(process.kill)
        return process

    def start_scheduler():
        return start(sys.executable, "-m", "tailrace", "scheduler", "--contact-file", contact)

    first = start_scheduler()
    client = stack.enter_context(tailrace.Client(contact))
    workers = []
    for machine in "ab":
        workers.append(start(sys.executable, "-m", "tailrace", "worker", contact, "--machine", machine))
        eventually(lambda: len(client.status().workers) == len(workers))
    root, survivor = workers
    eventually(lambda: len(stand_ins(workers)) == 2)
    ranks = [start(*THIS_MODULE, contact, rank) for rank in range(RANKS)]
    job = client.submit({"sum": client.array("u").sum(axis=1)})
    primaries = dict(zip(ranks, answers(ranks), strict=True))
    doomed = [rank for rank in ranks if primaries[rank] == primaries[ranks[0]]]
    living = [rank for rank in ranks if rank not in doomed]
    for _ in range(STEP - 1):
        assert put(ranks) == {"accepted"}
    stack.callback(send, signal.SIGKILL, sleepers := stand_ins(workers))
    send(signal.SIGSTOP, sleepers)

    # With one buffer, a step is offered after the one before. The offer stays open while rank 0 is paused.
    put(ranks[:1], verdict_s=0.3)
    with paused(pids(ranks[:1])):
        assert put(ranks[1:]) == {"accepted"}
        time.sleep(SETTLE_S)
        stall_run_states(root.pid, survivor.pid)
    begin_put(living, 0, PATIENCE_S)
    put(doomed[:1], verdict_s=0)
    assert put(doomed[1:], verdict_s=0.5) == {"accepted"}
    send(signal.SIGKILL, pids([first, *doomed]))

    # A scheduler with half of the machines and no rank waits 10 s before its placement.
    send(signal.SIGSTOP, [root.pid])
    with paused(pids(living)):
        second = start_scheduler()
        eventually(lambda: client.status().waiting_for.startswith("a rank"), "the survivor's report")
        with paused([survivor.pid]):
            before = set(contact.parent.glob("*/[0-9]*"))
            eventually(lambda: set(contact.parent.glob("*/[0-9]*")) - before, "an entry in the log")
            time.sleep(SETTLE_S)
            second.kill()
            root.kill()
    start_scheduler()
    return [next(job.results("sum", start=STEP, timeout=PATIENCE_S)).status, *answers(living)]


def main() -> None:
    match sys.argv[1:]:
        case []:
            os.execvp("unshare", ["unshare", "--net", *THIS_MODULE, "inside"])
        case ["inside"]:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
                told = verdicts(Path(folder) / "contact.json", stack)
            print(f"One rank was told `accepted`. The analyst and the surviving ranks were told {told}.")
            sys.exit("skipped" in told)
        case [address, rank]:
            simulate(address, int(rank))


if __name__ == "__main__":
    main()
