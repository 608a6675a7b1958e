"""How one chunk of a truncated PCA's basis is stored, and the passes over it.

The basis is by far the largest thing that is kept and copied, so it is held in few bits. A chunk's features,
in C order, are cut into tiles. Within a tile each row has a float64 unit, and its entries count those units.
Rows that are not published take half the bits: their rounding is relative to their own, smaller length.
A complex row is stored as two: its real part, then its imaginary part.
"""

import math
from dataclasses import dataclass
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tailrace.analyses.sketch import Turn
from tailrace.analyses.spectrum import merge_pivots, pivots
from tailrace.simd import _native

TILE_FEATURES = 128
"""As in `simd/stack.h`."""
_BATCH_TILES = 64
_TIMES_I = np.array([[0.0, -1.0], [1.0, 0.0]])


@dataclass(frozen=True)
class Layout:
    dtype: np.dtype[Any]
    """Of the published components."""
    leading: int
    """The rows that are published."""
    spare: int
    """All others, the trials and probes included."""

    @cached_property
    def tile(self) -> np.dtype[Any]:
        """A chunk of the basis is an array of these."""
        parts = self._parts
        fine, coarse = ("i4", "i2") if self.dtype.itemsize == 4 * parts else ("f8", "i4")
        return np.dtype(
            [
                ("unit", "f8", (parts * (self.leading + self.spare),)),
                ("leading", fine, (parts * self.leading, TILE_FEATURES)),
                ("spare", coarse, (parts * self.spare, TILE_FEATURES)),
            ],
            align=True,
        )

    def count_tiles(self, shape: tuple[int, ...]) -> int:
        return math.ceil(math.prod(shape) / TILE_FEATURES)

    def overlaps(self, basis: NDArray[Any], offsets: NDArray[Any]) -> NDArray[Any]:
        """One chunk's term of the Gram matrix of the basis stacked on the offsets."""
        gram = np.empty((self._parts * (self.leading + self.spare + len(offsets)),) * 2)
        _native.overlaps(*self._stack(basis, offsets), gram)
        if self._parts == 1:
            return gram
        return gram[::2, ::2] + gram[1::2, 1::2] + 1j * (gram[1::2, ::2] - gram[::2, 1::2])

    def turned(self, basis: NDArray[Any], offsets: NDArray[Any], turn: Turn) -> NDArray[Any]:
        """Overwrites the basis: it is this step's own, and its only other reader has led to `turn`."""
        if (mix := turn.mix) is None:
            return basis
        if self._parts == 2:
            mix = np.kron(mix.real, np.eye(2)) + np.kron(mix.imag, _TIMES_I)
        basis = np.require(basis, requirements=["C", "A", "W"])
        _native.turn(*self._stack(basis, offsets), np.ascontiguousarray(mix), turn.fill, basis)
        return basis

    def pivots(self, basis: NDArray[Any]) -> NDArray[Any]:
        """Each leading row's entry of the largest magnitude. The units tell which tiles can hold it."""
        units = basis["unit"][:, : self._parts * self.leading].reshape(len(basis), self.leading, -1)
        tiles = np.unique(units.argmax(axis=0))
        if self._parts == 2:
            bounds = np.hypot(units[..., 0], units[..., 1])
            tiles = np.union1d(tiles, np.nonzero(bounds > units.max(axis=(0, 2)))[0])
        batches = np.array_split(tiles[:, None], math.ceil(len(tiles) / _BATCH_TILES))
        entries = (self._entries(basis, batch, np.arange(TILE_FEATURES)) for batch in batches)
        return merge_pivots(*(pivots(each.reshape(self.leading, -1)) for each in entries))

    def components(
        self, basis: NDArray[Any], turn: Turn, place: tuple[tuple[int, ...], tuple[range, ...]]
    ) -> NDArray[Any]:
        """The leading rows at unit length. `place` is the chunk's shape, and the points wanted."""
        shape, points = place
        entries = self._entries(
            basis, *np.divmod(np.ravel_multi_index(np.ix_(*points), shape), TILE_FEATURES)
        )
        scatters = turn.tally.kept[: self.leading]
        return np.asarray(entries.T / np.sqrt(np.where(scatters, scatters, 1)), self.dtype).T

    @property
    def _parts(self) -> int:
        return 2 if self.dtype.kind == "c" else 1

    def _stack(
        self, basis: NDArray[Any], offsets: NDArray[Any]
    ) -> tuple[tuple[int, int, int, int], NDArray[Any], NDArray[Any], int]:
        leading, spare = self.tile["leading"], self.tile["spare"]
        layout = leading.shape[0], leading.base.itemsize, spare.shape[0], spare.base.itemsize
        rows = offsets if self._parts == 1 else np.stack([offsets.real, offsets.imag], axis=1)
        basis, rows = (np.require(each, requirements=["C", "A"]) for each in (basis, rows))
        return layout, basis, rows, offsets[0].size

    def _entries(self, basis: NDArray[Any], tiles: NDArray[Any], columns: NDArray[Any]) -> NDArray[Any]:
        """The leading rows at some features."""
        units = basis["unit"][tiles, : self._parts * self.leading]
        values: NDArray[Any] = np.multiply(basis["leading"][tiles, :, columns], units, order="C")
        return np.moveaxis(values if self._parts == 1 else values.view(np.complex128), -1, 0)
