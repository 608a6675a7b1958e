"""Signals, pauses, cancels and restarts in a pool, in any order: python -m tests.promises.agents DIRECTORY.

The faults overlap, and some outlast the silence after which a machine is given up. A calm follows, in which
every member must be served again. A kept sum must have each step once. A broken promise exits with 1.
"""

import argparse
import random
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import groupby
from pathlib import Path

import numpy as np

import tailrace
from tailrace.pool.folder import SILENT_S
from tests.cluster.batch_jobs import bridge_at
from tests.cluster.commands import Command
from tests.system import PATIENCE_S, eventually

MACHINES, MEMBERS = ("m1", "m2", "m3"), "ab"
PERIOD_S = 0.2


def totals(arrays):
    return {"sum": tailrace.scan(lambda total, now: (total + now,) * 2, 0.0, arrays["u"][:, 0])}


class Agents(ExitStack):
    """The signals go to the `tailrace pool` commands alone, so no member's process ever crashes."""

    def __init__(self, folder: Path) -> None:
        super().__init__()
        self._folder, self._processes, self._leaving = folder, {}, set()

    def restart(self, machine: str) -> None:
        if machine in self._processes:
            self.kill(machine)
        words = "pool", self._folder, "--machine", machine, "--places", 2, "--memory-limit", "1GB"
        self._processes[machine] = self.enter_context(Command(*words, stderr=None)).process
        self._leaving.discard(machine)

    def kill(self, machine: str) -> None:
        self._processes[machine].kill()
        self._processes[machine].wait()

    def terminate(self, machine: str) -> None:
        """A second signal would end the members at once."""
        if machine not in self._leaving:
            self._leaving.add(machine)
            self._processes[machine].terminate()

    def pause(self, machine: str) -> None:
        self._processes[machine].send_signal(signal.SIGSTOP)

    def resume(self, machine: str) -> None:
        self._processes[machine].send_signal(signal.SIGCONT)

    def calm(self) -> None:
        for machine, process in list(self._processes.items()):
            self.resume(machine)
            if machine in self._leaving or process.poll() is not None:
                self.restart(machine)


def simulate(address: str, name: str, receipts: list, is_over: threading.Event) -> None:
    with bridge_at(address, 0, simulation=name) as bridge:
        assert bridge.wait_for_analysis(PATIENCE_S)
        while not is_over.wait(PERIOD_S):
            receipts.append(bridge.put({"u": np.ones(2)}, checkpoint=len(receipts) % 20 == 19))


def judge(receipts: list, rows, cancels: int) -> None:
    """Each cancel may leave one stretch of accepted steps to no job."""
    good = rows.where(rows.status == "ok", drop=True)
    assert good.value.values.tolist() == [*range(1, good.step.size + 1)], "a sum lacks or doubles a step"
    accepted = [receipt.step for receipt in receipts if receipt.status == "accepted"]
    analysed = {*good.step.values.tolist()}
    assert analysed <= {*accepted}, "a step that was not accepted has a value"
    gaps = [[*steps] for is_there, steps in groupby(accepted, analysed.__contains__) if not is_there]
    assert len(gaps) <= cancels and accepted[-1] in analysed, f"accepted steps without a value: {gaps}"


def play(directory: Path, seed: int, faults: int) -> None:
    chance, kept, cancels = random.Random(seed), directory / "kept", 0
    receipts, is_over = {name: [] for name in MEMBERS}, threading.Event()

    def await_service() -> None:
        for name, own in receipts.items():
            first = len(own)
            eventually(
                lambda own=own, first=first: sum(one.status == "accepted" for one in own[first:]) >= 20,
                f"accepted steps of {name}",
            )

    with Agents(directory / "pool") as agents, tailrace.Pool(directory / "pool") as pool:
        for machine in MACHINES:
            agents.restart(machine)
        eventually(lambda: len(pool.machines()) == len(MACHINES), "the machines")
        pool.submit(totals, "flux", keep=kept)
        with ThreadPoolExecutor(len(MEMBERS)) as threads, ExitStack() as ending:
            ending.callback(is_over.set)
            runs = [threads.submit(simulate, pool.address, name, receipts[name], is_over) for name in MEMBERS]
            await_service()
            for _ in range(faults):
                fault = chance.choice(["kill", "terminate", "pause", "resume", "restart", "cancel"])
                machine, pause_s = chance.choice(MACHINES), chance.choice([0, 0.1, 1, 3, SILENT_S + 2])
                print(time.strftime("%F %T"), fault, machine, file=sys.stderr, flush=True)
                if fault == "cancel":
                    pool.cancel("flux")
                    pool.submit(totals, "flux", keep=kept)
                    cancels += 1
                else:
                    getattr(agents, fault)(machine)
                time.sleep(pause_s)
            agents.calm()
            time.sleep(SILENT_S + 2)  # A new agent waits for its predecessor's lease.
            await_service()
        for run in runs:
            run.result()
        eventually(lambda: {member.state for member in pool.members()} == {"ended"}, "the members' end")
    for name in MEMBERS:
        judge(receipts[name], tailrace.open_results(kept, simulation=name)["sum"], cancels)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=lambda path: Path(path).absolute(), help="a new one")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--faults", type=int, default=12)
    options = parser.parse_args()
    options.directory.mkdir(parents=True)
    play(options.directory, options.seed, options.faults)


if __name__ == "__main__":
    main()
