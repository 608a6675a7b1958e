"""The history of a campaign, and the states that it keeps so that a later run can go on from them.

The scheduler applies these rules to the states in the workers' memory, and a client to those in saved files.
"""

from collections.abc import Iterable, Sequence
from operator import attrgetter

from msgspec import Struct

from tailrace.protocol.jobs import FOREVER, Signature

KEPT_CHECKPOINTS = 2
MOST_LEGS = 256


class Leg(Struct, frozen=True):
    """One run of a campaign."""

    run: str
    first_step: int
    end: int
    """It has put the steps before this one, as far as is known."""
    follows: str = ""
    """The run that put the step before its first."""


class Snapshot(Struct, frozen=True):
    """An analysis' state after the step `base`, which stayed the same until `step` began."""

    analysis: str
    signature: Signature
    line: int
    """The lane that started afresh, and from whose state this one has grown."""
    run: str
    job: int
    lane: int
    base: int
    step: int
    is_checkpoint: bool
    """The simulation can restart at `step`."""
    held: bool = True
    """Whether it is in the workers' memory."""
    folder: str = ""
    """Where it is saved, if it is."""

    @property
    def id(self) -> tuple[int, int]:
        """Snapshots with one id have the same contents."""
        return self.lane, self.base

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
    """False if its state lacks some of the steps before its first."""
    origin: Snapshot | None = None
    awaits: int = 0
    """The lane that it replaces, while that has yet to finish. The origin is then that lane's last state."""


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

    That is the latest run to have begun before its first step, unless that run never came so far and another
    did. So a run that was started with a wrong `first_step` drops out of the history again.
    """
    if any(leg.run == run for leg in history.legs):
        return history
    earlier = [leg for leg in history.legs if leg.first_step < first_step]
    exact = {each.run for each in history.snapshots if each.is_exact_for(first_step)}
    superseded = {leg.follows for leg in earlier} - exact
    before = max(
        (leg for leg in reversed(earlier) if leg.run not in superseded),
        key=lambda leg: min(leg.end, first_step),
        default=None,
    )
    leg = Leg(run, first_step, first_step, before.run if before else "")
    return History([*history.legs, leg][-MOST_LEGS:], history.snapshots)


def merged_legs(older: Sequence[Leg], newer: Sequence[Leg]) -> list[Leg]:
    runs = {leg.run for leg in newer}
    return [*(leg for leg in older if leg.run not in runs), *newer][-MOST_LEGS:]


def usable(history: History, analysis: str) -> list[Snapshot]:
    """The analysis' states that hold no step outside the latest run's history, the furthest last."""
    stops = surviving(history.legs)
    own = (s for s in history.snapshots if s.analysis == analysis and s.base < stops.get(s.run, 0))
    return sorted(own, key=attrgetter("base", "step"))


def worth_keeping(history: History, analysis: str, checkpoints: int) -> list[Snapshot]:
    """The analysis' states at its last checkpoints, and its latest.

    With room for all checkpoints, as many superseded states stay until a checkpoint has passed them, since
    the run that superseded them may have been a mistake.
    """
    alive = usable(history, analysis)
    kept = _furthest(alive, checkpoints)
    if checkpoints < KEPT_CHECKPOINTS:
        return kept
    passed = max((each.step for each in alive if each.is_checkpoint), default=0)
    others = (s for s in history.snapshots if s.analysis == analysis and s not in alive and s.step > passed)
    return _furthest(sorted(others, key=attrgetter("base", "step")), checkpoints) + kept


def _furthest(ascending: Iterable[Snapshot], checkpoints: int) -> list[Snapshot]:
    states = list(ascending)
    by_step = {each.step: each for each in states if each.is_checkpoint}
    return [*list(by_step.values())[-checkpoints:], *states[-1:]]
