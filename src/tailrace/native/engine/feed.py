"""Puts an engine's steps through a bridge. ADIOS2 has no declarations, so the first step stands for one."""

import signal
from dataclasses import replace
from typing import Any

from tailrace.bridge import Bridge, Receipt
from tailrace.datasets.openpmd_standard import at_start, shifts
from tailrace.native.engine.settings import Settings, matches
from tailrace.native.engine.steps import Chunk, Step, Variable, without_iteration
from tailrace.protocol.arrays.declaration import Block

_FAULTS = {signal.SIGBUS, signal.SIGFPE, signal.SIGILL, signal.SIGSEGV}


class Feed:
    def __init__(self, settings: Settings, first: Step, number: int) -> None:
        self._settings = settings
        self.position = number
        """The number of the next step."""
        self.iteration: int | None = None
        """The program's own number for the latest step."""
        self._receipt: Receipt | None = None
        self._has_waited = False
        self._arrays, self._species = first.arrays, set(first.particles)
        self._statics = {
            name: replace(field, chunks=[Chunk(start, values.copy("K")) for start, values in field.chunks])
            for name, field in first.fields.items()
            if matches(name, settings.static)
        }
        """The program may put them only once, but the bridge needs them again whenever blocks have moved."""
        self._forms, self._boxes = _forms(first), self._boxes_in(first)
        self._moving = settings.window_starts_m()
        self._grids = {name: at_start(grid, self._moving) for name, grid in first.grids.items()}
        if unknown := self._moving.keys() - {label for grid in self._grids.values() for label in grid.axes}:
            raise ValueError(
                f"the parameter Moving names {min(unknown)!r}, which is no axis of an openPMD mesh"
            )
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

    def may_read(self, variable: str) -> bool:
        """Whether the next step needs this ADIOS2 variable's values. A no holds until that step is put."""
        name = self._arrays.get(without_iteration(variable))
        if name is None or self.iteration is None or self._settings.may_redistribute_next(self.iteration):
            return True
        if name not in self._boxes and name not in self._species:  # It is ignored, or static.
            return False
        self._wait_once(self._settings.step_wait)
        return self.bridge.wants(name)

    def put(self, step: Step) -> None:
        settings, bridge = self._settings, self.bridge
        iteration = self.position if step.iteration is None else step.iteration
        fields, wait_s = dict[str, Variable](), settings.step_wait
        if self.iteration is None:
            fields, wait_s = dict(self._statics), settings.first_wait
        else:
            settings.check_sequence(self.iteration, iteration)
            if settings.may_redistribute(self.iteration, iteration):
                self._redistribute(step)
                fields |= self._statics
                if self._is_flowing:  # The cluster needs a moment for the new blocks.
                    wait_s = max(wait_s, settings.first_wait)
        self._check_declared(step)
        self._wait_once(wait_s)
        fields |= {name: step.fields[name] for name in self._boxes if bridge.wants(name)}
        arrays = {name: _unlisted(field.values()) for name, field in fields.items()}
        arrays |= {name: species.table() for name, species in step.particles.items() if bridge.wants(name)}
        # The program never sees the receipt, so it would gain nothing by waiting for it.
        self._receipt = bridge.put(
            arrays,
            step.time,
            wait=False,
            shift=self._shift(step),
            checkpoint=settings.is_checkpoint(iteration),
        )
        self.position, self.iteration, self._has_waited = self.position + 1, iteration, False

    @property
    def _is_flowing(self) -> bool:
        return self._receipt is not None and self._receipt.status != "skipped"

    def _wait_once(self, timeout_s: float) -> None:
        """A second wait in one step would take back the answers of `wants`, whose values are gone by then."""
        # With no timeout this still raises if the ranks' blocks clash, which is one cause of skipped steps.
        if not self._has_waited and (timeout_s or not self._is_flowing):
            self.bridge.wait_for_analysis(timeout_s)
        self._has_waited = True

    def _shift(self, step: Step) -> dict[str, float]:
        shift = dict.fromkeys(self._moving, 0.0)
        for axis, distance_m in shifts(self._grids, step.grids).items():
            if distance_m is None:
                raise ValueError(
                    f"along {axis!r} the meshes have changed their spacing, or not moved together"
                )
            shift[axis] = distance_m
        return shift if self._settings.rank == 0 else {}

    def _redistribute(self, step: Step) -> None:
        self._forms, self._boxes = _forms(step) | self._forms, self._boxes_in(step)
        self.bridge.redistribute(self._declaration(step))

    def _declaration(self, step: Step) -> dict[str, Any]:
        fields = {
            name: _unlisted(self._blocks(name, field))
            for name, field in (step.fields | self._statics).items()
        }
        return fields | {name: species.declaration for name, species in step.particles.items()}

    def _blocks(self, name: str, field: Variable) -> list[Block]:
        units = {"": field.units} if field.units else {}
        options: dict[str, Any] = {"static": name in self._statics}
        if grid := self._grids.get(name):
            units |= dict.fromkeys(grid.axes, "m")
            options |= {
                "dims": grid.dims,
                "coords": {label: axis.coords() for label, axis in grid.axes.items()},
            }
            options["moving"] = tuple(label for label in grid.axes if label in self._moving) or None
        if any(nodal := [self._settings.is_nodal(name, axis) for axis in range(len(field.shape))]):
            options["nodal"] = nodal
        return [
            Block(field.shape, start, values.shape, field.dtype, units=units or None, **options)
            for start, values in field.chunks
        ]

    def _boxes_in(self, step: Step) -> dict[str, list[tuple[tuple[int, ...], tuple[int, ...]]]]:
        """The start and shape of each block that is put on every step."""
        return {
            name: [(start, values.shape) for start, values in field.chunks]
            for name, field in step.fields.items()
            if name not in self._statics
        }

    def _check_declared(self, step: Step) -> None:
        for name, form in _forms(step).items():
            if name not in self._forms:
                raise ValueError(f"{name!r} was not in the first step: put it there, or name it in Ignore")
            if form != self._forms[name]:
                raise ValueError(
                    f"{name!r} has changed from {self._forms[name]} to {form}: name it in Ignore"
                )
        if (boxes := self._boxes_in(step)) != self._boxes:
            name = min(name for name in boxes | self._boxes if boxes.get(name) != self._boxes.get(name))
            raise ValueError(
                f"this rank's blocks of {name!r} have changed: if it is not put on every step, name it in "
                "Static or Ignore, and if blocks move between ranks, set RedistributeInterval"
            )


def _forms(step: Step) -> dict[str, object]:
    """What must stay the same on every step."""
    fields = {name: (field.dtype, field.shape, field.units) for name, field in step.fields.items()}
    return {**fields, **{name: species.declaration.columns for name, species in step.particles.items()}}


def _unlisted(held: list[Any]) -> Any:
    """The bridge takes the only block of an array by itself, which is its quickest path."""
    return held[0] if len(held) == 1 else held
