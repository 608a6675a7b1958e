"""A family of exact running sums, from which the jobs that come and go are drawn."""

import math
import random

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

    @property
    def stride(self) -> int:
        return math.lcm(self.every, PSI_EVERY if self.array == "psi" else 1)


def draw(chance: random.Random, rows: int) -> Sum:
    start, stop = chance.choice([(0, rows), sorted(chance.sample(range(rows + 1), 2))])
    return Sum(
        (start, stop, chance.choice([1, 1, 2, 7])),
        array=chance.choice(["phi", "psi"]),
        every=chance.choice([1, 1, 2]),
        meshed=chance.random() < 0.5,
        chunked=chance.random() < 0.5,
    )
