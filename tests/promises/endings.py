"""Ends one run after another on one cluster, amid faults: python -m tests.promises.endings DIRECTORY.

Each run ends with a backlog of accepted steps, in one of several ways, while one fault strikes just before
or after. The next simulation starts as soon as the last has gone. One worker shares the ranks' machine.
The cuts need root. A broken promise exits with 1.
"""

import argparse
import itertools
import random
import signal
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from tests.checker.__main__ import WAITS
from tests.checker.field import Field
from tests.promises.harness.faults import FAULTS, NETWORKED, SPLITS
from tests.promises.harness.network import Network
from tests.promises.harness.processes import send
from tests.promises.harness.run import Run
from tests.promises.harness.site import Site
from tests.promises.soak import FAULT_S

MACHINES = [socket.gethostname(), "b", "b", "c"]
ANALYSES = ("carried", "rate", "alert", "slow")
PROCESSES = 3
OFFSET_S = (-1.0, 0.6)
"""From the ending to the fault."""
KINDS = [kind for kind in FAULTS if not kind.startswith("executors-")]
"""Executors end with their run."""
HARMLESS = {"scheduler-paused", "scheduler-restarted", "slow-link", "cut-analyst"}
"""These put no copy out of reach, so they leave one fault if a worker dies with the ranks."""
STOP_VERDICTS = {*SPLITS, *(kind for kind in FAULTS if kind.startswith("scheduler-"))}
UNCAPPING = {"slow-link", "scheduler-machine-silent"}
"""These would replace a link's cap."""
CLOSE_OUTLASTS_S = 25
"""If no verdict can come for longer, `close` may return, and name the steps that are still pending."""
TAKEOVERS = {
    *(f"scheduler-machine-{how}" for how in ("killed", "silent", "cut-killed")),
    "scheduler-supplanted",
}
"""After these, a paused rank may be the only one to have heard a verdict, which must then wait for it."""


def close(site: Site, run: Run) -> None:
    run.stop_ranks()


def close_one_early(site: Site, run: Run) -> None:
    run.simulation[0].process.terminate()
    run.simulation[0].wait()
    run.stop_ranks()


def close_beside_a_paused_rank(site: Site, run: Run) -> None:
    others = run.simulation[1:]
    with run.asleep(0):
        send(signal.SIGTERM, [pid for process in others for pid in process.pids])
        assert not any(process.wait() for process in others), "a rank raised"
    run.stop_ranks()


def kill_one(site: Site, run: Run) -> None:
    run.simulation[-1].kill()
    run.stop_ranks()


def kill_all(site: Site, run: Run) -> None:
    send(signal.SIGKILL, [pid for process in run.simulation for pid in process.pids])
    for process in run.simulation:
        process.kill()


def lose_the_machine(site: Site, run: Run) -> None:
    """The ranks' buffers go together with the first worker's memory."""
    send(signal.SIGKILL, [pid for process in (site.workers[0], *run.simulation) for pid in process.pids])
    kill_all(site, run)
    site.replace_worker(0)


ENDINGS = {
    "close": close,
    "close-one-early": close_one_early,
    "close-beside-a-paused-rank": close_beside_a_paused_rank,
    "kill-one": kill_one,
    "kill-all": kill_all,
    "lose-the-machine": lose_the_machine,
}


def strike(site: Site, fault: str, victim: int, delay_s: float, length_s: float) -> None:
    time.sleep(delay_s)
    with FAULTS[fault](site, victim):
        time.sleep(length_s)


def judge(run: Run, ending: str, fault: str, length_s: float) -> None:
    is_outlasted = fault in STOP_VERDICTS and length_s > CLOSE_OUTLASTS_S
    awaits_a_rank = ending == "close-beside-a-paused-rank" and fault in TAKEOVERS
    record = run.judge(undelivered=is_outlasted or awaits_a_rank)
    if awaits_a_rank and not is_outlasted:
        awake = record.ranks[len(record.ranks) // PROCESSES :]
        left = {step for log in record.ranks for step in log.closed.undelivered}
        decided = {put.step for log in awake for put in log.puts if put.final == "accepted"}
        assert left.isdisjoint(decided), f"admitted steps were left behind: {sorted(left & decided)}"


def play(site: Site, directory: Path, options: argparse.Namespace) -> int:
    """Returns how many runs broke a promise."""
    chance, until, broken = random.Random(options.seed), time.time() + options.seconds, 0
    site.chance.seed(options.seed)
    pairs = [
        (ending, fault)
        for ending, fault in itertools.product(options.endings, options.faults)
        if (ending != "lose-the-machine" or fault in HARMLESS) and not (options.mbit and fault in UNCAPPING)
    ]

    def simulation(number: int) -> Run:
        run = site.enter_context(Run(site.address, directory / f"run{number}", site.on))
        field = Field(8, chance.choice(options.chunk_bytes), options.heavy, seed=number, extras=True)
        habits = [habit for habit in ("--hold-gil", "--lend") if chance.random() < 0.4]
        habits += ["--wait", chance.choice(list(WAITS)), *["--default-close"] * options.default_close]
        run.start_ranks(*habits, field=field, period_s=options.period, processes=PROCESSES)
        return run

    run = simulation(0)
    for number, (ending, fault) in enumerate(chance.sample(pairs, len(pairs))):
        if time.time() > until:
            break
        run.start_analyst("--only", *options.only, "--visitors", 1, "--priorities", -1, 0, 1)
        run.repaired(len(MACHINES))
        victim, offset_s = chance.randrange(len(MACHINES)), chance.uniform(*OFFSET_S)
        print(f"{time.time():.3f} run {number}: {ending}; {fault}, worker {victim}, at {offset_s:+.2f} s")
        length_s = chance.uniform(*options.lasting)
        with ThreadPoolExecutor(1) as pool:
            striking = pool.submit(strike, site, fault, victim, max(0, offset_s), length_s)
            time.sleep(max(0, -offset_s))
            ENDINGS[ending](site, run)
            ended, run = run, simulation(number + 1)
            striking.result()
        assert ended.analyst.wait() == 0, "the analyst raised"
        try:
            judge(ended, ending, fault, length_s)
        except AssertionError as verdict:
            print(f"run {number} is broken: {verdict}")
            broken += 1
    return broken


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new one, for the records")
    parser.add_argument("--seconds", type=float, default=300, help="no new run starts after this")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--endings", nargs="+", choices=ENDINGS, default=list(ENDINGS))
    parser.add_argument("--faults", nargs="+", choices=KINDS, default=KINDS, help="each pair once")
    parser.add_argument(
        "--lasting", type=float, nargs=2, default=FAULT_S, help="a fault's least and most seconds"
    )
    parser.add_argument("--only", nargs="+", default=ANALYSES, help="the lasting job's analyses")
    parser.add_argument(
        "--chunk-bytes", type=int, nargs="+", default=[4096, 1_000_000], help="each run's choice"
    )
    parser.add_argument("--heavy", type=int, default=8, help="rank 1 is this many times as big")
    parser.add_argument("--period", type=float, default=0.08, help="seconds between steps")
    parser.add_argument("--mbit", type=float, help="the link of each machine with workers, in Mbit/s")
    parser.add_argument("--default-close", action="store_true", help="in place of a timeout of 30 s")
    options = parser.parse_args()
    directory = options.directory.absolute()
    directory.mkdir(parents=True)
    sys.stdout.reconfigure(line_buffering=True)
    with ExitStack() as stack:
        network = stack.enter_context(Network()) if options.mbit or NETWORKED & {*options.faults} else None
        for machine in set(MACHINES) if options.mbit else ():
            network.on(machine)
            stack.enter_context(network.capped(machine, options.mbit))
        broken = play(stack.enter_context(Site(directory, MACHINES, network)), directory, options)
    print(f"{broken} runs broke a promise")
    sys.exit(bool(broken))


if __name__ == "__main__":
    main()
