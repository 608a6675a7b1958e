"""Says which checkpoints are saved. A user may stop the cluster on that word.

A checkpoint is saved once the directory has every row up to it, in whichever leg or run, and a state for it
of every analysis that has one. Only what is on disk counts, however long an analysis takes.
"""

import logging
import threading
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from tailrace.campaign import files
from tailrace.client.feed.progress import Headway
from tailrace.protocol.control.placement import Pipeline
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state.snapshots import History, Snapshot, surviving_in, usable, without_state_for

logger = logging.getLogger("tailrace")

MOST_AWAITED = 16
"""If more checkpoints than this are unsaved, it waits only for the earliest and the latest of them."""


class RecordedSoFar(NamedTuple):
    """How far one analysis of one job is recorded."""

    run: Leg
    job: int
    pipeline: Pipeline
    headway: Headway
    next_row: int
    """The analysis' results before this step are on disk."""


class Announcer:
    def __init__(self) -> None:
        self._mutex = threading.Lock()
        self._saved = History()
        self._awaited: list[tuple[str, int]] = []
        """The whole run of each checkpoint that is not yet saved, and the step that a restart begins with."""
        self._announced: dict[str, int] = {}
        """By whole run: that step of the latest one that is saved."""

    def note_save(self, saved: History, run: Leg, checkpoint: int | None) -> None:
        """Takes what the directory lists after a save, which began once the run had passed `checkpoint`."""
        # A state that an analysis has resumed, and not changed since, lies only in a folder that may be gone.
        latest = (
            state for name in {s.analysis for s in saved.snapshots} for state in usable(saved, name)[-1:]
        )
        gone = {state.folder for state in latest if not files.has_its_size(state)}
        saved = History(saved.segments, [state for state in saved.snapshots if state.folder not in gone])
        new = _checkpoints(saved) - _checkpoints(self._saved if self._saved.segments else saved)
        if checkpoint is not None:
            new.add((run.whole_run, checkpoint + 1))
        with self._mutex:
            self._saved = saved
            self._await({*self._awaited, *new})

    @property
    def is_waiting(self) -> bool:
        return bool(self._awaited)

    def announce(self, analyses: Sequence[RecordedSoFar]) -> list[str]:
        """Logs the checkpoints that are now saved, and returns a warning for each that is stuck.

        `analyses` has the oldest job's first.
        """
        warnings = []
        with self._mutex:
            for run, step in self._awaited:
                if warning := _why_not_saved(self._saved, run, step, analyses):
                    warnings.append(warning)
                elif warning is not None:
                    self._announced[run] = step
                    logger.info("Saved the states after step %d.", step - 1)
            self._await(self._awaited)
        return warnings

    def _await(self, checkpoints: Iterable[tuple[str, int]]) -> None:
        order = {segment.run.whole_run: place for place, segment in enumerate(self._saved.segments)}
        later = (
            (run, step) for run, step in checkpoints if run in order and step > self._announced.get(run, 0)
        )
        self._awaited = sorted(later, key=lambda awaited: (order[awaited[0]], awaited[1]))
        del self._awaited[MOST_AWAITED // 2 : -MOST_AWAITED // 2]


def _checkpoints(saved: History) -> set[tuple[str, int]]:
    return {(state.run.whole_run, state.step) for state in saved.snapshots if state.is_checkpoint}


def _why_not_saved(saved: History, run: str, step: int, analyses: Sequence[RecordedSoFar]) -> str | None:
    """Returns "" if a restart at `step` would find everything, and None while that may yet come."""

    def has_begun(analysis: RecordedSoFar) -> bool:
        first = analysis.headway.first
        return first is not None and first < step

    def owes_rows(analysis: RecordedSoFar, stop: int) -> bool:
        start = max(analysis.headway.first or 0, analysis.next_row)
        stop = min(stop, step, stops.get(analysis.run, 0), analysis.headway.end)
        return has_begun(analysis) and bool(analysis.pipeline.steps.between(start, stop))

    def is_suspended(analysis: RecordedSoFar) -> bool:
        """Whether the scheduler has given up waiting for it, and all that it has published is on disk."""
        return analysis.headway.is_suspended and not owes_rows(analysis, analysis.headway.watermark.step)

    own_legs = [segment.run for segment in saved.segments if segment.run.whole_run == run]
    if not (begun := [analysis for analysis in analyses if analysis.run in own_legs and has_begun(analysis)]):
        return None
    stops, job = surviving_in(saved.segments, own_legs[-1]), begun[-1].job
    behind = [analysis for analysis in analyses if owes_rows(analysis, step)]
    if not all(map(is_suspended, behind)):
        return None
    # The rows that a suspended analysis of an earlier job owes are recorded as `missed`.
    if names := ", ".join(repr(analysis.pipeline.name) for analysis in behind if analysis.job == job):
        return f"The checkpoint after step {step - 1} is not saved for {names}, which is suspended before it."
    states = [state for state in saved.snapshots if state.state_version < min(step, stops.get(state.run, 0))]
    own = [analysis for analysis in analyses if analysis.job == job]
    if not (lacking := [analysis.pipeline.name for analysis in own if _lacks_state(analysis, states, step)]):
        return ""
    if set(lacking).isdisjoint(without_state_for(saved, begun[-1].run, step)):
        return None
    return f"The directory has no state of {', '.join(map(repr, lacking))} after step {step - 1}."


def _lacks_state(analysis: RecordedSoFar, earlier: list[Snapshot], step: int) -> bool:
    """Whether a restart at `step` needs a state of the analysis, and none of the `earlier` ones will do."""
    pipeline, past, watermark = analysis.pipeline, analysis.pipeline.past, analysis.headway.watermark
    if past is None or not past.signature.shapes:  # Lags and windows alone can warm up again.
        return False
    unsettled = pipeline.steps.between(max(watermark.step, analysis.headway.first or 0), step)
    has_taken_steps = watermark.since is not None and watermark.since < step
    own = (state for state in earlier if state.analysis == pipeline.name and state.line == past.line)
    return bool(past.origin or past.awaits or has_taken_steps or unsettled) and all(
        pipeline.steps.between(state.step, step) for state in own
    )
