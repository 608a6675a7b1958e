"""The fields of a made-up turbulence code, and the ranks that put them.

Three fluid fields are in double precision, in Fortran order and inside ghost cells. A spectral potential and
a 5-D distribution function are complex. The metric and the flux surfaces are static. Step t puts variant
t % 3 of each field, so making data costs nothing during a run.
"""

from dataclasses import dataclass
from functools import cached_property
from math import isqrt, prod
from typing import Any

import numpy as np

import tailrace
from benchmarks.simulation import Ranks
from benchmarks.workload import VARIANTS

GHOSTS = 2
FLUID_MEANS = {"n": 2.0, "T": 3.0, "phi": 0.0}
VELOCITIES = (16, 8)
SURFACES = 24


@dataclass(frozen=True)
class Plasma:
    """Every array is cut along its first two axes."""

    ranks: int
    cells: tuple[int, int, int]
    """A rank's cells of a fluid field, along r, theta and zeta."""
    seed: int

    @cached_property
    def grid(self) -> tuple[int, int]:
        columns = max(n for n in range(1, isqrt(self.ranks) + 1) if self.ranks % n == 0)
        return self.ranks // columns, columns

    def blocks(self, rank: int) -> dict[str, tailrace.Block]:
        r, theta, zeta = self.cells
        return {
            **{name: self._block(rank, self.cells, "float64") for name in FLUID_MEANS},
            "phi_k": self._block(rank, (r, theta, zeta // 2), "complex128"),
            "f": self._block(rank, (max(1, r // 4), max(1, theta // 4), zeta // 4, *VELOCITIES), "complex64"),
            "jacobian": self._block(rank, self.cells, "float64", static=True),
            "surface": self._block(rank, self.cells, "int32", static=True),
        }

    def _block(self, rank: int, shape: tuple[int, ...], dtype: str, static: bool = False) -> tailrace.Block:
        (rows, columns), (row, column) = self.grid, divmod(rank, self.grid[1])
        start = (row * shape[0], column * shape[1], *[0] * len(shape[2:]))
        return tailrace.Block(
            (rows * shape[0], columns * shape[1], *shape[2:]), start, shape, dtype, static=static
        )

    @property
    def step_bytes(self) -> int:
        moving = [block for block in self.blocks(0).values() if not block.static]
        return sum(prod(block.global_shape) * np.dtype(block.dtype).itemsize for block in moving)

    def variant(self, rank: int, number: int) -> dict[str, np.ndarray]:
        random, blocks = np.random.default_rng([self.seed, rank, number]), self.blocks(rank)
        arrays = {}
        for name, mean in FLUID_MEANS.items():
            padded = np.asfortranarray(np.pad(random.normal(mean, 0.25, self.cells), GHOSTS))
            arrays[name] = padded[(slice(GHOSTS, -GHOSTS),) * 3]
        for name in "phi_k", "f":
            real, imaginary = random.normal(0.5, 1, (2, *blocks[name].shape))
            arrays[name] = (real + 1j * imaginary).astype(blocks[name].dtype)
        return arrays

    def statics(self, rank: int) -> dict[str, np.ndarray]:
        block = self.blocks(rank)["jacobian"]
        r, theta, zeta = np.ix_(
            *(np.arange(*span) / n for span, n in zip(block.box, block.global_shape, strict=True))
        )
        shaped = r * (0.9 + 0.1 * np.cos(2 * np.pi * (theta - zeta)))
        return {"jacobian": 1 + shaped, "surface": (SURFACES * shaped).astype("int32")}

    def whole(self, number: int) -> dict[str, np.ndarray]:
        """A variant of all ranks together. Like the analyst's arrays, those that move have a time axis."""
        blocks = self.blocks(0)
        arrays = {name: np.empty(block.global_shape, block.dtype) for name, block in blocks.items()}
        for rank in range(self.ranks):
            own = self.blocks(rank)
            for name, part in (self.variant(rank, number) | self.statics(rank)).items():
                arrays[name][tuple(slice(*span) for span in own[name].box)] = part
        return {name: array if blocks[name].static else array[None] for name, array in arrays.items()}


class PlasmaRanks(Ranks):
    field: Any

    def reference(self) -> None:
        """The analyst works out the answers from the whole fields."""

    def declaration(self, rank: int, arrays: int) -> dict[str, tailrace.Block]:
        return self.field.blocks(rank)

    def arrays(self, rank: int, step: int, chunk: Any) -> dict[str, np.ndarray]:
        return chunk | self.field.statics(rank) if step == 0 else chunk

    def _stamped(self, step: int) -> list[Any]:
        return [variants[step % VARIANTS] for variants in self.chunks]
