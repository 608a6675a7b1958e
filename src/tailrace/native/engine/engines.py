"""The engines that a process has open, and the steps that they are collecting."""

from collections.abc import Callable
from dataclasses import dataclass, field
from operator import attrgetter
from typing import Any, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from tailrace.native.engine import messages as m
from tailrace.native.engine import openpmd, plain
from tailrace.native.engine.feed import Feed
from tailrace.native.engine.settings import Settings, read_settings
from tailrace.native.engine.steps import Chunk, Output, Variable

LEAST_DEFERRED_BYTES = 4 << 20
"""A smaller block is copied at once, even if it is deferred. BP5 does so too, and programs rely on that."""
ALIGNMENT_BYTES = 64


class Staging:
    """Memory for blocks that the program may overwrite before their step ends. Each step uses it again."""

    def __init__(self) -> None:
        self._memory, self._used_bytes = np.empty(0, np.uint8), 0

    def copy(self, values: NDArray[Any], order: Literal["C", "F"]) -> NDArray[Any]:
        offset = self._used_bytes + -self._used_bytes % ALIGNMENT_BYTES
        self._used_bytes = offset + values.nbytes
        if self._used_bytes > len(self._memory):  # The earlier copies keep the old memory alive.
            self._memory = np.empty(2 * self._used_bytes, np.uint8)
        copy: NDArray[Any] = np.ndarray(values.shape, values.dtype, self._memory, offset, order=order)
        copy[...] = values
        return copy

    def clear(self) -> None:
        self._used_bytes = 0


@dataclass
class Engine:
    settings: Settings
    staging: Staging
    staged: list[tuple[m.Put, NDArray[Any]]] = field(default_factory=list)
    """This step's puts in the program's order, with their values."""
    borrowed: list[int] = field(default_factory=list)
    """The places in `staged` of the values that still lie in the program's memory."""
    dropped_for: tuple[Feed, int] | None = None
    """The run and step that did not need some of the values, which were therefore not kept."""
    steps: int = 0


class Engines:
    """A run outlives an engine that had only one step, since the program then opens a file for each."""

    def __init__(self, report: Callable[[str], None]) -> None:
        self._report = report
        self._decoder = msgspec.json.Decoder(m.AnyCall)
        self._open: dict[int, Engine] = {}
        self._feeds: dict[str, Feed] = {}
        """By the address of their cluster."""
        self._next_numbers: dict[str, int] = {}
        """By address: the step at which a run of this process has ended, and the next one begins."""
        self._spare: list[Staging] = []
        """The memory of closed engines. With a file for each step, the next engine takes it over."""

    def handle(self, message: bytes) -> None:
        """An error aborts the run, so that the analyst sees it too."""
        call = self._decoder.decode(message.decode(errors="replace"))
        if isinstance(call, m.Open):
            staging = self._spare.pop() if self._spare else Staging()
            self._open[call.engine] = Engine(read_settings(call.parameters), staging)
        if (engine := self._open.get(call.engine)) is None:
            return  # It has failed. A second error, from one of the program's destructors, would hide why.
        try:
            match call:
                case m.Put() if call.type != m.TEXT and 0 not in call.count:
                    self._put(engine, call)
                case m.PerformPuts():
                    self._copy_borrowed(engine)
                case m.EndStep():
                    self._end_step(engine, call)
                case m.Close():
                    del self._open[call.engine]
                    if engine.steps > 1:
                        self._end_run(engine.settings.address)
                    else:
                        self._spare.append(engine.staging)
        except BaseException as error:
            self._open.pop(call.engine, None)
            self._end_run(engine.settings.address, str(error) or type(error).__name__)
            raise

    def close_all(self, failure: str) -> None:
        for address in list(self._feeds):
            self._end_run(address, failure)

    def _put(self, engine: Engine, call: m.Put) -> None:
        values, feed = call.view(), self._feeds.get(engine.settings.address)
        # A single value may be the time. If several files are open, any of them may be the next step.
        if feed and values.size > 1 and len(self._open) == 1 and not feed.may_read(call.name):
            engine.dropped_for = engine.dropped_for or (feed, feed.position)
            values = np.broadcast_to(values.dtype.type(), values.shape)  # Only its shape will be looked at.
        elif call.is_deferred and values.nbytes >= LEAST_DEFERRED_BYTES:
            engine.borrowed.append(len(engine.staged))
        else:
            values = engine.staging.copy(values, call.order)
        engine.staged.append((call, values))

    def _copy_borrowed(self, engine: Engine) -> None:
        for place in engine.borrowed:
            call, values = engine.staged[place]
            engine.staged[place] = call, engine.staging.copy(values, call.order)
        engine.borrowed.clear()

    def _end_step(self, engine: Engine, call: m.EndStep) -> None:
        output = Output(_variables(call.variables, engine.staged), m.Attributes(call.attributes))
        has_puts, engine.staged, engine.borrowed = bool(engine.staged), [], []
        settings, address = engine.settings, engine.settings.address
        read_step = openpmd.read_step if openpmd.is_openpmd(output) else plain.read_step
        step, feed = read_step(output, settings), self._feeds.get(address)
        dropped_for, engine.dropped_for = engine.dropped_for, None
        if dropped_for and dropped_for != (feed, feed and feed.position):
            raise ValueError("a step ended in the middle of an earlier one: close each file before the next")
        # As it closes, openPMD may add a step that has only the attributes of the one before.
        if step and not (feed and step.iteration == feed.iteration and not has_puts):
            if feed is None:
                number = self._next_numbers.get(address) or settings.first_number(step.iteration)
                feed = self._feeds[address] = Feed(settings, step, number)
            feed.put(step)
            engine.steps += 1
        engine.staging.clear()

    def _end_run(self, address: str, failure: str = "") -> None:
        if feed := self._feeds.pop(address, None):
            self._next_numbers[address] = feed.position
            if undelivered := feed.bridge.close(failure=failure).undelivered:
                self._report(f"steps {undelivered} were not delivered in time")


def _variables(
    defined: dict[str, m.Definition], staged: list[tuple[m.Put, NDArray[Any]]]
) -> dict[str, Variable]:
    variables = {
        name: Variable(definition.kind, m.dtype_of(definition.type), definition.shape, [])
        for name, definition in defined.items()
        if definition.type != m.TEXT
    }
    for call, values in staged:
        if call.name not in variables:
            raise ValueError(f"the variable {call.name!r} was removed before the end of its step")
        variables[call.name].chunks.append(Chunk(call.start if call.kind == m.GLOBAL_ARRAY else (), values))
    for variable in variables.values():
        variable.chunks.sort(key=attrgetter("start"))
    return variables
