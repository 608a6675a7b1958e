"""How a rank's blocks compare with the largest on its machine, whose copy its sending must not slow."""

import numpy as np

from tailrace.protocol.wire.documents import Run


class BlockSizes:
    def __init__(self, run: Run) -> None:
        self.run, self._own = run.id, np.zeros(run.size)
        for layout in run.layouts.values():
            if not (layout.static or layout.columns):
                blocks = layout.blocks
                elements = (blocks.stops - blocks.starts).prod(axis=1, dtype=float)
                self._own += np.bincount(blocks.ranks, elements, run.size) * np.dtype(layout.dtype).itemsize
        self._machines, self._largest = run.machines, dict[str, float]()
        for machine, size_bytes in zip(run.machines, self._own.tolist(), strict=False):
            self._largest[machine] = max(size_bytes, self._largest.get(machine, 0))

    def of(self, rank: int) -> tuple[float, float]:
        """The bytes of the rank's changing arrays, and the most that a rank of its machine has."""
        return float(self._own[rank]), self._largest[self._machines[rank]] if self._machines else 0.0
