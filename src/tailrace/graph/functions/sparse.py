"""Products with SciPy's sparse matrices, such as the operators of a mesh. The workers need no SciPy."""

from typing import Any

import numpy as np

from tailrace.executor.kernels import elementwise
from tailrace.executor.kernels.samples.groups import MOST_GROUPS
from tailrace.graph.api.array import VirtualArray
from tailrace.graph.ir.chunkwise import Picked
from tailrace.graph.ir.fields import Along
from tailrace.graph.rules.calls import USE_APPLY
from tailrace.graph.rules.labelling import Axis


def is_sparse(value: Any) -> bool:
    return hasattr(type(value), "tocsc")


def sparse_product(a: Any, b: Any) -> Any:
    """`a @ b` at each step, where one is sparse and the other is virtual."""
    if is_sparse(b):
        return _along_last_axis(b.T, a)
    axis = -min(len(b.axes), 2)
    return np.moveaxis(_along_last_axis(a, np.moveaxis(b, axis, -1)), -1, axis)


def _along_last_axis(matrix: Any, x: Any) -> Any:
    """Multiplies each entry by the element in its column, and adds the products up by their rows."""
    if matrix.ndim != 2 or x.expression.shape[-1:] != matrix.shape[1:]:
        raise ValueError(f"a sparse matrix of the shape {matrix.shape} does not fit an array of {x.shape}")
    if not (matrix.nnz and matrix.shape[0] <= MOST_GROUPS):
        raise ValueError(
            f"a sparse matrix needs entries, and gives {MOST_GROUPS:,} sums at most: {USE_APPLY}"
        )
    entries, last = matrix.tocsc().tocoo(), len(x.axes) - 1
    columns, repeated = np.unique(entries.col, return_inverse=True)
    used = Picked(x.expression, last, columns.astype(np.intp)).view()
    # Each chunk gives a partial sum for every row. If the elements are less to send, they are joined.
    if (len(used.edges[last]) - 1) * matrix.shape[0] > len(columns):
        joined = Along(used, elementwise.same, [last])
        joined.passes_on([used])
        used = joined.view()
    factors: VirtualArray = x.derive(Picked(used, last, repeated).view())
    kind = np.result_type(factors.dtype, matrix.dtype).kind
    data = entries.data.astype(f"{kind}8") if kind in "iu" else entries.data
    sums = (factors * data).groupby(entries.row, matrix.shape[0]).sum()
    if factors.dtype == matrix.dtype == bool:
        sums = sums.astype(bool)
    return sums.derive(sums.step, [*x.axes[:last], Axis()])
