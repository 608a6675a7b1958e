"""State that is carried from step to step, one slot for each chunk.

A built-in analysis writes its scan with expressions. `graph.dask.scans` traces those of analysts.
"""

from abc import abstractmethod
from collections.abc import Callable, Iterator, Sequence
from copy import copy
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import count
from typing import Any, NamedTuple, TypeAlias

import numpy as np

from tailrace.executor import nested
from tailrace.executor.kernels import guards
from tailrace.executor.program import APPLY, CALL, LITERAL
from tailrace.graph.blockwise.calls import Chunking, regridded
from tailrace.graph.ir.expressions import Expression, Field
from tailrace.graph.ir.fields import Derived
from tailrace.graph.ir.history import Ticks, gates
from tailrace.graph.ir.lowering import compute_contiguous
from tailrace.graph.ir.subexpressions import fields_behind
from tailrace.graph.ir.warmup import Gate, Warmup
from tailrace.graph.templates.groups import Tasks
from tailrace.graph.templates.regions import Regions
from tailrace.graph.templates.tasks import Graph, Initials
from tailrace.protocol.control import clocks
from tailrace.protocol.restarts import kept_blocks

Make: TypeAlias = Callable[[Graph, Regions, int], Tasks]
"""As `Field.build`, for whole cells."""


class Turnover(NamedTuple):
    """The shares of a state's chunks that are new on a step, and that take any memory."""

    renewed: float
    held: float


class State(Field):
    """One array or object of a scan's state, as it is before the step."""

    stateful = in_whole_cells = True
    update: Make
    """It makes the tasks for its chunks after the step."""
    turnover: Turnover | None = None

    def __init__(self, like: Chunking, warmup: Warmup[Field]) -> None:
        self.edges, self.dtype, self.opaque, self.blocks = like
        self.warmup = warmup

    @abstractmethod
    def initials(self, graph: Graph, regions: Regions) -> Initials: ...

    def build(self, graph: Graph, regions: Regions, lag: int) -> Tasks:
        return graph.carry(
            "value",
            self,
            regions,
            lambda: self.update(graph, regions, 0),
            nbytes=self.nbytes(regions),
            initial=self.initials(graph, regions),
            gates=gates(graph, self.warmup),
        ).recalls


@dataclass(eq=False)
class ScanCall:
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


class ReturnedValue(Derived):
    """One value that the function of a `map` or a `scan` has returned."""

    in_whole_cells = True
    trace: Any = None
    """The Dask graph behind it, if an analyst wrote the function."""
    is_checked = True
    """False if it comes from a built-in analysis, which gives the shape and type that it has promised."""
    _typed = True
    """Whether its chunks must have the type that was expected, as any further maths assumes."""

    def __init__(self, arguments: Sequence[Expression], like: Chunking, make: Make) -> None:
        super().__init__(arguments)
        self.edges, self.dtype, self.opaque, self.blocks = like
        self._make = make

    def published(self) -> Field:
        duplicate = copy(self)
        duplicate._typed = False
        return duplicate

    def build(self, graph: Graph, regions: Regions, lag: int) -> Tasks:
        tasks = self._make(graph, regions, lag)
        if self.opaque or not self.is_checked:
            return tasks
        details = (guards.as_promised, regions.shapes(), self.dtype if self._typed else None)
        return graph.add(CALL, details, [tasks], self.nbytes(regions))


class Scanned(ReturnedValue):
    """An output of a scan. Its past cannot be computed again, so a lag carries it along.

    After a window, the window's gate says at which steps there is an output. Otherwise the ticks do.
    """

    def __init__(self, scan: ScanCall, ticks: Ticks, like: Chunking, make: Make, trace: Any = None) -> None:
        super().__init__(ticks.arguments, like, make)
        self.scan, self.trace = scan, trace
        self.static, self.stateful, self.repeats = False, True, True
        self.replayable = not self.warmup.windowed
        if self.replayable:
            self.keeps_own_past, self.warmup = True, replace(self.warmup, gates=(Gate(ticks, 0),))

    def enclosing(self, regions: Regions, lag: int) -> Regions:
        return regions if lag else super().enclosing(regions, 0)

    def build(self, graph: Graph, regions: Regions, lag: int) -> Tasks:
        return self.remembered(graph, regions, lag) if lag else super().build(graph, regions, 0)


@dataclass(frozen=True)
class Initial(nested.Leaf):
    """How one array of a built-in scan's state begins."""

    fill: Callable[[tuple[int, ...]], Any]
    """It makes a chunk of the given shape, on the first step alone."""
    like: Chunking
    turnover: Turnover | None = None

    @staticmethod
    def zeros(like: Chunking) -> "Initial":
        return Initial(partial(np.broadcast_to, np.zeros((), like.dtype)), like)

    @staticmethod
    def of(values: np.ndarray[Any, Any]) -> "Initial":
        """These values, in one chunk."""
        return Initial(partial(np.reshape, values), Chunking.of_rows(values.shape, values.dtype))


class _Filled(State):
    def __init__(self, initial: Initial, warmup: Warmup[Field]) -> None:
        super().__init__(initial.like, warmup)
        self._fill, self.turnover = initial.fill, initial.turnover

    def initials(self, graph: Graph, regions: Regions) -> Initials:
        return (APPLY, self._fill, ((LITERAL, regions.shapes()),), {}), ()


def scan_expressions(advance: Callable[[Any, Any], Any], initial: Callable[[Any], Any], step: Any) -> Any:
    """The outputs of `state, output = advance(state, step)`, all of which are or hold expressions.

    `initial` takes the step, and returns an `Initial` for each array of the state. Those keep their chunks.
    """
    skeleton, arguments = nested.split(step, Expression)
    step, ticks = nested.fill(skeleton, *map(_recut, arguments)), Ticks(arguments)
    skeleton, initials = nested.split(start := initial(step), Initial)
    states = [_Filled(first, ticks.warmup) for first in initials]
    after, output = advance(nested.fill(skeleton, *(state.view() for state in states)), step)
    for state, update in zip(states, nested.split(after, Expression)[1], strict=True):
        state.update = _making(update)
    scan = ScanCall(arguments, states, follows_clock=clocks.is_following(advance), keys=[*keys_of(start)])
    skeleton, outputs = nested.split(output, Expression)
    fields = [Scanned(scan, ticks, Chunking.of(x), _making(x)) for x in outputs]
    for scanned in fields:
        scanned.is_checked = False
    return nested.fill(skeleton, *(scanned.view() for scanned in fields))


def _making(x: Expression) -> Make:
    return lambda graph, regions, lag: compute_contiguous(graph, x, regions, lag)


def _recut(x: Expression) -> Expression:
    """Gives a scan's input the chunks of an earlier state, if the analysis is to keep those."""
    spans = kept_blocks.current().of_scans.get(x.shape)
    return regridded(x, kept_blocks.edges_with(x.edges, spans)) if spans else x


def keys_of(state: Any, path: str = "") -> Iterator[str]:
    if (items := nested.children(state)) is None:
        yield path
        return
    keys = getattr(state, "_fields", items) if isinstance(state, tuple) else items
    for key, item in zip(keys, items.values(), strict=True):
        yield from keys_of(item, f"{path}[{key!r}]")


def scans_behind(expressions: Sequence[Expression]) -> list[ScanCall]:
    """Returns the scans that the expressions depend on, in the order in which they were written."""
    found = {field.scan for field in fields_behind(expressions) if isinstance(field, Scanned)}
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


def _scan_of(outputs: Any) -> ScanCall:
    scanned = nested.split(outputs, Expression)[1][0].views[0].field
    assert isinstance(scanned, Scanned)
    return scanned.scan
