"""The engines that a process has open, and the steps that they are collecting."""

from collections.abc import Callable
from dataclasses import dataclass, field
from operator import attrgetter
from typing import Any, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from tailrace.native.engine import messages as m
from tailrace.native.engine.feed import Feed
from tailrace.native.engine.series import OutputSeries
from tailrace.native.engine.settings import Settings, read_settings
from tailrace.native.engine.steps import AdiosStep, AdiosVariable, Chunk

ALIGNMENT_BYTES = 64


class Staging:
    """Memory for the blocks of a step, which each step uses again.

    Even a deferred block is copied at once. The program may overwrite it after `PerformDataWrite`, and ADIOS2
    does not tell a plugin of that call.
    """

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
    dropped_for: tuple[Feed, int | None] | None = None
    """The run that did not need some of the values, which were therefore not kept, and its last iteration."""
    steps: int = 0


class OpenEngines:
    """A run outlives an engine that had only one step, since the program then opens a file for each."""

    def __init__(self, report: Callable[[str], None]) -> None:
        self._report = report
        self._decoder = msgspec.json.Decoder(m.AnyCall)
        self._open: dict[int, Engine] = {}
        self._series: dict[str, OutputSeries] = {}
        """By the address of their cluster."""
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
        if (series := self._series.get(engine.settings.address)) is None:
            series = self._series[engine.settings.address] = OutputSeries(engine.settings, self._report)
        try:
            match call:
                case m.Put() if call.type != m.TEXT and 0 not in call.count:
                    self._put(engine, series, call)
                case m.EndStep():
                    self._end_step(engine, series, call)
                case m.Close():
                    del self._open[call.engine]
                    if engine.steps > 1:
                        series.end_run()
                    else:
                        self._spare.append(engine.staging)
        except BaseException as error:
            self._open.pop(call.engine, None)
            series.end_run(str(error) or type(error).__name__)
            raise

    def close_all(self, failure: str) -> None:
        for series in self._series.values():
            series.end_run(failure)

    def _put(self, engine: Engine, series: OutputSeries, call: m.Put) -> None:
        values, feed = call.view(), series.feed
        # A single value may be the time. If several files are open, any of them may be the next step.
        if feed and values.size > 1 and len(self._open) == 1 and not feed.may_read(call.name):
            engine.dropped_for = engine.dropped_for or (feed, feed.latest_iteration)
            values = np.broadcast_to(values.dtype.type(), values.shape)  # Only its shape will be looked at.
        else:
            values = engine.staging.copy(values, call.order)
        engine.staged.append((call, values))

    def _end_step(self, engine: Engine, series: OutputSeries, call: m.EndStep) -> None:
        output = AdiosStep(_variables(call.variables, engine.staged), m.Attributes(call.attributes))
        dropped_for, engine.dropped_for, engine.staged = engine.dropped_for, None, []
        if dropped_for and dropped_for != (series.feed, series.feed and series.feed.latest_iteration):
            raise ValueError("a step ended in the middle of an earlier one: close each file before the next")
        series.settings = engine.settings
        engine.steps += series.take(output, call.is_explicit)
        if series.feed and series.feed.holds_output:
            engine.staging = Staging()
        engine.staging.clear()


def _variables(
    defined: dict[str, m.VariableDefinition], staged: list[tuple[m.Put, NDArray[Any]]]
) -> dict[str, AdiosVariable]:
    variables = {
        name: AdiosVariable(definition.kind, m.dtype_of(definition.type), definition.shape, [])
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
