"""The main job amid long cuts that heal unevenly: python -m tests.promises.waking DIRECTORY.

After a cut, a process has old connections and new ones to the same peer. Here they wake in either order, or
one by one. Meanwhile the ranks redistribute, and an analyst steers, and submits, replaces and cancels jobs.
It needs root. A broken promise exits with 1.
"""

import argparse
import itertools
import pickle
import random
import subprocess
import sys
import threading
import time
import traceback
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

import tailrace
from tests.checker.field import time_of
from tests.checker.ranks import PUT_TIMEOUT_S, SCRIBBLE, Stopwatch
from tests.promises.harness import chain, restarting
from tests.promises.harness.network import Network
from tests.promises.harness.restarting import SHAPE, Plan
from tests.promises.harness.run import is_whole
from tests.promises.harness.unattended import UnattendedSite
from tests.system import PATIENCE_S, ROOT, eventually

MACHINES = ["a", "b", "c"]
RANK_HOSTS = ["ranks", "ranks2"]
SPLITS = [(2, 2), (4, 1), (1, 4)]
SIZE, STRIP_ROWS = 4, 40
THIN = chain.THIN
ARRAYS = ("phi", "psi")
"""They have the same values. Only visitors read `psi`, so each visitor changes what the ranks must send."""
ORDERS = ["old-first", "new-first", "one-by-one"]
TARGETS = ["ranks", "all-ranks", "worker", "leader", "analyst", "ranks-from-worker", "ranks-with-worker"]
USED = ("ok", "warmup")


def say(*words) -> None:
    print(f"{time.time():.3f} ***", *words, flush=True)


def play_ranks(address: str, process: int) -> None:
    """Obeys the pickled commands on its standard input, and answers each with what its ranks were told."""
    bridges, pending, boxes = {}, [], {}
    while True:
        command, argument = pickle.load(sys.stdin.buffer)
        stalls_s, undelivered = [], []
        if command == "declare":
            for rank in range(process, SIZE, len(RANK_HOSTS)):
                boxes[rank] = argument.boxes(rank)
                corners = [([s.start for s in box], [s.stop - s.start for s in box]) for box in boxes[rank]]
                arrays = {name: [tailrace.Block(SHAPE, *c, "float64") for c in corners] for name in ARRAYS}
                if rank in bridges:
                    bridges[rank].redistribute(arrays)
                else:
                    bridges[rank] = tailrace.Bridge(
                        address, rank=rank, size=SIZE, arrays=arrays, launch="one"
                    )
        elif command == "put":
            whole = restarting.field(0, argument)
            for rank, bridge in bridges.items():
                pieces = [whole[box].copy() for box in boxes[rank]]
                with Stopwatch() as watch:
                    pending.append((rank, bridge.put(dict.fromkeys(ARRAYS, pieces), time_of(argument))))
                stalls_s.append(watch.took_s - watch.queued_s)
                for piece in pieces:
                    piece.fill(SCRIBBLE)
        else:
            with ThreadPoolExecutor(len(bridges)) as pool:
                closings = pool.map(lambda bridge: bridge.close(), bridges.values())
                undelivered = [step for closing in closings for step in closing.undelivered]
        statuses = [(rank, receipt.step, receipt.status) for rank, receipt in pending]
        pending = [entry for entry, told in zip(pending, statuses, strict=True) if told[2] == "pending"]
        steering = bridges[0].steering() if 0 in bridges else {}
        pickle.dump((statuses, stalls_s, steering, undelivered), sys.stdout.buffer)
        sys.stdout.flush()


def main_job():
    def analyses(arrays):
        phi = arrays["phi"]
        return {
            "rate": tailrace.derivative(phi)[:, ::THIN, ::THIN],
            "pod": tailrace.incremental_pca(phi, restarting.PATTERNS, thin=THIN),
            "alarm": tailrace.alert(-phi, above=chain.LIMIT),
            "mean": tailrace.time_average(phi)[:, ::THIN, ::THIN],
        }

    return analyses


@dataclass
class Record:
    verdicts: dict = field(default_factory=lambda: defaultdict(dict))
    """By step and rank."""
    stalls_s: list = field(default_factory=list)
    steered: list = field(default_factory=list)
    """The values that rank 0 saw, in order."""
    confirmed_steering: int = -1
    main: dict = field(default_factory=lambda: defaultdict(list))
    """The main job's results, by analysis."""
    visits: dict = field(default_factory=lambda: defaultdict(list))
    """The visitors' results, by the visit's number and the strip's first row."""
    troubles: list = field(default_factory=list)


def _is_right(analysis: str, result, steps: list[int]) -> bool:
    if analysis != "rate":
        return chain.is_right(analysis, result.value, [(0, step) for step in steps])
    before, now = (restarting.field(0, step)[::THIN, ::THIN] for step in steps[-2:])
    return np.allclose(result.value, (now - before) / (time_of(steps[-1]) - time_of(steps[-2])), rtol=1e-9)


def violations(record: Record):
    yield from record.troubles
    for step, verdicts in record.verdicts.items():
        if {*verdicts.values()} not in ({"accepted"}, {"skipped"}):
            yield f"bounded: the verdicts on step {step} are {verdicts}"
    yield from (f"bounded: a put took {took_s:.3f} s" for took_s in record.stalls_s if took_s > PUT_TIMEOUT_S)
    if (
        record.steered != sorted(record.steered)
        or max(record.steered, default=-1) < record.confirmed_steering
    ):
        yield f"steering: rank 0 saw {record.steered}, and {record.confirmed_steering} was confirmed"
    accepted = {step for step, verdicts in record.verdicts.items() if "accepted" in verdicts.values()}
    for analysis, results in record.main.items():
        if [result.step for result in results] != sorted(record.verdicts):
            yield f"ordered: {analysis} published the steps {[result.step for result in results]}"
        used = []
        for result in results:
            used += [result.step] * (result.status in USED)
            if result.status not in (USED if result.step in accepted else ["skipped"]):
                verdicts = record.verdicts.get(result.step)
                yield f"saved: {analysis} has step {result.step} {result.status} {result.reason}: {verdicts}"
            if result.status == "ok" and not _is_right(analysis, result, used):
                yield f"whole: {analysis} is wrong at step {result.step} ({result.reason})"
                break
    for (number, row), results in record.visits.items():
        steps, total = [result.step for result in results], 0
        if steps and steps != list(range(steps[0], steps[-1] + 1)):
            yield f"ordered: visitor {number} published the steps {steps}"
        for result in results:
            if result.status == "ok":
                total = total + restarting.field(0, result.step)[row : row + STRIP_ROWS].sum(axis=1)
                if not np.allclose(result.value, total, rtol=1e-12):
                    yield f"whole: visitor {number} is wrong at step {result.step} ({result.reason})"
                    break
            if result.status != ("ok" if result.step in accepted else "skipped"):
                yield f"saved: visitor {number} has step {result.step} {result.status} ({result.reason})"


class Trial:
    def __init__(self, site: UnattendedSite, record: Record, options: argparse.Namespace) -> None:
        self._site, self._record, self._options = site, record, options
        self._client = site.enter_context(tailrace.Client(site.address))
        self._is_over, self._is_calm = threading.Event(), threading.Event()
        self._ranks = []
        for process, host in enumerate(RANK_HOSTS):
            code = f"from tests.promises.waking import play_ranks; play_ranks({site.address!r}, {process})"
            line = [*site.on(host), sys.executable, "-B", "-c", code]
            self._ranks.append(
                subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE, cwd=ROOT)
            )
            site.callback(self._ranks[-1].kill)

    def _start(self, work, *arguments) -> threading.Thread:
        def guarded() -> None:
            try:
                work(*arguments)
            except Exception:
                self._record.troubles.append(traceback.format_exc())

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def _tell(self, command: str, argument=None) -> None:
        for process in self._ranks:
            pickle.dump((command, argument), process.stdin)
            process.stdin.flush()
        for process in self._ranks:
            statuses, stalls_s, steering, undelivered = pickle.load(process.stdout)
            for rank, step, status in statuses:
                self._record.verdicts[step][rank] = status
            self._record.stalls_s += stalls_s
            if "drive" in steering and [steering["drive"]] != self._record.steered[-1:]:
                self._record.steered.append(steering["drive"])
            self._record.troubles += [f"saved: step {step} was undelivered" for step in undelivered]

    def _simulate(self, chance: random.Random) -> None:
        for step in itertools.takewhile(lambda _: not self._is_over.is_set(), itertools.count()):
            if step == 0 or (not self._is_calm.is_set() and chance.random() < 1 / self._options.leg_steps):
                say("the ranks declare their blocks before step", step)
                self._tell("declare", Plan(0, 0, chance.choice(SPLITS), blocks=chance.choice([1, 3])))
            self._tell("put", step)
            time.sleep(self._options.period)
        self._tell("close")

    def _read(self, results, into: list) -> None:
        for result in results:
            into.append(result)

    def _visit(self, chance: random.Random) -> None:
        """Each visitor reads another strip, so that each has another contract."""
        psi = self._client.array("psi")
        for number in itertools.takewhile(lambda _: not self._is_calm.is_set(), itertools.count()):
            row = chance.randrange(SHAPE[0] - STRIP_ROWS)
            strip = psi[:, row : row + STRIP_ROWS].sum(axis=2)
            total = tailrace.scan(lambda state, now: (state + now,) * 2, np.zeros(STRIP_ROWS), strip)
            say(f"visitor {number} is submitted")
            job = self._client.submit({f"total{number}": total}, name="visitor", replace=True)
            self._start(self._read, job.results(f"total{number}"), self._record.visits[number, row])
            time.sleep(chance.uniform(1, 12))
            if chance.random() < 0.4:
                say(f"visitor {number} is cancelled at step", job.cancel())
                time.sleep(chance.uniform(0, 4))

    def _steer(self) -> None:
        """It is impatient, and so leaves requests behind on old connections."""
        client = self._site.enter_context(tailrace.Client(self._site.address, timeout=3))
        for value in itertools.takewhile(lambda _: not self._is_calm.wait(1), itertools.count()):
            try:
                client.steer("drive", value)
                self._record.confirmed_steering = value
            except tailrace.ClusterError as error:
                say(f"steering value {value} failed: {error}")

    def _await_repair(self) -> None:
        eventually(lambda: is_whole(self._client.status(), len(MACHINES)), "a whole cluster")
        first = len(self._record.verdicts)
        eventually(
            lambda: all(
                any(result.step >= first and result.status == "ok" for result in results[-50:])
                for results in self._record.main.values()
            ),
            f"results from step {first} on",
        )

    def _strike(self, target: str, order: str, chance: random.Random) -> None:
        site, network = self._site, self._site.network
        machine, ranks = chance.choice(MACHINES), chance.choice(RANK_HOSTS)
        side = {
            "all-ranks": {*RANK_HOSTS},
            "worker": {machine},
            "leader": {site.leaders_host()},
            "analyst": {"analyst"},
            "ranks-with-worker": {ranks, machine},
        }.get(target, {ranks})
        others = {machine} if target == "ranks-from-worker" else network.ips.keys() - side
        lasts_s, lag_s = chance.uniform(*self._options.lasting), chance.uniform(2, 10)
        say(f"cut of {sorted(side)} from {sorted(others)} for {lasts_s:.0f} s, {order} by {lag_s:.0f} s")
        pairs = [*itertools.product(side, others), *itertools.product(others, side)]
        old = network.connections(side, others)
        with ExitStack() as held:
            with network.cut(pairs):
                time.sleep(lasts_s)
                if order == "old-first":
                    held.enter_context(network.without_new_connections(pairs))
                else:
                    delays_s = {ends: lag_s * (order == "new-first" or chance.random()) for ends in old}
                    held.enter_context(network.delayed(delays_s))
            time.sleep(lag_s)
        say(f"all {len(old)} connections are awake")

    def play(self) -> None:
        options, chance = self._options, random.Random(self._options.seed)
        eventually(lambda: is_whole(self._client.status(), len(MACHINES)), "a whole cluster")
        job = self._client.submit(main_job(), name="main")
        simulation = self._start(self._simulate, random.Random(chance.random()))
        eventually(lambda: job.analyses, "the main job")
        for analysis in job.analyses:
            self._start(self._read, job.results(analysis), self._record.main[analysis])
        self._await_repair()
        analysts = [self._start(self._visit, random.Random(chance.random())), self._start(self._steer)]
        deck, until = [], time.time() + options.seconds
        try:
            while time.time() < until:
                deck = deck or chance.sample(options.targets, len(options.targets))
                self._strike(deck.pop(), chance.choice(options.orders), chance)
                self._await_repair()
        except AssertionError:
            self._record.troubles.append(f"unattended: {traceback.format_exc()}{self._client.status()}")
        self._is_calm.set()
        for analyst in analysts:
            analyst.join(PATIENCE_S)
        self._await_repair()
        self._is_over.set()
        simulation.join()
        last = max(self._record.verdicts)
        eventually(lambda: all(results[-1].step == last for results in self._record.main.values()), "the end")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("directory", type=lambda path: Path(path).absolute(), help="a new one, for the record")
    add("--seed", type=int, default=0)
    add("--seconds", type=float, default=300, help="no new cut begins after this")
    add("--lasting", type=float, nargs=2, default=(8, 40), help="a cut's least and most seconds")
    add("--targets", nargs="+", choices=TARGETS, default=TARGETS)
    add("--orders", nargs="+", choices=ORDERS, default=ORDERS)
    add("--period", type=float, default=0.5, help="seconds between steps")
    add("--leg-steps", type=float, default=60, help="steps between redistributions, on average")
    options = parser.parse_args()
    options.directory.mkdir(parents=True)
    record = Record()
    with Network() as network:
        network.move_to("analyst")
        with UnattendedSite(options.directory, MACHINES, network, memory_limit_bytes=2 * 10**9) as site:
            try:
                Trial(site, record, options).play()
            except Exception:
                record.troubles.append(traceback.format_exc())
            found = [*violations(record)]
            print("ranks:", dict(Counter(verdicts[0] for verdicts in record.verdicts.values())))
            for name, readings in ("main", record.main), ("visitors", record.visits):
                statuses = Counter(result.status for results in readings.values() for result in results)
                print(f"{name}: {len(readings)} analyses, {dict(statuses)}")
            print(*found[:40], f"{len(found)} violations", sep="\n", flush=True)
            (options.directory / "record").write_bytes(pickle.dumps(vars(record)))
    sys.exit(bool(found))


if __name__ == "__main__":
    main()
