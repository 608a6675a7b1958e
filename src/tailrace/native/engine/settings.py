"""The engine's parameters, as the program's settings file gives them."""

import difflib
import re
import signal
from collections.abc import Mapping
from functools import cache
from typing import Annotated, Literal

import msgspec

from tailrace.bridge.launch import find_launch, process_in_launch
from tailrace.bridge.names import stated_names
from tailrace.protocol.wire.documents import PUT_TIMEOUT_S

Count = Annotated[int, msgspec.Meta(ge=1)]
Seconds = Annotated[float, msgspec.Meta(ge=0)]


class Settings(msgspec.Struct, rename="pascal", frozen=True):
    """docs/adios2.md explains each."""

    address: str
    rank: int
    ranks: Count
    ignore: str = ""
    static: str = ""
    particles: str = ""
    nodal: str = ""
    moving: str = ""
    time: str | None = None
    first_wait: Seconds = 60.0
    # With a wait, no step is skipped while the analysis is less than that long behind. It is off because the
    # simulation then runs at the pace of the analysis. Turn it on if every step matters more than speed, as
    # with `wait` of `put`. See journal/accepted.md.
    step_wait: Seconds = 0.0
    first_step: int | None = None
    interval: Count | None = None
    first_output: Annotated[int, msgspec.Meta(ge=0)] = 0
    checkpoint_interval: Count | None = None
    first_checkpoint: int = 0
    redistribute_interval: Count | None = None
    put_timeout: float = PUT_TIMEOUT_S
    buffer_bytes: int | None = None
    on_error: Literal["drop", "raise"] = "drop"
    output: str = ""
    stop_signal: str = ""

    def __post_init__(self) -> None:
        if self.first_output and not self.interval:
            raise ValueError("FirstOutput needs Interval, the number of iterations between outputs")
        self.signal_to_stop()

    def signal_to_stop(self) -> signal.Signals | None:
        try:
            name = self.stop_signal.upper().removeprefix("SIG")
            return signal.Signals[f"SIG{name}"] if name else None
        except KeyError:
            raise ValueError(
                f"StopSignal must name a signal, such as USR1, not {self.stop_signal!r}"
            ) from None

    def simulation(self) -> str:
        """Each output is a simulation of its own to a cluster, and so a member of its own to a pool."""
        return ".".join(filter(None, (stated_names(None, None, None).simulation, self.output)))

    def launch(self) -> str | None:
        """The launch's id, if the ranks are its first few processes. A bridge takes them for whole then."""
        process, processes = process_in_launch()
        if process != self.rank or not processes or processes <= self.ranks:
            return None
        launch_id, place = find_launch(stated_names(None, None, None), process, processes, None)
        return None if place.is_ambiguous or place.is_lone_process else launch_id

    def is_regular(self, iteration: int) -> bool:
        """A code that writes its initial values does so at iteration 0, whatever its other outputs."""
        return iteration == self._next_regular(iteration)

    def step_at(self, iteration: int) -> int:
        """The step of the first regular output from this iteration on."""
        return -(-self._next_regular(iteration) // (self.interval or 1))

    def _next_regular(self, iteration: int) -> int:
        """The iteration of the first regular output from this one on."""
        on_beat = iteration + (self.first_output - iteration) % (self.interval or 1)
        return max(on_beat, self.first_output) if iteration else 0

    def check_irregular(self, irregular: int, following: int) -> None:
        """Raises if an irregular output and the very next one look like the code's own regular ones."""
        if following - irregular == self.interval and not self.is_regular(following):
            raise ValueError(
                f"the outputs at iterations {irregular} and {following} are one Interval apart, but are not "
                f"regular while FirstOutput is {self.first_output}: "
                f"set the parameter FirstOutput to {irregular}, or to {following} if the code has restarted "
                f"at {irregular} and counts its outputs from there"
            )

    def may_repeat(self, iteration: int | None) -> bool:
        """Whether a run's first output may be a step that the run before has had."""
        is_numbered = self.interval is not None and self.first_step is None
        return bool(iteration and is_numbered and self.is_regular(iteration))

    def has_checkpoint(self, start: int, stop: int) -> bool:
        """Whether the simulation writes a checkpoint at an iteration from `start` to just before `stop`."""
        start, interval = max(start, self.first_checkpoint), self.checkpoint_interval
        return interval is not None and start + (self.first_checkpoint - start) % interval < stop

    def window_starts_m(self) -> dict[str, float | None]:
        """For each axis of a moving window: the grid's offset at iteration 0, if that is given."""
        entries = [entry.partition(":") for entry in listed(self.moving)]
        try:
            return {axis: float(start) if start else None for axis, _, start in entries}
        except ValueError:
            raise ValueError(
                f"the parameter Moving must be like z or z:-56e-6, not {self.moving!r}"
            ) from None

    def is_nodal(self, name: str, axis: int) -> bool:
        return matches(name, self.nodal) or matches(f"{name}:{axis}", self.nodal)

    def may_redistribute(self, previous: int, iteration: int) -> bool:
        """Whether blocks may have moved between two outputs. Ranks must agree without asking each other."""
        interval = self.redistribute_interval
        return interval is not None and previous // interval != iteration // interval

    def may_redistribute_next(self, previous: int) -> bool:
        """The same for an output whose iteration is not yet known."""
        if self.interval is None:
            return self.redistribute_interval is not None
        return self.may_redistribute(previous, previous + self.interval)

    def first_number(self, iteration: int | None, next_number: int | None) -> int:
        """The step that a run begins with. `next_number` is where this process' last run has ended."""
        if iteration is not None and self.interval and self.first_step is None:
            return self.step_at(iteration)
        if next_number is not None:
            return next_number
        if self.first_step is not None or not iteration:
            return self.first_step or 0
        raise ValueError(
            f"the output begins at iteration {iteration}, so the engine cannot tell which step that is: "
            "set the parameter Interval to the number of iterations between outputs, or give FirstStep"
        )


def raises_errors(parameters: Mapping[str, str]) -> bool:
    """It holds for a mistake in the other parameters too."""
    return any(key.lower() == "onerror" and value != "drop" for key, value in parameters.items())


def read_settings(parameters: Mapping[str, str]) -> Settings:
    """As in ADIOS2, case does not matter. Other engines' parameters are ignored, since openPMD adds some."""
    names = {field.encode_name.lower(): field.encode_name for field in msgspec.structs.fields(Settings)}
    given: dict[str, str | int | None] = dict(zip(("Rank", "Ranks"), process_in_launch(), strict=True))
    for key, value in parameters.items():
        if key.lower() in names:
            given[names[key.lower()]] = value
        elif alike := difflib.get_close_matches(key.lower(), names, n=1, cutoff=0.82):
            raise ValueError(f"the engine has no parameter {key!r}: did you mean {names[alike[0]]}?")
    if not given.get("Address"):
        raise ValueError("the engine needs the parameter Address: the path of the cluster's contact file")
    if untold := [name for name in ("Rank", "Ranks") if given[name] is None]:
        raise ValueError(
            f"the launcher does not tell the engine its {' and '.join(untold)}: give that parameter"
        )
    try:
        return msgspec.convert(given, Settings, strict=False)
    except msgspec.ValidationError as error:
        raise ValueError(f"a parameter of the engine is wrong: {str(error).replace('$.', '')}") from None


def listed(names: str) -> list[str]:
    return [name.strip() for name in names.split(",") if name.strip()]


def matches(name: str, patterns: str) -> bool:
    """Whether one of the patterns, which commas separate, fits the name or a group that it lies in."""
    return any(expression.fullmatch(name) for expression in _expressions(patterns))


@cache
def _expressions(patterns: str) -> list[re.Pattern[str]]:
    """Only `*` has a meaning in a pattern, since names may hold any other sign."""
    return [re.compile(re.escape(pattern).replace(r"\*", ".*") + "(/.*)?") for pattern in listed(patterns)]
