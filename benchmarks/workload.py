"""The data that the benchmarks put, and the answers that NumPy gives for it in float64.

Step t puts variant t % 3 of each rank's chunk, so making data costs nothing during a run. The chunk's
first row of features is then stamped with values that depend on the rank and the step. The right
answer is the variant's, computed once, plus the stamps', so a piece of another step changes it.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import cached_property
from itertools import product
from math import isqrt
from typing import Any, NamedTuple

import numpy as np

import tailrace

VARIANTS = 3
THRESHOLD = 3.0
COMPONENTS = 8
STAMPS = 1009
HEAVY_FACTOR = 10
TILE_ROWS = 1 << 14
TOLERANCE = 1e-5
"""Of values whose natural size is 1. Counts, peaks and indices must be exact."""
SKETCH_TOLERANCE = 0.025
"""Of each variance of the whole field's POD, which is a sketch from 256 MB on."""
CARRIED_LAG_BYTES = 1 << 20
"""A lag goes on through a restart if it holds up to this much."""
POD_SIDE = 32
"""About this many rows of the POD's modes are published along each of the first two axes."""


@dataclass(frozen=True)
class Field:
    """A float32 array of normal numbers with mean 0.25, cut along its first two axes."""

    ranks: int
    chunk: tuple[int, int, int]
    seed: int
    uneven: bool = False
    """The first row of the grid of ranks holds half of the array."""
    strided: bool = False
    """The job reads every other feature."""
    fortran: bool = False
    ghosts: bool = False
    """Each chunk is the inside of an array with two ghost cells on every side."""
    wide: bool = False
    """The ranks hold these values in float64, and the job first casts them back."""
    heavy: int = 0
    """This many ranks have `HEAVY_FACTOR` chunks each. They are the first row of the grid of ranks."""

    @cached_property
    def edges(self) -> tuple[np.ndarray, np.ndarray]:
        columns = self.heavy or max(n for n in range(1, isqrt(self.ranks) + 1) if self.ranks % n == 0)
        rows = self.ranks // columns
        down = np.arange(rows + 1) * self.chunk[0]
        if self.uneven:
            down[1:] = np.linspace(down[-1] // 2, down[-1], rows)
        if self.heavy:
            down[1:] += (HEAVY_FACTOR - 1) * self.chunk[0]
        return down, np.arange(columns + 1) * self.chunk[1]

    @property
    def features(self) -> range:
        return range(0, self.chunk[2], 2 if self.strided else 1)

    @property
    def step_bytes(self) -> int:
        """What the job reads."""
        down, across = self.edges
        return 4 * int(down[-1] * across[-1]) * len(self.features)

    def block(self, rank: int) -> tailrace.Block:
        down, across = self.edges
        row, column = divmod(rank, len(across) - 1)
        return tailrace.Block(
            global_shape=(down[-1], across[-1], self.chunk[2]),
            start=(down[row], across[column], 0),
            shape=(down[row + 1] - down[row], self.chunk[1], self.chunk[2]),
            dtype="float64" if self.wide else "float32",
        )

    def variant(self, rank: int, number: int) -> np.ndarray:
        random = np.random.default_rng([self.seed, rank, number])
        chunk = random.standard_normal(self.block(rank).shape, dtype=np.float32)
        chunk += 0.25
        width = 2 * self.ghosts
        padded = np.asarray(np.pad(chunk, width), self.block(rank).dtype, order="F" if self.fortran else "C")
        return padded[tuple(slice(width, width + length) for length in chunk.shape)]

    def stamp(self, rank: int | np.ndarray, step: int) -> np.ndarray:
        return self._stamps[(rank * 101 + step) % STAMPS]

    @cached_property
    def _stamps(self) -> np.ndarray:
        """A quarter of them are over the threshold, so that each weighs on the alert's exact count."""
        return 4 * np.random.default_rng(self.seed).random((STAMPS, self.chunk[2]), dtype=np.float32)

    def select(self, array: Any) -> Any:
        chosen = array[..., :: self.features.step]
        return chosen.astype("float32") if self.wide else chosen


def time_of(step: int) -> float:
    """Irregular, so that a derivative over the wrong two steps is wrong."""
    return step + step * 37 % 101 / 256


def main_job(x: Any) -> dict[str, Any]:
    return {
        "growth": abs(tailrace.derivative(x)).max(axis=(1, 2, 3)),
        "modes": tailrace.incremental_pca(x, COMPONENTS, feature_axes=(3,)),
        "alert": tailrace.alert(x, above=THRESHOLD),
    }


def alert_job(x: Any) -> dict[str, Any]:
    return {"alert": main_job(x)["alert"]}


def ten_jobs() -> dict[str, Callable[[Any], Any]]:
    """Each has one analysis, of the job's name."""
    space = (1, 2, 3)
    return {
        **{name: lambda x, name=name: main_job(x)[name] for name in ("alert", "growth", "modes")},
        "average": lambda x: tailrace.time_average(x).sum(axis=space),
        "maximum": lambda x: x.max(axis=space),
        "total": lambda x: x.sum(axis=space),
        "energy": lambda x: (x * x).sum(axis=space),
        "over": lambda x: (x > THRESHOLD).sum(axis=space),
        "feature": lambda x: x[..., 0].sum(axis=(1, 2)),
        "product": lambda x: (x[..., 0] * x[..., -1]).sum(axis=(1, 2)),
    }


def pod_thinning(shape: tuple[int, ...]) -> tuple[int, int, int]:
    return max(1, shape[0] // POD_SIDE), max(1, shape[1] // POD_SIDE), 1


def main_job_with_pod(x: Any) -> dict[str, Any]:
    """It adds the POD of the whole field, by the default method."""
    return main_job(x) | {"pod": tailrace.incremental_pca(x, COMPONENTS, thin=pod_thinning(x.shape[1:]))}


class Moments(NamedTuple):
    """All that the answers need to know of some rows of features."""

    samples: int
    sums: np.ndarray
    gram: np.ndarray
    over: int
    peak: tuple[float, tuple[int, ...]]

    @classmethod
    def of(cls, rows: np.ndarray, places: np.ndarray, features: range) -> "Moments":
        """`places` has each row's first two indices in the global array."""
        row, feature = np.unravel_index(rows.argmax(), rows.shape)
        peak = float(rows[row, feature]), (*places[row].tolist(), features[feature])
        return cls(len(rows), rows.sum(axis=0), rows.T @ rows, np.count_nonzero(rows > THRESHOLD), peak)

    @classmethod
    def merge(cls, parts: Iterable["Moments"]) -> "Moments":
        *sums, peaks = zip(*parts, strict=True)
        return cls(*map(sum, sums), min(peaks, key=lambda peak: (-peak[0], peak[1])))  # The first of equals.


class Reference(NamedTuple):
    """Some ranks' variants without their stamped rows."""

    moments: list[Moments]
    change: np.ndarray
    """The largest absolute difference between each two variants."""
    products: np.ndarray
    """The inner product of each two variants."""
    published: dict[tuple[int, int], np.ndarray]
    """By their first two indices, the variants of the rows that the POD publishes."""

    @classmethod
    def of(cls, field: Field, rank: int, variants: list[np.ndarray]) -> "Reference":
        block = field.block(rank)
        places = np.indices(block.shape[:2]).reshape(2, -1).T + block.start[:2]
        rows = [field.select(chunk.reshape(-1, block.shape[2])) for chunk in variants]
        tiles = []
        for first in range(1, len(places), TILE_ROWS):
            cut = slice(first, first + TILE_ROWS)
            exact = [variant[cut].astype(np.float64) for variant in rows]
            change = np.zeros((VARIANTS, VARIANTS))
            for a, b in zip(*np.triu_indices(VARIANTS, 1), strict=True):
                change[a, b] = change[b, a] = np.abs(exact[a] - exact[b]).max()
            moments = [Moments.of(tile, places[cut], field.features) for tile in exact]
            products = np.array([[np.vdot(a, b) for b in exact] for a in exact])
            shown = np.flatnonzero(~(places[cut] % pod_thinning(block.global_shape)[:2]).any(axis=1))
            published = {tuple(places[first + n].tolist()): np.array([x[n] for x in exact]) for n in shown}
            tiles.append(cls(moments, change, products, published))
        return cls.merge(tiles)

    @classmethod
    def merge(cls, parts: Iterable["Reference"]) -> "Reference":
        moments, changes, products, published = zip(*parts, strict=True)
        merged = [Moments.merge(same) for same in zip(*moments, strict=True)]
        rows = {place: row for some in published for place, row in some.items()}
        return cls(merged, np.max(changes, axis=0), sum(products), rows)


class Snapshots(NamedTuple):
    """What a POD of the used steps must have."""

    variances: np.ndarray
    """All of them, largest first."""
    mean: np.ndarray
    """At the published points."""


class Checker:
    """Follows a run, step by step. `errors` has what was wrong, in words."""

    def __init__(self, field: Field, reference: Reference) -> None:
        self.errors: list[str] = []
        self.checked = 0
        self.worst_error = 0.0
        self._field, self._reference = field, reference
        self._places = np.array([field.block(rank).start[:2] for rank in range(field.ranks)])
        self._used: list[int] = []
        self._total: Moments | None = None
        self._sums: list[float] = []
        self._lagged: list[int] = []
        """The step that the next derivative starts from, if there is one."""

    def restart(self) -> None:
        """States go on through a restart, but a large lag warms up again."""
        if self._field.step_bytes > CARRIED_LAG_BYTES:
            self._lagged = []

    def check(self, step: int, accepted: bool, results: dict[str, Any]) -> None:
        """Takes the ranks' verdict, and each analysis' result. Any but the main job's is the maximum."""
        right = self._advance(step) if accepted else {}
        if accepted and "pod" in results:
            right["pod"] = self._snapshots()
        for name, result in results.items():
            self.checked += 1
            expected = right.get(name, right.get("maximum"))
            status = "skipped" if not accepted else "warmup" if expected is None else "ok"
            if result.status != status:
                self.errors.append(f"{name}[{step}] is {result.status} ({result.reason}), not {status}")
            elif accepted and result.time != time_of(step):
                self.errors.append(f"{name}[{step}] has time {result.time}, not {time_of(step)}")
            elif status == "ok" and not (error := _error(name, result.value, expected)) <= TOLERANCE:
                self.errors.append(f"{name}[{step}] is off by {error:.3g}")
            elif status == "ok":
                self.worst_error = max(self.worst_error, error)

    def _advance(self, step: int) -> dict[str, Any]:
        stamps = self._stamps(step)
        stamped = Moments.of(stamps, self._places, self._field.features)
        now = Moments.merge([self._reference.moments[step % VARIANTS], stamped])
        self._total = Moments.merge([self._total, now]) if self._total else now
        growth = None
        for previous in self._lagged:
            bulk = self._reference.change[step % VARIANTS, previous % VARIANTS]
            change = max(bulk, np.abs(stamps - self._stamps(previous)).max())
            growth = change / (time_of(step) - time_of(previous))
        self._used.append(step)
        self._lagged = [step]
        self._sums.append(now.sums.sum())
        return {
            "growth": growth,
            "modes": self._total,
            "alert": now,
            "maximum": now.peak[0],
            "average": self._average(),
            "total": now.sums.sum(),
            "energy": now.gram.trace(),
            "over": now.over,
            "feature": now.sums[0],
            "product": now.gram[0, -1],
        }

    def _average(self) -> float:
        """That of the used steps' sums over time, by the trapezoidal rule."""
        times, sums = np.array([time_of(step) for step in self._used]), np.array(self._sums)
        return np.average((sums[1:] + sums[:-1]) / 2, weights=np.diff(times)) if len(sums) > 1 else sums[0]

    def _snapshots(self) -> Snapshots:
        """By the method of snapshots, from the inner products between the used steps."""
        count, variants = len(self._used), np.array(self._used) % VARIANTS
        stamps = np.array([self._stamps(step) for step in self._used])
        products = self._reference.products[np.ix_(variants, variants)]
        products = products + np.tensordot(stamps, stamps, [(1, 2), (1, 2)])
        centring = np.eye(count) - 1 / count
        variances = np.linalg.eigvalsh(centring @ products @ centring)[::-1] / max(1, count - 1)
        shares, shape = np.bincount(variants, minlength=VARIANTS) / count, self._field.block(0).global_shape
        means = {place: shares @ rows for place, rows in self._reference.published.items()}
        means |= dict(zip(map(tuple, self._places.tolist()), stamps.mean(axis=0), strict=True))
        down, across, _ = pod_thinning(shape)
        mean = [means[place] for place in product(range(0, shape[0], down), range(0, shape[1], across))]
        return Snapshots(variances, np.ravel(mean))

    def _stamps(self, step: int) -> np.ndarray:
        return self._field.select(self._field.stamp(np.arange(self._field.ranks), step)).astype(np.float64)


def _error(name: str, value: Any, right: Any) -> float:
    if name == "alert":
        told = bool(value.fired), int(value.count), (float(value.peak), tuple(value.index))
        return 0.0 if told == (right.over > 0, right.over, right.peak) else np.inf
    if name == "modes":
        return _pca_error(value, right) if value.n_samples == right.samples else np.inf
    if name == "pod":
        return _pod_error(value, right) if value.n_samples == len(right.variances) else np.inf
    return abs(float(value) / right - 1)


def _pod_error(value: Any, right: Snapshots) -> float:
    """That of the mean. A variance may be off by the sketch's share, and short by what was dropped."""
    variances = np.append(right.variances[:-1], np.zeros(COMPONENTS))[:COMPONENTS]
    room, excess = SKETCH_TOLERANCE * variances, value.explained_variance - variances
    dropped = (1 + SKETCH_TOLERANCE) * value.dropped * right.variances.sum()
    are_right = (excess <= room).all() and (-excess <= room + dropped).all()
    return float(np.abs(value.mean - right.mean).max()) if are_right else np.inf


def _pca_error(value: Any, right: Moments) -> float:
    """Noise has close eigenvalues and so no stable components: they are judged by their residuals."""
    mean = right.sums / right.samples
    covariance = (right.gram - right.samples * np.outer(mean, mean)) / (right.samples - 1)
    variance = np.linalg.eigvalsh(covariance)[::-1][:COMPONENTS]
    components = np.asarray(value.components, np.float64)
    differences = (
        value.mean - mean,
        value.explained_variance - variance,
        value.explained_variance_ratio - variance / covariance.trace(),
        components @ covariance - variance[:, None] * components,
        components @ components.T - np.eye(COMPONENTS),
    )
    return float(np.max([np.abs(difference).max() for difference in differences]))
