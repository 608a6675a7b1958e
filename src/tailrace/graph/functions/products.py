"""NumPy's sums of products on virtual arrays. Each is elementwise maths and a sum, so slices pass through."""

from collections.abc import Sequence
from functools import reduce
from operator import mul
from typing import Any

import numpy as np

from tailrace.graph.array import Axes, VirtualArray
from tailrace.graph.functions.registry import implements


@implements(np.matmul, np.dot)
def _product(function: Any, x: Any, weights: Any) -> Any:
    if not isinstance(x, VirtualArray) or np.ndim(weights) > 2 or not getattr(weights, "static", True):
        raise TypeError(
            f"{function.__name__} takes a virtual array and then a fixed vector or matrix; use x.map"
        )
    x.spatial_axes(-1, function.__name__)
    if np.shape(weights)[:1] != x.shape[-1:]:
        raise ValueError(
            f"the shapes {x.shape} and {np.shape(weights)} do not line up for {function.__name__}"
        )
    if np.ndim(weights) == 1:
        return _sum_of_products([x, weights], -1)
    return _sum_of_products([x[..., None], weights], -2)


@implements(np.vecdot)
def _vecdot(_: Any, x: Any, y: Any, *, axis: int = -1) -> Any:
    if axis >= 0 and np.ndim(x) != np.ndim(y):
        raise ValueError("vecdot of arrays with unequal numbers of axes needs the default axis")
    return _sum_of_products([np.conj(x) if np.iscomplexobj(x) else x, y], axis)


@implements(np.einsum)
def _einsum(_: Any, subscripts: str, *operands: Any, optimize: Any = False) -> Any:
    """Lines the operands up, and so costs as much as the product of all the axes' lengths."""
    given, arrow, kept = str(subscripts).replace(" ", "").partition("->")
    terms = given.split(",")
    if not arrow or "." in subscripts or any(len(set(term)) < len(term) for term in [*terms, kept]):
        raise ValueError(
            "einsum on virtual arrays needs '->' and a letter for every axis, once in each term, "
            "as in 'trz,z->tr'; use x.map(f) for other forms"
        )
    labels = [*kept, *sorted(set("".join(terms)) - set(kept))]
    timed = [not getattr(x, "static", True) for x in operands]
    aligned = []
    for term, operand, has_time in zip(terms, operands, timed, strict=True):
        if len(term) != np.ndim(operand) or not set(kept) <= set(given):
            raise ValueError(f"{subscripts!r} does not fit an operand of the shape {np.shape(operand)}")
        if any(timed) and (not kept or term.find(kept[0]) != (0 if has_time else -1)):
            raise ValueError(
                "time must be the first letter of einsum's result, and of the arrays that have it"
            )
        order = sorted(range(len(term)), key=lambda n: labels.index(term[n]))
        key = [slice(None) if label in term else None for label in labels[any(timed) and not has_time :]]
        aligned.append(np.transpose(operand, order)[tuple(key)])
    return _sum_of_products(aligned, range(len(kept), len(labels)))


def _sum_of_products(factors: Sequence[Any], axis: Axes) -> Any:
    """Integers are multiplied in 64 bits, which is what they are added in."""
    first, *others = [x if isinstance(x, VirtualArray) else np.asarray(x) for x in factors]
    kind = np.result_type(first, *others).kind
    product: Any = reduce(mul, others, first.astype(f"{kind}8") if kind in "iu" else first)
    return product.any(axis) if kind == "b" else product.sum(axis)
