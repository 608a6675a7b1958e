"""The built-in analyses. They are written with `graph.blockwise`, and so become templates.

Only their values are imported here, so that reading a result needs no Dask.
"""

from tailrace.analyses.values import PCA, Alert

__all__ = ["PCA", "Alert"]
