"""The simulated field: a pure function of (seed, rank, step), whose statistics cost nothing to know.

A rank's chunk is `gain * pattern + offset`. The pattern is fixed; gain and offset are drawn for each rank and
step. All are small positive integers, so sums are exact and a missing, doubled or stale chunk changes them.
That is `phi`. With `extras`, `psi` is its odd columns on every third step, and `mesh` the pattern plus 1.
"""

from functools import cached_property

import numpy as np
from msgspec import Struct

COLUMNS = 8
ROW_BYTES = COLUMNS * 4
LEVELS = 17
"""The pattern takes the values below this one."""
THRESHOLD = 1024.5
"""Only a burst exceeds it."""
HEAVY_EVERY = 8
PSI_EVERY = 3
PSI = np.s_[:, 1::2]


def time_of(step: int) -> float:
    """Uneven, so that a derivative over the wrong steps is wrong."""
    return 0.5 * step + 0.125 * (step % 3)


class Field(Struct, frozen=True, dict=True):
    size: int
    chunk_bytes: int = 4096
    heavy: int = 8
    """One rank in HEAVY_EVERY has a chunk this many times as big."""
    seed: int = 0
    extras: bool = False

    @cached_property
    def rows(self) -> np.ndarray:
        weights = np.where(np.arange(self.size) % HEAVY_EVERY == 1, self.heavy, 1)
        return weights * max(1, self.chunk_bytes // ROW_BYTES)

    @cached_property
    def starts(self) -> np.ndarray:
        return np.cumsum(self.rows) - self.rows

    @cached_property
    def shape(self) -> tuple[int, int]:
        return int(self.rows.sum()), COLUMNS

    @cached_property
    def pattern(self) -> np.ndarray:
        """Each rank uses as many of the first rows as it has. The columns differ in spread."""
        tops = np.linspace(LEVELS, 3, COLUMNS).astype(np.uint8)
        noise = np.random.default_rng([self.seed]).integers(0, 256, (self.rows.max(), COLUMNS), np.uint8)
        return noise % tops

    def nbytes(self, rank: int) -> int:
        return int(self.rows[rank]) * ROW_BYTES

    def draw(self, step: int) -> tuple[np.ndarray, np.ndarray]:
        """Every rank's gain and offset. On about a third of the steps one rank has a burst."""
        random = np.random.default_rng([self.seed, 1, step])
        gains, offsets = random.integers(1, 33, self.size), random.integers(1, 512, self.size)
        if random.integers(3) == 0:
            gains[random.integers(self.size)] += 128
        return gains, offsets

    def fill(self, out: np.ndarray, gain: int, offset: int) -> None:
        np.multiply(self.pattern[: len(out)], np.float32(gain), out=out)
        out += np.float32(offset)

    def assembled(self, step: int) -> np.ndarray:
        whole = np.empty(self.shape, np.float32)
        for chunk, gain, offset in zip(np.split(whole, self.starts[1:]), *self.draw(step), strict=True):
            self.fill(chunk, gain, offset)
        return whole

    def locate(self, rows: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """The rank that holds each global row, and the row's number there."""
        ranks = np.searchsorted(self.starts, rows, side="right") - 1
        return ranks, rows - self.starts[ranks]
