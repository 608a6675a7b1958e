"""Traces the function of an analyst's scan, until its state has settled on a shape and a type."""

from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from itertools import accumulate, product
from operator import itemgetter
from typing import Any

import dask.array as da
import numpy as np
from dask.delayed import Delayed, delayed

from tailrace.executor import nested
from tailrace.executor.kernels import guards
from tailrace.executor.program import ABSENT, ALWAYS, APPLY, INPUT, LITERAL, RECALL
from tailrace.executor.templates import Varying
from tailrace.graph.blockwise.scans import ScanCall, Scanned, State, keys_of
from tailrace.graph.dask.chunks import map_chunks
from tailrace.graph.dask.tracing import LAZY, Trace, is_sized, lazy_leaves, stand_in, tracing
from tailrace.graph.dask.workspaces import noting_chunks
from tailrace.graph.ir.expressions import Expression
from tailrace.graph.ir.history import Ticks
from tailrace.graph.templates.groups import Tasks
from tailrace.graph.templates.regions import Regions, cells
from tailrace.graph.templates.tasks import Graph, Initials
from tailrace.protocol.control import clocks
from tailrace.protocol.restarts import kept_blocks

SPARE_TRACES = 3
"""A scan may be traced this often, and once more for each array, since a delay line widens one at a time."""


class _TracedState(State):
    def __init__(self, initials: Trace, number: int, arguments: Sequence[Expression]) -> None:
        super().__init__(initials.chunkings[number], Ticks(arguments).warmup)
        self.trace, self._number = initials, number
        self.construction = partial(_TracedState, initials, number, arguments)

    def build(self, graph: Graph, regions: Regions, lag: int) -> Tasks:
        recalls = super().build(graph, regions, lag)
        # A scan's chunks are saved all together, so the first one stands for them all.
        if (probe := graph.known.get((self.trace, "probe"))) is not None and probe[0] not in graph.probes:
            graph.probes[probe[0]] = recalls[0]
            graph.template_of(probe[0]).details = (int(graph.slots[-1].numbers[0]), (LITERAL, ABSENT))
        return recalls

    def initials(self, graph: Graph, regions: Regions) -> Initials:
        trace, number = self.trace, self._number
        if trace.repeats or not trace.reads_step:
            if all(formulas := trace.formulas(number, regions)):
                return Varying.listed(formulas), []
            return (INPUT, 0), [trace.tasks(number, graph, regions, 0)]
        # Later steps have no such value, and the list keeps that from making the state ABSENT too.
        firsts = trace.tasks(number, graph, regions, 0, [self._while_empty(graph)[0]])
        listed = graph.add(ALWAYS, (_listed,), [firsts], graph.homes.nbytes[firsts])
        return (APPLY, itemgetter(0), [(INPUT, 0)], {}), [listed]

    def _while_empty(self, graph: Graph) -> Tasks:
        """A gate that is ABSENT once the scan has a state, of this run or an earlier one."""
        if (key := (self.trace, "gate")) not in graph.known:
            probe = graph.known[self.trace, "probe"] = graph.add(RECALL, ())
            graph.known[key] = graph.add(ALWAYS, (_opposite,), [probe], 1)
        return graph.known[key]


def _listed(value: Any) -> list[Any]:
    return [value]


def _opposite(value: Any) -> Any:
    return None if value is ABSENT else ABSENT


class _TracedScan:
    """Joins a scan's states and the trace of its function, which has their updates and then the outputs."""

    def __init__(
        self,
        arguments: Sequence[Expression],
        states: Sequence[_TracedState],
        trace: Trace,
        follows_clock: bool,
        keys: Sequence[str],
    ) -> None:
        self._given = arguments, states, trace, follows_clock, keys
        for number, state in enumerate(states):
            state.update, state.turnover = trace.making(number), trace.turnover(number)
        scan, ticks = ScanCall(arguments, states, follows_clock=follows_clock, keys=keys), Ticks(arguments)
        self.outputs = [
            Scanned(scan, ticks, trace.chunkings[number], trace.making(number), trace)
            for number in range(len(states), len(trace.chunkings))
        ]
        for number, output in enumerate(self.outputs):
            output.construction = partial(self.output, number)

    def output(self, number: int) -> Scanned:
        return self.outputs[number]

    def __reduce__(self) -> tuple[Any, ...]:
        return _TracedScan, self._given


def trace_scan(f: Callable[[Any, Any], Any], initial: Any, value: Any) -> Any:
    """Traces a scan's function, and returns its outputs as expressions."""
    _, arguments = nested.split(value, Expression)
    with tracing(arguments), noting_chunks() as chunks:
        if callable(initial) and not isinstance(initial, Delayed):
            initial = initial(_recut(stand_in(value)))
        start, states, updates, output = _settle(f, initial, value)
        skeleton, outputs = lazy_leaves(output, "scan")
        parts, exact = [*updates, *outputs], _unsigned_parts(f, initial, value)
        for number, (key, part) in enumerate(zip(_part_keys(start, outputs), parts, strict=True)):
            if key in exact and is_sized(part) and part.dtype == np.float64:
                parts[number] = part.map_blocks(guards.exact_integers, dtype=part.dtype)
    scan = _TracedScan(arguments, states, Trace(parts, chunks), clocks.is_following(f), [*keys_of(start)])
    return nested.fill(skeleton, *(field.view() for field in scan.outputs))


def _settle(
    f: Callable[[Any, Any], Any], initial: Any, value: Any
) -> tuple[Any, list[_TracedState], list[Any], Any]:
    """Calls a scan's function again while its state widens, as it does from `0` to an array of floats.

    Returns the widened initial value, its arrays as states, their new values, and the function's output.
    """
    start, arguments = nested.apply(_lazy, initial), nested.split(value, Expression)[1]
    for _ in range(SPARE_TRACES + len(nested.split(start, LAZY)[1])):
        skeleton, firsts = nested.split(start := _recut(start), LAZY)
        initials = Trace(firsts)
        states = [_TracedState(initials, number, arguments) for number in range(len(firsts))]
        before = nested.fill(skeleton, *(state.view() for state in states))
        returned = f(stand_in(before), _recut(stand_in(value)))
        if not isinstance(returned, tuple) or len(returned) != 2:
            raise TypeError("the function given to scan must return a pair: (new_state, output)")
        updates: list[Any] = []
        start = _reconcile(start, returned[0], updates)
        if list(map(id, nested.split(start, LAZY)[1])) == list(map(id, firsts)):
            return start, states, updates, returned[1]
    raise ValueError("the state of a scan must keep its shape and type, but changes on every step")


def _unsigned_parts(f: Callable[[Any, Any], Any], initial: Any, value: Any) -> set[str]:
    """The keys of the parts of a state and an output that would be uint64, if the initial plain ints were.

    A plain int counts as int64, so that differences do not wrap. On meeting uint64 it becomes float64.
    """
    has_ints = any(type(number) is int for number in nested.split(initial, int)[1])
    if has_ints and any(not x.opaque and x.dtype == np.uint64 for x in nested.split(value, Expression)[1]):
        with suppress(Exception):  # The analyst's function need not work on a state that it never gets.
            unsigned = nested.apply(lambda leaf: np.uint64(leaf) if type(leaf) is int else leaf, initial)
            start, _, updates, output = _settle(f, unsigned, value)
            _, outputs = lazy_leaves(output, "scan")
            parts = zip(_part_keys(start, outputs), [*updates, *outputs], strict=True)
            return {key for key, part in parts if is_sized(part) and part.dtype == np.uint64}
    return set()


def _part_keys(state: Any, outputs: Sequence[Any]) -> list[str]:
    return [*keys_of(state), *(f"output {number}" for number in range(len(outputs)))]


def _recut(value: Any) -> Any:
    """Gives a scan's inputs or states the chunks of an earlier state, if the analysis is to keep those."""
    kept = kept_blocks.current().of_scans

    def with_kept_chunks(x: Any) -> Any:
        if not is_sized(x) or x.shape not in kept:
            return x
        edges = kept_blocks.edges_with([[0, *accumulate(axis)] for axis in x.chunks], kept[x.shape])
        return x.rechunk(tuple(tuple(map(len, cells(axis))) for axis in edges))

    return nested.apply(with_kept_chunks, value) if kept else value


def _lazy(value: Any) -> Any:
    if isinstance(value, np.ndarray | np.generic | int | float | complex):
        return da.from_array(np.array(value), chunks=-1)
    return value if isinstance(value, LAZY) else delayed(value, traverse=False)


def _reconcile(old: Any, new: Any, updates: list[Any]) -> Any:
    """`old`, widened to hold `new`. Appends the new value of each of its leaves to `updates`."""
    olds, news = nested.children(old), nested.children(new)
    if olds and news is not None:
        if olds.keys() != news.keys():
            raise ValueError(f"the state of a scan starts with the items {[*olds]}, but becomes {[*news]}")
        return nested.rebuild(old, {key: _reconcile(olds[key], news[key], updates) for key in olds})
    if news is None:
        new = _lazy(new)
    if not (is_sized(old) and is_sized(new)):
        updates.append(delayed(new))
        return old if isinstance(old, Delayed) else delayed(old)
    dtype = np.result_type(old.dtype, new.dtype)
    if old.shape == new.shape:
        updates.append(new.astype(dtype).rechunk(old.chunks))
        return old if dtype == old.dtype else old.astype(dtype)
    if old.ndim:
        raise ValueError(
            f"the state of a scan must keep its shape, but goes from {old.shape} to {new.shape}: "
            "start it in its final shape, for instance with initial=da.zeros_like"
        )
    shapes = product(*new.chunks)
    return map_chunks(_filled, delayed(old.astype(dtype)), chunks=new.chunks, dtype=dtype, labels=shapes)


def _filled(value: Any, shape: tuple[int, ...]) -> Any:
    return np.broadcast_to(value, shape)
