"""The PCA of many features: the graph that runs `sketch` on a basis chunked as the field is."""

import math
from functools import partial
from itertools import accumulate, product
from operator import attrgetter
from typing import Any, NamedTuple, TypeAlias

import dask.array as da
import numpy as np
from dask.delayed import Delayed, delayed
from numpy.typing import NDArray

from tailrace.analyses import basis, sketch, weighting
from tailrace.analyses.basis import Stack
from tailrace.analyses.moments import precise
from tailrace.analyses.request import Request
from tailrace.analyses.sketch import Bookkeeping
from tailrace.analyses.spectrum import merge_pivots, orientation, pivots
from tailrace.analyses.values import PCA
from tailrace.graph import VirtualArray, map_chunks, reduce_chunks, with_turnover, without_copies
from tailrace.protocol.jobs import MAX_RESULT_BYTES

BATCHES = (1, 2, 3, 5, 7, 17)
"""The steps for which a basis may stay frozen. With a prime number, any run of evenly spaced chunks, such
as a worker has, renews its bases on different steps. With the longest, 16 chunks never share one."""
BASIS_TRAFFIC = 1.9
"""A batch is long enough once the renewed bases are at most this many times the bytes of its steps."""
_SAMPLE = -1
"""A label for `da.blockwise`, beside the numbers of the step's own axes."""

State: TypeAlias = tuple[Stack, da.Array]
"""The chunked arrays, and the tally's record."""
_Place: TypeAlias = tuple[tuple[int, ...], tuple[range, ...]]
"""A chunk's shape, and its published points along each axis."""


class _Taken(NamedTuple):
    """What taking a step gives for one chunk."""

    stack: Stack
    overlaps: NDArray[Any]


def truncated_pca(inputs: weighting.Inputs, request: Request, spare: int) -> VirtualArray:
    dtype = np.promote_types(inputs.x.dtype, np.float32)
    directions = min(request.features, request.n_components + spare) + sketch.TRIALS
    return inputs.scan(partial(_advance, request), partial(_initial, request, dtype, directions))


def _initial(request: Request, dtype: np.dtype[Any], directions: int, step: da.Array) -> State:
    chunks = tuple(step.chunks[axis] for axis in request.feature_axes)

    def zeros(dtype: Any, *rows: int) -> da.Array:
        own = (*((count,) for count in rows), *chunks)
        blank = without_copies(partial(basis.uniform, np.dtype(dtype).type(0)))
        return map_chunks(blank, chunks=own, dtype=dtype, labels=product(*own))

    parts, leading, samples = 2 if dtype.kind == "c" else 1, request.n_components, request.samples_a_step
    fine, coarse = ("i4", "i2") if dtype.itemsize == 4 * parts else ("f8", "i4")
    frozen = [
        zeros(fine, parts * leading),
        zeros(coarse, parts * (directions + sketch.PROBES - leading)),
        zeros(np.float32),
        zeros(precise(dtype)),
    ]
    steps = sum(map(_nbytes, frozen)) / (samples * request.features * dtype.itemsize)
    batch = next((batch for batch in BATCHES if steps / batch <= BASIS_TRAFFIC), BATCHES[-1])
    stack = Stack._make([*frozen, zeros(np.uint8), (zeros(dtype, samples),) * batch])
    empty = partial(_empty_record, directions, samples, batch, precise(dtype))
    return stack, map_chunks(empty, chunks=((1,),), dtype=empty().dtype)


def _empty_record(directions: int, samples: int, batch: int, dtype: np.dtype[Any]) -> NDArray[np.void]:
    return Bookkeeping.empty(directions, samples, batch, dtype).to_record()


def _advance(request: Request, state: State, step: da.Array, weights: Any) -> tuple[State, PCA]:
    stack, record = state
    snapshot = _snapshot(request, step, stack.snapshots[0].dtype)
    chunks, arrays = stack.mean.chunks, [*stack[:-1], *stack.snapshots]
    taken = map_chunks(
        without_copies(partial(_take_step, len(arrays))),
        _whole(record),
        snapshot,
        *arrays,
        *([] if weights is None else [weighting.in_chunks(weights, chunks)]),
        chunks=tuple((1,) * len(sizes) for sizes in chunks),
        dtype=object,
        labels=range(math.prod(stack.mean.numblocks)),
    )
    height = record.dtype["gram"].shape[0] + request.samples_a_step
    overlaps = reduce_chunks(
        attrgetter("overlaps"),
        without_copies(sketch.add_overlaps),
        taken,
        nbytes=height**2 * stack.mean.dtype.itemsize,
    )
    updated = delayed(without_copies(partial(_next_record, request.forget)))(_whole(record), overlaps)
    next_record = map_chunks(np.asarray, updated, chunks=record.chunks, dtype=record.dtype)
    return (_next_stack(stack, taken), next_record), _result(request, taken, updated, chunks, snapshot.dtype)


def _next_stack(stack: Stack, taken: da.Array) -> Stack:
    batch = len(stack.snapshots)

    def part(old: da.Array, function: Any, renewed: float, held: float) -> da.Array:
        marked = with_turnover(without_copies(function), renewed=renewed, held=held)
        return map_chunks(marked, taken, chunks=old.chunks, dtype=old.dtype)

    frozen = (
        part(getattr(stack, name), attrgetter(f"stack.{name}"), 1 / batch, 1) for name in Stack._fields[:4]
    )
    snapshots = tuple(
        part(old, partial(_kept_snapshot, age), renewed=age == 0, held=1 - age / batch)
        for age, old in enumerate(stack.snapshots)
    )
    return Stack._make([*frozen, part(stack.age, attrgetter("stack.age"), 0, 0), snapshots])


def _snapshot(request: Request, step: da.Array, dtype: np.dtype[Any]) -> da.Array:
    """The step with its samples on the first axis, and its feature axes in their order."""
    grid = request.feature_axes
    snapshot: da.Array = da.blockwise(
        without_copies(partial(_samples, grid, dtype)),
        (_SAMPLE, *grid),
        step,
        tuple(range(step.ndim)),
        new_axes={_SAMPLE: request.samples_a_step},
        concatenate=True,
        meta=np.empty((0,) * (1 + len(grid)), dtype),
    )
    return snapshot


def _samples(feature_axes: tuple[int, ...], dtype: np.dtype[Any], chunk: NDArray[Any]) -> NDArray[Any]:
    moved = np.moveaxis(chunk, feature_axes, range(-len(feature_axes), 0))
    return np.ascontiguousarray(moved, dtype).reshape(-1, *moved.shape[-len(feature_axes) :])


def _take_step(count: int, record: NDArray[np.void], snapshot: NDArray[Any], *others: Any) -> _Taken:
    """`others` are the `count` arrays of the state, the weights if there are any, and the chunk's number."""
    single = len(Stack._fields) - 1
    stack, weights = Stack._make([*others[:single], others[single:count]]), others[count:-1]
    tally = Bookkeeping.from_record(record)
    return _Taken(*basis.take_step(stack, snapshot, weights[0] if weights else None, tally, others[-1]))


def _kept_snapshot(age: int, taken: _Taken) -> Any:
    return taken.stack.snapshots[age]


def _next_record(forget: float, record: NDArray[np.void], overlaps: NDArray[Any]) -> NDArray[np.void]:
    return sketch.advance(Bookkeeping.from_record(record), overlaps, forget).to_record()


def _result(request: Request, taken: da.Array, record: Delayed, chunks: Any, dtype: np.dtype[Any]) -> PCA:
    """Only the published points of the components are ever worked out, so those decide their signs."""
    answer = delayed(without_copies(partial(_describe, request)))(record)
    if request.strides is None:
        return request.by_field(answer, precise(dtype), dtype)
    points = [
        [
            range(-start % cut.step, size, cut.step)
            for start, size in zip(accumulate((0, *sizes)), sizes, strict=False)
        ]
        for sizes, cut in zip(chunks, request.thinning, strict=True)
    ]

    def at_points(function: Any, rows: int, dtype: np.dtype[Any]) -> da.Array:
        return map_chunks(
            without_copies(function),
            taken,
            record,
            labels=zip(product(*chunks), product(*points), strict=True),
            chunks=((rows,), *(tuple(map(len, axis)) for axis in points)),
            dtype=dtype,
        )

    count = request.n_components
    components = at_points(partial(_components, count, dtype), count, dtype)
    fields = {"mean": delayed(np.ravel)(_whole(at_points(_mean, 1, precise(dtype))))}
    signs: Any = np.ones((count, 1))
    if _nbytes(components) < MAX_RESULT_BYTES:
        largest = reduce_chunks(
            without_copies(pivots), without_copies(merge_pivots), components, nbytes=count * dtype.itemsize
        )
        signs = delayed(without_copies(orientation))(largest)
        fields["scores"] = delayed(without_copies(_oriented_scores))(answer, signs)
    fields["components"] = delayed(without_copies(_oriented_components))(_whole(components), signs)
    return request.by_field(answer, precise(dtype), dtype, **fields)


def _nbytes(array: da.Array) -> int:
    return int(math.prod(array.shape) * array.dtype.itemsize)


def _whole(array: da.Array) -> Delayed:
    """Passing the array itself to `delayed` would copy the graph behind it, which slows `submit` down."""
    return reduce_chunks(np.asarray, np.asarray, array.rechunk(-1, method="tasks"))


def _describe(request: Request, record: NDArray[np.void]) -> PCA:
    return Bookkeeping.from_record(record).describe(request)


def _components(
    count: int, dtype: np.dtype[Any], taken: _Taken, record: NDArray[np.void], place: _Place
) -> NDArray[Any]:
    """The leading rows at unit length, which are not oriented yet."""
    tally = Bookkeeping.from_record(record)
    rows, scatters = _at(place, taken.stack, tally, slice(count)), tally.kept[:count]
    return np.asarray(rows.T / np.sqrt(np.where(scatters, scatters, 1)), dtype).T


def _mean(taken: _Taken, record: NDArray[np.void], place: _Place) -> NDArray[Any]:
    return _at(place, taken.stack, Bookkeeping.from_record(record), slice(-1, None))


def _at(place: _Place, stack: Stack, tally: Bookkeeping, wanted: slice) -> NDArray[Any]:
    shape, points = place
    return basis.present_rows(stack, tally, wanted, np.asarray(np.ravel_multi_index(np.ix_(*points), shape)))


def _oriented_components(components: NDArray[Any], signs: NDArray[Any]) -> NDArray[Any]:
    return np.asarray(components.reshape(len(components), -1) * signs.astype(components.dtype))


def _oriented_scores(answer: PCA, signs: NDArray[Any]) -> NDArray[Any]:
    scores: NDArray[Any] = answer.scores * signs.conj().ravel()
    return scores
