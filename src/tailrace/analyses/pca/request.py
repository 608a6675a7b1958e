"""What an analyst asked of a PCA, checked against the array."""

import math
from dataclasses import dataclass, fields
from operator import attrgetter
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tailrace.analyses.values import PCA
from tailrace.graph.blockwise.calls import Chunking, called, mapped
from tailrace.graph.ir.expressions import Expression


class Counts(NamedTuple):
    """How many samples a PCA has seen, and how much they weigh now that earlier ones have faded."""

    samples: float = 0
    steps_left_out: float = 0
    weight: float = 0
    squared_weight: float = 0
    """The sum of the squares of the samples' weights."""

    def with_step(self, samples: float, forget: float) -> "Counts":
        weight, squared = forget * self.weight + samples, forget**2 * self.squared_weight + samples
        return Counts(self.samples + samples, self.steps_left_out, weight, squared)

    def with_step_left_out(self) -> "Counts":
        return self._replace(steps_left_out=self.steps_left_out + 1)

    @property
    def degrees_of_freedom(self) -> float:
        """As `numpy.cov` has them with `aweights`. Without forgetting, one fewer than the samples."""
        return (self.weight - self.squared_weight / (self.weight or 1)) or 1


@dataclass(frozen=True)
class Request:
    """Axes are numbered as in one step."""

    shape: tuple[int, ...]
    feature_axes: tuple[int, ...]
    n_components: int
    points: tuple[range, ...] | None
    """Where the components and the mean are published, along each feature axis. None leaves them out."""
    forget: float = 1.0
    """The factor by which each step multiplies the weight of the earlier samples."""
    picked: tuple[int, ...] = ()
    """Which of the feature axes are published at one index, and so are left out of the published shape."""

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
        """The published points as an index. Without any, it takes all the features."""
        points = self.points or map(range, self.feature_shape)
        return tuple(slice(axis.start, axis.stop, axis.step) for axis in points)

    @property
    def published_shape(self) -> tuple[int, ...]:
        points = self.points or map(range, self.feature_shape)
        return tuple(len(axis) for n, axis in enumerate(points) if n not in self.picked)

    def answer(
        self,
        scatters: NDArray[np.float64],
        total: float,
        counts: Counts,
        scores: NDArray[Any],
        dropped: float = 0.0,
        missing: NDArray[np.float64] | None = None,
    ) -> PCA:
        """A result without components or mean. `scatters` are the sums of squares along each direction."""
        scatters, total = scatters[: self.n_components], total or 1.0
        missing = np.zeros_like(scatters) if missing is None else missing[: len(scatters)]
        errors = missing / np.where(scatters, scatters + missing, 1)
        return PCA(
            components=None,
            explained_variance=scatters / counts.degrees_of_freedom,
            explained_variance_ratio=scatters / total,
            mean=None,
            n_samples=int(counts.samples),
            feature_shape=self.published_shape,
            error=float(max(errors)),
            dropped=float(dropped / total),
            steps_left_out=int(counts.steps_left_out),
            scores=scores[: self.n_components].copy(),
            n_mode_samples=int(counts.samples),
        )

    def by_field(
        self, answer: Expression, dtype: np.dtype[Any], components_dtype: np.dtype[Any], **others: Expression
    ) -> PCA:
        """A PCA of expressions, so that only the fields that are published get computed.

        Each field is taken from `answer`, unless `others` has it. `dtype` is that of the mean and the scores.
        """
        names = [field.name for field in fields(PCA)]
        lazy: dict[str, Any] = {name: called(attrgetter(name), answer) for name in names} | others
        count, points = self.n_components, math.prod(self.published_shape)
        arrays = {"scores": Chunking.of_rows([count], dtype)}
        if self.points is not None:
            arrays["mean"] = Chunking.of_rows([points], dtype)
            arrays["components"] = Chunking.of_rows([count, points], components_dtype)
        lazy |= {name: mapped(np.asarray, lazy[name], like=like) for name, like in arrays.items()}
        return PCA(**lazy)
