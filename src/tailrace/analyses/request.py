"""What an analyst asked of a PCA, checked against the array."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tailrace.analyses.values import PCA
from tailrace.protocol.jobs import MAX_RESULT_BYTES


@dataclass(frozen=True)
class Request:
    """Axes are numbered as in one step."""

    shape: tuple[int, ...]
    feature_axes: tuple[int, ...]
    n_components: int
    strides: Sequence[int] | None
    """How the components and the mean are thinned along each feature axis. None leaves them out."""

    @property
    def feature_shape(self) -> tuple[int, ...]:
        return tuple(self.shape[axis] for axis in self.feature_axes)

    @property
    def features(self) -> int:
        return math.prod(self.feature_shape)

    @property
    def samples_a_step(self) -> int:
        return math.prod(self.shape) // self.features

    @property
    def thinning(self) -> tuple[slice, ...]:
        return tuple(slice(None, None, stride) for stride in self.strides or [1] * len(self.feature_axes))

    @property
    def published_shape(self) -> tuple[int, ...]:
        return tuple(len(range(n)[cut]) for n, cut in zip(self.feature_shape, self.thinning, strict=True))

    def require_publishable(self, bytes_a_feature: int) -> None:
        nbytes = 0 if self.strides is None else math.prod(self.published_shape) * bytes_a_feature
        if nbytes >= MAX_RESULT_BYTES:
            raise ValueError(
                f"the components and the mean take {nbytes / 2**20:,.0f} MiB a step, and a result must be "
                f"under {MAX_RESULT_BYTES >> 20} MiB: pass thin=N to publish every Nth point along each "
                "feature axis, or components=False; the PCA itself still uses every point"
            )

    def answer(
        self,
        scatters: NDArray[np.float64],
        total: float,
        vectors: tuple[NDArray[Any], NDArray[Any]] | None,
        *,
        samples: int,
        steps_left_out: int,
        dropped: float = 0.0,
        missing: NDArray[np.float64] | None = None,
    ) -> PCA:
        """`scatters` are the sums of squares along each direction, and `vectors` are thinned already."""
        scatters, total = scatters[: self.n_components], total or 1.0
        errors = [0.0] if missing is None else missing[: len(scatters)] / np.where(scatters, scatters, 1)
        return PCA(
            components=None if vectors is None else vectors[0].reshape(self.n_components, -1),
            explained_variance=scatters / max(1, samples - 1),
            explained_variance_ratio=scatters / total,
            mean=None if vectors is None else vectors[1].flatten(),
            n_samples=samples,
            feature_shape=self.published_shape,
            error=float(max(errors)),
            dropped=dropped / total,
            steps_left_out=steps_left_out,
        )
