"""Which analyses may hold coordinates that a moving window would make untrue.

Once the analyst has coordinates as plain numbers, nothing tells which of their later numbers come from those.
So any analysis that computes with numbers or code of theirs counts.
"""

from collections.abc import Collection
from functools import partial

import numpy as np

from tailrace.executor.kernels import ranges
from tailrace.graph.api.reactions import Reaction
from tailrace.graph.blockwise.applied_scans import AppliedScan
from tailrace.graph.dask.tracing import Traced
from tailrace.graph.ir.expressions import Elementwise, in_order
from tailrace.graph.ir.fields import Constant, Derived, Source
from tailrace.graph.ir.gather import Applied
from tailrace.graph.ir.precision import Divisor
from tailrace.graph.ir.samples.combined import Combined
from tailrace.graph.ir.subexpressions import fields_behind


def fixed_axes(analyses: Collection[Reaction]) -> tuple[str, ...]:
    """What `AnalysisSpec.fixed_axes` holds for a pipeline of these analyses."""
    kept = [array for analysis in analyses for share in analysis.kept for array in share.values()]
    if not any(array.has_given_numbers for array in (*kept, *(analysis.array for analysis in analyses))):
        return ()
    expressions = [x for analysis in analyses for x in analysis.expressions]
    fields = fields_behind(expressions)
    taken = sorted({axis for field in fields if isinstance(field, Source) for axis in field.fixed_axes})
    if not taken or any(isinstance(field, Constant | Traced | Applied | AppliedScan) for field in fields):
        return tuple(taken)
    arguments = [x for field in fields if isinstance(field, Derived) for x in field.arguments]
    formulas = [x for field in fields if isinstance(field, Combined) for x in field.formulas]
    operations = (operation for x in (*expressions, *arguments, *formulas) for operation in in_order(x))
    return tuple(taken) if any(map(_holds_numbers, operations)) else ()


def _holds_numbers(operation: Elementwise) -> bool:
    """A function such as `np.interp` has its numbers bound to it. An exponent is no coordinate."""
    function = operation.function
    if isinstance(function, partial) and function.func is ranges.in_range:
        function = function.args[0]
    operands = operation.operands[:1] if function is np.power else operation.operands
    is_bound = isinstance(function, partial) and not isinstance(function, Divisor)
    return is_bound or any(map(np.isscalar, operands))
