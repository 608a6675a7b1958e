"""`x.groupby(labels)`: reductions over regions of any form, such as flux surfaces."""

from dataclasses import dataclass
from operator import index
from typing import Any

import numpy as np

from tailrace.executor.kernels.samples.groups import MOST_GROUPS, ByLabel, require_exact
from tailrace.graph.api.base import ArrayBase
from tailrace.graph.api.dispatch import apply_elementwise
from tailrace.graph.ir import precision
from tailrace.graph.ir.fields import Constant
from tailrace.graph.ir.gather import Grouped
from tailrace.graph.rules.calls import constant
from tailrace.graph.rules.labelling import Axis
from tailrace.protocol.state.public_calls import public_call

GROUP_DIM = "group"


@dataclass(frozen=True, eq=False)
class GroupBy:
    """Each reduction has entry i for the label i. A label that is not used has a sum and a count of 0."""

    x: Any
    labels: Any
    groups: int | None

    def sum(self) -> Any:
        return reduce_groups(self.x, self.labels, self.groups, "sum")

    def count(self) -> Any:
        return reduce_groups(self.x, self.labels, self.groups, "count")

    def mean(self, weights: Any = None) -> Any:
        return reduce_groups(self.x, self.labels, self.groups, "mean", weights)

    def max(self) -> Any:
        return reduce_groups(self.x, self.labels, self.groups, "max")

    def min(self) -> Any:
        return reduce_groups(self.x, self.labels, self.groups, "min")


@public_call
def reduce_groups(x: Any, labels: Any, groups: int | None, how: str, weights: Any = None) -> Any:
    labels, groups = _checked(x, labels, groups)
    axes = [*x.axes[: len(x.axes) - len(labels.shape)], Axis(GROUP_DIM)]

    def reduced(values: Any, ufunc: np.ufunc = np.add) -> Any:
        values = values.with_wide_products()
        is_exact = how in ("sum", "count") and values.dtype.kind in "biu"
        dtype = np.zeros(1, values.dtype).sum().dtype if is_exact else precision.double(values.dtype)
        field = Grouped(values.expression, labels, ByLabel(ufunc, dtype, groups))
        if field.opaque:
            return values.derive(field.view()).altered(picked=True, picked_axes=tuple(axes))
        return values.derive(field.view(), axes)

    if how == "count":
        return reduced(np.ones_like(x, bool))
    if how == "sum":
        result = reduced(x)
    elif how == "mean":
        spread = np.ones_like(x, bool) if weights is None else np.ones_like(x, bool) * weights
        if spread.shape != x.shape:
            raise ValueError(f"weights of the shape {np.shape(weights)} do not fit the shape {x.shape}")
        result = reduced(x if weights is None else x.in_double() * weights) / reduced(spread)
    elif x.dtype.kind == "c":
        raise TypeError(f"complex numbers have no {how}: take their abs or their real part first")
    else:
        extremes = reduced(x, np.maximum if how == "max" else np.minimum)
        if x.dtype.kind in "iu":
            extremes = apply_elementwise(require_exact, extremes)
        result = np.where(reduced(np.ones_like(x, bool)) > 0, extremes, np.nan)
    return result.altered(units=x.units)


def _checked(x: Any, labels: Any, groups: int | None) -> tuple[Any, int | None]:
    """The labels as an expression, and the number of groups, if that can be known here."""
    shape = x.expression.shape
    if isinstance(labels, ArrayBase) and not labels.static:
        raise TypeError("the labels of groupby must be static: for labels that change, use np.histogram")
    if 0 < np.ndim(labels) <= len(shape):
        labels = x.aligned(labels, range(len(shape) - np.ndim(labels), len(shape)))
    if np.shape(labels) != shape[-np.ndim(labels) :] or not shape:
        raise ValueError(f"labels of the shape {np.shape(labels)} do not fit the last axes of {x.shape}")
    is_virtual = isinstance(labels, ArrayBase)
    if (labels := labels if is_virtual else constant(labels)).dtype.kind not in "biu":
        raise TypeError(
            f"the labels of groupby must be integers, not {labels.dtype}: use np.digitize or astype"
        )
    least = 1 if is_virtual else max(1, int(labels.max()) + 1)
    groups = index(groups) if groups is not None else None if is_virtual else least
    if groups is not None and not least <= groups <= MOST_GROUPS:
        raise ValueError(
            f"these labels need {least:,} groups or more, and {MOST_GROUPS:,} is the most, not {groups:,}"
        )
    return labels.expression if is_virtual else Constant(labels).view(), groups
