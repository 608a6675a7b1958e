"""NumPy's sums of products on virtual arrays. Each is elementwise maths and a sum, so slices pass through."""

from collections.abc import Hashable, Sequence
from functools import reduce
from operator import mul
from typing import Any, TypeAlias

import numpy as np
from numpy.lib.array_utils import normalize_axis_index

from tailrace.graph.api import alignment
from tailrace.graph.api.array import VirtualArray
from tailrace.graph.functions.sparse import is_sparse, sparse_product
from tailrace.graph.rules import labelling
from tailrace.graph.rules.calls import USE_APPLY, constant, implements, public_name
from tailrace.graph.rules.spellings import tensordot_terms

Term: TypeAlias = list[Hashable]
"""A symbol for each axis of an array, as in einsum. Axes with the same symbol are paired."""


def _operand(x: Any) -> Any:
    return x if isinstance(x, VirtualArray) else constant(x)


def _numbers(x: Any, axis: Any) -> Any:
    return x.axis_numbers(axis) if isinstance(x, VirtualArray) else axis


def _vectors(a: Any, b: Any, axis: Any) -> list[Any]:
    """Where the vectors' axis is given by a name that both operands have, their other axes go by name too."""
    operands = [_operand(a), _operand(b)]
    is_named = isinstance(axis, str) and all(axis in getattr(x, "dims", ()) for x in operands)
    return alignment.broadcast(operands) if is_named else operands


@implements(np.matmul, virtual=None)
def _matmul(function: Any, a: Any, b: Any) -> Any:
    if is_sparse(a) or is_sparse(b):
        return sparse_product(a, b)
    a, b = _operand(a), _operand(b)
    if not a.ndim or not b.ndim:
        raise ValueError("np.matmul takes no single numbers: multiply with *")
    left: Term = [*range(2 - a.ndim, 0), "row", "inner"][-a.ndim :]
    right: Term = [*range(2 - b.ndim, 0), "inner", "column"] if b.ndim > 1 else ["inner"]
    kept: Term = [*range(2 - max(a.ndim, b.ndim), 0), *["row"] * (a.ndim > 1), *["column"] * (b.ndim > 1)]
    return _contract(function, [a, b], [left, right], kept)


@implements(np.dot, virtual=None)
def _dot(function: Any, a: Any, b: Any) -> Any:
    a, b = _operand(a), _operand(b)
    return _tensordot(function, a, b, (-1, max(0, b.ndim - 2))) if a.ndim and b.ndim else a * b


@implements(np.tensordot, virtual=None)
def _tensordot(function: Any, a: Any, b: Any, axes: Any = 2) -> Any:
    a, b = _operand(a), _operand(b)
    if not isinstance(axes, int | np.integer):
        axes = [_numbers(x, own) for x, own in zip((a, b), axes, strict=True)]
    left, right, kept = tensordot_terms(axes, a.ndim, b.ndim)
    return _contract(function, [a, b], [left, right], kept)


@implements(np.vecdot, virtual=None)
def _vecdot(function: Any, a: Any, b: Any, axis: Any = -1) -> Any:
    a, b = _vectors(a, b, axis)
    terms: list[Term] = [[*range(1 - x.ndim, 0)] for x in (a, b)]
    kept: Term = [*range(1 - max(a.ndim, b.ndim), 0)]
    for x, term in zip((a, b), terms, strict=True):
        named = isinstance(axis, str) and not isinstance(x, VirtualArray)
        term.insert(normalize_axis_index(-1 if named else _numbers(x, axis), x.ndim), "inner")
    return _contract(function, [np.conj(a) if np.iscomplexobj(a) else a, b], terms, kept)


@implements(np.einsum, virtual=None)
def _einsum(function: Any, subscripts: Any, *given: Any, order: Any = "K") -> Any:
    """Implements `np.einsum`, at a cost that grows with the product of all the axes' lengths."""
    if not isinstance(subscripts, str):
        raise TypeError("np.einsum on virtual arrays takes its subscripts as a string, such as 'trz,z->tr'")
    operands = [*map(_operand, given)]
    np.einsum(subscripts, *(np.empty((1,) * x.ndim) for x in operands))  # NumPy checks the subscripts.
    inputs, arrow, output = subscripts.replace(" ", "").partition("->")
    terms = [_term(text, x.ndim) for text, x in zip(inputs.split(","), operands, strict=True)]
    if any(len(set(term)) < len(term) for term in terms):
        raise ValueError(
            "np.einsum on virtual arrays takes a letter once in each term: "
            "take a diagonal with lists, as in x[:, range(n), range(n)]"
        )
    if not arrow:
        output = "..." + "".join(sorted(s for s in inputs if s.isalpha() and inputs.count(s) == 1))
    dotted = len({symbol for term in terms for symbol in term if isinstance(symbol, int)})
    return _contract(function, operands, terms, _term(output, len(output.replace("...", "")) + dotted))


def _term(text: str, ndim: int) -> Term:
    """The axes under `...` are numbered from their end, which is where they line up."""
    before, dots, after = text.partition("...")
    return [*before, *(range(len(before + after) - ndim, 0) if dots else ()), *after]


def _contract(function: Any, operands: Sequence[Any], terms: Sequence[Term], kept: Term) -> Any:
    """The operands' product, summed over the axes whose symbols are not `kept`."""
    operands = alignment.paired(operands, terms)
    name, shapes = public_name(function), " and ".join(str(x.shape) for x in operands)
    timed = [not getattr(x, "static", True) for x in operands]
    symbols = list(dict.fromkeys([*kept, *(symbol for term in terms for symbol in term)]))
    lengths: dict[Hashable, list[Any]] = {symbol: [] for symbol in symbols}
    labels: dict[Hashable, list[tuple[Any, int, bool]]] = {symbol: [] for symbol in symbols}
    aligned = []
    for term, x, has_time in zip(terms, operands, timed, strict=True):
        if any(timed) and (not kept or (term[0] != kept[0] if has_time else kept[0] in term)):
            raise ValueError(
                f"time must be the first axis of the result of {name}, and pair only with time, but the "
                f"shapes are {shapes}: put the virtual array first, as in x @ matrix.T, or name the axes "
                "as in np.einsum('mr,tr->tm', matrix, x)"
            )
        for n, symbol in enumerate(term):
            lengths[symbol].append(x.shape[n])
            if isinstance(x, VirtualArray) and n >= has_time:
                labels[symbol].append((x.axes[n - has_time], x.shape[n], alignment.is_constant(x)))
        order = sorted(range(len(term)), key=lambda n: symbols.index(term[n]))
        key = [slice(None) if symbol in term else None for symbol in symbols[any(timed) and not has_time :]]
        aligned.append(np.transpose(x.labelled(None) if isinstance(x, VirtualArray) else x, order)[*key, ...])
    for symbol, found in lengths.items():
        if len(set(found) - ({1} if symbol in kept or function is np.einsum else set())) > 1:
            raise ValueError(f"the shapes {shapes} do not line up for {name}")
    total = _sum_of_products(aligned, tuple(range(len(kept), len(symbols))))
    axes = [labelling.of_result(labels[symbol], max(lengths[symbol])) for symbol in kept[any(timed) :]]
    return total.derive(total.step, axes)


def _sum_of_products(factors: Sequence[Any], axes: tuple[int, ...]) -> Any:
    """Integers are multiplied in 64 bits, which is what they are added in."""
    first, *others = factors
    dtype = np.result_type(*factors)
    first = (
        first.astype(f"{dtype.kind}8" if dtype.kind in "iu" else dtype)
        if first.dtype.kind in "biu"
        else first
    )
    product: Any = reduce(mul, others, first)
    return product.any(axes) if dtype.kind == "b" else product.sum(axes)


@implements(np.cross, virtual=None)
def _cross(
    _: Any, a: Any, b: Any, axisa: Any = -1, axisb: Any = -1, axisc: Any = -1, axis: Any = None
) -> Any:
    a, b = _vectors(a, b, axis)
    if axis is not None:
        axisa = axisb = axisc = axis
    if isinstance(axisc, str):
        axisc = _numbers(a if isinstance(a, VirtualArray) else b, axisc)
    dtype = np.result_type(a, b)
    a, b = _components_last(a.astype(dtype), axisa), _components_last(b.astype(dtype), axisb)
    a, b = alignment.paired([a, b], [[*[None] * (x.ndim - 1), "component"] for x in (a, b)])
    components = labelling.common([x.axes[-1] for x in (a, b) if isinstance(x, VirtualArray)])
    product: Any = np.stack(
        [a[..., n - 2] * b[..., n - 1] - a[..., n - 1] * b[..., n - 2] for n in range(3)], -1
    )
    return np.moveaxis(product.derive(product.step, [*product.axes[:-1], components]), -1, axisc)


def _components_last(x: Any, axis: Any) -> Any:
    axis = -1 if isinstance(axis, str) and not isinstance(x, VirtualArray) else _numbers(x, axis)
    if x.shape[axis] != 3:
        raise ValueError(f"np.cross needs vectors of 3 components, not {x.shape[axis]}: {USE_APPLY}")
    return np.moveaxis(x, axis, -1)
