"""Measures what somebody else's job costs a safety alert: python -m tests.promises.neighbours.

Each case has a fresh cluster of three workers, and a simulation that keeps its pace. It prints a line of
figures, and is held to the promises. A broken promise exits with 1.
"""

import argparse
import itertools
import os
import statistics
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, nullcontext
from functools import partial
from pathlib import Path

import numpy as np

import tailrace
from tests.checker import logs, report
from tests.checker.analyst import total
from tests.checker.field import THRESHOLD, Field, time_of
from tests.promises.harness.company import SMALL, Company, dawdling, gated
from tests.promises.harness.faults import FAULTS
from tests.promises.harness.processes import Python
from tests.promises.harness.run import is_whole
from tests.promises.harness.site import Site
from tests.system import eventually, sums_on_workers

PERIOD_S = 0.1
LARGE = Field(size=4, chunk_bytes=15_500_000, heavy=1)
LARGE_PERIOD_S = 0.5
MAIN_PERIOD_S = 5
"""That of the main job. The longer a step, the more heartbeats it has."""
MEMORY_LIMIT_BYTES = 3_000_000_000
FAULTS_IN_TURN = ["kill", "kill", "kill", "pause", "scheduler-restarted", "retire"]
FAULT_S = 3
PROMPT_S = 10
"""Waiting for an analysis that hangs would take longer than this."""
READER = """
import sys, tailrace
results = tailrace.Client(sys.argv[1]).job("whole").results("whole", start=-1)
while True:
    try:
        next(results)
    except tailrace.ResultsMissed:
        pass
"""
WEIGHER = """
import sys, numpy as np, tailrace
client = tailrace.Client(sys.argv[1])
phi = client.array("phi")
weights = np.random.default_rng(0).random(phi.shape[1:], np.float32)
client.submit({"sum": (phi * weights).sum(axis=(1, 2))}, name="weighted")
"""


class Scene(Company):
    """A run with an alert on the whole field."""

    def __init__(self, site: Site, directory: Path, field: Field, priority: int) -> None:
        super().__init__(site.address, directory / "run", field)
        eventually(lambda: sum(worker.state == "serving" for worker in self.client.status().workers) == 3)
        self.site, self.gate, self.corner = site, directory / "gate", self.phi[:, :1, :1]
        self.submit("alert", tailrace.alert(self.phi, above=THRESHOLD)["count"], priority=priority)
        self.step("alert")

    def seen(self, label: str = "alert", since: int = 0) -> str:
        results = [got for got in self.readings[label].results if got.step >= since]
        skips = Counter(got.reason for got in results if got.status == "skipped")
        return (
            f"{label} got {len(results) - skips.total()} of {len(results)} steps {dict(skips) or ''}".strip()
        )

    def assert_apart(self, since: int = 0) -> None:
        """The alert is cheap, so without a fault only another job can cost it a step."""
        assert "skipped" not in self.statuses("alert")[since:], self.seen(since=since)

    def delay(self, steps: range, label: str = "alert") -> str:
        puts = logs.load([self.out])[1].ranks[-1].puts
        used = [got for got in self.readings[label].results if got.step in steps and got.status == "ok"]
        delays = [got.at - puts[got.step].started_at for got in used]
        return f"{statistics.median(delays):.3f} s (worst {max(delays):.3f})"

    def memory_mb(self) -> float:
        return max(worker.memory_bytes for worker in self.client.status().workers) / 1e6

    def evictions(self) -> str:
        return f"{self.client.scheduler_statistics().evictions} evictions"

    @contextmanager
    def meanwhile(self, action, period_s: float):
        """Repeats `action` in another thread, and yields the list of what it returns."""
        over, outcomes = threading.Event(), []

        def repeat() -> None:
            while not over.wait(period_s):
                outcomes.append(action())

        with ThreadPoolExecutor(1) as pool:
            repeating = pool.submit(repeat)
            try:
                yield outcomes
            finally:
                over.set()
            repeating.result()


def hangs(scene: Scene) -> str:
    scene.gate.touch()
    scene.submit("hung", gated(scene.corner, scene.gate).sum(axis=(1, 2)))
    with scene.meanwhile(lambda: scene.client.status().state, 1) as states:
        scene.play(450, PERIOD_S)
    (hung,) = next(job.analyses for job in scene.client.status().jobs if job.name == "hung")
    began = time.monotonic()
    scene.ranks.close(60)
    close_s = time.monotonic() - began
    scene.gate.unlink()
    scene.judge(suspended=frozenset({"hung"}))
    scene.assert_apart(since=0 if scene.readings["alert"].priority else 250)
    assert close_s < PROMPT_S, f"close took {close_s:.1f} s"
    late = f"from 25 s on, {scene.seen(since=250)}"
    return f"{scene.seen()}; {late}; suspended: {hung.suspended}; {Counter(states)}; close {close_s:.1f} s"


def too_slow(
    times: float, priority: int, scene: Scene, period_s: float = PERIOD_S, sums=sums_on_workers
) -> str:
    """The ideal share is 1 / `times`. The first third is left out, while the window fills."""
    slow = dawdling(scene.phi[:, :1], times * period_s).sum(axis=(1, 2)) + scene.phi.sum(axis=(1, 2))
    with sums():
        scene.submit("slow", slow, priority=priority)
    scene.play(steps := round(45 / period_s), period_s)
    scene.finish()
    if priority < 0:
        scene.assert_apart()
    return f"{scene.seen(since=steps // 3)}; {scene.seen('slow', steps // 3)}"


def outlasts_its_run(scene: Scene) -> str:
    """A task of 45 s is under way when the next simulation comes. Its analysis keeps its accepted steps."""
    scene.gate.touch()
    scene.submit_total("slow", gated(scene.phi, scene.gate))
    threading.Timer(45, scene.gate.unlink).start()
    scene.play(5, PERIOD_S)
    scene.ranks.close(None)
    began = time.monotonic()
    with Company(scene.site.address, scene.out.with_name("next")) as following:
        following.submit_total("total")
        following.step("total")
        waited_s = time.monotonic() - began
        following.finish()
    scene.judge()
    return f"{scene.seen('slow')}; the next run's first result came after {waited_s:.1f} s"


def hangs_in_a_recipe(scene: Scene) -> str:
    """The recipe's other analysis serves the next run at once, and its state goes on."""
    gate, block = scene.gate, tailrace.Block(scene.field.shape, (0, 0), scene.field.shape, "float32")
    gate.touch()
    job = scene.client.submit(
        lambda arrays: {"hung": total(gated(arrays["phi"], gate)), "total": total(arrays["phi"])},
        name="recipe",
    )
    scene.play(300, PERIOD_S)
    began = time.monotonic()
    scene.ranks.close(None)
    close_s, first_step = time.monotonic() - began, scene.position
    address, zeros = scene.site.address, np.zeros(scene.field.shape, "float32")
    with tailrace.Bridge(address, rank=0, size=1, arrays={"phi": block}, first_step=first_step) as bridge:
        assert bridge.wait_for_analysis(PROMPT_S), "the next run is held up"
        bridge.put({"phi": zeros}, time=time_of(first_step))
        results = job.results("total", timeout=PROMPT_S)
        *_, before, after = itertools.islice(results, first_step - next(results).step)
        gate.unlink()
    assert close_s < PROMPT_S, f"close took {close_s:.1f} s"
    assert (after.step, after.status, after.value) == (first_step, "ok", before.value), (before, after)
    return f"close {close_s:.1f} s; the next run's first result after {time.monotonic() - began:.1f} s"


def strikes(site: Site, client: tailrace.Client, faults: list[str]) -> Iterator[None]:
    """Each fault lasts `FAULT_S`, and has another victim. It yields after each repair."""
    for number, fault in enumerate(faults):
        with FAULTS[fault](site, number % 3):
            time.sleep(FAULT_S)
        eventually(lambda: is_whole(client.status(), 3), "a whole cluster")
        yield


def outlasts_faults(scene: Scene) -> str:
    """While an analysis is left over from its run, every worker dies in turn, and so does the scheduler."""
    scene.gate.touch()
    scene.submit_total("slow", gated(scene.phi, scene.gate))
    scene.play(5, PERIOD_S)
    scene.ranks.close(None)
    with Company(scene.site.address, scene.out.with_name("next"), Field(size=7, seed=1)) as following:
        following.submit_total("total")
        following.step("total")
        for _ in strikes(scene.site, scene.client, FAULTS_IN_TURN):
            following.step("total")
        following.finish()
    scene.gate.unlink()
    scene.judge()
    return f"{scene.seen('slow')}; the next run got {Counter(following.statuses('total'))}"


def below_amid_faults(hang: bool, scene: Scene) -> str:
    """The alert may skip steps for a fault, but never for the lower job's backlog."""
    scene.gate.touch()
    lower = gated(scene.phi, scene.gate) if hang else dawdling(scene.phi, 3 * PERIOD_S)
    scene.submit_total("lower", lower, priority=-1)
    with scene.meanwhile(partial(scene.play, 1, PERIOD_S), 0):
        time.sleep(10)
        for _ in strikes(scene.site, scene.client, FAULTS_IN_TURN):
            time.sleep(FAULT_S)
    scene.gate.unlink()
    scene.finish()
    return f"{scene.seen()}; {scene.seen('lower')}"


def churn(scene: Scene) -> str:
    def visit() -> None:
        scene.client.submit({"sum": scene.phi.sum(axis=(1, 2))}).cancel()

    scene.submit("slow", dawdling(scene.corner, 3).sum(axis=(1, 2)))
    scene.play(3, 3.5)
    with scene.meanwhile(visit, 2) as visits:
        scene.play(10, 3.5)
    scene.finish()
    calm, busy = (scene.delay(steps, "slow") for steps in (range(4), range(4, 14)))
    return f"{scene.seen('slow')}, after {calm} alone and {busy} beside {len(visits)} submits and cancels"


def lags(build, scene: Scene) -> str:
    scene.play(10, LARGE_PERIOD_S / 2)
    before = scene.memory_mb()
    scene.submit("lagged", build(scene))
    scene.play(90, LARGE_PERIOD_S / 2)
    grown = scene.memory_mb() - before
    scene.finish()
    return f"the fullest worker grew by {grown:.0f} MB, with the new executor; {scene.seen()}"


def cheaper_probe(scene: Scene) -> str:
    def niceness(block):
        until = time.thread_time() + 0.01
        while time.thread_time() < until:
            pass
        return 0 * block + os.getpriority(os.PRIO_PROCESS, 0)

    costly = scene.corner.map_blocks(niceness, dtype="float32").max(axis=(1, 2))
    scene.submit("costly", costly, priority=2)
    scene.play(50, PERIOD_S)
    scene.submit("probe", scene.corner.sum(axis=(1, 2)))
    scene.play(100, PERIOD_S)
    scene.finish()
    values = [got.value for got in scene.readings["costly"].results if got.status == "ok"]
    return (
        f"the top job's niceness was {sorted(set(values[:45]))} alone, and {sorted(set(values[45:]))} after"
    )


def many_readers(count: int, scene: Scene) -> str:
    scene.client.submit({"whole": scene.phi[::4]}, name="whole")
    scene.play(20, LARGE_PERIOD_S)
    with ExitStack() as readers, scene.meanwhile(scene.memory_mb, 0.2) as memory:
        for _ in range(count):
            readers.enter_context(Python("-c", READER, scene.site.address))
        scene.play(60, LARGE_PERIOD_S)
    scene.finish()
    delays = f"after {scene.delay(range(5, 21))} alone and {scene.delay(range(35, 81))} with readers"
    return f"{scene.seen()}, {delays}; at most {max(memory):.0f} MB; {scene.evictions()}"


def large_constant(scene: Scene) -> str:
    """The other analyst has a process of its own, since packing the constant holds the GIL."""
    scene.play(3, 1.0)
    with Python("-c", WEIGHER, scene.site.address) as analyst:
        scene.play(25, 1.0)
        assert analyst.wait() == 0
    sent_mb = scene.client.scheduler_statistics().bytes_out / 1e6
    scene.finish()
    theirs = Counter((result.status, result.reason) for result in scene.client.job("weighted").results("sum"))
    gap_s = max(gap.length_s for gap in report.gaps(scene.readings["alert"]))
    figures = f"{gap_s:.2f} s apart at most; the scheduler sent {sent_mb:.0f} MB; {scene.evictions()}"
    return f"{scene.seen()}, {figures}; the other job got {dict(theirs)}"


def small_worker(scene: Scene) -> str:
    scene.site.add_worker("small", memory_limit_bytes=300_000_000)
    scene.play(40, LARGE_PERIOD_S)
    ranks = {worker.machine: worker.ranks for worker in scene.client.status().workers}
    scene.finish()
    return f"{scene.seen()}; ranks by worker: {ranks}"


def ten_jobs(scene: Scene) -> str:
    for number in range(9):
        scene.submit_total(f"total{number}", priority=number % 3 - 1)
    scene.play(2, MAIN_PERIOD_S)
    before = scene.client.scheduler_statistics()
    scene.play(8, MAIN_PERIOD_S)
    after = scene.client.scheduler_statistics()
    scene.finish()
    messages = after.messages_in + after.messages_out - before.messages_in - before.messages_out
    return f"{messages / 8:.1f} scheduler messages a step; {scene.seen('total0')}"


CASES = {  # Each has its field, and the alert's priority.
    "hangs-below": (hangs, SMALL, 1),
    "hangs-beside": (hangs, SMALL, 0),
    "slow-below": (partial(too_slow, 5, -1), SMALL, 0),
    "slow-beside": (partial(too_slow, 5, 0), SMALL, 0),
    "at-70-percent": (partial(too_slow, 1 / 0.7, 0), SMALL, 0),
    "ten-times-over": (partial(too_slow, 10, 0, period_s=0.02), Field(4, 1 << 20, heavy=1), 0),
    "hangs-in-a-recipe": (hangs_in_a_recipe, SMALL, 0),
    "outlasts-its-run": (outlasts_its_run, SMALL, 0),
    "outlasts-faults": (outlasts_faults, SMALL, 0),
    "hangs-below-amid-faults": (partial(below_amid_faults, True), SMALL, 0),
    "slow-below-amid-faults": (partial(below_amid_faults, False), SMALL, 0),
    "churn": (churn, SMALL, 0),
    "lags-an-element": (partial(lags, lambda scene: scene.corner.lag(40)), LARGE, 0),
    "lags-an-element-far": (partial(lags, lambda scene: scene.corner.lag(512)), LARGE, 0),
    "lags-a-maximum": (partial(lags, lambda scene: scene.phi.max(axis=(1, 2)).lag(64)), LARGE, 0),
    "cheaper-probe": (cheaper_probe, SMALL, 1),
    "30-readers": (partial(many_readers, 30), LARGE, 0),
    "90-readers": (partial(many_readers, 90), LARGE, 0),
    "large-constant": (large_constant, Field(8, 31_500_000, heavy=1), 0),
    "small-worker": (small_worker, LARGE, 0),
    "slow-below-with-sums": (partial(too_slow, 5, -1, sums=nullcontext), SMALL, 0),
    "ten-jobs": (ten_jobs, Field(64, 256), 1),
}


def measure(name: str, directory: Path) -> str:
    case, field, priority = CASES[name]
    with Site(directory, []) as site:
        for machine in "abc":
            site.add_worker(machine, memory_limit_bytes=MEMORY_LIMIT_BYTES)
        with Scene(site, directory, field, priority) as scene:
            return case(scene)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    for name in parser.parse_args().cases:
        with tempfile.TemporaryDirectory() as scratch:
            print(f"| {name} | {measure(name, Path(scratch))} |", flush=True)
