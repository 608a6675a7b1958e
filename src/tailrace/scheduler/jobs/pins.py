"""The states that the workers keep for the sake of a save, though their pipelines have moved on.

A save finds only each analysis' last checkpoints. An analysis that is behind may later pass several at once,
and the checkpoints that the directory has for the quicker ones would then never be whole. So a recorder's
save makes its checkpoints wanted from each slower analysis, which keeps its states of those until they are
saved. If it has no room for another, it waits for the save (`worker/results/coordinator.py`).

A new scheduler learns the wanted checkpoints from the run state. It lacks the pins, so a save may try again.
"""

from collections import deque
from collections.abc import Collection
from functools import cached_property
from typing import NamedTuple

from tailrace.protocol.control.job_records import JobVersion
from tailrace.protocol.control.placement import Pipeline
from tailrace.protocol.state.snapshots import MOST_WANTED, Snapshot
from tailrace.scheduler.jobs.histories import Histories
from tailrace.scheduler.jobs.registry import JobRegistry

PIN_TICKS = 50
"""A save has this long to reach the workers, before the states that it has named may be dropped."""
OPEN_SAVES = 2
"""Only a recipe's latest saves keep states, however frequent they are. An older one tries again."""


class _Save(NamedTuple):
    until: int
    states: set[tuple[int, int]]
    """Each is a pipeline and a version."""


class PinKeeper:
    def __init__(self, registry: JobRegistry, histories: Histories) -> None:
        self._registry, self._histories = registry, histories
        self._held_until: dict[tuple[int, int], int] = {}
        """By pipeline and version: the tick at which a state is let go."""
        self._saves: dict[int, deque[_Save]] = {}
        """By the id of the recipe."""

    @cached_property
    def _wanted(self) -> dict[int, dict[int, list[int]]]:
        """By the id of the recipe and by pipeline: as `Cursor.wanted`, with which it begins."""
        cursors = self._registry.admission.run_state.cursors
        return {
            version.id: {
                own.id: cursors[own.id].wanted
                for _, own in self._histories.live_pipelines(version)
                if own.id in cursors
            }
            for version in self._registry.table.versions.values()
            if version.recorded
        }

    def pin_present(self, version: JobVersion, ticks: int) -> None:
        """Keeps the present states of the job's pipelines for a short time."""
        self._held_until |= dict.fromkeys(self._present(version), ticks + PIN_TICKS)
        self._tell_workers()

    def begin_save(self, version: JobVersion, ticks: int) -> None:
        """Pins what a save is to write."""
        save = _Save(ticks + PIN_TICKS, self._present(version))
        self._saves.setdefault(version.id, deque(maxlen=OPEN_SAVES)).append(save)
        if version.recorded:
            self._want_checkpoints(version)
        self._tell_workers()

    def end_save(self, version: JobVersion, saved: Collection[tuple[int, int]]) -> None:
        """Lets go of the wanted checkpoints whose states are among the `saved`, or can no longer be had."""

        def is_owed(pipeline: Pipeline, step: int) -> bool:
            watermark = self._histories.watermark(pipeline)
            if (mark := next((own for own in watermark.checkpoints if own.step == step), None)) is None:
                return not pipeline.ended and (watermark.state_version or 0) < step
            return mark.state_version >= 0 and (pipeline.id, mark.state_version) not in saved

        if wanted := self._wanted.get(version.id):
            self._wanted[version.id] = {
                pipeline.id: [step for step in wanted[pipeline.id] if is_owed(pipeline, step)]
                for job in self._histories.programs_of_line(version)
                for pipeline in job.pipelines
                if wanted.get(pipeline.id)
            }
            self._tell_workers()

    def is_wanted(self, state: Snapshot) -> bool:
        """Whether a save is to have the state, which then outlasts its program."""
        wanted = (own.get(state.pipeline, ()) for own in self._wanted.values())
        return state.is_checkpoint and any(state.step in steps for steps in wanted)

    def advance(self, ticks: int) -> None:
        """Lets go of old pins. Call it before a run state goes out."""
        self._held_until = {state: until for state, until in self._held_until.items() if ticks < until}
        for recipe, saves in list(self._saves.items()):
            while saves and saves[0].until <= ticks:
                saves.popleft()
            if not saves:
                del self._saves[recipe]
        for recipe in list(self._wanted):
            version = self._registry.table.latest_version(recipe)
            if not (version and version.recorded):
                del self._wanted[recipe]
        self._tell_workers()

    def _present(self, version: JobVersion) -> set[tuple[int, int]]:
        return {
            (pipeline.id, held)
            for _, pipeline in self._histories.live_pipelines(version)
            for held in self._histories.watermark(pipeline).state_versions
        }

    def _want_checkpoints(self, version: JobVersion) -> None:
        """Each checkpoint that the save has found is wanted from every analysis that has yet to reach it."""
        wanted, live = self._wanted.setdefault(version.id, {}), list(self._histories.live_pipelines(version))
        ended = [job for job in self._histories.programs_of_line(version) if job.is_over]
        # While saves fail, only one ended program keeps such states, or each leg would add to them.
        for job in [job for job in ended if any(wanted.get(own.id) for own in job.pipelines)][:-1]:
            for pipeline in job.pipelines:
                wanted.pop(pipeline.id, None)
        marks: dict[int, set[int]] = {job.id: set() for job, _ in live}
        for job, pipeline in live:
            marks[job.id].update(mark.step for mark in self._histories.watermark(pipeline).checkpoints)
        for job, pipeline in live:
            reached, own = self._histories.watermark(pipeline).step, wanted.get(pipeline.id, [])
            if later := sorted(
                (step for step in marks[job.id] if step > max(reached, *own, 0)), reverse=True
            ):
                wanted[pipeline.id] = sorted([*own, *later[: MOST_WANTED - len(own)]])

    def _tell_workers(self) -> None:
        for_saves = (save.states for saves in self._saves.values() for save in saves)
        wanted = {pipeline: steps for own in self._wanted.values() for pipeline, steps in own.items()}
        self._registry.admission.hold_states(set(self._held_until).union(*for_saves), wanted)
