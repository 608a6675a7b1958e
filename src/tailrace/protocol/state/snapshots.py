"""The history of a campaign, and the states that it keeps so that a later run can go on from them."""

import sys
from collections.abc import Iterable, Sequence
from operator import attrgetter
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

KEPT_CHECKPOINTS = 2
MOST_SEGMENTS = 256
TIME_STEP_SLACK = 4
"""How many times longer than its average a run's time step may be, where its clock goes on from another's."""


class Signature(Struct, frozen=True):
    """The identity of an analysis' state, whatever the decomposition."""

    scans: str
    """A digest of the definitions of its scans. It is empty in format 1, whose digests are of no use."""
    grid: str
    """The types and shapes of the simulation's arrays behind the scans, in words."""
    shapes: str
    """The types and shapes of the scans' arrays, in words. It is empty if there are only lags and windows."""
    labels: str = ""
    """A digest of the coordinates and units of the simulation's arrays."""
    whole: str = ""
    """A digest of the definition of the whole analysis."""
    coverage: str = ""
    """As `StateMap.coverage`, or PADDED."""
    history: str = ""
    """A digest of the definitions of its lags and windows, if those go with a checkpoint."""
    doubt: str = ""
    """Why `scans` is not the same on another cluster, if it is not."""
    optional: str = ""
    """As `StateMap.optional`."""


PADDED = "padded"
"""The coverage of a partial state that was cut into other chunks. Those have zeros where it had nothing."""


class Times(NamedTuple):
    """The simulation's time at the first and the last step that a state has taken in, where that is known."""

    first: float | None = None
    last: float | None = None


class Segment(Struct, frozen=True):
    """One run of a campaign."""

    run: str
    first_step: int
    end: int
    """It has put the steps before this one, as far as is known."""
    follows: str = ""
    """The run that put the step before its first."""
    checkpoints: tuple[int, ...] = ()
    """For its last checkpoints that are known: the steps that a restart would begin with."""

    def with_checkpoints(self, steps: Iterable[int]) -> "Segment":
        return replace(self, checkpoints=tuple(sorted({*self.checkpoints, *steps})[-KEPT_CHECKPOINTS:]))

    def may_have_checkpoint(self, step: int) -> bool:
        is_forgotten = len(self.checkpoints) == KEPT_CHECKPOINTS and step < self.checkpoints[0]
        return is_forgotten or step in self.checkpoints


class Snapshot(Struct, frozen=True):
    """An analysis' state after the step `state_version`, which stayed the same until `step` began."""

    analysis: str
    signature: Signature
    line: int
    """The pipeline that started afresh, and from whose state this one has grown."""
    run: str
    job: int
    pipeline: int
    state_version: int
    step: int
    is_checkpoint: bool
    """The simulation can restart at `step`."""
    since: int | None = None
    """The first step that its scans have taken in."""
    remark: str = ""
    """What the next value has to say of it, as in `Watermark`."""
    times: Times = Times()
    held: bool = True
    """Whether it is in the workers' memory."""
    folder: str = ""
    """Where it is saved, if it is."""
    size_bytes: int = 0
    """The size of that folder."""

    @property
    def id(self) -> tuple[int, int]:
        """Snapshots with one id have the same contents."""
        return self.pipeline, self.state_version

    def is_exact_for(self, first_step: int) -> bool:
        return self.state_version < first_step <= self.step


class History(Struct, frozen=True):
    segments: list[Segment] = []
    """Oldest first."""
    snapshots: list[Snapshot] = []
    """Oldest first."""


class RestoreSource(Struct, frozen=True):
    """How a recipe's analysis with state carries on from earlier runs."""

    signature: Signature
    line: int
    checkpoints: int
    """At how many checkpoints its state stays in memory."""
    note: str
    """Where its state comes from, in words."""
    is_whole: bool = True
    """False if its state lacks some of the steps before its first, or cannot be shown to be the right one."""
    with_history: bool = False
    """Whether its lags and windows go on too."""
    origin: Snapshot | None = None
    awaits: int = 0
    """The pipeline that it replaces, until that has finished and its last state has become the origin."""

    @property
    def remark(self) -> str:
        """What its first value has to say."""
        if self.is_whole:
            return self.origin.remark if self.origin else ""
        return self.note


def surviving(segments: Sequence[Segment]) -> dict[str, int]:
    """For each run in the history of the latest: the step from which a later run supersedes it."""
    stops: dict[str, int] = {}
    wanted, stop = segments[-1].run if segments else "", sys.maxsize
    for segment in reversed(segments):
        if segment.run == wanted:
            stops[segment.run] = stop
            wanted, stop = segment.follows, min(stop, segment.first_step)
    return stops


def with_run(history: History, run: str, first_step: int) -> History:
    """Adds a run, after the one whose checkpoint it has most likely restarted from.

    A run whose clock shows that it should have begun at this step is passed over, unless another follows it.
    """
    if any(segment.run == run for segment in history.segments):
        return history
    followed = {segment.follows for segment in history.segments}
    segments = [
        segment
        for segment in history.segments
        if segment.run in followed or not _should_have_begun_at(history, segment, first_step)
    ]
    before = _rolled_back_into(segments, first_step) or _likeliest_before(
        replace(history, segments=segments), first_step
    )
    segment = Segment(run, first_step, first_step, before.run if before else "")
    return History([*history.segments, segment][-MOST_SEGMENTS:], history.snapshots)


def _rolled_back_into(segments: Sequence[Segment], first_step: int) -> Segment | None:
    """The earlier run in the latest one's history that put the step before, if a run has gone on from it.

    Such a rollback passes over any run that was abandoned in between, whatever checkpoints that marked.
    """
    stops = surviving(segments)
    return next(
        (
            segment
            for segment in segments
            if segment.first_step < first_step <= stops.get(segment.run, 0) <= segment.end
        ),
        None,
    )


def _likeliest_before(history: History, first_step: int) -> Segment | None:
    """The latest run to have begun before the step.

    It gives way if it never came so far, or has no checkpoint there, and another does. So a run that was
    started with a wrong `first_step` drops out of the history again.
    """
    earlier = [segment for segment in history.segments if segment.first_step < first_step]
    exact = {each.run for each in history.snapshots if each.is_exact_for(first_step)}
    if any(segment.run in exact for segment in earlier):
        earlier = [
            segment for segment in earlier if segment.run in exact or segment.may_have_checkpoint(first_step)
        ]
    superseded = {segment.follows for segment in earlier} - exact
    candidates = (segment for segment in reversed(earlier) if segment.run not in superseded)
    return max(candidates, key=lambda segment: min(segment.end, first_step), default=None)


def _should_have_begun_at(history: History, segment: Segment, step: int) -> bool:
    """Whether a run counted from 0, while its clock went on from another run's checkpoint for the step."""
    if segment.first_step:
        return False
    others = [each for each in history.snapshots if each.run != segment.run and each.is_exact_for(step)]
    return any(
        _goes_on_in_time(own, s) for own in history.snapshots if own.run == segment.run for s in others
    )


def _goes_on_in_time(state: Snapshot, other: Snapshot) -> bool:
    """Whether a state's first step comes just after the other's last in time, though not by its number."""
    (first, last), end, since = state.times, other.times.last, state.since
    if (
        first is None
        or last is None
        or end is None
        or since is None
        or since >= min(state.state_version, other.state_version)
    ):
        return False
    time_step, steps_between = (
        (last - first) / (state.state_version - since),
        other.step - other.state_version + since,
    )
    return 0 < first - end <= TIME_STEP_SLACK * steps_between * time_step


def is_ambiguous(segments: Sequence[Segment], run: str, step: int) -> bool:
    """Whether the run counted from 0, although an earlier run has a checkpoint at the step.

    It may have been meant to start over, or to restart there. A later restart at that step could mean either.
    """
    place = next(
        (n for n, segment in enumerate(segments) if segment.run == run and not segment.first_step), 0
    )
    return any(step in segment.checkpoints for segment in segments[:place])


def merged_segments(older: Sequence[Segment], newer: Sequence[Segment]) -> list[Segment]:
    others = {segment.run: segment for segment in older}
    merged = [segment.with_checkpoints(others.pop(segment.run, segment).checkpoints) for segment in newer]
    return [*others.values(), *merged][-MOST_SEGMENTS:]


def usable(history: History, analysis: str) -> list[Snapshot]:
    """The analysis' states that hold no step outside the latest run's history, the furthest last."""
    stops = surviving(history.segments)
    own = (s for s in history.snapshots if s.analysis == analysis and s.state_version < stops.get(s.run, 0))
    return sorted(own, key=attrgetter("state_version", "step"))


def worth_keeping(history: History, analysis: str, checkpoints: int) -> list[Snapshot]:
    """The states that stay in memory: those at the analysis' last checkpoints, and its latest.

    With room for all checkpoints, as many superseded states stay, since the run that superseded them may have
    been a mistake. Each goes once that run may have written a checkpoint of its own in the same place, unless
    that run's clock shows the mistake.
    """
    alive = usable(history, analysis)
    kept = furthest(alive, checkpoints)
    if checkpoints < KEPT_CHECKPOINTS:
        return kept
    marks = Segment("", 0, 0).with_checkpoints(each.step for each in alive if each.is_checkpoint)
    own = (s for s in history.snapshots if s.analysis == analysis and s not in alive)
    others = (
        each
        for each in own
        if not marks.may_have_checkpoint(each.step)
        or _should_have_begun_at(history, history.segments[-1], each.step)
    )
    return furthest(sorted(others, key=attrgetter("state_version", "step")), checkpoints) + kept


def furthest(ascending: Iterable[Snapshot], checkpoints: int) -> list[Snapshot]:
    """The states at the last checkpoints, and the last state of all."""
    states = list(ascending)
    by_step = {each.step: each for each in states if each.is_checkpoint}
    return [*list(by_step.values())[-checkpoints:], *states[-1:]]
