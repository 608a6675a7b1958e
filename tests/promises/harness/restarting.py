"""Some ranks of a simulation that restarts from checkpoints: ADDRESS LOG PLAN PROCESS, with a `Plan` in JSON.

Each run draws its own values, so a step that a restart has superseded differs from the one that replaces it.
The ranks keep their pace until SIGTERM closes them, and log their verdicts and rank 0's steering values.
"""

import itertools
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path

import numpy as np
from msgspec import Struct, json

import tailrace
from tests.checker.field import time_of
from tests.checker.ranks import SCRIBBLE, Stopwatch, hold_the_gil
from tests.system import PATIENCE_S

SHAPE = (360, 120)
PATTERNS = 3
"""Each step is a mix of this many patterns, so a PCA with as many components drops nothing."""
CHECKPOINT_EVERY, BURST_EVERY = 10, 13
PERIOD_S = 0.15
PROCESSES = 2
ID_FILE = "id"
"""It lies beside the logs, and has what a real simulation would store in its checkpoints."""


class Plan(Struct, frozen=True):
    number: int
    first_step: int
    split: tuple[int, int]
    holds_gil: bool = False
    blocks: int = 1
    """Each rank's share is cut into this many strips, which are dealt out among the ranks."""
    follows: str = ""

    @property
    def size(self) -> int:
        return self.split[0] * self.split[1]

    def boxes(self, rank: int) -> list[tuple[slice, ...]]:
        split = self.split[0] * self.blocks, self.split[1]
        return [
            tuple(
                slice(length * place // parts, length * (place + 1) // parts)
                for length, place, parts in zip(SHAPE, divmod(strip, split[1]), split, strict=True)
            )
            for strip in range(rank, self.size * self.blocks, self.size)
        ]


class Told(Struct):
    """A later entry for the same rank and step has a later status."""

    rank: int
    step: int
    status: str
    stall_s: float
    """Without the wait for a core that other programs had."""
    steering: dict[str, float] = {}
    nbytes: int = 0


@cache
def patterns() -> np.ndarray:
    """The first three elements of a step are its weights."""
    drawn = np.random.default_rng(0).integers(0, 9, (PATTERNS, *SHAPE)).astype(float)
    drawn[:, 0, :PATTERNS] = np.eye(PATTERNS)
    return drawn


@cache
def weights(number: int, step: int) -> np.ndarray:
    """The first tells the run and step apart from all others, and the second is negative in a burst."""
    drawn = np.random.default_rng([number, step]).integers(1, 4000, PATTERNS).astype(float)
    return np.array([step + number / 128, drawn[1] * (-1 if step % BURST_EVERY == 0 else 1), drawn[2]])


def field(number: int, step: int) -> np.ndarray:
    return np.tensordot(weights(number, step), patterns(), 1)


def arrays_of(whole: np.ndarray) -> dict[str, np.ndarray]:
    """`psi` is read only in a narrower type, and `chi` only by an alert, so the ranks can reduce both."""
    return {"phi": whole, "psi": whole / 3, "chi": -whole}


def play(address: str, log: Path, plan: Plan, process: int) -> None:
    ending = []
    signal.signal(signal.SIGTERM, lambda *_: ending.append(True))
    bridges, pending = {}, []
    for rank in range(process, plan.size, PROCESSES):
        blocks = [
            tailrace.Block(SHAPE, [s.start for s in box], [s.stop - s.start for s in box], "float64")
            for box in plan.boxes(rank)
        ]
        arrays = dict.fromkeys(("phi", "psi", "chi"), blocks)
        bridges[rank] = tailrace.Bridge(
            address,
            rank=rank,
            size=plan.size,
            arrays=arrays,
            first_step=plan.first_step,
            follows=plan.follows,
            launch="restarting",
        )

    if 0 in bridges:
        log.with_name(ID_FILE).write_text(bridges[0].id)

    def write(entries: list[Told]) -> None:
        with log.open("ab") as file:
            file.write(b"".join(json.encode(entry) + b"\n" for entry in entries))

    def log_verdicts() -> None:
        for told, receipt in pending:
            told.status, told.nbytes = receipt.status, receipt.distinct_bytes
        write([told for told, _ in pending if told.status != "pending"])
        pending[:] = [entry for entry in pending if entry[0].status == "pending"]

    for bridge in bridges.values():
        bridge.wait_for_analysis(PATIENCE_S)
    began_at = time.time()
    for step in itertools.takewhile(lambda _: not ending, itertools.count(plan.first_step)):
        wholes = arrays_of(field(plan.number, step))
        for rank, bridge in bridges.items():
            pieces = {name: [whole[box].copy() for box in plan.boxes(rank)] for name, whole in wholes.items()}
            with Stopwatch() as watch:
                receipt = bridge.put(pieces, time_of(step), checkpoint=(step + 1) % CHECKPOINT_EVERY == 0)
            told = Told(rank, receipt.step, "pending", watch.took_s - watch.queued_s, bridge.steering())
            for piece in itertools.chain(*pieces.values()):
                piece.fill(SCRIBBLE)
            pending.append((told, receipt))
            write([told])
        log_verdicts()
        due_at = began_at + (step + 1 - plan.first_step) * PERIOD_S
        (hold_the_gil if plan.holds_gil else time.sleep)(max(0.0, due_at - time.time()))
    with ThreadPoolExecutor(len(bridges)) as pool:
        list(pool.map(lambda bridge: bridge.close(), bridges.values()))
    log_verdicts()


if __name__ == "__main__":
    play(sys.argv[1], Path(sys.argv[2]), json.decode(sys.argv[3], type=Plan), int(sys.argv[4]))
