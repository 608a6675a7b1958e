"""Finds the simulation's arrays that a pipeline reads only through `astype`, so that ranks can narrow them.

The expressions stay as they are. Their `astype` then meets elements that already have its type.
"""

from collections import defaultdict
from collections.abc import Sequence

from tailrace.graph.ir.expressions import Expression, Selection, in_order
from tailrace.graph.ir.fields import Derived, Source
from tailrace.graph.ir.precision import is_cast
from tailrace.graph.ir.subexpressions import fields_behind
from tailrace.protocol.arrays.summaries import NARROWER


def narrowed_arrays(expressions: Sequence[Expression]) -> dict[str, str]:
    """By array: the narrower type that every use of it casts it to first."""
    derived = (field for field in fields_behind(expressions) if isinstance(field, Derived))
    roots = [*expressions, *(x for field in derived for x in field.arguments)]
    uses = [(root, root.dtype) for root in roots]
    for x in {x for root in roots for x in in_order(root)}:
        operands = (operand for operand in x.operands if isinstance(operand, Selection))
        uses += [(operand, x.dtype if is_cast(x) else operand.dtype) for operand in operands]
    types: dict[tuple[str, str], set[str]] = defaultdict(set)
    for used, dtype in uses:
        if isinstance(used, Selection) and isinstance(used.field, Source) and not used.field.static:
            types[used.field.layout.name, used.field.layout.dtype].add(dtype.name)
    return {
        array: min(found)
        for (array, own), found in types.items()
        if len(found) == 1 and found <= {*NARROWER.get(own, ())}
    }
