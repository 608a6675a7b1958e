"""The built-in analyses. They use nothing of a virtual array that an analyst could not.

Only their values are imported here, so that reading a result needs no Dask.
"""

from tailrace.analyses.values import PCA, Alert

__all__ = ["PCA", "Alert"]
