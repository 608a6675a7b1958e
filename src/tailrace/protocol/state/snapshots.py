"""The history of a campaign, and the states that it keeps so that a later run can go on from them."""

from collections.abc import Iterable, Sequence
from operator import attrgetter
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from tailrace.protocol.control.jobs import FOREVER, Signature

KEPT_CHECKPOINTS = 2
MOST_LEGS = 256
TIME_STEP_SLACK = 4
"""How many times longer than its average a run's time step may be, where its clock goes on from another's."""


class Times(NamedTuple):
    """The simulation's time at the first and the last step that a state has taken in, where that is known."""

    first: float | None = None
    last: float | None = None


class Leg(Struct, frozen=True):
    """One run of a campaign."""

    run: str
    first_step: int
    end: int
    """It has put the steps before this one, as far as is known."""
    follows: str = ""
    """The run that put the step before its first."""
    checkpoints: tuple[int, ...] = ()
    """For its last checkpoints that are known: the steps that a restart would begin with."""

    def with_checkpoints(self, steps: Iterable[int]) -> "Leg":
        return replace(self, checkpoints=tuple(sorted({*self.checkpoints, *steps})[-KEPT_CHECKPOINTS:]))

    def may_have_checkpoint(self, step: int) -> bool:
        is_forgotten = len(self.checkpoints) == KEPT_CHECKPOINTS and step < self.checkpoints[0]
        return is_forgotten or step in self.checkpoints


class Snapshot(Struct, frozen=True):
    """An analysis' state after the step `base`, which stayed the same until `step` began."""

    analysis: str
    signature: Signature
    line: int
    """The pipeline that started afresh, and from whose state this one has grown."""
    run: str
    job: int
    pipeline: int
    base: int
    step: int
    is_checkpoint: bool
    """The simulation can restart at `step`."""
    since: int | None = None
    """The first step that its scans have taken in."""
    remark: str = ""
    """What the next value has to say of it, as in `Head`."""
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
        return self.pipeline, self.base

    def is_exact_for(self, first_step: int) -> bool:
        return self.base < first_step <= self.step


class History(Struct, frozen=True):
    legs: list[Leg] = []
    """Oldest first."""
    snapshots: list[Snapshot] = []
    """Oldest first."""


class Lineage(Struct, frozen=True):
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
    """The pipeline that it replaces, while that has yet to finish.

    The origin is then that pipeline's last state.
    """

    @property
    def remark(self) -> str:
        """What its first value has to say."""
        if self.is_whole:
            return self.origin.remark if self.origin else ""
        return self.note


def surviving(legs: Sequence[Leg]) -> dict[str, int]:
    """For each run in the history of the latest: the step from which a later run supersedes it."""
    stops: dict[str, int] = {}
    wanted, stop = legs[-1].run if legs else "", FOREVER
    for leg in reversed(legs):
        if leg.run == wanted:
            stops[leg.run] = stop
            wanted, stop = leg.follows, min(stop, leg.first_step)
    return stops


def with_run(history: History, run: str, first_step: int) -> History:
    """Adds a run, after the one whose checkpoint it has most likely restarted from.

    A run whose clock shows that it should have begun at this step is passed over, unless another follows it.
    """
    if any(leg.run == run for leg in history.legs):
        return history
    followed = {leg.follows for leg in history.legs}
    legs = [
        leg
        for leg in history.legs
        if leg.run in followed or not _should_have_begun_at(history, leg, first_step)
    ]
    before = _rolled_back_into(legs, first_step) or _likeliest_before(replace(history, legs=legs), first_step)
    leg = Leg(run, first_step, first_step, before.run if before else "")
    return History([*history.legs, leg][-MOST_LEGS:], history.snapshots)


def _rolled_back_into(legs: Sequence[Leg], first_step: int) -> Leg | None:
    """The earlier run in the latest one's history that put the step before, if a run has gone on from it.

    Such a rollback passes over any run that was abandoned in between, whatever checkpoints that marked.
    """
    stops = surviving(legs)
    return next(
        (leg for leg in legs if leg.first_step < first_step <= stops.get(leg.run, 0) <= leg.end), None
    )


def _likeliest_before(history: History, first_step: int) -> Leg | None:
    """The latest run to have begun before the step.

    It gives way if it never came so far, or has no checkpoint there, and another does. So a run that was
    started with a wrong `first_step` drops out of the history again.
    """
    earlier = [leg for leg in history.legs if leg.first_step < first_step]
    exact = {each.run for each in history.snapshots if each.is_exact_for(first_step)}
    if any(leg.run in exact for leg in earlier):
        earlier = [leg for leg in earlier if leg.run in exact or leg.may_have_checkpoint(first_step)]
    superseded = {leg.follows for leg in earlier} - exact
    candidates = (leg for leg in reversed(earlier) if leg.run not in superseded)
    return max(candidates, key=lambda leg: min(leg.end, first_step), default=None)


def _should_have_begun_at(history: History, leg: Leg, step: int) -> bool:
    """Whether a run counted from 0, while its clock went on from another run's checkpoint for the step."""
    if leg.first_step:
        return False
    others = [each for each in history.snapshots if each.run != leg.run and each.is_exact_for(step)]
    return any(_goes_on_in_time(own, s) for own in history.snapshots if own.run == leg.run for s in others)


def _goes_on_in_time(state: Snapshot, other: Snapshot) -> bool:
    """Whether a state's first step comes just after the other's last in time, though not by its number."""
    (first, last), end, since = state.times, other.times.last, state.since
    if first is None or last is None or end is None or since is None or since >= min(state.base, other.base):
        return False
    time_step, steps_between = (last - first) / (state.base - since), other.step - other.base + since
    return 0 < first - end <= TIME_STEP_SLACK * steps_between * time_step


def is_ambiguous(legs: Sequence[Leg], run: str, step: int) -> bool:
    """Whether the run counted from 0, although an earlier run has a checkpoint at the step.

    It may have been meant to start over, or to restart there. A later restart at that step could mean either.
    """
    place = next((n for n, leg in enumerate(legs) if leg.run == run and not leg.first_step), 0)
    return any(step in leg.checkpoints for leg in legs[:place])


def merged_legs(older: Sequence[Leg], newer: Sequence[Leg]) -> list[Leg]:
    others = {leg.run: leg for leg in older}
    merged = [leg.with_checkpoints(others.pop(leg.run, leg).checkpoints) for leg in newer]
    return [*others.values(), *merged][-MOST_LEGS:]


def usable(history: History, analysis: str) -> list[Snapshot]:
    """The analysis' states that hold no step outside the latest run's history, the furthest last."""
    stops = surviving(history.legs)
    own = (s for s in history.snapshots if s.analysis == analysis and s.base < stops.get(s.run, 0))
    return sorted(own, key=attrgetter("base", "step"))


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
    marks = Leg("", 0, 0).with_checkpoints(each.step for each in alive if each.is_checkpoint)
    own = (s for s in history.snapshots if s.analysis == analysis and s not in alive)
    others = (
        each
        for each in own
        if not marks.may_have_checkpoint(each.step)
        or _should_have_begun_at(history, history.legs[-1], each.step)
    )
    return furthest(sorted(others, key=attrgetter("base", "step")), checkpoints) + kept


def furthest(ascending: Iterable[Snapshot], checkpoints: int) -> list[Snapshot]:
    """The states at the last checkpoints, and the last state of all."""
    states = list(ascending)
    by_step = {each.step: each for each in states if each.is_checkpoint}
    return [*list(by_step.values())[-checkpoints:], *states[-1:]]
