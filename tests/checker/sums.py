"""A family of exact running sums, from which the jobs that come and go are drawn."""

import math
import random

import numpy as np
from msgspec import Struct

from tests.checker.field import PSI_EVERY

WEIGHTS = 251
"""The selected rows are weighted from 1 to this in turn, so state that returns to the wrong rank shows."""


class Sum(Struct, frozen=True):
    rows: tuple[int, int, int]
    array: str = "phi"
    every: int = 1
    meshed: bool = False
    """Whether each element is multiplied by the mesh's."""
    chunked: bool = True
    """Whether the state has 8 bytes for every element read, or is one number."""
    list_seed: int | None = None
    """If set, a list picks a third of the `rows` at random. With an odd seed it is out of order."""

    def indices(self) -> np.ndarray:
        rows = np.arange(*self.rows)
        if self.list_seed is None:
            return rows
        picked = np.random.default_rng(self.list_seed).permutation(rows)[: len(rows) // 3 + 1]
        return picked if self.list_seed % 2 else np.sort(picked)

    @property
    def stride(self) -> int:
        return math.lcm(self.every, PSI_EVERY if self.array == "psi" else 1)


def sparse(rows: int) -> dict[str, Sum]:
    """Two sums that have no row in common, and that leave rank 0 and some others nothing to send."""
    return {
        "listed": Sum((rows // 4, 3 * rows // 4, 1), list_seed=0),
        "edge": Sum((rows - rows // 20, rows, 1), chunked=False),
    }


def draw(chance: random.Random, rows: int) -> Sum:
    start, stop = chance.choice([(0, rows), sorted(chance.sample(range(rows + 1), 2))])
    return Sum(
        (start, stop, chance.choice([1, 1, 2, 7])),
        array=chance.choice(["phi", "psi"]),
        every=chance.choice([1, 1, 2]),
        meshed=chance.random() < 0.5,
        chunked=chance.random() < 0.5,
    )
