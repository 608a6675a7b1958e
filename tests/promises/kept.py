"""A chain of batch jobs under `tailrace submit --keep`: python -m tests.promises.kept DIRECTORY.

Each has a new cluster, one fault, and another decomposition, and is killed whole at a random moment.
Some go back many checkpoints.
The recording must have a row for every step, and its states must count each step once.
"""

import argparse
import random
import signal
import time
from pathlib import Path

import numpy as np
from msgspec import json

import tailrace
from tests.promises.campaign import SPLITS
from tests.promises.harness.chain import Segment, id_to_follow
from tests.promises.harness.faults import FAULTS
from tests.promises.harness.processes import Python, send
from tests.promises.harness.restarting import CHECKPOINT_EVERY, PROCESSES, Plan, weights
from tests.promises.harness.site import Site
from tests.system import BIN, eventually

RECIPE = """
from tests.promises.harness.chain import make_recipe

def analyses(arrays):
    return make_recipe()(arrays)
"""
KINDS = ["kill", "pause", "scheduler-restarted", "recorder-killed"]
FAULT_S = 2
PARTS = 128
"""A step's weight is its number, and one of this many parts for each earlier run."""
ROLLBACKS = 0.4
"""The share of the runs that go back to any checkpoint whose states are saved, as after a blow-up."""


def saved_states(top: Path) -> list[dict]:
    path = top / "kept" / "states" / "states.json"
    return json.decode(path.read_bytes())["history"]["snapshots"] if path.exists() else []


def saved_runs(top: Path) -> set[str]:
    return {state["run"] for state in saved_states(top)}


def saved_restarts(top: Path, other_runs: set[str]) -> set[int]:
    """The steps at which the analysis that is judged can go on from a checkpoint of the latest run."""
    states = (state for state in saved_states(top) if state["run"] not in other_runs)
    return {state["step"] for state in states if state["analysis"] == "slow" and state["is_checkpoint"]}


def batch_job(segment: Segment, kind: str, chance: random.Random) -> None:
    top = segment.directory.parent
    known = saved_runs(top)
    with Site(segment.directory, "abcd"[: chance.choice([3, 4])]) as site:

        def start(*arguments) -> Python:
            return site.enter_context(Python(*arguments))

        def pass_steps(count: int) -> None:
            stop = max(segment.positions()) + count
            eventually(lambda: min(segment.positions()) >= stop, f"step {stop}")

        submit = (BIN / "tailrace", "submit", site.address, top / "edge.py", "--keep", top / "kept")
        recorder, plan = start(*submit), json.encode(segment.plan).decode()
        simulation = [
            start(
                "-m",
                "tests.promises.harness.restarting",
                site.address,
                segment.directory / f"ranks-{n}",
                plan,
                n,
            )
            for n in range(PROCESSES)
        ]
        pass_steps(CHECKPOINT_EVERY)
        if kind == "recorder-killed":
            recorder.kill()
            recorder = start(*submit)
        else:
            with FAULTS[kind](site, chance.randrange(len(site.workers))):
                time.sleep(FAULT_S)
        after_fault = max(segment.positions())
        eventually(lambda: any(step > after_fault for step in saved_restarts(top, known)), "a later save")
        pass_steps(4 * CHECKPOINT_EVERY + chance.randrange(CHECKPOINT_EVERY))
        assert recorder.pids, "the recorder has ended"
        everybody = (*simulation, recorder, site.scheduler, *site.workers)
        send(signal.SIGKILL, [pid for process in everybody for pid in process.pids])


def is_sum_of_some(total: float, terms: list[float]) -> bool:
    """Whether some of the terms, which are whole multiples of `1 / PARTS`, add up to exactly this."""
    if not (total * PARTS).is_integer():
        return False
    wanted, parts = int(total * PARTS), [int(term * PARTS) for term in terms]
    # The terms that are left out have a sum too, and that is usually 0.
    if (wanted := min(wanted, sum(parts) - wanted)) < 0:
        return False
    sums, up_to_wanted = 1, (2 << wanted) - 1  # Bit n is set if some of the terms so far add up to n.
    for part in parts:
        sums = (sums | sums << part) & up_to_wanted
    return bool(sums >> wanted)


def check(kept: Path, segments: list[Segment]) -> str:
    """A step that the recorder missed may be in the state. A step that it recorded is there exactly once."""
    rows = tailrace.open_results(kept)["slow"].load()
    assert list(rows.step.values) == list(range(rows.sizes["step"])), f"rows are missing: {rows.step.values}"
    assert len({*rows.since.values[rows.status.values == "ok"]}) == 1, "the state began afresh"
    total, missed = 0.0, []
    for step, status, value in zip(
        rows.step.values.tolist(), rows.status.values, rows.value.values, strict=True
    ):
        number = max(segment.plan.number for segment in segments if segment.plan.first_step <= step)
        weight = weights(number, step)[0]
        if status == "missed":
            missed.append(weight)
        elif status != "skipped":
            is_right = status == "ok" and is_sum_of_some(value - total - weight, missed)
            assert is_right, f"step {step} is {status}, with {value}"
            total, missed = value, []
    return str(
        dict(zip(*(column.tolist() for column in np.unique(rows.status, return_counts=True)), strict=True))
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new one, for the records")
    parser.add_argument("--runs", type=int, default=8)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    top, chance, segments = options.directory.absolute(), random.Random(options.seed), []
    top.mkdir(parents=True)
    (top / "edge.py").write_text(RECIPE)
    first_step, restarts = 0, set()
    for number in range(options.runs):
        follows = id_to_follow(segments, first_step)
        plan = Plan(
            number, first_step, chance.choice(SPLITS), chance.random() < 0.4, chance.choice([1, 3]), follows
        )
        segments.append(segment := Segment(plan, top / f"run{number}"))
        segment.directory.mkdir()
        known = saved_runs(top)
        batch_job(segment, kind := chance.choice(KINDS), chance)
        saved = {step for step in saved_restarts(top, known) if step <= segment.restarts()[0]}
        restarts = {step for step in restarts if step <= first_step} | saved
        first_step = chance.choice(sorted(restarts)) if chance.random() < ROLLBACKS else max(restarts)
        print(f"{plan}, {kind}: {check(top / 'kept', segments)}", flush=True)


if __name__ == "__main__":
    main()
