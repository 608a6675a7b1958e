"""Several operations of float arithmetic as one function, which reads each operand once."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Any, TypeAlias

import numpy as np

from tailrace.executor.kernels.reducers import Array
from tailrace.simd import _native

UFUNCS = (np.add, np.subtract, np.multiply, np.divide, np.square, np.negative, np.absolute)
"""The operations that a chain can hold, in the order of the native loop's codes."""
DTYPES = (np.dtype(np.float32), np.dtype(np.float64))
SLOTS = 24
"""The most operands and steps that the native loop takes together."""

Step: TypeAlias = tuple[np.ufunc, tuple[int, ...]]


@dataclass(frozen=True)
class Chain:
    """Steps name their arguments by slot: the operands, and then the steps' results, each used once.

    Operands that are not `numbers` have the result's shape and type. NumPy takes over if they lie differently
    in memory, and after an overflow or underflow, which it may have been told to report.
    """

    steps: tuple[Step, ...]
    numbers: tuple[bool, ...]

    def __call__(self, *operands: Any) -> Array:
        if (result := self.natively(*operands)) is not None:
            return result
        slots = list(operands)
        for ufunc, arguments in self.steps:
            spent = slots[max(arguments)] if max(arguments) >= len(operands) else None
            slots.append(ufunc(*[slots[n] for n in arguments], out=spent))
        return np.asarray(slots[-1])

    def natively(self, *operands: Any) -> Array | None:
        """Runs the chain in the native loop. Returns None if NumPy has to run it, or would be as fast."""
        first = operands[self.numbers.index(False)]
        if len(self.steps) < 2 or not first.flags.forc:
            return None
        out: Array = np.empty_like(first)
        return out if _native.chain(self._code, self._plain(operands), out) else None

    def extremes(self, *operands: Any) -> tuple[float, float] | None:
        """The result's `min` and `max`, without making it. None where NumPy would take over."""
        return _native.chain(self._code, self._plain(operands), None)

    def _plain(self, operands: Sequence[Any]) -> tuple[Any, ...]:
        return tuple(
            [
                x.item() if number and isinstance(x, np.ndarray | np.generic) else x
                for x, number in zip(operands, self.numbers, strict=True)
            ]
        )

    @cached_property
    def _code(self) -> bytes:
        return bytes(n for ufunc, slots in self.steps for n in (UFUNCS.index(ufunc), slots[0], slots[-1]))


IDENTITY = Chain((), (False,))
