"""A histogram of each step. `map` takes any `dask.array` code, and may return several things."""

import dask.array as da


def histogram(x, edges):
    """The edges are fixed in advance, because the graph is built before any data exists."""

    def count(step):
        counts, _ = da.histogram(step, bins=edges)
        return {"counts": counts, "outside": step.size - counts.sum()}

    return x.map(count)
