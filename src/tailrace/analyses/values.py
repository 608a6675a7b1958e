"""What the built-in analyses publish. A field's `dims` name its axes in xarray."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray


@dataclass(frozen=True)
class Alert:
    """One step's watch over an array."""

    fired: bool
    count: int
    """The elements beyond a level, and those that are NaN or infinite."""
    peak: float
    """The element furthest beyond a level, or else the one nearest to it. NaN beats infinity beats all."""
    index: tuple[int, ...] = field(metadata={"dims": ("axis",)})
    """The peak's place in the simulation's global array, without time.

    After a reduction, a transform or a `map` it has one entry for each axis of the watched array instead.
    The global entries are in the order of the simulation's axes all the same.
    """
    is_global: tuple[bool, ...] = field(default=(), compare=False, metadata={"dims": ("axis",)})
    """For each entry of `index`: true if it counts in the simulation's array, false if in the watched one."""
    excess: float = field(default=0.0, compare=False)
    """How far the peak lies beyond the nearer level: negative while quiet, and inf for NaN or infinity."""
    coords: dict[str, float | int | str] = field(default_factory=dict, compare=False)
    """The peak's coordinate on each axis of the watched array that has coordinates."""


def alerts_in(value: Any) -> dict[tuple[Any, ...], Alert]:
    """The alerts in a value, by the keys that lead to them."""
    if isinstance(value, Alert):
        return {(): value}
    parts = (
        value.items()
        if isinstance(value, Mapping)
        else enumerate(value)
        if isinstance(value, tuple | list)
        else ()
    )
    return {(key, *path): alert for key, part in parts for path, alert in alerts_in(part).items()}


def most_urgent(value: Any) -> Alert | None:
    """The alert that speaks for a value which may hold several: the one that is furthest beyond its level."""
    return max(alerts_in(value).values(), key=lambda alert: (alert.fired, alert.excess), default=None)


@dataclass(frozen=True, eq=False)
class PCA:
    """The principal components of all steps so far, shaped as in scikit-learn."""

    components: NDArray[Any] | None = field(metadata={"dims": ("component", "feature")})
    """(n_components, n_features), or None if left out. A direction that the data lacks is all zeros."""
    explained_variance: NDArray[np.float64] = field(metadata={"dims": ("component",)})
    explained_variance_ratio: NDArray[np.float64] = field(metadata={"dims": ("component",)})
    mean: NDArray[Any] | None = field(metadata={"dims": ("feature",)})
    n_samples: int
    feature_shape: tuple[int, ...] = field(metadata={"dims": ("feature_axis",)})
    """The shape that `mean` and each component have on the grid, at the published points."""
    error: float
    """An estimate of the largest relative error of an explained variance. 0 for the exact method."""
    dropped: float
    """The share of the variance in directions that were dropped. No ratio is off by more."""
    steps_left_out: int
    """The steps that held NaN or infinity, and so are no part of this result."""
    scores: NDArray[Any] | None = field(default=None, metadata={"dims": ("component",)})
    """This step's coefficient on each component, about `mean`. Of several samples, that of their mean.

    They are NaN for a step that is left out.
    """
    method: str = "full"
    """Whether it was worked out from the whole field, "full", or from a "sketch" of it."""
    n_mode_samples: int | None = None
    """How many samples are behind `components` and `mean`: all, or those since a sketch's points changed."""
