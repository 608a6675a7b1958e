"""One scan: the tasks that are a single native pass over a piece, run together for all pipelines.

Such a task is bound to its kernel once. From then on it needs no turn in Python. As soon as its inputs are
there, it waits among its step's `Passes`, and `run` takes all the passes over one piece through it together.
A kernel gives the same bits however it is run, so a task may always be called in the ordinary way instead.
"""

import os
from collections.abc import Callable, Hashable, Sequence
from functools import cache, partial
from itertools import chain, repeat
from typing import Any, Generic, Protocol, TypeAlias, TypeVar

import numpy as np

from tailrace.executor.engine import _scan
from tailrace.executor.engine._flow import layouts_of
from tailrace.executor.engine.flow import PassRule, Tables
from tailrace.executor.kernels.scanning import Pending, Scan, as_scan
from tailrace.simd.binding import OperandLayout

MOST_THREADS = 8
THREAD_BYTES = 2 << 20
"""A further thread is started for each so many bytes that the passes read, as far as there are cores."""
BATCH_BYTES = 128 << 20
"""A scan takes no further piece once there is one for each core, and its kernels read this much on each."""
OUTPUT_BYTES = 4 << 20
"""Nor does it once they write this much in all."""
LEADING_STATE_BYTES = 16 << 10
"""As in `scan.c`. A kernel with a larger state goes before the others."""
MOST_BINDINGS = 1024
REDO: Any = object()
"""In place of a value: the task has to be called in the ordinary way, which warns, widens or raises."""


class Binding:
    """The kernel of one function, for inputs with certain layouts."""

    def __init__(self, scan: Scan, inputs: Sequence[Any], layouts: bytes) -> None:
        self.scan, self.layouts, self.address = scan, layouts, scan.bound.address
        self.singles = [place for place, x in enumerate(inputs) if x.size <= 1]
        """The inputs that the kernel's single numbers may depend on."""
        numbers = iter(range(len(inputs), len(inputs) + len(scan.places) + 1))
        places = [place or (next(numbers), 0) for place in (*scan.places, None)]
        self.places = np.array(places, np.int64).tobytes()
        """Where each operand, and then the output, lies among the inputs, the numbers and the output."""
        self.read_bytes = max(x.nbytes for x in inputs)
        (output,) = scan.bound.outputs
        self.new_output, self.output_bytes = _maker_of(output), output.nbytes

    def numbers(self, inputs: list[Any]) -> list[Any] | None:
        try:
            with np.errstate(all="ignore"):
                return self.scan.numbers(*inputs)
        except Exception:  # The ordinary call raises it again, and fails the step.
            return None

    def walks_as(self, other: "Binding") -> bool:
        ours, theirs = self.scan.bound, other.scan.bound
        return (ours.walk, ours.order) == (theirs.walk, theirs.order)

    def rule(self, task: "Bindable") -> PassRule:
        return PassRule(self.layouts, self.key(task), self.numbers, task.partition, self)

    def key(self, task: "Bindable") -> Hashable:
        return (self, *[task.inputs[place] for place in self.singles]) if self.singles else self


def _maker_of(layout: OperandLayout) -> Callable[[], Any]:
    """It makes arrays with this layout. `np.empty` takes a quarter of the time, where it can."""
    (dtype, shape, strides), axes = layout, range(len(layout.shape))
    for name, order in ("C", axes), ("F", axes[::-1]):
        if layout == OperandLayout.dense(dtype, shape, order):
            return partial(np.empty, shape, dtype, name)
    return lambda: np.ndarray(shape, dtype, None, 0, strides)


class Bindings:
    """Those of one program. Ranks whose pieces are alike share them."""

    def __init__(self) -> None:
        self._known: dict[tuple[Any, ...], tuple[object, Binding | None]] = {}
        """Each entry keeps its function, whose id is in the key."""

    def find(self, function: Callable[..., Any], inputs: list[Any]) -> Binding | None:
        if (layouts := layouts_of(inputs)) is None:
            return None
        if (key := (id(function), layouts)) not in self._known:
            if len(self._known) >= MOST_BINDINGS:  # The layouts of particles change with each step.
                self._known.clear()
            scan = as_scan(function, *inputs)
            self._known[key] = function, Binding(scan, inputs, layouts) if scan else None
        return self._known[key][1]


class HeadStart:
    """A pass that is begun before its task is ready. See `landings`."""

    def __init__(self, task: int, binding: Binding, sources: list[Any]) -> None:
        self.task, self.binding, self.sources = task, binding, [*sources, binding.new_output()]
        self.addresses, self.reached = _addresses(binding, sources), 0
        self._state = bytearray(binding.scan.bound.state_bytes)

    def until(self, end: int) -> tuple[Any, ...]:
        """The native pass that takes its walk so far, or with -1 finishes it."""
        start, self.reached = self.reached, end
        return self.binding.address, self.binding.places, self.sources, self._state, start, end

    def fits(self, binding: Binding, sources: list[Any]) -> bool:
        return binding is self.binding and _addresses(binding, sources) == self.addresses


def _addresses(binding: Binding, sources: list[Any]) -> dict[int, int]:
    """By operand, for those that are not single numbers."""
    places = enumerate(binding.scan.places)
    return {operand: sources[place[0]].ctypes.data + place[1] for operand, place in places if place}


class Bindable(Protocol):
    number: int
    partition: int
    inputs: tuple[int, ...]


Task = TypeVar("Task", bound=Bindable)


class Passes(Generic[Task]):
    """The tasks of one pipeline's step that wait for a scan, and those that one has done."""

    def __init__(self, step: int, tables: Tables) -> None:
        self.step, self.spent_ns = step, 0
        self.waiting: dict[int, list[tuple[Task, Binding | Pending, list[Any]]]] = tables.waiting
        """By partition. The list has the task's inputs, and then its numbers."""
        self.done: list[tuple[Task, Any]] = []
        self.head_starts: dict[int, HeadStart] = {}
        """By task: those whose bytes have since been checked."""
        self._numbers = tables.numbers

    def add(self, task: Task, binding: Binding, inputs: list[Any]) -> bool:
        """Returns False if the inputs do not fit the binding."""
        if sources := self._sources(task, binding, inputs):
            self.waiting.setdefault(task.partition, []).append((task, binding, sources))
        return bool(sources)

    def head_start(self, task: Task, binding: Binding, inputs: list[Any]) -> HeadStart | None:
        sources = self._sources(task, binding, inputs)
        return HeadStart(task.number, binding, sources) if sources else None

    def add_pending(self, task: Task, pending: Pending) -> None:
        self.waiting.setdefault(task.partition, []).append((task, pending, pending.arrays))

    def add_behind(self, pending: Pending, task: Task, binding: Binding, inputs: list[Any]) -> bool:
        """For a task that reads the value of the pass just added. Returns False if it has to wait for all."""
        follows = binding.scan.bound.state_bytes <= LEADING_STATE_BYTES and all(
            pending.can_lead(binding.scan, place) and place not in binding.singles
            for place, x in enumerate(inputs)
            if x is pending.value
        )
        return follows and self.add(task, binding, inputs)

    def run_now(self, task: Task, binding: Binding, inputs: list[Any]) -> Any:
        """Returns the task's value, or REDO."""
        if not (sources := self._sources(task, binding, inputs)):
            return REDO
        sources.append(output := binding.new_output())
        ((flags, _),) = _scan.run([[(binding.address, binding.places, sources)]], 1)
        return REDO if flags & binding.scan.redo else binding.scan.value(output)

    def _sources(self, task: Task, binding: Binding, inputs: list[Any]) -> list[Any] | None:
        if layouts_of(inputs) != binding.layouts:
            return None
        if (key := binding.key(task)) not in self._numbers:
            self._numbers[key] = binding.numbers(inputs)
        return None if (numbers := self._numbers[key]) is None else inputs + numbers


_Taken: TypeAlias = list[tuple[Passes[Any], list[tuple[Any, Binding | Pending, list[Any]]]]]
"""The passes of a scan in their order, each run of them with its step."""


def run(steps: Sequence[Passes[Any]]) -> None:
    """Scans a batch of pieces, and moves their passes from `waiting` to `done`."""
    taken: _Taken = []
    try:
        outcomes = _scan.run(*_batch(steps, taken))
    except MemoryError:  # The ordinary calls run one at a time, and fail only their own steps.
        outcomes = []
    in_turn = chain(outcomes, repeat((-1, 0)))
    with np.errstate(all="ignore"):
        for step, passes in taken:
            for task, binding, sources in passes:
                flags, spent_ns = next(in_turn)
                step.spent_ns += spent_ns
                if isinstance(binding, Pending):
                    value = binding.value if outcomes else binding.run()
                else:
                    value = REDO if flags & binding.scan.redo else binding.scan.value(sources[-1])
                step.done.append((task, value))


def _batch(steps: Sequence[Passes[Any]], taken: _Taken) -> tuple[list[list[Any]], int]:
    """The arguments of the native scan. Its passes are also added to `taken`."""
    pieces: list[list[Any]] = []
    read_bytes = output_bytes = 0
    cores = min(MOST_THREADS, len(os.sched_getaffinity(os.getpid())))
    for number, partition in dict.fromkeys((step.step, key) for step in steps for key in step.waiting):
        piece: list[Any] = []
        for step in steps:
            if step.step != number or not (passes := step.waiting.pop(partition, None)):
                continue
            taken.append((step, passes))
            for task, binding, sources in passes:
                if isinstance(binding, Pending):
                    piece.append((binding.bound.address, _in_order(len(sources)), sources))
                    read_bytes += binding.value.nbytes
                    continue
                if (
                    step.head_starts
                    and (start := step.head_starts.pop(task.number, None))
                    and start.fits(binding, sources)
                ):
                    sources.append(start.sources[-1])
                    read_bytes += int(binding.read_bytes * (1 - start.reached / binding.scan.bound.size))
                    piece.append(start.until(-1))
                    continue
                sources.append(binding.new_output())
                piece.append((binding.address, binding.places, sources))
                read_bytes += binding.read_bytes
                output_bytes += binding.output_bytes
        pieces.append(piece)
        if min(len(pieces), read_bytes // BATCH_BYTES) >= cores or output_bytes >= OUTPUT_BYTES:
            break
    return pieces, min(cores, read_bytes // THREAD_BYTES)


@cache
def _in_order(count: int) -> bytes:
    """The places of a kernel that is given its very arrays."""
    return np.array([(number, 0) for number in range(count)], np.int64).tobytes()
