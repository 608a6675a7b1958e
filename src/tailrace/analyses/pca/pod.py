"""The PCA of many features: the graph that runs `svd` on a basis chunked as the field is."""

import math
from functools import partial
from operator import attrgetter, itemgetter
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from tailrace.analyses.pca import basis, svd, weighting
from tailrace.analyses.pca.basis import Stack
from tailrace.analyses.pca.request import Request
from tailrace.analyses.pca.spectrum import merge_pivots, orientation, pivots
from tailrace.analyses.pca.svd import Bookkeeping
from tailrace.analyses.uniform import zeros
from tailrace.analyses.values import PCA
from tailrace.executor.kernels.samples.moments import precise
from tailrace.executor.templates import Varying
from tailrace.graph import VirtualArray
from tailrace.graph.blockwise.calls import Chunking, Merged, called, mapped, regridded
from tailrace.graph.blockwise.scans import Initial, Turnover
from tailrace.graph.ir.chunkwise import Picked
from tailrace.graph.ir.expressions import Expression
from tailrace.graph.ir.fields import Constant
from tailrace.graph.templates.regions import Edges, Regions, cell_around, cell_number, cut, edges_along
from tailrace.protocol.control.jobs import MAX_RESULT_BYTES

BATCHES = (1, 2, 3, 5, 7, 17)
"""The steps for which a basis may stay frozen. With a prime number, any run of evenly spaced chunks, such
as a worker has, renews its bases on different steps. With the longest, 16 chunks never share one."""
BASIS_TRAFFIC = 1.9
"""A batch is long enough once the renewed bases are at most this many times the bytes of its steps."""

State: TypeAlias = tuple[Stack, Any]
"""The chunked arrays, and the record of the `Bookkeeping`."""
_Place: TypeAlias = tuple[tuple[int, ...], tuple[range, ...]]
"""A chunk's shape, and its published points along each axis."""


class Taken(NamedTuple):
    """What taking a step gives for one chunk."""

    stack: Stack
    overlaps: NDArray[Any]


class Form(NamedTuple):
    """What the state's arrays depend on, besides the request and the chunks."""

    dtype: np.dtype[Any]
    """The type of the kept snapshots."""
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


def initial(request: Request, form: Form, step: Expression) -> State:
    edges, samples = tuple(step.edges[axis] for axis in request.feature_axes), request.samples_a_step
    empty = partial(_empty_record, form.directions, samples, form.batch, precise(form.dtype))
    stack = empty_stack(request.n_components, samples, form, edges)
    return stack, Initial(empty, Chunking.of_rows([1], empty((1,)).dtype))


def empty_stack(count: int, samples: int, form: Form, edges: Edges) -> Stack:
    """The chunks take turns to renew their frozen arrays, and each drops its snapshots when it does."""
    batch, snapshot = form.batch, Chunking.of_rows([samples], form.dtype, edges)
    frozen = [
        zeros(Chunking.of_rows(rows, kind, edges), Turnover(1 / batch, 1))
        for kind, rows in form.frozen_rows(count)
    ]
    snapshots = tuple(zeros(snapshot, Turnover(age == 0, 1 - age / batch)) for age in range(batch))
    return Stack._make([*frozen, zeros(Chunking.of_rows([], np.uint8, edges), Turnover(0, 0)), snapshots])


def _empty_record(
    directions: int, samples: int, batch: int, dtype: np.dtype[Any], shape: tuple[int, ...]
) -> NDArray[np.void]:
    return Bookkeeping.empty(directions, samples, batch, dtype).to_record()


def _advance(request: Request, state: State, step: Expression, *weights: Expression) -> tuple[State, PCA]:
    snapshot = _snapshot(request, step, Chunking.of(state[0].snapshots[0]))
    following, taken, record = take(request.forget, state, snapshot, *weights)
    return following, _result(request, taken, record, state[0].mean.edges, snapshot.dtype)


def take(
    forget: float, state: State, snapshot: Expression, *weights: Expression
) -> tuple[State, Expression, Expression]:
    """Returns the next state, each chunk's `Taken`, and the next record."""
    stack, record = state
    before = called(partial(with_probes, svd.PROBES), record)
    taken = take_in_chunks(stack, before, snapshot, *weights)
    height = record.dtype["gram"].shape[0] + snapshot.shape[0]
    overlaps = Merged(taken, attrgetter("overlaps"), svd.add_overlaps, height**2 * stack.mean.dtype.itemsize)
    updated = mapped(partial(_next_record, forget), before, overlaps.view(), like=Chunking.of(record))
    return (next_stack(stack, taken), updated), taken, updated


def with_probes(count: int, record: NDArray[np.void]) -> NDArray[np.void]:
    """The record with that many probes. One that was resumed from an earlier release has fewer."""
    tally = Bookkeeping.from_record(record)
    changed = tally.with_probes(count)
    return record if changed is tally else changed.to_record()


def take_in_chunks(
    stack: Stack, record: Expression, snapshot: Expression, *weights: Expression
) -> Expression:
    """An array with one element for each chunk: its `Taken`."""
    edges, arrays = stack.mean.edges, [*stack[:-1], *stack.snapshots]
    grid = tuple(tuple(range(len(axis))) for axis in edges)
    return mapped(
        partial(_take_step, len(arrays)),
        record,
        snapshot,
        *arrays,
        *(weighting.in_chunks(given, edges) for given in weights),
        like=Chunking(grid, np.dtype(object)),
        label=lambda chunks: Varying.of_integers(chunks.cell_numbers(grid)),
    )


def next_stack(stack: Stack, taken: Expression) -> Stack:
    def part(function: Any, old: Expression) -> Expression:
        return mapped(function, taken, like=Chunking.of(old))

    arrays = (part(attrgetter(f"stack.{name}"), getattr(stack, name)) for name in Stack._fields[:-1])
    snapshots = tuple(part(partial(_kept_snapshot, age), old) for age, old in enumerate(stack.snapshots))
    return Stack._make([*arrays, snapshots])


def _snapshot(request: Request, step: Expression, like: Chunking) -> Expression:
    """The step with its samples on the first axis, and its feature axes in their order."""
    sample_axes = [axis for axis in range(len(step.shape)) if axis not in request.feature_axes]
    edges = (*((0, step.shape[axis]) for axis in sample_axes), *like.edges[1:])
    arranged = regridded(step.arrange([*sample_axes, *request.feature_axes]), edges)
    return mapped(partial(_samples, len(sample_axes), like.dtype), arranged, like=like)


def _samples(sample_axes: int, dtype: np.dtype[Any], chunk: NDArray[Any]) -> NDArray[Any]:
    return np.ascontiguousarray(chunk, dtype).reshape(-1, *chunk.shape[sample_axes:])


def _take_step(
    count: int, number: int, record: NDArray[np.void], snapshot: NDArray[Any], *others: Any
) -> Taken:
    """`number` is the chunk's. `others` are the `count` arrays of the state, and any weights."""
    single = len(Stack._fields) - 1
    stack, weights = Stack._make([*others[:single], others[single:count]]), others[count:]
    tally = Bookkeeping.from_record(record)
    return Taken(*basis.take_step(stack, snapshot, weights[0] if weights else None, tally, number))


def _kept_snapshot(age: int, taken: Taken) -> Any:
    return taken.stack.snapshots[age]


def _next_record(forget: float, record: NDArray[np.void], overlaps: NDArray[Any]) -> NDArray[np.void]:
    return svd.advance(Bookkeeping.from_record(record), overlaps, forget).to_record()


def _result(
    request: Request, taken: Expression, record: Expression, edges: Edges, dtype: np.dtype[Any]
) -> PCA:
    """Only the published points of the components are ever worked out, so those decide their signs."""
    answer = called(partial(_describe, request), record)
    if (points := request.points) is None:
        return request.by_field(answer, precise(dtype), dtype)
    published = tuple(map(edges_along, points, edges))
    for axis, (own, chunks) in enumerate(zip(points, edges, strict=True)):
        with_points = [cell_number(chunks, part) for part in cut(chunks, own)]
        if len(with_points) < len(chunks) - 1:
            taken = Picked(taken, axis, np.array(with_points)).view()

    def at_points(function: Any, rows: int, dtype: np.dtype[Any]) -> Expression:
        like = Chunking.of_rows([rows], dtype, published)
        return mapped(function, taken, record, like=like, label=partial(_places, points, edges))

    count = request.n_components
    components = at_points(partial(_components, count, dtype), count, dtype)
    fields = {"mean": called(np.ravel, at_points(_mean, 1, precise(dtype)))}
    signs: Expression = Constant(np.ones((count, 1))).view()
    if components.nbytes < MAX_RESULT_BYTES:
        signs = called(orientation, Merged(components, pivots, merge_pivots, count * dtype.itemsize).view())
        fields["scores"] = called(_oriented_scores, answer, signs)
    fields["components"] = called(_oriented_components, components, signs)
    return request.by_field(answer, precise(dtype), dtype, **fields)


def _places(points: tuple[range, ...], edges: Edges, regions: Regions) -> tuple[Any, Any]:
    """As details of a template: the `_Place` of each region of the published rows."""
    axes = zip(regions.axes[1:], points, edges, strict=True)
    found = [positions.map(partial(_in_chunk, own, chunks)) for positions, own, chunks in axes]
    return tuple(axis.map(itemgetter(0)) for axis in found), tuple(axis.map(itemgetter(1)) for axis in found)


def _in_chunk(points: range, edges: tuple[int, ...], positions: range) -> tuple[int, range]:
    """The length of the chunk that has some of an axis' points, and those points counted from its start."""
    chunk = cell_around(edges, own := points[positions.start : positions.stop])
    return len(chunk), range(own.start - chunk.start, own.stop - chunk.start, own.step)


def _describe(request: Request, record: NDArray[np.void]) -> PCA:
    return Bookkeeping.from_record(record).describe(request)


def _components(
    count: int, dtype: np.dtype[Any], place: _Place, taken: Taken, record: NDArray[np.void]
) -> NDArray[Any]:
    """The leading rows at unit length, which are not oriented yet."""
    tally = Bookkeeping.from_record(record)
    rows, scatters = _at(place, taken.stack, tally, slice(count)), tally.kept[:count]
    return np.asarray(basis.within_range(rows.T / np.sqrt(np.where(scatters, scatters, 1))), dtype).T


def _mean(place: _Place, taken: Taken, record: NDArray[np.void]) -> NDArray[Any]:
    return _at(place, taken.stack, Bookkeeping.from_record(record), slice(-1, None))


def _at(place: _Place, stack: Stack, tally: Bookkeeping, wanted: slice) -> NDArray[Any]:
    shape, points = place
    return basis.present_rows(stack, tally, wanted, np.asarray(np.ravel_multi_index(np.ix_(*points), shape)))


def _oriented_components(components: NDArray[Any], signs: NDArray[Any]) -> NDArray[Any]:
    return np.asarray(components.reshape(len(components), -1) * signs.astype(components.dtype))


def _oriented_scores(answer: PCA, signs: NDArray[Any]) -> NDArray[Any]:
    scores: NDArray[Any] = answer.scores * signs.conj().ravel()
    return scores
