"""Puts an engine's steps through a bridge. ADIOS2 has no declarations, so the first step stands for one.

A restart must number its steps as the run before would have, and knows nothing but its own iterations. So
only the regular outputs count, which the settings name. Codes add others where they stop, where they are
told to write a checkpoint, and where they restart.
"""

import os
import signal
from collections.abc import Callable, Mapping
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

from tailrace.bridge.arrays.blocks import checked_declaration
from tailrace.bridge.arrays.statics import check_static_bytes
from tailrace.bridge.particles.cutting import TalliedColumns
from tailrace.datasets.openpmd_standard import at_start, shifts
from tailrace.native.engine.bridge import STOP, EngineBridge
from tailrace.native.engine.settings import Settings, matches
from tailrace.native.engine.steps import AdiosVariable, Chunk, SortedStep, without_iteration
from tailrace.protocol.arrays.declaration import Block, not_served
from tailrace.protocol.arrays.labels import MOST_COORDINATES
from tailrace.protocol.arrays.row_tallies import not_whole
from tailrace.protocol.control.endings import UNSURE_FILE


class Feed:
    def __init__(
        self,
        settings: Settings,
        first: SortedStep,
        number: int,
        is_flowing: bool,
        left_over: Mapping[str, AdiosVariable],
        listener: str,
        report: Callable[[str], None],
    ) -> None:
        self.is_flowing = is_flowing
        """Whether the latest step was not skipped and its cluster is not lost, so that it is worth a wait."""
        self.latest_iteration: int | None = None
        """The program's own number for its latest output."""
        self.awaits_stop = self.has_stopped = False
        """Whether this rank has yet to send `StopSignal`, and whether it has."""
        self._settings, self._report = settings, report
        self._regular_iteration = number if first.iteration is None else first.iteration
        """The iteration of the latest output that was a step, or else of the first output."""
        self._step_offset = number - settings.step_at(self._regular_iteration)
        """By how much its steps' numbers exceed those that their iterations give, as with `FirstStep`."""
        self._held: tuple[int, SortedStep] | None = None
        """The latest output and its iteration, if that is irregular. It is a step only if it ends the run."""
        self._has_put = False
        self._dropped: set[str] = set()
        """The arrays whose values the present output has not kept."""
        self._has_waited = False
        self._has_waited_for_new_run = False
        self._faults: dict[str, str] = {}
        """Why this rank has left some arrays out. That holds for the rest of the run."""
        self._latest_fault = ""
        """One for which this rank has asked for a new leg, and has yet to be given it."""
        self._said: set[str] = set()
        self._forms: dict[str, object] = {}
        self._moving = settings.window_starts_m()
        self._grids = {name: at_start(grid, self._moving) for name, grid in first.grids.items()}
        if unknown := self._moving.keys() - {label for grid in self._grids.values() for label in grid.axes}:
            raise ValueError(
                f"the parameter Moving names {min(unknown)!r}, which is no axis of an openPMD mesh"
            )
        self.statics = {
            name: replace(field, chunks=[Chunk(start, values.copy("K")) for start, values in field.chunks])
            for name, field in first.fields.items()
            if matches(name, settings.static)
        }
        """The program may put them only once, but the bridge needs them again whenever blocks have moved."""
        old_names = tuple(name for name in left_over if name not in first.fields | first.faults)
        self.statics |= {name: left_over[name] for name in old_names}
        self._arrays, declared = first.arrays, self._declaration(first)
        self._adopt(first)
        terms = {
            "may_repeat": settings.may_repeat(first.iteration),
            "first_time": None if first.time is None else float(first.time),
            **self._terms_of_leg(),
            "left_over": old_names,
            "steering": (STOP,) if settings.stop_signal else (),
            "listener": listener,
        }
        self.bridge = EngineBridge(
            settings.address,
            terms,
            arrays=declared,
            simulation=settings.simulation(),
            launch=settings.launch(),
            rank=settings.rank,
            size=settings.ranks,
            put_timeout=settings.put_timeout,
            buffer_bytes=settings.buffer_bytes,
            first_step=number,
        )

    def heed_stop(self) -> None:
        if self._settings.rank == 0 and (stop_signal := self._settings.signal_to_stop()):
            self.awaits_stop = True
            self.bridge.call_once_stopped(partial(self._stop_program, stop_signal))

    @property
    def has_fields(self) -> bool:
        """Whether this rank must put something on every step."""
        return bool(self._boxes)

    @property
    def holds_output(self) -> bool:
        """Whether it needs the values of the latest output even after the next has been written."""
        return self._held is not None

    def may_read(self, variable: str) -> bool:
        """Whether the next step needs this ADIOS2 variable's values. A no holds until that step is put."""
        name = self._arrays.get(without_iteration(variable))
        if name is None or self.holds_output or self._settings.may_redistribute_next(self._regular_iteration):
            return True
        if is_wanted := name in self._boxes or name in self._species:  # Others are ignored, or static.
            self._wait_once(self._settings.step_wait)
            is_wanted = self.bridge.wants(name)
        if not (is_wanted or name in self.statics):
            self._dropped.add(name)
        return is_wanted

    def put(self, step: SortedStep) -> None:
        """Takes one output."""
        latest, settings = self.latest_iteration, self._settings
        iteration = self.bridge.position if step.iteration is None else step.iteration
        if latest is not None and iteration <= latest:
            raise ValueError(
                f"iteration {iteration} comes after iteration {latest}: "
                "give each series its own Output, and close its iterations in order"
            )
        stop_signal = settings.signal_to_stop() if latest is None and settings.rank == 0 else None
        if stop_signal and not _is_handled(stop_signal):
            raise ValueError(
                f"the program has no handler for {stop_signal.name}, so StopSignal would only kill it: "
                "in WarpX, set warpx.break_signals"
            )
        self.latest_iteration = iteration
        if latest is not None:
            self.is_flowing &= self.bridge.has_cluster
        if follows_irregular := self._held is not None:
            assert latest is not None
            settings.check_irregular(latest, iteration)
            self._leave_out_held()
        if not settings.is_regular(iteration):
            self._held = iteration, step
            if latest is None:  # The first put may come as Python ends, when it is too late to join a run.
                self.is_flowing = self.bridge.wait_for_analysis(self._patience_s(is_patient=True))
            return
        # A code adds an output where it writes a checkpoint out of turn.
        follows_checkpoint = follows_irregular or settings.has_checkpoint(self._regular_iteration, iteration)
        is_patient = self._go_to(step, iteration)
        if self._has_put and follows_checkpoint:
            self.bridge.mark_step_before()
        self._has_put = True
        self._put(step, latest is None or is_patient, self._is_checkpoint(iteration))

    def put_held(self) -> None:
        """The run is ending. A restart replaces a last output that is not regular."""
        if self._held and not self._has_put:  # It could only displace the stop that the run began from.
            self._leave_out_held()
        if self._held:
            (iteration, step), self._held = self._held, None
            self.is_flowing &= self.bridge.has_cluster
            is_patient = self._go_to(step, iteration)
            self.bridge.mark_irregular()
            self._put(step, is_patient, is_checkpoint=False)

    def _leave_out_held(self) -> None:
        assert self._held
        self._report(
            f"the output at iteration {self._held[0]} is left out, since Interval is "
            f"{self._settings.interval} and FirstOutput is {self._settings.first_output}"
        )
        self._held, self._dropped, self._has_waited = None, set(), False

    def _is_checkpoint(self, iteration: int) -> bool:
        return self._settings.has_checkpoint(iteration, iteration + (self._settings.interval or 1))

    def _number_of(self, iteration: int) -> int:
        """The step of the output at this iteration. Without an interval, every output is the next step."""
        if not self._settings.interval:
            return self.bridge.position
        return self._step_offset + self._settings.step_at(iteration)

    def _go_to(self, step: SortedStep, iteration: int) -> bool:
        """Brings the bridge to the output's step and blocks. Returns whether that step has `FirstWait`.

        A new leg waits for the analyses' backlog. So unless the user has asked for the leg, the program
        waits for it only if there is none.
        """
        skipped_steps = self._number_of(iteration) - self.bridge.position
        is_patient = may_have_moved = self._settings.may_redistribute(self._regular_iteration, iteration)
        self._regular_iteration = iteration
        self._leave_out_changed(step, may_have_moved)
        lost = step.faults.keys() & {*self._boxes, *self._species, *self.statics}
        if is_unsure := step.unsure_files != self._unsure_files:
            self._latest_fault = UNSURE_FILE
        if may_have_moved or is_unsure or skipped_steps > 0 or not all(map(self._is_unread_value, lost)):
            if lost and not is_unsure:
                self._latest_fault = step.faults[min(lost)]
            if not may_have_moved and self._is_kept_up_with():
                is_patient = self.is_flowing = True
            declared = self._declaration(step)
            self._adopt(step)
            self.bridge.redistribute_and_skip(declared, self._terms_of_leg(), skipped_steps)
            self._has_waited = False
        self._note_faults(step)
        return is_patient

    def _is_kept_up_with(self) -> bool:
        """A step that a slower rank has yet to put is no backlog, so the analyses' time begins after that."""
        first_wait_s = self._settings.first_wait if self.is_flowing else 0
        self.bridge.wait_for_slower_ranks(first_wait_s)
        return self.bridge.is_kept_up_with(min(self._settings.put_timeout, first_wait_s))

    def _is_unread_value(self, name: str) -> bool:
        """A single value is rank 0's alone, so the other ranks would not join a leg without it."""
        if self._settings.ranks == 1 or self._boxes.get(name) != [((), ())]:
            return False
        self._wait_once(self._settings.step_wait)
        return not self.bridge.wants(name)

    def _adopt(self, step: SortedStep) -> None:
        """From now on, each step must have the arrays and the blocks of this one."""
        self._note_faults(step)
        self._forms = _forms(replace(step, fields=step.fields | self.statics)) | self._forms
        self._boxes, self._species = self._boxes_in(step), set(step.particles)
        self._unsure_files = step.unsure_files

    def _note_faults(self, step: SortedStep) -> None:
        if step.faults and self._settings.on_error == "raise":
            raise ValueError(next(iter(step.faults.values())))
        self._faults = step.faults | self._faults

    def _terms_of_leg(self) -> dict[str, Any]:
        """The fields of its `Join` that may change from leg to leg."""
        faults = dict(self._faults) if self._settings.on_error == "drop" else None
        return {"faults": faults, "unsure_files": self._unsure_files}

    def _tell_of_faults(self) -> None:
        faults = self._faults | self.bridge.faults
        news = [not_served(name, fault) for name, fault in faults.items() if name not in self._said]
        if (reason := self.bridge.why_aborted) and reason not in self._said:
            news.append(f"the live run is aborted, and the program goes on: {reason}")
        self._said.update(faults, [reason])
        for line in news:
            self._report(line)

    def _stop_program(self, stop_signal: signal.Signals) -> None:
        self.awaits_stop, self.has_stopped = False, True
        if _is_handled(stop_signal):  # A program that is ending may have given its handlers up.
            self._report(f"an analysis stops the program with {stop_signal.name}")
            os.kill(os.getpid(), stop_signal)

    def _put(self, step: SortedStep, is_patient: bool, is_checkpoint: bool) -> None:
        bridge = self.bridge
        self._wait_once(self._patience_s(is_patient))
        fields = {name: field for name, field in (step.fields | self.statics).items() if bridge.wants(name)}
        arrays = {name: _unlisted(field.values()) for name, field in fields.items()}
        arrays |= {
            name: TalliedColumns(species.table(), species.tally)
            for name, species in step.particles.items()
            if bridge.wants(name)
        }
        if self._dropped.isdisjoint(arrays):
            # The program never sees the receipt, so it would gain nothing by waiting for it.
            receipt = bridge.put(
                arrays,
                step.time,
                False,
                shift=self._shift(step),
                checkpoint=is_checkpoint,
                step=self._number_of(self._regular_iteration),
            )
            self.is_flowing = receipt.status != "skipped" and bridge.has_cluster
        else:  # The output came after a pause, so its values were sorted out for another step.
            bridge.give_up_step(is_checkpoint)
        self._dropped, self._has_waited = set(), False
        if self._settings.rank == 0:
            self._tell_of_faults()

    def _patience_s(self, is_patient: bool) -> float:
        settings = self._settings
        return max(settings.step_wait, settings.first_wait if is_patient and self.is_flowing else 0)

    def _wait_once(self, timeout_s: float) -> None:
        """A second wait in one step would take back the answers of `wants`, whose values are gone by then."""
        if self._has_waited_for_new_run and self.bridge.has_lost_its_run:  # Some rank has gone for good.
            timeout_s = 0
        # With no timeout this still raises if the ranks' blocks clash, which is one cause of skipped steps.
        if not self._has_waited and (timeout_s or not self.is_flowing):
            try:
                if self.bridge.wait_for_analysis(timeout_s):
                    self._latest_fault = ""
            except ValueError as error:  # Other ranks have not met that fault, and so begin no leg.
                raise ValueError(self._latest_fault or str(error)) from None
            self._has_waited_for_new_run = self.bridge.has_lost_its_run
        self._has_waited = True

    def _shift(self, step: SortedStep) -> dict[str, float]:
        shift = dict.fromkeys(self._moving, 0.0)
        for axis, distance_m in shifts(self._grids, step.grids).items():
            if distance_m is None:
                raise ValueError(
                    f"along {axis!r} the meshes have changed their spacing, or not moved together"
                )
            shift[axis] = distance_m
        return shift if self._settings.rank == 0 else {}

    def _declaration(self, step: SortedStep) -> dict[str, Any]:
        """It leaves the fields out of the step that no bridge would take."""
        declared: dict[str, Any] = {}
        self._leave_out_large_statics(step)
        for name, field in (step.fields | self.statics).items():
            with step.left_out_on_error(name):
                if name not in step.faults:
                    declared |= checked_declaration({name: _unlisted(self._blocks(name, field))}, 0, 1)
        self.statics = {name: field for name, field in self.statics.items() if name in declared}
        return declared | {name: species.declaration for name, species in step.particles.items()}

    def _leave_out_large_statics(self, step: SortedStep) -> None:
        """Keeps the smallest static arrays, as far as one put has the time to copy them."""
        sizes = {name: sum(chunk.values.nbytes for chunk in own.chunks) for name, own in self.statics.items()}
        total_bytes = 0
        for name in sorted(sizes.keys() - step.faults.keys(), key=lambda name: (sizes[name], name)):
            total_bytes += sizes[name]
            with step.left_out_on_error(name):
                check_static_bytes(total_bytes, self._settings.put_timeout)

    def _blocks(self, name: str, field: AdiosVariable) -> list[Block]:
        units = {"": field.units} if field.units else {}
        options: dict[str, Any] = {"static": name in self.statics}
        if grid := self._grids.get(name):
            coords = {
                label: axis.coords() for label, axis in grid.axes.items() if axis.length <= MOST_COORDINATES
            }
            units |= dict.fromkeys(coords, "m")
            options |= {"dims": grid.dims, "coords": coords}
            options["moving"] = tuple(label for label in grid.axes if label in self._moving) or None
        if any(nodal := [self._settings.is_nodal(name, axis) for axis in range(len(field.shape))]):
            options["nodal"] = nodal
        return [
            Block(field.shape, start, values.shape, field.dtype, units=units or None, **options)
            for start, values in field.chunks
        ]

    def _boxes_in(self, step: SortedStep) -> dict[str, list[tuple[tuple[int, ...], tuple[int, ...]]]]:
        """The start and shape of each block that is put on every step."""
        return {
            name: [(start, values.shape) for start, values in field.chunks]
            for name, field in step.fields.items()
            if name not in self.statics
        }

    def _leave_out_changed(self, step: SortedStep, may_have_moved: bool) -> None:
        settings = self._settings
        for name, fault in self._faults.items():
            step.leave_out(name, fault)
        for name in sorted(self._species - step.particles.keys()):
            step.leave_out(name, f"{name!r} is missing from a step: name it in Ignore")
        for name, species in [*step.particles.items()]:
            # Otherwise the analyses that read the rows add up their tallies, and fail for this step alone.
            if (
                settings.on_error == "raise"
                and settings.ranks == 1
                and species.tally
                and not species.tally.is_whole
            ):
                raise ValueError(not_whole(name))
        for name, form in _forms(step).items():
            if name not in self._forms and not may_have_moved:
                step.leave_out(
                    name, f"{name!r} was not in the first step: put it there, or name it in Ignore"
                )
            elif form != (first := self._forms.get(name, form)):
                step.leave_out(name, f"{name!r} has changed from {first} to {form}: name it in Ignore")
        if not may_have_moved and (boxes := self._boxes_in(step)) != self._boxes:
            for name in sorted(
                name for name in boxes | self._boxes if boxes.get(name) != self._boxes.get(name)
            ):
                step.leave_out(
                    name,
                    f"this rank's blocks of {name!r} have changed: if it is not put on every step, name it "
                    "in Static or Ignore, and if blocks move between ranks, set RedistributeInterval",
                )


def _is_handled(own_signal: signal.Signals) -> bool:
    """Python's own `getsignal` knows only the handlers that were there as it started."""
    caught = Path("/proc/self/status").read_bytes().partition(b"SigCgt:")[2].split()[0]
    return bool(int(caught, 16) >> (own_signal - 1) & 1)


def _forms(step: SortedStep) -> dict[str, object]:
    """What must stay the same on every step."""
    fields = {name: (field.dtype, field.shape, field.units) for name, field in step.fields.items()}
    return {**fields, **{name: species.declaration.columns for name, species in step.particles.items()}}


def _unlisted(held: list[Any]) -> Any:
    """The bridge takes the only block of an array by itself, which is its quickest path."""
    return held[0] if len(held) == 1 else held
