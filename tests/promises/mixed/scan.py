"""Records a pool's members amid faults, and judges each: python -m tests.promises.mixed.scan DIRECTORY.

Each member is a mixed simulation that redistributes, is killed, and restarts from a checkpoint. The pool
keeps the results of `moments.py`, while one machine at a time fails.
It needs root. A broken promise exits with 1.
"""

import argparse
import random
import signal
import subprocess
import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from itertools import product
from pathlib import Path

import msgspec

import tailrace
from tests.promises.harness.network import Network
from tests.promises.harness.processes import Python, paused, send
from tests.promises.harness.run import is_whole
from tests.promises.mixed import judge, moments
from tests.promises.mixed.__main__ import say
from tests.promises.mixed.analyst import recorded
from tests.promises.mixed.record import Record
from tests.promises.mixed.simulation import Simulation, programs
from tests.system import BIN, eventually

MACHINES = "abc"
CHECKPOINT_EVERY = 10


class Machines(ExitStack):
    """Hosts of a network, each with a `tailrace pool`."""

    def __init__(self, network: Network, folder: str, places: int) -> None:
        super().__init__()
        self._network, self._folder, self._places, self._commands = network, folder, places, {}

    def start(self, host: str) -> None:
        prefix = self._network.on(host)
        line = "--machine", host, "--host", self._network.ips[host], "--places", self._places
        command = Python(
            BIN / "tailrace", "pool", self._folder, *line, "--memory-limit", "2GB", prefix=prefix
        )
        self._commands[host] = self.enter_context(command)
        self.callback(self._kill, host)

    def _pids(self, host: str) -> list[int]:
        """Members outlive the command that started them, but stay in its namespace."""
        listed = subprocess.check_output(["ip", "netns", "pids", self._network.on(host)[-1]])
        return [*map(int, listed.split())]

    def _kill(self, host: str) -> None:
        send(signal.SIGSTOP, self._pids(host))
        send(signal.SIGKILL, self._pids(host))

    def terminate(self, host: str) -> None:
        """As Slurm does at a time limit, it signals the command and then all its processes, twice.

        Listing those can take seconds, after which a second signal would mean "stop at once".
        """
        command = self._commands[host]
        send(signal.SIGTERM, 2 * [command.process.pid])
        send(signal.SIGTERM, 2 * command.pids[1:])

    def pause(self, host: str):
        return paused(self._pids(host))

    def cut(self, host: str):
        outward = [*product([host], self._network.ips.keys() - {host})]
        return self._network.cut(outward + [pair[::-1] for pair in outward])

    @contextmanager
    def power_off(self, host: str):
        with self.cut(host):
            self._kill(host)
            self._network.reboot(host)
            yield
        self.start(host)

    @contextmanager
    def kill_command(self, host: str):
        self._commands[host].process.kill()
        yield
        self.start(host)


FAULTS = (Machines.pause, Machines.cut, Machines.power_off, Machines.kill_command)


def play_run(pool: tailrace.Pool, name: str, ranks: Simulation, is_over, period_s: float) -> None:
    ranks.declare()
    ranks.wait_for_analysis()
    ranks.run.id = pool.client(name).job("main").run
    while not is_over():
        ranks.put(0, (ranks.next_step + 1) % CHECKPOINT_EVERY == 0)
        if ranks.next_step % 25 == 0:
            ranks.declare()
            ranks.wait_for_analysis()
        time.sleep(period_s)


def strike(pool: tailrace.Pool, machines: Machines, members: dict[str, Simulation], chance) -> None:
    def await_repair() -> None:
        def are_whole() -> bool:
            return all(own.status and is_whole(own.status, 2) for own in pool.members())

        eventually(lambda: len(pool.members()) == len(members) and are_whole(), "whole members")
        steps = [(ranks.run, ranks.next_step + 3) for ranks in members.values()]
        eventually(
            lambda: all(any(n >= step and run.is_accepted(n) for n in [*run.steps]) for run, step in steps),
            "an accepted step of each member",
        )

    for fault in chance.sample(FAULTS, len(FAULTS)):
        await_repair()
        host, lasting_s = chance.choice(MACHINES), chance.choice([1, 4, 14])
        say(f"fault: {fault.__name__}, machine {host}, for {lasting_s} s")
        with fault(machines, host):
            time.sleep(lasting_s)
    await_repair()


def play(network: Network, records: dict[str, Record], options: argparse.Namespace) -> None:
    folder, kept = f"{options.directory}/pool/", options.directory / "kept"
    commands = [[*network.on("ranks"), *command] for command in programs(options.directory)]
    chance, restarts = random.Random(options.seed), dict.fromkeys(records, (0, ""))
    with Machines(network, folder, len(records)) as machines:
        for host in MACHINES:
            machines.start(host)
        pool = machines.enter_context(tailrace.Pool(folder))
        eventually(lambda: len(pool.machines()) == len(MACHINES), "the machines")
        pool.submit(moments.analyses, "main", keep=kept)
        for is_last in (False, True):
            with ExitStack() as stack, ThreadPoolExecutor(len(records) + 1) as threads:
                members = {}
                for name, (first_step, parent) in restarts.items():
                    stated = {"TAILRACE_SIMULATION": name, "TAILRACE_FOLLOWS": parent}
                    ranks = Simulation(folder, commands, first_step, records[name], chance.random(), **stated)
                    members[name] = stack.enter_context(ranks)
                striking = threads.submit(strike, pool, machines, members, chance)
                runs = [
                    threads.submit(play_run, pool, *own, striking.done, options.period)
                    for own in members.items()
                ]
                for future in (*runs, striking):
                    future.result()
                for number, (name, ranks) in enumerate(members.items()):
                    if is_last or number % 2:
                        ranks.close_bridges()
                    else:
                        send(signal.SIGKILL, [rank.pid for rank in ranks.ranks])
                    steps = ranks.run.steps
                    marked = [n for n in steps if steps[n].is_checkpoint and ranks.run.is_accepted(n)]
                    step = chance.choice(marked[-2:])
                    restarts[name] = step + 1, steps[step].bridge_id
            eventually(lambda: {own.state for own in pool.members()} == {"ended"}, "the members' end")
    for name, record in records.items():
        record.readings += recorded(kept / name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "directory", type=lambda path: Path(path).absolute(), help="a new one, for the records"
    )
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--members", type=int, default=3)
    parser.add_argument("--period", type=float, default=0.4, help="seconds between steps")
    parser.add_argument("--repeats", type=int, default=300, help="a field's size, in units of 58,560 bytes")
    options = parser.parse_args()
    options.directory.mkdir(parents=True)
    records = {f"member{number}": Record(options.repeats) for number in range(options.members)}
    with Network() as network:
        network.move_to("analyst")
        try:
            play(network, records, options)
        except Exception:
            records["member0"].troubles.append(traceback.format_exc())
    for name, record in records.items():
        (options.directory / name).mkdir()
        (options.directory / name / "record").write_bytes(msgspec.msgpack.encode(record))
    sys.exit(sum(map(judge.report, records.values())) > 0)


if __name__ == "__main__":
    main()
