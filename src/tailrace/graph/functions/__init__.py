"""NumPy's functions on virtual arrays. Axes are numbered as in the virtual array, time being 0."""

from tailrace.graph.functions import (
    axes,
    calculus,
    columns,
    elementwise,
    histograms,
    joins,
    lines,
    lists,
    products,
    quantiles,
    reductions,
)

__all__ = [
    "axes",
    "calculus",
    "columns",
    "elementwise",
    "histograms",
    "joins",
    "lines",
    "lists",
    "products",
    "quantiles",
    "reductions",
]
