"""Histograms and sums by label of a field's chunks, in one pass with the arithmetic behind their samples."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import accumulate, pairwise
from typing import Any

import numpy as np

from tailrace.executor.kernels.chains import MOST_OPERANDS, MOST_STEPS, report
from tailrace.executor.kernels.elementwise import Kernel
from tailrace.executor.kernels.reducers import Array
from tailrace.executor.kernels.scanning import Pass, Scan, Scannable, as_pass
from tailrace.simd import binding
from tailrace.simd.programs import Output, fused


@dataclass(frozen=True)
class Binning(Scannable):
    """The inputs are those of each kernel in turn, and then the edges of each axis."""

    kernels: tuple[Kernel, ...]
    """They give real samples of one shape: the variables or the labels, and then perhaps the weights."""
    by_numpy: Callable[..., Array]
    """It takes the samples and the edges. It does what no kernel can, and raises what is wrong."""
    edges: int = 0
    groups: int = 0
    dtype: np.dtype[Any] | None = None
    """That of the sums by label."""

    def run(self, *inputs: Any) -> Array:
        if found := self._pass:
            (totals,), flags = binding.run(found.program, found.operands(*inputs))
            if not flags & binding.GAVE_UP:
                report(flags)
                return np.asarray(found.value(totals))
        samples = [
            kernel.compute(*inputs[own]) for kernel, own in zip(self.kernels, self._inputs, strict=True)
        ]
        return self.by_numpy(*samples, *inputs[self._inputs[-1].stop :])

    def scan(self, *inputs: Any) -> Scan | None:
        return self._pass and self._pass.scan(inputs)

    @cached_property
    def _inputs(self) -> list[slice]:
        counts = [len(kernel.arrangements) for kernel in self.kernels]
        return [slice(*pair) for pair in pairwise(accumulate(counts, initial=0))]

    @cached_property
    def _pass(self) -> Pass | None:
        passes = [found for kernel in self.kernels if (found := as_pass(kernel.compute))]
        programs = [found.program for found in passes]
        count, steps = sum(program.operands for program in programs), sum(len(x.steps) for x in programs)
        if len(passes) < len(self.kernels) or count + self.edges > MOST_OPERANDS or steps > MOST_STEPS:
            return None
        joined, _ = fused((x, [(n, slot) for slot in range(x.operands)]) for n, x in enumerate(programs))
        moved = [slot + self.edges * (slot >= count) for slot in range(count + len(joined.steps))]
        slots = tuple(moved[output.slots[0]] for output in joined.outputs)
        program = joined._replace(
            operands=count + self.edges,
            steps=tuple(
                step._replace(arguments=tuple(moved[n] for n in step.arguments)) for step in joined.steps
            ),
            outputs=(Output("histogram" if self.edges else "bincount", slots, "float64"),),
            edges=self.edges,
            groups=self.groups,
        )
        paired, end = list(zip(passes, self._inputs, strict=True)), self._inputs[-1].stop

        def operands(*inputs: Any) -> Sequence[Array]:
            samples = [array for found, own in paired for array in found.operands(*inputs[own])]
            return [*samples, *[np.ascontiguousarray(edges, np.float64) for edges in inputs[end:]]]

        numbers = [None if n is None else own.start + n for found, own in paired for n in found.inputs]
        return Pass(program, operands, [*numbers, *range(end, end + self.edges)], self._value)

    def _value(self, totals: Array) -> Array:
        return totals if self.edges else totals[0].astype(self.dtype, copy=False)
