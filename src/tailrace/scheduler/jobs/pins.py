"""The states that the workers keep for the sake of a save, though their pipelines have moved on.

A save finds only each analysis' last checkpoints. If saves are slow, and one analysis is further behind than
that, they might never find all states of the same checkpoint. So a recorder's save sets a goal: the latest
checkpoint that it has found. Each slower analysis keeps its state of that one until the next save.

A new scheduler knows none of this, which costs a save another try, or a goal.
"""

from collections import deque
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from tailrace.protocol.control.job_records import JobVersion
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state.snapshots import Snapshot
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


@dataclass
class _Goal:
    run: Leg
    step: int
    behind: set[int]
    """The pipelines that have yet to reach the checkpoint."""
    states: list[Snapshot] = field(default_factory=list)
    """The states of those that have reached it since the last save."""


class PinKeeper:
    def __init__(self, registry: JobRegistry, histories: Histories) -> None:
        self._registry, self._histories = registry, histories
        self._held_until: dict[tuple[int, int], int] = {}
        """By pipeline and version: the tick at which a state is let go."""
        self._goals: dict[int, _Goal] = {}
        self._saves: dict[int, deque[_Save]] = {}
        """Goals and saves go by the id of the recipe."""

    def pin_present(self, version: JobVersion, ticks: int) -> None:
        """Keeps the present states of the job's pipelines for a short time."""
        self._held_until |= dict.fromkeys(self._present(version), ticks + PIN_TICKS)
        self._tell_workers()

    def begin_save(self, version: JobVersion, ticks: int) -> list[Snapshot]:
        """Pins what a save is to write. Returns the states that were kept for it, beside the present ones."""
        goal = self._goals.pop(version.id, None)
        kept = goal.states if goal else []
        save = _Save(ticks + PIN_TICKS, self._present(version) | {state.id for state in kept})
        self._saves.setdefault(version.id, deque(maxlen=OPEN_SAVES)).append(save)
        if goal and goal.behind:
            self._goals[version.id] = _Goal(goal.run, goal.step, goal.behind)
        elif version.recorded and self._registry.run:
            self._goals[version.id] = self._next_goal(version, self._registry.run.id)
        self._tell_workers()
        live = {pipeline.id for _, pipeline in self._histories.live_pipelines(version)}
        return [state for state in kept if state.pipeline in live]  # A job's end frees all that it held.

    def advance(self, ticks: int) -> None:
        """Lets go of old pins, and keeps the goals' new states. Call it before a run state goes out."""
        self._held_until = {state: until for state, until in self._held_until.items() if ticks < until}
        for recipe, saves in list(self._saves.items()):
            while saves and saves[0].until <= ticks:
                saves.popleft()
            if not saves:
                del self._saves[recipe]
        for recipe, goal in list(self._goals.items()):
            version = self._registry.table.latest_version(recipe)
            if not (version and version.recorded):
                del self._goals[recipe]
            elif goal.behind:
                self._follow(version, goal)
        self._tell_workers()

    def _present(self, version: JobVersion) -> set[tuple[int, int]]:
        return {
            (pipeline.id, held)
            for _, pipeline in self._histories.live_pipelines(version)
            for held in self._histories.watermark(pipeline).state_versions
        }

    def _next_goal(self, version: JobVersion, run: Leg) -> _Goal:
        watermarks = {
            pipeline.id: self._histories.watermark(pipeline)
            for job, pipeline in self._histories.live_pipelines(version)
            if job.run == run
        }
        marks = [mark.step for watermark in watermarks.values() for mark in watermark.checkpoints]
        step = max(marks, default=0)
        behind = {pipeline for pipeline, watermark in watermarks.items() if watermark.step < step}
        return _Goal(run, step, behind)

    def _follow(self, version: JobVersion, goal: _Goal) -> None:
        behind, goal.behind = goal.behind, set()
        for job, pipeline in self._histories.live_pipelines(version):
            if pipeline.id not in behind:
                continue
            if (watermark := self._histories.watermark(pipeline)).step < goal.step:
                goal.behind.add(pipeline.id)
                continue
            states = self._histories.states_of(job, pipeline, watermark)
            if exact := next((state for state in states if state.is_exact_for(goal.step)), None):
                goal.states.append(replace(exact, step=goal.step, is_checkpoint=True))

    def _tell_workers(self) -> None:
        for_goals = {state.id for goal in self._goals.values() for state in goal.states}
        for_saves = (save.states for saves in self._saves.values() for save in saves)
        self._registry.admission.hold_states(for_goals.union(self._held_until, *for_saves))
