"""The built-in analyses. They use nothing of a virtual array that an analyst could not."""

from tailrace.analyses.alerts import alert
from tailrace.analyses.derivatives import derivative
from tailrace.analyses.pca import incremental_pca
from tailrace.analyses.values import PCA, Alert

__all__ = ["PCA", "Alert", "alert", "derivative", "incremental_pca"]
