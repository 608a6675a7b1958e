"""The built-in analyses. Only the PCA uses more of a virtual array than an analyst could.

Only their values are imported here, so that reading a result needs no Dask.
"""

from tailrace.analyses.values import PCA, Alert

__all__ = ["PCA", "Alert"]
