"""One chunk of a truncated PCA's state, and the passes over it.

The frozen basis is by far the largest thing that is kept and copied, so it is held in few bits. Its rows
have unit length. Each feature has a unit of its own, and its entries count those units. Rows that are not
published take half the bits: their rounding is relative to their own, smaller scatter. A complex row is
stored as two: its real part, then its imaginary part.

Every array is indexed by the field's own features, so it can be cut into other chunks at any step.
"""

from collections.abc import Iterator
from typing import Any, NamedTuple, SupportsIndex

import numpy as np
from numpy.typing import NDArray

from tailrace.analyses.sketch import Tally
from tailrace.simd import _native

TILE_FEATURES = 1024
"""This many features of every row fit the L2 cache in float64."""

_Points = slice | NDArray[np.intp]
"""Some of a chunk's features, counted in C order."""


class Uniform(np.ndarray[Any, Any]):
    """An array whose elements are all one value. It takes no memory, even when it is copied or pickled."""

    def __deepcopy__(self, memo: Any) -> Any:
        return super().__deepcopy__(memo) if any(self.strides) else self

    def __reduce_ex__(self, protocol: SupportsIndex) -> Any:
        if any(self.strides) or not self.size:
            return np.asarray(self).__reduce_ex__(protocol)
        return uniform, (self.flat[0], self.shape)


def uniform(value: np.generic, shape: tuple[int, ...]) -> Uniform:
    return np.broadcast_to(value, shape).view(Uniform)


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
    """The samples of each of the last steps, newest first."""


def take_step(
    stack: Stack, snapshot: NDArray[Any], weights: NDArray[Any] | None, tally: Tally, number: int
) -> tuple[Stack, NDArray[Any]]:
    """The chunk's next state, and its term of the `overlaps` that `sketch.advance` takes.

    Chunks renew their frozen bases in turn, by their `number`. So every step costs a worker about the
    same, and only a few of its chunks are ever held in two versions.
    """
    batch, height = len(stack.snapshots), len(tally.gram)
    overlaps = np.zeros((height + len(snapshot),) * 2, tally.gram.dtype)
    flat_weights = None if weights is None else np.ascontiguousarray(weights, np.float64).ravel()
    rows = _Rows(stack, tally)
    if rows.ages[-1] >= batch or (rows.ages[-1] and (tally.steps + number) % batch == 0):
        stack, overlaps[:height, :height] = _freeze(stack, rows, tally, flat_weights)
        rows = _Rows(stack, tally)
    samples = snapshot.reshape(len(snapshot), -1)
    is_plain = len(samples) == 1 and samples.dtype.kind == "f" and len(rows.ages) == 1
    overlaps[:, height:] = (_project_natively if is_plain else _project)(rows, samples, flat_weights)
    overlaps[height:, :height] = overlaps[:height, height:].conj().T
    age = uniform(np.uint8(rows.ages[0] + 1), stack.age.shape) if len(rows.ages) == 1 else stack.age + 1
    return stack._replace(age=age, snapshots=(snapshot, *stack.snapshots[:-1])), overlaps


def present_rows(stack: Stack, tally: Tally, wanted: slice, points: NDArray[np.intp]) -> NDArray[Any]:
    """Some rows of the present basis, or the mean, which follows them, at some of the features."""
    rows, flat_points = _Rows(stack, tally, wanted), points.ravel()
    values = np.empty((rows.recipes.shape[1], points.size), tally.gram.dtype)
    for tile in _tiles(points.size):
        values[:, tile] = rows.present(tile if points.size == stack.mean.size else flat_points[tile])
    return values.reshape(len(values), *points.shape)


class _Rows:
    """Reads a chunk's state with its features flattened, for the `wanted` rows of the recipes."""

    def __init__(self, stack: Stack, tally: Tally, wanted: slice = slice(None)) -> None:
        self.features, self.height = stack.mean.size, len(tally.gram)
        self.leading, self.spare, (self.unit,), (self.mean,), (self._age,), *snapshots = (
            np.asarray(array).reshape(-1, self.features) for array in (*stack[:-1], *stack.snapshots)
        )
        self.ages: list[int] = np.unique(self._age if any(self._age.strides) else self._age[:1]).tolist()
        self._is_mean = (np.arange(self.height + 1) == self.height)[wanted]
        parts = 2 if tally.gram.dtype.kind == "c" else 1
        self.ranges = np.repeat(
            [np.iinfo(rows.dtype).max if rows.dtype.kind == "i" else 1 for rows in stack[:2]],
            [len(rows) // parts for rows in stack[:2]],
        )
        """For each row of the frozen basis, the entry that stands for one unit."""
        recipes = tally.recipes[self.ages, wanted]
        recipes[:, :, : self.height] /= self.ranges
        used = np.asarray(recipes.any(axis=(0, 1)))
        used[: self.height] = self.uses_basis = bool(used[: self.height].any())
        self.recipes: NDArray[Any] = recipes[:, :, used]
        """For each of the `ages`, with only the columns that are used: the basis' first, if it is."""
        everything = [self.mean, *(sample for snapshot in snapshots for sample in snapshot)]
        self.fields = [row for row, is_used in zip(everything, used[self.height :], strict=True) if is_used]
        """The frozen mean and the samples that the recipes use."""

    def decoded(self, points: _Points, origin: NDArray[Any]) -> NDArray[Any]:
        """The rows that the recipes' columns stand for, with the fields measured from `origin`."""
        rows = np.empty((self.recipes.shape[2], len(origin)), self.recipes.dtype)
        first = len(rows) - len(self.fields)
        if self.uses_basis:
            for part, stored in _pairs(rows[:first], self.leading, self.spare):
                part[...] = stored[:, points]
            rows[:first] *= self.unit[points].astype(np.float64)
        for row, field in enumerate(self.fields, first):
            rows[row] = field[points]
        rows[first:] -= origin
        return rows

    def by_age(self, points: _Points) -> Iterator[tuple[NDArray[Any], Any]]:
        """Each recipe, with an index for those of the points that it is for."""
        for age, recipe in zip(self.ages, self.recipes, strict=True):
            yield recipe, slice(None) if len(self.ages) == 1 else self._age[points] == age

    def present(self, points: _Points) -> NDArray[Any]:
        """The fields are measured from one of them, which keeps a constant feature's variance at zero."""
        origin = (self.fields or [self.mean])[-1][points].astype(self.recipes.dtype)
        decoded = self.decoded(points, origin)
        values = np.empty((self.recipes.shape[1], len(origin)), decoded.dtype)
        for recipe, chosen in self.by_age(points):
            if isinstance(chosen, slice):
                np.matmul(recipe, decoded, out=values)
            else:
                values[:, chosen] = recipe @ decoded[:, chosen]
        values[self._is_mean] += origin
        return values


def _tiles(count: int) -> Iterator[slice]:
    return (slice(start, start + TILE_FEATURES) for start in range(0, count, TILE_FEATURES))


def _pairs(
    rows: NDArray[Any], leading: NDArray[Any], spare: NDArray[Any]
) -> Iterator[tuple[NDArray[Any], NDArray[Any]]]:
    """Real views of a basis' rows, each with the stored rows that match it."""
    parts = [rows.real, rows.imag] if rows.dtype.kind == "c" else [rows]
    first = len(leading) // len(parts)
    for number, part in enumerate(parts):
        yield part[:first], leading[number :: len(parts)]
        yield part[first:], spare[number :: len(parts)]


def _freeze(
    stack: Stack, rows: _Rows, tally: Tally, weights: NDArray[Any] | None
) -> tuple[Stack, NDArray[Any]]:
    """Stores the present basis and mean. Also returns what the rounding adds to the Gram matrix."""
    leading, spare, unit, mean = (
        np.empty(flat.shape, flat.dtype) for flat in (rows.leading, rows.spare, rows.unit, rows.mean)
    )
    height = rows.height
    worths = tally.recipes[0].diagonal()[:height].real / rows.ranges
    rows.recipes[:, :height] /= np.where(worths, worths, np.inf)[:, None]
    first_rounded = 0 if leading.dtype.kind == "i" else len(leading) * height // (len(leading) + len(spare))
    # The share of their range that entries use is drawn at random. On a fixed scale, the small changes late
    # in a run would all be rounded away.
    headroom = 1 / (np.random.default_rng(tally.steps).uniform(0.75, 0.99) * rows.ranges[:, None])
    rounding = np.zeros_like(tally.gram)
    for tile in _tiles(rows.features):
        present = rows.present(tile)
        exact, mean[tile] = present[:height], present[height]
        rounded = abs(exact)
        rounded *= headroom
        unit[tile] = rounded.max(axis=0, initial=np.finfo(unit.dtype).tiny)
        units = unit[tile].astype(np.float64)
        exact *= 1 / units
        rounded = np.rint(exact)
        rounded[:first_rounded] = exact[:first_rounded]
        for part, stored in _pairs(rounded, leading, spare):
            stored[:, tile] = part
        errors = rounded - exact
        errors *= units**2 if weights is None else units**2 * weights[tile]
        rounded += exact
        rounding += rounded @ errors.conj().T
    frozen = [
        new.reshape(old.shape) for new, old in zip((leading, spare, unit, mean), stack[:4], strict=True)
    ]
    for array in frozen:
        array.flags.writeable = False  # So that it is copied to a second worker once, and not on each step.
    renewed = Stack._make([*frozen, uniform(np.uint8(0), stack.age.shape), stack.snapshots])
    return renewed, (rounding + rounding.conj().T) / 2 * np.outer(worths, worths)


def _project(rows: _Rows, samples: NDArray[Any], weights: NDArray[Any] | None) -> NDArray[Any]:
    """The overlaps of the present basis, and then of the step's offsets, with those offsets."""
    overlaps = np.zeros((rows.height + len(samples), len(samples)), rows.recipes.dtype)
    for tile in _tiles(rows.features):
        offsets = samples[:, tile].astype(overlaps.dtype)
        decoded = rows.decoded(tile, origin=offsets[0])
        offsets[1:] -= offsets[0]
        for recipe, chosen in rows.by_age(tile):
            offsets[0, chosen] = -recipe[-1] @ decoded[:, chosen]
        weighted = (offsets if weights is None else offsets * weights[tile]).conj().T
        for recipe, chosen in rows.by_age(tile):
            overlaps[: rows.height] += recipe[:-1] @ (decoded[:, chosen] @ weighted[chosen])
        overlaps[rows.height :] += offsets @ weighted
    return overlaps


def _project_natively(rows: _Rows, samples: NDArray[Any], weights: NDArray[Any] | None) -> NDArray[Any]:
    """`_project` for one real sample and one age. It reads each stored row once, and writes nothing."""
    (recipe,) = rows.recipes
    basis = [*rows.leading, *rows.spare] if rows.uses_basis else []
    extras = [] if weights is None else [weights]
    arrays = (
        np.require(each, requirements=["C", "A"])
        for each in (samples[0], rows.unit, *basis, *rows.fields, *extras)
    )
    overlaps = np.empty(recipe.shape[1] + 1)
    _native.project(tuple(arrays), len(basis), recipe[-1, len(basis) :].copy(), overlaps)
    return np.append(recipe[:-1] @ overlaps[:-1], overlaps[-1])[:, None]
