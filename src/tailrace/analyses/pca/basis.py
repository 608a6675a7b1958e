"""One chunk of a truncated PCA's state, and the passes over it.

The frozen basis is by far the largest thing that is kept and copied, so it is held in few bits. Its rows
have unit length. Each feature has a unit of its own, and its entries count those units. Rows that are not
published take half the bits: their rounding is relative to their own, smaller scatter. A complex row is
stored as two: its real part, then its imaginary part.

Every array is indexed by the field's own features, so it can be cut into other chunks at any step.
"""

from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import compress, islice, pairwise, starmap
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tailrace.analyses.pca.svd import Bookkeeping

# Saved states name `uniform` in this module.
from tailrace.analyses.uniform import uniform as uniform
from tailrace.executor.packing import read_only
from tailrace.simd import _native

TILE_FEATURES = 4096
"""Smaller tiles would suit the cache better, but threads would then spend their time waiting for the GIL."""
THREADS = 3
THREADED_FEATURES = 1 << 20
"""A smaller chunk is worked on by one thread."""

LARGEST_ENTRY = 1e37
"""A feature's unit is a float32, so the entries of a row at unit length must stay below this."""

_Points = slice | NDArray[np.intp]
"""Some of a chunk's features, counted in C order."""


class Stack(NamedTuple):
    """The chunked state. The features are the last axes of each array."""

    leading: Any
    """The published rows of the frozen basis."""
    spare: Any
    """Its other rows, the trials and probes included."""
    unit: Any
    mean: Any
    """The mean as it was when the basis was frozen."""
    age: Any
    """The steps since then. It varies within a chunk only for a while after the chunks have changed."""
    snapshots: tuple[Any, ...]
    """The samples of each of those steps, newest first, and then zeros that take no memory."""


def take_step(
    stack: Stack, snapshot: NDArray[Any], weights: NDArray[Any] | None, tally: Bookkeeping, number: int
) -> tuple[Stack, NDArray[Any]]:
    """The chunk's next state, and its term of the `overlaps` that `svd.advance` takes.

    Chunks renew their frozen bases in turn, by their `number`. So every step costs a worker about the
    same, and only a few of its chunks are ever held in two versions.
    """
    batch, height = len(stack.snapshots), len(tally.gram)
    overlaps = np.zeros((height + len(snapshot),) * 2, tally.gram.dtype)
    flat_weights = np.empty(0) if weights is None else np.ascontiguousarray(weights, np.float64).ravel()
    rows = _StateRows(stack, tally)
    if rows.ages[-1] >= batch or (rows.ages[-1] and (tally.steps + number) % batch == 0):
        stack, overlaps[:height, :height] = _freeze(stack, rows, tally, flat_weights)
        rows = _StateRows(stack, tally)
    samples = snapshot.reshape(len(snapshot), -1)
    is_plain = len(samples) == 1 and samples.dtype.kind == "f" and len(rows.ages) == 1
    overlaps[:, height:] = (_project_natively if is_plain else _project)(rows, samples, flat_weights)
    overlaps[height:, :height] = overlaps[:height, height:].conj().T
    age = uniform(np.uint8(rows.ages[0] + 1), stack.age.shape) if len(rows.ages) == 1 else stack.age + 1
    snapshots = tuple(map(read_only, (snapshot, *stack.snapshots[:-1])))
    return Stack._make([*map(read_only, stack[:4]), age, snapshots]), overlaps


def present_rows(stack: Stack, tally: Bookkeeping, wanted: slice, points: NDArray[np.intp]) -> NDArray[Any]:
    """Some rows of the present basis, or the mean, which follows them, at some of the features."""
    rows, flat_points = _StateRows(stack, tally, wanted), points.ravel()
    values = np.empty((rows.recipes.shape[1], points.size), tally.gram.dtype)
    for tile in _tiles(range(points.size)):
        values[:, tile] = rows.present(tile if points.size == stack.mean.size else flat_points[tile])
    return values.reshape(len(values), *points.shape)


class _StateRows:
    """Reads a chunk's state with its features flattened, for the `wanted` rows of the recipes."""

    def __init__(self, stack: Stack, tally: Bookkeeping, wanted: slice = slice(None)) -> None:
        self.features, self.height = stack.mean.size, len(tally.gram)
        leading, spare, (unit,), (mean,), (self._age,), *snapshots = (
            np.asarray(array).reshape(-1, self.features) for array in (*stack[:-1], *stack.snapshots)
        )
        self.ages: list[int] = np.unique(self._age if any(self._age.strides) else self._age[:1]).tolist()
        self.is_complex = mean.dtype.kind == "c"
        self._gives_mean = self.height in range(self.height + 1)[wanted]

        recipes = tally.recipes[self.ages, wanted]
        ranges = [np.iinfo(rows.dtype).max if rows.dtype.kind == "i" else 1 for rows in (leading, spare)]
        recipes[:, :, : self.height] /= np.repeat(ranges, [len(leading), len(spare)])[:: 1 + self.is_complex]
        used = np.asarray(recipes.any(axis=(0, 1)))
        used[: self.height] = uses_basis = used[: self.height].any()
        self.recipes: NDArray[Any] = np.ascontiguousarray(recipes[:, :, used])
        """One for each of the `ages`, with only the columns that are used."""
        fields = [mean, *(sample for snapshot in snapshots for sample in snapshot)]
        self.fields = [row for row, is_used in zip(fields, used[self.height :], strict=True) if is_used]
        """Those of the frozen mean and the samples that have a column."""
        # The newest sample comes first. An older one would take the digits of a field that has faded since.
        self._origin = next(compress(fields[1:], used[self.height + 1 :]), mean)
        self.basis = _aligned(unit, *(rows if uses_basis else rows[:0] for rows in (leading, spare)))
        self.fields = [*_aligned(*self.fields)]

    def decoded(self, points: _Points, origin: NDArray[Any]) -> NDArray[Any]:
        """The rows that the recipes' columns stand for, with the fields measured from `origin`."""
        if isinstance(points, slice) and not self.is_complex:
            arrays, first = (*self.basis, *self.fields), points.start
        else:
            fields = [part for field in self.fields for part in _real_rows(field[None, points])]
            arrays, first = _aligned(*(array[..., points] for array in self.basis), *fields), 0
        rows: NDArray[Any] = np.empty(((1 + self.is_complex) * self.recipes.shape[2], len(origin)))
        _native.decode(arrays, first, len(origin), rows)
        if self.is_complex:
            rows = rows[::2] + 1j * rows[1::2]
        rows[len(rows) - len(self.fields) :] -= origin
        return rows

    def by_age(self, points: _Points) -> Iterator[tuple[NDArray[Any], Any]]:
        """Each recipe, with an index for those of the points that it is for."""
        for age, recipe in zip(self.ages, self.recipes, strict=True):
            yield recipe, slice(None) if len(self.ages) == 1 else self._age[points] == age

    def present(self, points: _Points) -> NDArray[Any]:
        """The fields are measured from one of them, which keeps a constant feature's variance at zero."""
        origin = self._origin[points].astype(self.recipes.dtype)
        decoded = self.decoded(points, origin)
        values: NDArray[Any] = self.recipes[0] @ decoded
        for recipe, chosen in islice(self.by_age(points), 1, None):
            values[:, chosen] = recipe @ decoded[:, chosen]
        if self._gives_mean:
            values[-1] += origin
        return values


def within_range(entries: NDArray[Any]) -> NDArray[Any]:
    """Sets to 0 those entries of rows at unit length that float32 cannot hold.

    They lie under a weight of 0, at features that are vastly larger than those that count.
    """
    return np.where(abs(entries) < LARGEST_ENTRY, entries, 0)


def _tiles(features: range) -> Iterator[slice]:
    return (slice(start, min(start + TILE_FEATURES, features.stop)) for start in features[::TILE_FEATURES])


def _sum_in_threads(work: Callable[[range], NDArray[Any]], features: int) -> NDArray[Any]:
    """The shares depend on the chunk's size alone, so the sum is the same on any number of cores."""
    if features < THREADED_FEATURES:
        return work(range(features))
    edges = [features * share // THREADS // 64 * 64 for share in range(THREADS)]
    with ThreadPoolExecutor(THREADS) as threads:
        return np.asarray(sum(threads.map(work, starmap(range, pairwise([*edges, features])))))


def _aligned(*arrays: NDArray[Any]) -> tuple[NDArray[Any], ...]:
    return tuple(np.require(array, requirements=["C", "A"]) for array in arrays)


def _real_rows(rows: NDArray[Any]) -> NDArray[Any]:
    return (
        np.stack([rows.real, rows.imag], axis=1).reshape(2 * len(rows), -1)
        if rows.dtype.kind == "c"
        else rows
    )


def _freeze(
    stack: Stack, rows: _StateRows, tally: Bookkeeping, weights: NDArray[Any]
) -> tuple[Stack, NDArray[Any]]:
    """Stores the present basis and mean. Also returns what the rounding adds to the Gram matrix."""
    frozen = [np.empty(array.shape, array.dtype) for array in stack[:4]]
    leading, spare, (unit,), (mean,) = (array.reshape(-1, rows.features) for array in frozen)
    lengths = tally.recipes[0].diagonal()[: rows.height].real
    rows.recipes[:, :-1] /= np.where(lengths, lengths, np.inf)[:, None]
    # The share of their range that entries use is drawn at random. On a fixed scale, the small changes late
    # in a run would all be rounded away.
    fill = np.random.default_rng(tally.steps).uniform(0.75, 0.99)

    def store(features: range) -> NDArray[Any]:
        rounding = np.zeros((len(leading) + len(spare),) * 2)
        for tile in _tiles(features):
            present = rows.present(tile)
            exact, mean[tile] = _real_rows(present[:-1]), present[-1]
            if max(exact.max(), -exact.min()) >= LARGEST_ENTRY:
                if weights.size and weights[tile][abs(exact).max(axis=0) >= LARGEST_ENTRY].any():
                    raise ValueError("the weights are below 1e-74 where the modes lie: scale them up")
                exact = within_range(exact)
            factors = np.empty((2, *exact.shape), np.float32)
            _native.encode((unit, leading, spare), tile.start, exact.shape[1], exact, fill, weights, factors)
            rounding += factors[0] @ factors[1].T
        return rounding

    rounding = _sum_in_threads(store, rows.features)
    rounding = (rounding + rounding.T) / 2
    if rows.is_complex:
        rounding = (
            rounding[::2, ::2] + rounding[1::2, 1::2] + 1j * (rounding[1::2, ::2] - rounding[::2, 1::2])
        )
    blanks = tuple(uniform(snapshot.dtype.type(0), snapshot.shape) for snapshot in stack.snapshots)
    renewed = Stack._make([*frozen, uniform(np.uint8(0), stack.age.shape), blanks])
    return renewed, rounding * np.outer(lengths, lengths)


def _project(rows: _StateRows, samples: NDArray[Any], weights: NDArray[Any]) -> NDArray[Any]:
    """The overlaps of the present basis, and then of the step's offsets, with those offsets."""
    overlaps = np.zeros((rows.height + len(samples), len(samples)), rows.recipes.dtype)
    for tile in _tiles(range(rows.features)):
        offsets = samples[:, tile].astype(overlaps.dtype)
        decoded = rows.decoded(tile, origin=offsets[0])
        offsets[1:] -= offsets[0]
        for recipe, chosen in rows.by_age(tile):
            offsets[0, chosen] = -recipe[-1] @ decoded[:, chosen]
        weighted = (offsets * weights[tile] if weights.size else offsets).conj().T
        for recipe, chosen in rows.by_age(tile):
            overlaps[: rows.height] += recipe[:-1] @ (decoded[:, chosen] @ weighted[chosen])
        overlaps[rows.height :] += offsets @ weighted
    return overlaps


def _project_natively(rows: _StateRows, samples: NDArray[Any], weights: NDArray[Any]) -> NDArray[Any]:
    """`_project` for one real sample and one age. It reads each stored row once, and writes nothing."""
    (recipe,) = rows.recipes
    shares, arrays = (
        recipe[-1, -len(rows.fields) :].copy(),
        (*rows.basis, *rows.fields, *_aligned(samples[0])),
    )

    def project(features: range) -> NDArray[Any]:
        out = np.empty(recipe.shape[1] + 1)
        _native.project(arrays, features.start, len(features), shares, weights, out)
        return out

    overlaps = _sum_in_threads(project, rows.features)
    return np.append(recipe[:-1] @ overlaps[:-1], overlaps[-1])[:, None]
