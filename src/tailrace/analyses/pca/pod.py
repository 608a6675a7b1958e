"""The PCA of many features: the graph that runs `svd` on a basis chunked as the field is."""

import math
from bisect import bisect_left
from functools import partial
from itertools import accumulate, pairwise, product
from operator import attrgetter
from typing import Any, NamedTuple, TypeAlias

import dask.array as da
import numpy as np
from dask.delayed import Delayed, delayed
from numpy.typing import NDArray

from tailrace.analyses.pca import basis, svd, weighting
from tailrace.analyses.pca.basis import Stack
from tailrace.analyses.pca.request import Request
from tailrace.analyses.pca.spectrum import merge_pivots, orientation, pivots
from tailrace.analyses.pca.svd import Bookkeeping
from tailrace.analyses.values import PCA
from tailrace.executor.kernels.moments import precise
from tailrace.graph import VirtualArray, map_chunks, reduce_chunks, with_turnover, without_copies
from tailrace.protocol.control.jobs import MAX_RESULT_BYTES

BATCHES = (1, 2, 3, 5, 7, 17)
"""The steps for which a basis may stay frozen. With a prime number, any run of evenly spaced chunks, such
as a worker has, renews its bases on different steps. With the longest, 16 chunks never share one."""
BASIS_TRAFFIC = 1.9
"""A batch is long enough once the renewed bases are at most this many times the bytes of its steps."""
_SAMPLE = -1
"""A label for `da.blockwise`, beside the numbers of the step's own axes."""

State: TypeAlias = tuple[Stack, da.Array]
"""The chunked arrays, and the record of the `Bookkeeping`."""
_Chunks: TypeAlias = tuple[tuple[int, ...], ...]
_Place: TypeAlias = tuple[tuple[int, ...], tuple[range, ...]]
"""A chunk's shape, and its published points along each axis."""


class Taken(NamedTuple):
    """What taking a step gives for one chunk."""

    stack: Stack
    overlaps: NDArray[Any]


class Form(NamedTuple):
    """What the state's arrays depend on, besides the request and the chunks."""

    dtype: np.dtype[Any]
    """That of the kept snapshots."""
    directions: int
    batch: int
    is_single: bool
    """Whether the frozen basis is only as precise as float32 data needs."""
    probes: int = svd.PROBES

    @classmethod
    def of(cls, request: Request, given: np.dtype[Any], spare: int) -> "Form":
        dtype, count = np.promote_types(given, np.float32), request.n_components
        directions = min(request.features, count + spare) + svd.TRIALS
        form = cls(dtype, directions, BATCHES[-1], is_single=np.finfo(dtype).bits == 32)
        # Saved states depend on the batch, so it does not follow the number of probes.
        frozen = form._replace(probes=svd.FEW_PROBES).frozen_rows(count)
        feature_bytes = sum(np.dtype(kind).itemsize * math.prod(rows) for kind, rows in frozen)
        steps = feature_bytes / (request.samples_a_step * dtype.itemsize)
        return form._replace(batch=next((n for n in BATCHES if steps / n <= BASIS_TRAFFIC), form.batch))

    def frozen_rows(self, count: int) -> list[tuple[Any, tuple[int, ...]]]:
        """For the first four arrays of a `Stack`: the type, and the shape that one feature has."""
        parts, mean = 2 if self.dtype.kind == "c" else 1, precise(self.dtype)
        fine, coarse = ("i4", "i2") if self.is_single else ("f8", "i4")
        others = self.directions + self.probes - count
        return [(fine, (parts * count,)), (coarse, (parts * others,)), (np.float32, ()), (mean, ())]


def truncated_pca(inputs: weighting.Inputs, request: Request, spare: int) -> VirtualArray:
    form = Form.of(request, inputs.x.dtype, spare)
    return inputs.scan(partial(_advance, request), partial(initial, request, form))


def initial(request: Request, form: Form, step: da.Array) -> State:
    chunks, samples = tuple(step.chunks[axis] for axis in request.feature_axes), request.samples_a_step
    empty = partial(_empty_record, form.directions, samples, form.batch, precise(form.dtype))
    stack = empty_stack(request.n_components, samples, form, chunks)
    return stack, map_chunks(empty, chunks=((1,),), dtype=empty().dtype)


def empty_stack(count: int, samples: int, form: Form, chunks: _Chunks) -> Stack:
    frozen = [zeros(kind, chunks, *rows) for kind, rows in form.frozen_rows(count)]
    return Stack._make([*frozen, zeros(np.uint8, chunks), (zeros(form.dtype, chunks, samples),) * form.batch])


def zeros(dtype: Any, chunks: _Chunks, *rows: int) -> da.Array:
    """They take no memory."""
    own = (*((count,) for count in rows), *chunks)
    blank = without_copies(partial(basis.uniform, np.dtype(dtype).type(0)))
    return map_chunks(blank, chunks=own, dtype=dtype, labels=product(*own))


def _empty_record(directions: int, samples: int, batch: int, dtype: np.dtype[Any]) -> NDArray[np.void]:
    return Bookkeeping.empty(directions, samples, batch, dtype).to_record()


def _advance(request: Request, state: State, step: da.Array, weights: Any) -> tuple[State, PCA]:
    snapshot = _snapshot(request, step, state[0].snapshots[0].dtype)
    following, taken, record = take(request.forget, state, snapshot, weights)
    return following, _result(request, taken, record, state[0].mean.chunks, snapshot.dtype)


def take(forget: float, state: State, snapshot: da.Array, weights: Any) -> tuple[State, da.Array, Delayed]:
    """Returns the next state, each chunk's `Taken`, and the next record in one piece."""
    stack, record = state
    before = delayed(without_copies(partial(with_probes, svd.PROBES)))(whole(record))
    taken = take_in_chunks(stack, before, snapshot, weights)
    height = record.dtype["gram"].shape[0] + len(snapshot)
    overlaps = reduce_chunks(
        attrgetter("overlaps"),
        without_copies(svd.add_overlaps),
        taken,
        nbytes=height**2 * stack.mean.dtype.itemsize,
    )
    updated = delayed(without_copies(partial(_next_record, forget)))(before, overlaps)
    next_record = map_chunks(np.asarray, updated, chunks=record.chunks, dtype=record.dtype)
    return (next_stack(stack, taken), next_record), taken, updated


def with_probes(count: int, record: NDArray[np.void]) -> NDArray[np.void]:
    """The record with that many probes. One that was resumed from an earlier release has fewer."""
    tally = Bookkeeping.from_record(record)
    changed = tally.with_probes(count)
    return record if changed is tally else changed.to_record()


def take_in_chunks(stack: Stack, record: Delayed, snapshot: da.Array, weights: Any) -> da.Array:
    chunks, arrays = stack.mean.chunks, [*stack[:-1], *stack.snapshots]
    return map_chunks(
        without_copies(partial(_take_step, len(arrays))),
        record,
        snapshot,
        *arrays,
        *([] if weights is None else [weighting.in_chunks(weights, chunks)]),
        chunks=tuple((1,) * len(sizes) for sizes in chunks),
        dtype=object,
        labels=range(math.prod(stack.mean.numblocks)),
    )


def next_stack(stack: Stack, taken: da.Array) -> Stack:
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


def _take_step(count: int, record: NDArray[np.void], snapshot: NDArray[Any], *others: Any) -> Taken:
    """`others` are the `count` arrays of the state, the weights if there are any, and the chunk's number."""
    single = len(Stack._fields) - 1
    stack, weights = Stack._make([*others[:single], others[single:count]]), others[count:-1]
    tally = Bookkeeping.from_record(record)
    return Taken(*basis.take_step(stack, snapshot, weights[0] if weights else None, tally, others[-1]))


def _kept_snapshot(age: int, taken: Taken) -> Any:
    return taken.stack.snapshots[age]


def _next_record(forget: float, record: NDArray[np.void], overlaps: NDArray[Any]) -> NDArray[np.void]:
    return svd.advance(Bookkeeping.from_record(record), overlaps, forget).to_record()


def _result(request: Request, taken: da.Array, record: Delayed, chunks: Any, dtype: np.dtype[Any]) -> PCA:
    """Only the published points of the components are ever worked out, so those decide their signs."""
    answer = delayed(without_copies(partial(_describe, request)))(record)
    if request.points is None:
        return request.by_field(answer, precise(dtype), dtype)
    points = [
        [_within(axis, *ends) for ends in pairwise(accumulate(sizes, initial=0))]
        for sizes, axis in zip(chunks, request.points, strict=True)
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
    fields = {"mean": delayed(np.ravel)(whole(at_points(_mean, 1, precise(dtype))))}
    signs: Any = np.ones((count, 1))
    if _nbytes(components) < MAX_RESULT_BYTES:
        largest = reduce_chunks(
            without_copies(pivots), without_copies(merge_pivots), components, nbytes=count * dtype.itemsize
        )
        signs = delayed(without_copies(orientation))(largest)
        fields["scores"] = delayed(without_copies(_oriented_scores))(answer, signs)
    fields["components"] = delayed(without_copies(_oriented_components))(whole(components), signs)
    return request.by_field(answer, precise(dtype), dtype, **fields)


def _within(points: range, start: int, stop: int) -> range:
    """Those of the points that lie in a chunk, counted from its start."""
    own = points[bisect_left(points, start) : bisect_left(points, stop)]
    return range(own.start - start, own.stop - start, own.step)


def _nbytes(array: da.Array) -> int:
    return int(math.prod(array.shape) * array.dtype.itemsize)


def whole(array: da.Array) -> Delayed:
    """Passing the array itself to `delayed` would copy the graph behind it, which slows `submit` down."""
    return reduce_chunks(np.asarray, np.asarray, array.rechunk(-1, method="tasks"))


def _describe(request: Request, record: NDArray[np.void]) -> PCA:
    return Bookkeeping.from_record(record).describe(request)


def _components(
    count: int, dtype: np.dtype[Any], taken: Taken, record: NDArray[np.void], place: _Place
) -> NDArray[Any]:
    """The leading rows at unit length, which are not oriented yet."""
    tally = Bookkeeping.from_record(record)
    rows, scatters = _at(place, taken.stack, tally, slice(count)), tally.kept[:count]
    return np.asarray(basis.within_range(rows.T / np.sqrt(np.where(scatters, scatters, 1))), dtype).T


def _mean(taken: Taken, record: NDArray[np.void], place: _Place) -> NDArray[Any]:
    return _at(place, taken.stack, Bookkeeping.from_record(record), slice(-1, None))


def _at(place: _Place, stack: Stack, tally: Bookkeeping, wanted: slice) -> NDArray[Any]:
    shape, points = place
    return basis.present_rows(stack, tally, wanted, np.asarray(np.ravel_multi_index(np.ix_(*points), shape)))


def _oriented_components(components: NDArray[Any], signs: NDArray[Any]) -> NDArray[Any]:
    return np.asarray(components.reshape(len(components), -1) * signs.astype(components.dtype))


def _oriented_scores(answer: PCA, signs: NDArray[Any]) -> NDArray[Any]:
    scores: NDArray[Any] = answer.scores * signs.conj().ravel()
    return scores
