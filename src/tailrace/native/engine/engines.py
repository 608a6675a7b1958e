"""The engines that a process has open, and the steps that they are collecting."""

import os
from collections.abc import Callable
from dataclasses import dataclass, field
from operator import attrgetter
from typing import Any, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from tailrace.native.engine import messages as m
from tailrace.native.engine.feed import Feed
from tailrace.native.engine.series import OutputSeries, StepSource
from tailrace.native.engine.settings import Settings, raises_errors, read_settings
from tailrace.native.engine.steps import AdiosStep, AdiosVariable, Chunk

ALIGNMENT_BYTES = 64
SECOND_OUTPUT = (
    "another IO or another open file writes to {} already, and only that one is taken: give each output "
    "its own name in Output, or the same name to IOs that take turns at one output"
)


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
    series: OutputSeries
    staging: Staging
    opening: m.Open
    folder: str
    """The working directory in which the program has opened the file."""
    has_puts: bool = False
    """Whether this step has a `Put` of numbers, even of an empty block."""
    staged: list[tuple[m.Put, NDArray[Any]]] = field(default_factory=list)
    """This step's puts in the program's order, with their values."""
    dropped_for: tuple[Feed, int | None] | None = None
    """The run that did not need some of the values, which were therefore not kept, and its last iteration."""
    unreadable: dict[str, str] = field(default_factory=dict)
    """As in `AdiosStep`."""
    steps: int = 0

    @property
    def source(self) -> StepSource:
        return StepSource(self.settings.output or self.opening.io, self.opening.engine)


class OpenEngines:
    """A run outlives an engine that had only one step, since the program then opens a file for each."""

    def __init__(self, report: Callable[[str], None]) -> None:
        self._report = report
        self._decoder = msgspec.json.Decoder(m.AnyCall)
        self._open: dict[int, Engine] = {}
        self._series: dict[tuple[str, str], OutputSeries] = {}
        """By `Address` and `Output`."""
        self._said: set[str] = set()
        self._spare: list[Staging] = []
        """The memory of closed engines. With a file for each step, the next engine takes it over."""

    def handle(self, message: bytes) -> None:
        """An error aborts the run, so that the analyst sees it too."""
        call = self._decoder.decode(message.decode(errors="replace"))
        if isinstance(call, m.Open):
            self._open_engine(call)
        elif (engine := self._open.get(call.engine)) is None:  # It has failed, and has said why.
            return
        elif isinstance(call, m.EndStep) and self._is_foreign(engine):
            del self._open[call.engine]
            self._refuse(engine.opening, ValueError(SECOND_OUTPUT.format(engine.settings.address)))
        else:
            try:
                self._carry_out(engine, call)
            except BaseException as error:
                self._open.pop(call.engine, None)
                engine.series.fail(error)

    def close_all(self, failure: str) -> None:
        for series in self._series.values():
            try:
                series.end_run(failure, is_exiting=True)
            except Exception as error:
                series.fail(error, is_exiting=True)

    def _open_engine(self, call: m.Open) -> None:
        try:
            series = self._series_for(settings := read_settings(call.parameters))
        except ValueError as error:
            self._refuse(call, error)
            return
        if not series.is_dropped:
            staging = self._spare.pop() if self._spare else Staging()
            self._open[call.engine] = Engine(settings, series, staging, call, _working_directory())

    def _refuse(self, opening: m.Open, error: ValueError) -> None:
        if raises_errors(opening.parameters):
            raise error
        if str(error) not in self._said:  # The program may open a file for each step.
            self._said.add(str(error))
            self._report(f"no live output: {error}")

    def _is_foreign(self, engine: Engine) -> bool:
        """Whether its steps would lie among those of another output, in a run that has no iterations."""
        own, other = engine.source, engine.series.feed and engine.series.source
        if not other or other == own:
            return False
        writer = self._open.get(other.engine)  # A new engine may have the address of a closed one.
        return other.output != own.output or bool(writer and writer.steps)

    def _series_for(self, settings: Settings) -> OutputSeries:
        address = settings.address
        if (key := (address, settings.output)) not in self._series:
            is_pool = address.endswith("/") or os.path.isdir(address)
            if not is_pool and any(other == address for other, _ in self._series):
                raise ValueError(
                    f"the cluster {address} has another output than {settings.output!r} already: "
                    "start `tailrace pool FOLDER`, which takes any number, and give FOLDER/ as Address"
                )
            self._series[key] = OutputSeries(settings, self._report)
        return self._series[key]

    def _carry_out(self, engine: Engine, call: m.Put | m.EndStep | m.Close) -> None:
        match call:
            case _ if engine.series.is_dropped:
                del self._open[call.engine]
            case m.Put() if call.type != m.TEXT:
                engine.has_puts = True
                if 0 not in call.count:
                    self._put(engine, call)
            case m.EndStep():
                self._end_step(engine, call)
            case m.Close():
                del self._open[call.engine]
                if engine.steps > 1:
                    engine.series.end_run()
                else:
                    self._spare.append(engine.staging)

    def _put(self, engine: Engine, call: m.Put) -> None:
        try:
            values, feed = call.view(), engine.series.feed
        except ValueError as error:
            engine.unreadable[call.name] = str(error)
            engine.staged.append((call, np.broadcast_to(m.dtype_of(call.type).type(), call.count)))
            return
        # A single value may be the time. If several files are open, any of them may be the next step.
        series = engine.series
        is_alone = sum(other.series is series for other in self._open.values()) == 1
        is_next = is_alone and not self._is_foreign(engine) and series.goes_on_with(engine.settings)
        if feed and values.size > 1 and is_next and not feed.may_read(call.name):
            engine.dropped_for = engine.dropped_for or (feed, feed.latest_iteration)
            values = np.broadcast_to(values.dtype.type(), values.shape)  # Only its shape will be looked at.
        else:
            values = engine.staging.copy(values, call.order)
        engine.staged.append((call, values))

    def _end_step(self, engine: Engine, call: m.EndStep) -> None:
        series, variables = engine.series, _variables(call.variables, engine.staged)
        output = AdiosStep(variables, m.Attributes(call.attributes), engine.unreadable)
        dropped_for, engine.dropped_for, engine.staged, engine.unreadable = engine.dropped_for, None, [], {}
        if dropped_for and dropped_for != (series.feed, series.feed and series.feed.latest_iteration):
            raise ValueError("a step ended in the middle of an earlier one: close each file before the next")
        path = call.file and os.path.normpath(os.path.join(engine.folder, call.file))
        series.note_file(engine.settings, path, engine.opening.appends)
        is_step, engine.has_puts = call.is_begun or call.is_ended or engine.has_puts, False
        engine.steps += series.take(output, engine.source, call.is_begun, is_blank=not is_step)
        if series.feed and series.feed.holds_output:
            engine.staging = Staging()
        engine.staging.clear()


def _working_directory() -> str:
    try:
        return os.getcwd()
    except OSError:  # It has been removed.
        return ""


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
