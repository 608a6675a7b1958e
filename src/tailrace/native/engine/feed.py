"""Puts an engine's steps through a bridge. ADIOS2 has no declarations, so the first step stands for one."""

import signal
from typing import Any

from tailrace.bridge import Bridge
from tailrace.datasets.openpmd_standard import Grid, shifts
from tailrace.native.engine.settings import Settings, matches
from tailrace.native.engine.steps import Step, Variable
from tailrace.protocol.arrays.declaration import Block

_FAULTS = {signal.SIGBUS, signal.SIGFPE, signal.SIGILL, signal.SIGSEGV}


class Feed:
    def __init__(self, settings: Settings, first: Step, number: int) -> None:
        self.settings = settings
        self.position = self._first_number = number
        """The number of the next step."""
        self.iteration: int | None = None
        """The program's own number for the latest step."""
        self._statics = {name for name in first.fields if matches(name, settings.static)}
        self._forms, self._boxes, self._grids = _forms(first), self._boxes_in(first), _grids(first)
        self._species = first.particles.keys()
        # As in tailrace_open, the bridge's threads start with the host's signals blocked.
        host_mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals() - _FAULTS)
        try:
            self.bridge = Bridge(
                settings.address,
                arrays=self._declaration(first),
                rank=settings.rank,
                size=settings.ranks,
                put_timeout=settings.put_timeout,
                buffer_bytes=settings.buffer_bytes,
                first_step=number,
            )
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, host_mask)

    def put(self, step: Step) -> None:
        settings, bridge, is_first = self.settings, self.bridge, self.position == self._first_number
        self._check_iteration(step.iteration)
        self._check_forms(step)
        if self._boxes_in(step) != self._boxes:
            boxes = self._boxes_in(step)
            name = min(name for name in boxes | self._boxes if boxes.get(name) != self._boxes.get(name))
            raise ValueError(
                f"this rank's blocks of {name!r} are not those of its first step. If it is not put on every "
                "step, name it in the parameter Static or Ignore"
            )
        if moved := shifts(self._grids, _grids(step)):
            raise ValueError(f"the grid has changed along {min(moved)!r}, which the engine cannot carry")
        bridge.wait_for_analysis(settings.first_wait if is_first else settings.step_wait)
        arrays: dict[str, Any] = {
            name: _unlisted([chunk.values for chunk in field.chunks])
            for name, field in step.fields.items()
            if is_first or name not in self._statics
        }
        arrays |= {name: species.table() for name, species in step.particles.items() if bridge.wants(name)}
        is_checkpoint = settings.is_checkpoint(self.position if step.iteration is None else step.iteration)
        bridge.put(arrays, time=step.time, checkpoint=is_checkpoint)
        self.position, self.iteration = self.position + 1, step.iteration

    def _declaration(self, step: Step) -> dict[str, Any]:
        fields = {
            name: _unlisted(_blocks(field, name in self._statics)) for name, field in step.fields.items()
        }
        return fields | {name: species.declaration for name, species in step.particles.items()}

    def _boxes_in(self, step: Step) -> dict[str, list[tuple[tuple[int, ...], tuple[int, ...]]]]:
        """The start and shape of each block that is put on every step."""
        return {
            name: [(start, values.shape) for start, values in field.chunks]
            for name, field in step.fields.items()
            if name not in self._statics
        }

    def _check_iteration(self, iteration: int | None) -> None:
        if iteration is None or self.iteration is None:
            return
        if iteration <= self.iteration:
            raise ValueError(
                f"iteration {iteration} comes after iteration {self.iteration}: "
                "give the engine one series, and close its iterations in order"
            )
        if (interval := self.settings.interval) and _step_of(iteration, interval) != _step_of(
            self.iteration, interval
        ) + 1:
            raise ValueError(
                f"the parameter Interval is {interval}, but iteration {iteration} follows {self.iteration}"
            )

    def _check_forms(self, step: Step) -> None:
        for name, form in _forms(step).items():
            if name not in self._forms:
                raise ValueError(f"{name!r} was not in the first step: put it there, or name it in Ignore")
            if form != self._forms[name]:
                raise ValueError(
                    f"{name!r} has changed from {self._forms[name]} to {form}: name it in Ignore"
                )


def first_number(settings: Settings, iteration: int | None) -> int:
    """The number of the step that a process begins with. After a restart it must fit the run before."""
    if settings.first_step is not None or not iteration:
        return settings.first_step or 0
    if settings.interval is None:
        raise ValueError(
            f"the output begins at iteration {iteration}, so the engine cannot tell which step that is: "
            "set the parameter Interval to the number of iterations between outputs, or give FirstStep"
        )
    return _step_of(iteration, settings.interval)


def _step_of(iteration: int, interval: int) -> int:
    """It rounds up, since a code may add an output at its last iteration."""
    return -(-iteration // interval)


def _forms(step: Step) -> dict[str, object]:
    """What must stay the same on every step."""
    fields = {
        name: (field.chunks[0].values.dtype, field.shape, field.units) for name, field in step.fields.items()
    }
    return {**fields, **{name: species.declaration.columns for name, species in step.particles.items()}}


def _grids(step: Step) -> dict[str, Grid]:
    return {name: field.grid for name, field in step.fields.items() if field.grid}


def _blocks(field: Variable, is_static: bool) -> list[Block]:
    units = {"": field.units} if field.units else {}
    labels: dict[str, Any] = {}
    if field.grid:
        units |= dict.fromkeys(field.grid.axes, "m")
        coords = {label: axis.coords() for label, axis in field.grid.axes.items()}
        labels = {"dims": field.grid.dims, "coords": coords}
    return [
        Block(field.shape, start, values.shape, values.dtype, static=is_static, units=units or None, **labels)
        for start, values in field.chunks
    ]


def _unlisted(held: list[Any]) -> Any:
    """The bridge takes the only block of an array by itself, which is its quickest path."""
    return held[0] if len(held) == 1 else held
