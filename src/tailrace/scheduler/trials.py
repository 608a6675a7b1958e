"""Telling a sick machine from work that is slow, or hangs, wherever it runs.

Each move of work off a worker is a *trial* of the stage that was slow there. If the stage is then slow on
another machine, and on a worker that was measured as sound before, it is excused for taking that long, and
moves nothing more.

A task that does not end proves nothing: it may be long, or endless, or on a second sick machine. So a step
that has been restarted on a machine with a clean record is left alone for `PATIENCE` times as long as it
had run, and is then moved again. The options are in journal/hung-or-long.md.
"""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

from tailrace.protocol.control.placement import Placement
from tailrace.protocol.control.run_state import Cursor, RunState
from tailrace.protocol.control.step_timings import HUNG_S, StageSummary, Timing
from tailrace.protocol.state_machine import TICK_S

CLEARLY = 2
"""Times that differ by less than this factor may do so by chance, above all on busy machines."""
PATIENCE = 9
LONGEST_HOLD_TICKS = 3000
"""Relieved workers wait no longer than this for a restarted step, which may never end."""
EXCUSE_TICKS = 18_000
"""An excuse is forgotten after this long."""


@dataclass(slots=True)
class _Trial:
    suspects: set[str] = field(default_factory=set)
    """The places that the stage's work was moved off. It is empty again once all is well elsewhere."""
    record: set[str] = field(default_factory=set)
    """The places at which the stage has had trouble that the work does not explain."""
    excused_s: float = 0.0
    """How long the stage has been seen to take wherever it runs."""
    noted_at: int = 0

    def has_moved_to(self, place: str) -> bool:
        return bool(self.suspects) and place not in self.record


@dataclass(slots=True)
class _Restart:
    """A pipeline's step that a move has started again, and that has no result yet."""

    step: int
    first_moved_at: int
    due_at: int
    """When it had been put, and the pipeline had committed the steps before it."""
    moved_at: int = 0
    patience_s: float = 0.0
    hung_s: float = 0.0
    """For how long it has hung in its new place."""
    tried: set[str] = field(default_factory=set)
    """The ids of the workers that it was moved off. If it hangs there again, that is nothing new."""


class Trials:
    """All mappings are by stage."""

    def __init__(self) -> None:
        self._trials: dict[int, _Trial] = {}
        self._restarts: dict[int, _Restart] = {}
        self._due_at: dict[tuple[int, int], int] = {}
        """By pipeline and watermark: as in `_Restart`, for those that have a step to work on."""

    @property
    def hanging_again(self) -> set[int]:
        """The pipelines whose hang seems to have gone with their work."""
        return {stage for stage, restart in self._restarts.items() if restart.hung_s}

    def out_of_time(self, ticks: int) -> set[int]:
        """The pipelines whose restarted step has had its time, whether or not it hangs again.

        Their equals wait meanwhile, so each of the two tries' time counts from when the step was due.
        Neither a slow start, nor a late report, nor a slow move adds to it.
        """
        return {
            stage
            for stage, restart in self._restarts.items()
            if (ticks - restart.due_at) * TICK_S >= 2 * HUNG_S
        }

    def begin(
        self, stage: int, timing: Timing, placement: Placement, cursor: Cursor | None, ticks: int
    ) -> None:
        """Notes that work moves off the worker that has this timing."""
        trial = self._trials.setdefault(stage, _Trial())
        trial.suspects.add(_place_of(timing.worker, placement))
        trial.record |= trial.suspects
        trial.noted_at = ticks
        if cursor and (timing.is_hung or timing.is_unfinished):
            step = cursor.watermark.step
            first = _Restart(step, ticks, self._due_at.get((stage, step), ticks))
            restart = self._restarts.setdefault(stage, first)
            restart.moved_at, restart.hung_s = ticks, 0.0
            restart.patience_s = max(restart.patience_s, PATIENCE * max(HUNG_S, timing.own_s))
            restart.tried.add(placement.members[timing.worker].id)

    def excuses(self, stage: int, timing: Timing, placement: Placement) -> bool:
        """Whether the work itself may be why the worker takes this long."""
        if (trial := self._trials.get(stage)) is None:
            return False
        if restart := self._restart_behind(stage, timing, placement):
            return restart.hung_s < restart.patience_s
        is_undecided = timing.is_unfinished and trial.has_moved_to(_place_of(timing.worker, placement))
        return is_undecided or timing.own_s <= CLEARLY * trial.excused_s

    def holds_returns(self, stages: Mapping[int, StageSummary], ticks: int) -> bool:
        """Whether to keep relieved workers out, since their return would restart a long step once more.

        They are not kept from any other stage that lacks headroom.
        """
        if any(stage.full for number, stage in stages.items() if number not in self._restarts):
            return False
        return any(ticks - restart.moved_at < LONGEST_HOLD_TICKS for restart in self._restarts.values())

    def follow_restarts(
        self,
        stages: Mapping[int, StageSummary],
        run_state: RunState,
        placement: Placement,
        ticks: int,
    ) -> None:
        """Times the restarted steps. One that ends after a second hang was merely long."""
        cursors, reached = run_state.cursors, run_state.schedule.reached
        due = (
            (number, cursor.watermark.step)
            for number, cursor in cursors.items()
            if any(step < reached for step in cursor.uncommitted()[:1])
        )
        self._due_at = {work: self._due_at.get(work, ticks) for work in due}
        for number, restart in list(self._restarts.items()):
            trial = self._trials[number]
            trial.noted_at = ticks
            if number not in cursors or cursors[number].watermark.step != restart.step:
                if restart.hung_s:
                    self._trials[number] = _Trial(excused_s=restart.hung_s, noted_at=ticks)
                del self._restarts[number]
                continue
            for timing in (timing for timing in stages.get(number, StageSummary()).slowest if timing.is_hung):
                if timing.own_s > (ticks - restart.first_moved_at) * TICK_S:  # It is older than the move.
                    trial.record.add(_place_of(timing.worker, placement))
                elif self._restart_behind(number, timing, placement):
                    restart.hung_s = max(restart.hung_s, timing.own_s)

    def judge(
        self,
        stages: Mapping[int, StageSummary],
        stragglers: Iterable[tuple[int, Timing, float]],
        placement: Placement,
        ticks: int,
        *,
        is_measured: bool,
    ) -> None:
        """Excuses the stages whose slowness has gone with their work, and ends the trials that are over."""
        troubled = set()
        for number, timing, _ in list(stragglers):
            troubled.add(number)
            trial = self._trials.get(number, _Trial())
            if _was_sound(timing, stages[number]) and trial.has_moved_to(_place_of(timing.worker, placement)):
                trial.excused_s, trial.noted_at = max(trial.excused_s, timing.own_s), ticks
        for number, trial in list(self._trials.items()):
            stage = stages.get(number)
            if stage and is_measured and not (stage.unmeasured or number in troubled):
                trial.suspects.clear()
            is_under_way = trial.suspects and (stage or not stages)
            if not is_under_way and ticks - trial.noted_at > EXCUSE_TICKS:
                del self._trials[number]

    def _restart_behind(self, stage: int, timing: Timing, placement: Placement) -> _Restart | None:
        """The stage's restarted step, unless the worker's own record is the likelier cause of its timing."""
        if (restart := self._restarts.get(stage)) is None:
            return None
        has_record = _place_of(timing.worker, placement) in self._trials[stage].record
        return None if has_record and placement.members[timing.worker].id not in restart.tried else restart


def _was_sound(timing: Timing, stage: StageSummary) -> bool:
    """Whether the worker's pace before the move was nearer to its peers' than to its own now."""
    usual_s = stage.usual_s(timing) or 0.0
    return not timing.is_hung and 0 < timing.earlier_s**2 < usual_s * timing.own_s


def _place_of(worker: int, placement: Placement) -> str:
    """Names the worker's machine, whose mounts and cores it shares, or the worker if there is no other."""
    member = placement.members[worker]
    return (
        member.machine if any(other.machine != member.machine for other in placement.members) else member.id
    )
