"""State that is carried from step to step, one slot for each chunk."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from itertools import accumulate, count, product
from operator import itemgetter
from typing import Any

import dask.array as da
import numpy as np
from dask.delayed import Delayed, delayed

from tailrace.executor import nested
from tailrace.executor.kernels import guards
from tailrace.executor.program import ABSENT, ALWAYS, APPLY, CALL, INPUT, LITERAL, RECALL, Formula
from tailrace.graph.dask.chunks import map_chunks
from tailrace.graph.dask.tracing import LAZY, Shaped, Trace, Traced, is_sized, lazy_leaves, stand_in, tracing
from tailrace.graph.ir.expressions import Expression, Region, cells
from tailrace.graph.ir.history import Ticks, gates
from tailrace.graph.ir.subexpressions import fields_behind
from tailrace.graph.ir.tasks import Graph, Task
from tailrace.graph.ir.warmup import Gate, Warmup
from tailrace.protocol.arrays import boxes
from tailrace.protocol.control import clocks
from tailrace.protocol.control.jobs import OBJECT, StateMap, StateSlot
from tailrace.protocol.restarts import kept_blocks
from tailrace.protocol.state.snapshots import REVISED

SPARE_TRACES = 3
"""A scan may be traced this often, and once more for each array, since a delay line widens one at a time."""


class State(Shaped):
    """One array or object of a scan's state, as it is before the step."""

    stateful = True
    trace: Trace
    """That of its initial value."""
    updates: Trace

    def __init__(self, initials: Trace, number: int, warmup: Warmup) -> None:
        self.trace, self._number, self.warmup = initials, number, warmup
        self.shape_like(initials.collections[number])

    def build(self, graph: Graph, region: Region, lag: int) -> Task:
        position = self.locate(region)
        recall = graph.carry(
            *self._initial(graph, position),
            lambda: self.updates.task(graph, self._number, position, 0),
            gates=gates(graph, self.warmup),
            nbytes=self.nbytes(region),
            chunked=self.chunked,
        )
        # A scan's chunks are saved all together, so the first one stands for them all.
        if (probe := graph.known.get((self.trace, "probe"))) and probe not in graph.probes:
            graph.probes[probe], probe.details = recall, (recall.details[0], (LITERAL, ABSENT))
        return recall

    def _initial(self, graph: Graph, position: tuple[int, ...]) -> tuple[Formula, list[Task]]:
        """The formula of a chunk's initial value, and its inputs."""
        if self.trace.repeats or not self.trace.reads_step:
            first = self.trace.task(graph, self._number, position, 0)
            return (formula, []) if (formula := _deferred(first, {})) else ((INPUT, 0), [first])
        # Later steps have no such value, and the list keeps that from making the state ABSENT too.
        first = self.trace.task(graph, self._number, position, 0, [self._while_empty(graph)])
        listed = graph.add(ALWAYS, (_listed,), [first], first.nbytes)
        return (APPLY, itemgetter(0), [(INPUT, 0)], {}), [listed]

    def _while_empty(self, graph: Graph) -> Task:
        """A gate that is ABSENT once the scan has a state, of this run or an earlier one."""
        if (key := (self.trace, "gate")) not in graph.known:
            probe = graph.known[self.trace, "probe"] = graph.add(RECALL, (), (), 0)
            graph.known[key] = graph.add(ALWAYS, (_opposite,), [probe], 1)
        return graph.known[key]


def _listed(value: Any) -> list[Any]:
    return [value]


def _opposite(value: Any) -> Any:
    return None if value is ABSENT else ABSENT


def _deferred(task: Task, done: dict[Task, Formula | None]) -> Formula | None:
    """A value that needs no data as one formula, so that it is computed on the first step alone."""
    if task not in done:
        inputs = [_deferred(source, done) for source in task.inputs] if task.kind == CALL else [None]
        constants = [(LITERAL, constant) for constant in task.details[1:]]
        done[task] = (APPLY, task.details[0], [*constants, *inputs], {}) if all(inputs) else None
    return done[task]


@dataclass(eq=False)
class Scan:
    """One call of `scan`."""

    arguments: Sequence[Expression]
    states: Sequence[State]
    order: int = field(default_factory=count().__next__)
    """Later calls have higher numbers."""
    optional: dict[State, str] = field(default_factory=dict)
    """The states that `mark_optional` has named."""
    follows_clock: bool = False
    """As in `StateMap`."""
    revised: str = ""
    """The reason that `mark_revised` has given."""
    keys: Sequence[str] = ()
    """For each of the states: the keys that lead to it."""
    sketched: tuple[int, ...] = ()
    """The shape that `mark_sketch` has given."""


class Scanned(Traced):
    """An output of a scan. Its past cannot be computed again, so a lag carries it along.

    After a window, the window's gate says at which steps there is an output. Otherwise the ticks do.
    """

    def __init__(self, scan: Scan, ticks: Ticks, trace: Trace, number: int) -> None:
        super().__init__(ticks.arguments, trace, number)
        self.scan = scan
        self.static, self.stateful, self.repeats = False, True, True
        self.replayable = not self.warmup.windowed
        if self.replayable:
            self.keeps_own_past, self.warmup = True, replace(self.warmup, gates=(Gate(ticks, 0),))

    def enclosing(self, region: Region, lag: int) -> Region:
        return region if lag else super().enclosing(region, 0)

    def build(self, graph: Graph, region: Region, lag: int) -> Task:
        return self.remembered(graph, region, lag) if lag else super().build(graph, region, 0)


def trace_scan(f: Callable[[Any, Any], Any], initial: Any, value: Any) -> Any:
    """Traces a scan's function, and returns its outputs as expressions."""
    _, arguments = nested.split(value, Expression)
    ticks = Ticks(arguments)
    with tracing(arguments):
        if callable(initial) and not isinstance(initial, Delayed):
            initial = initial(_recut(stand_in(value)))
        start, states, updates, output = _settle(f, initial, value, ticks.warmup)
        skeleton, outputs = lazy_leaves(output, "scan")
        parts, exact = [*updates, *outputs], _unsigned_parts(f, initial, value, ticks.warmup)
        for number, (key, part) in enumerate(zip(_part_keys(start, outputs), parts, strict=True)):
            if key in exact and is_sized(part) and part.dtype == np.float64:
                parts[number] = part.map_blocks(guards.exact_integers, dtype=part.dtype)
    trace = Trace(parts)
    for state in states:
        state.updates = trace
    numbers = range(len(updates), len(trace.collections))
    scan = Scan(arguments, states, follows_clock=clocks.is_following(f), keys=[*_keys(start)])
    return nested.fill(skeleton, *(Scanned(scan, ticks, trace, number).view() for number in numbers))


def _settle(
    f: Callable[[Any, Any], Any], initial: Any, value: Any, warmup: Warmup
) -> tuple[Any, list[State], list[Any], Any]:
    """Calls a scan's function again while its state widens, as it does from `0` to an array of floats.

    Returns the widened initial value, its arrays as states, their new values, and the function's output.
    """
    start = nested.apply(_lazy, initial)
    for _ in range(SPARE_TRACES + len(nested.split(start, LAZY)[1])):
        skeleton, firsts = nested.split(start := _recut(start), LAZY)
        initials = Trace(firsts)
        states = [State(initials, number, warmup) for number in range(len(firsts))]
        before = nested.fill(skeleton, *(state.view() for state in states))
        returned = f(stand_in(before), _recut(stand_in(value)))
        if not isinstance(returned, tuple) or len(returned) != 2:
            raise TypeError("the function given to scan must return a pair: (new_state, output)")
        updates: list[Any] = []
        start = _reconcile(start, returned[0], updates)
        if list(map(id, nested.split(start, LAZY)[1])) == list(map(id, firsts)):
            return start, states, updates, returned[1]
    raise ValueError("the state of a scan must keep its shape and type, but changes on every step")


def _unsigned_parts(f: Callable[[Any, Any], Any], initial: Any, value: Any, warmup: Warmup) -> set[str]:
    """The keys of the parts of a state and an output that would be uint64, if the initial plain ints were.

    A plain int counts as int64, so that differences do not wrap. On meeting uint64 it becomes float64.
    """
    has_ints = any(type(number) is int for number in nested.split(initial, int)[1])
    if has_ints and any(not x.opaque and x.dtype == np.uint64 for x in nested.split(value, Expression)[1]):
        with suppress(Exception):  # The analyst's function need not work on a state that it never gets.
            unsigned = nested.apply(lambda leaf: np.uint64(leaf) if type(leaf) is int else leaf, initial)
            start, _, updates, output = _settle(f, unsigned, value, warmup)
            _, outputs = lazy_leaves(output, "scan")
            parts = zip(_part_keys(start, outputs), [*updates, *outputs], strict=True)
            return {key for key, part in parts if is_sized(part) and part.dtype == np.uint64}
    return set()


def _part_keys(state: Any, outputs: Sequence[Any]) -> list[str]:
    return [*_keys(state), *(f"output {number}" for number in range(len(outputs)))]


def _recut(value: Any) -> Any:
    """Gives a scan's inputs or states the chunks of an earlier state, if the analysis is to keep those."""
    kept = kept_blocks.current().of_scans

    def with_kept_chunks(x: Any) -> Any:
        if not is_sized(x) or x.shape not in kept:
            return x
        edges = kept_blocks.edges_with([[0, *accumulate(axis)] for axis in x.chunks], kept[x.shape])
        return x.rechunk(tuple(tuple(map(len, cells(axis))) for axis in edges))

    return nested.apply(with_kept_chunks, value) if kept else value


def _keys(state: Any, path: str = "") -> Iterator[str]:
    if (items := nested.children(state)) is None:
        yield path
        return
    keys = getattr(state, "_fields", items) if isinstance(state, tuple) else items
    for key, item in zip(keys, items.values(), strict=True):
        yield from _keys(item, f"{path}[{key!r}]")


def scans_behind(expressions: Sequence[Expression]) -> list[Scan]:
    """Returns the scans that the expressions depend on, in the order in which they were written."""
    found = {each.scan for each in fields_behind(expressions) if isinstance(each, Scanned)}
    return sorted(found, key=lambda scan: scan.order)


def mark_optional(outputs: Any, name: str, first: int = 0) -> None:
    """Takes a scan's arrays, from number `first` on, out of the identity of the analysis' state.

    They go on only from an earlier state that has them under this name, in the same shapes and types.
    Otherwise they start from their initial values, while the rest goes on.
    """
    scan = _scan_of(outputs)
    scan.optional = dict.fromkeys(scan.states[first:], name)


def mark_revised(outputs: Any, reason: str) -> None:
    """Keeps a scan from going on from a state that lacks this mark, because a bug has spoiled that state."""
    _scan_of(outputs).revised = reason


def mark_sketch(outputs: Any, shape: tuple[int, ...]) -> None:
    """Says that a scan's state stands for a field of this shape, which its own shape does not show."""
    _scan_of(outputs).sketched = shape


def _scan_of(outputs: Any) -> Scan:
    scanned = nested.split(outputs, Expression)[1][0].views[0].field
    assert isinstance(scanned, Scanned)
    return scanned.scan


def map_state(graph: Graph, expressions: Sequence[Expression]) -> StateMap:
    """Names each array of state by the number of its scan and its own, and finds its chunks' slots.

    A scan whose arrays are all optional shares the number of the one before it.
    """
    slots: list[StateSlot] = []
    optional_scans: list[str] = []
    arrays, keys, is_complete, scan_number = {}, {}, True, -1
    for scan in (scans := scans_behind(expressions)):
        if scan.optional and len(scan.optional) == len(scan.states):
            optional_scans.append(scan.optional[scan.states[0]])
        else:
            scan_number += 1
        optional: list[StateSlot | None] = []
        for number, state in enumerate(scan.states):
            name, shape = f"{scan_number}.{number}", tuple(edges[-1] for edges in state.edges)
            kind = OBJECT if state.opaque else describe(shape, state.dtype)
            if state in scan.optional:
                optional += _slots(graph, state, f"{name} of {scan.optional[state]}: {kind}")
                continue
            arrays[name], own = kind, _slots(graph, state, name)
            keys[name] = f"{scan_number}{scan.keys[number]}"
            slots += filter(None, own)
            is_complete &= None not in own
        if scan.revised:
            arrays[f"{scan_number}.revised"] = f"{REVISED}{scan.revised};"
        if None not in optional:  # A part of them would not fit the initial values of the others.
            slots += filter(None, optional)
    follows_clock = any(scan.follows_clock for scan in scans)
    timed = [state for scan in scans if scan.follows_clock for state in scan.states]
    has_others = not all(scan.follows_clock for scan in scans)
    return StateMap(
        arrays,
        slots,
        is_complete,
        optional=" and ".join(optional_scans),
        keys=keys,
        follows_clock=follows_clock,
        clock_slots=[slot.number for each in timed if has_others for slot in _slots(graph, each, "") if slot],
    )


def _slots(graph: Graph, state: State, name: str) -> list[StateSlot | None]:
    """The slot of each chunk, or None if that is not carried."""
    slots: list[StateSlot | None] = []
    for region in product(*map(cells, state.edges)):
        recall = graph.known.get((state, region, 0))
        if recall is None or recall.partition is None:
            slots.append(None)
        else:
            slots.append(StateSlot(recall.details[0], recall.partition, name, tuple(map(boxes.span, region))))
    return slots


def describe(shape: Sequence[int], dtype: Any) -> str:
    return f"{np.dtype(dtype)}{list(shape)}"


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
