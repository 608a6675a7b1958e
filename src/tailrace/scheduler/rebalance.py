"""Giving a slow worker fewer ranks, and giving them back once it has recovered.

A worker's speed is its capacity over what an ordinary worker gets through, and at most 1. Capacity does not
depend on how many ranks the worker has, so a move does not change the figure that led to it. Ranks that
send slowly lower nobody's capacity, and so are not moved.
"""

from msgspec.structs import replace

from tailrace.protocol.control.placement import Placement
from tailrace.protocol.control.run_state import Schedule
from tailrace.protocol.control.step_timings import (
    FULL_SHARE,
    NAMED_WORKERS,
    NOTICEABLE_S,
    StepTiming,
    TimingSummary,
)
from tailrace.protocol.state_machine import TICK_S
from tailrace.scheduler.jobs.registry import JobRegistry

SLOWER = 0.75
"""A worker's speed is lowered only if the measured speed is at most this fraction of the present one."""
SLOWER_IF_BEHIND = 0.85
"""Replaces `SLOWER` for a worker that cannot keep up with the simulation."""
SLOWER_IF_OVERLOADED = 0.5
"""Replaces it while most workers have no headroom, since equal workers then differ widely by chance."""
FASTER = 1.4
"""A worker's speed is raised only if it grows by at least this factor, or returns to 1."""
RECOVERED = 0.9
"""A speed that has risen to this counts as 1."""
LEAST_SPEED = 0.01
SETTLING_TICKS = 10
"""The workers' figures for one step arrive over this long. A move on half of them could be a mistake."""
BOTTLENECK_SHARE = 0.95
"""Skips are put down to a worker that is busy for this share of the time between steps."""
FIRST_REST_TICKS, REST_GROWTH, LONGEST_REST_TICKS = 200, 3, 18_000
"""A relieved worker keeps its smaller share for this long, and for longer after each relapse."""
OPTIONAL_WAITS = (0, 0, 600, 1800, 6000, LONGEST_REST_TICKS)
"""The ticks after each optional move in a row. Among hundreds of workers, one always seems a little slow."""
WATCHED_STEPS = 5
FIRST_PAUSE_TICKS = 1200
"""After a move that only passed full cores on to another worker, no such move is made for this long.

Ranks whose tasks cost more than the others' fill any worker's cores. The pause is longer each time.
"""
LEAST_CREDITS = 3
"""A move may leave the others memory for only this many steps, if the cluster is skipping steps anyway."""
PERIODS = 3
LONGEST_WAIT_TICKS = 150
"""After `PERIODS` steps without a boundary, or this long, none is to be expected, and no change waits."""


class Balance:
    def __init__(self, registry: JobRegistry) -> None:
        self._timings = TimingSummary()
        """The workers' latest measurements in this epoch."""
        self._registry = registry
        self._balanced_at = 0
        """The latest tick at which no speed called for a change."""
        self._weighed: dict[int, float] = {}
        """The measured speeds that `_speeds` was worked out from."""
        self._speeds: dict[int, float] = {}
        """By worker: the changes that are waiting for a new epoch."""
        self._rests: dict[str, tuple[int, int]] = {}
        """By the id of a worker that was relieved: the tick at which its rest ends, and its length."""
        self._tried: set[str] = set()
        """The workers whose speed has been raised since it was last lowered."""
        self._optional = self._optional_at = 0
        """How many optional moves have followed each other, and the tick from which another may."""
        self._crowded: set[str] = set()
        """The workers that were last relieved because of their cores."""
        self._watch_until = 0
        """Until this tick, another worker whose cores are full is taken to have inherited the cause."""
        self._pause = (0, 0)
        """The tick until which no worker is relieved because of its cores, and the length of that pause."""

    def hear(self, timings: TimingSummary, placement: Placement) -> str:
        """Takes in a progress report's timings. Returns the bottleneck in words, if there is one."""
        if timings.latest:
            self._timings = timings
        return self._bottleneck(placement)

    @property
    def is_behind(self) -> bool:
        """Whether some worker takes longer over a step than the simulation does."""
        return any(each.needed_s > each.period_s for each in self._timings.slowest)

    @property
    def _is_optional(self) -> bool:
        """Whether every worker has headroom, so that a move could only bring results forward."""
        return all(each.needed_s < FULL_SHARE * each.period_s for each in self._timings.slowest)

    @property
    def wants_move(self) -> bool:
        return bool(self._speeds)

    def watch(self, placement: Placement, ticks: int) -> None:
        """Works out, on each tick, which changes of speed the latest timings call for."""
        progress = self._registry.admission.progress
        live = progress and not progress.ranks.left and not self._registry.ended and placement.fed()
        if live:
            self._pause_if_ranks_are_costly(placement, ticks)
        measured = self._measured(placement, ticks) if live else {}
        if not measured or (self._is_optional and ticks < self._optional_at):
            self._balanced_at, self._weighed, self._speeds = ticks, {}, {}
        elif ticks - self._balanced_at > SETTLING_TICKS and measured != self._weighed:
            self._weighed, self._speeds = measured, self._affordable(placement, measured)

    def apply(self, before: Placement, ticks: int) -> Placement:
        """Ends an epoch. Returns its placement with the speeds that the next one is to follow."""
        self._rests = {
            name: rest for name, rest in self._rests.items() if ticks - rest[0] < LONGEST_REST_TICKS
        }
        self._tried &= self._rests.keys()
        for worker, speed in self._speeds.items():
            name = before.members[worker].id
            if speed > before.speeds[worker]:
                self._tried.add(name)
                continue
            length = self._rests.get(name, (0, FIRST_REST_TICKS))[1]
            length = min(LONGEST_REST_TICKS, length * (REST_GROWTH if name in self._tried else 1))
            self._rests[name] = (ticks + length, length)
            self._tried.discard(name)
        if self._speeds and self._is_optional:
            self._optional = 1 + (self._optional if ticks - self._optional_at < LONGEST_REST_TICKS else 0)
            wait = OPTIONAL_WAITS[min(self._optional, len(OPTIONAL_WAITS)) - 1]
            self._optional_at = ticks + wait
        lowered = [e for e in self._timings.slowest if self._speeds.get(e.worker, e.speed) < e.speed]
        if 0 < len(lowered) < NAMED_WORKERS and any(each.is_held_by_cores for each in lowered):
            self._crowded = {before.members[each.worker].id for each in lowered}
            self._watch_until = ticks + max(
                FIRST_REST_TICKS, round(WATCHED_STEPS * lowered[0].period_s / TICK_S)
            )
        speeds, self._speeds, self._timings = self._speeds, {}, TimingSummary()
        self._balanced_at, self._weighed = ticks, {}
        return _with_speeds(before, speeds)

    def _bottleneck(self, placement: Placement) -> str:
        timing, run = self._timings.latest, self._registry.run
        if timing is None or run is None or timing.took_s < BOTTLENECK_SHARE * timing.period_s:
            return ""
        name, most = placement.members[timing.worker].name, self._are_most_full(placement)
        if timing.tasks_s >= timing.transfer_s:
            return "the workers' cores are full" if most else f"the cores of worker {name} are full"
        if timing.link_s >= SLOWER * timing.transfer_s:
            return "the workers' links are too slow" if most else f"the link of worker {name} is too slow"
        if most or timing.slowest_rank is None:
            return "the ranks' links are too slow"
        return f"the ranks on {run.machines[timing.slowest_rank]} send too slowly"

    def _are_most_full(self, placement: Placement) -> bool:
        return 2 * self._timings.full > len(placement.members)

    def _measured(self, placement: Placement, ticks: int) -> dict[int, float]:
        """Returns, by worker, the measured speeds that differ enough from the placement's to act on."""
        speeds = {}
        for timing in self._timings.relieved:
            speed = self._timings.speed_of(timing)
            speed = 1.0 if speed >= RECOVERED else speed
            rested = ticks >= self._rests.get(placement.members[timing.worker].id, (0, 0))[0]
            if rested and speed >= min(1.0, FASTER * timing.speed):
                speeds[timing.worker] = speed
        for timing in self._timings.slowest:
            is_paused = timing.is_held_by_cores and ticks < self._pause[0]
            if self._needs_relief(timing, placement) and not is_paused:
                speeds[timing.worker] = max(LEAST_SPEED, self._timings.speed_of(timing))
        return speeds

    def _needs_relief(self, timing: StepTiming, placement: Placement) -> bool:
        share = max(LEAST_SPEED, self._timings.speed_of(timing)) / timing.speed
        if timing.needed_s > timing.period_s:
            return share <= (SLOWER_IF_OVERLOADED if self._are_most_full(placement) else SLOWER_IF_BEHIND)
        is_full = timing.needed_s >= FULL_SHARE * timing.period_s
        return share <= SLOWER and (is_full or (1 - share) * timing.needed_s >= NOTICEABLE_S)

    def _pause_if_ranks_are_costly(self, placement: Placement, ticks: int) -> None:
        """If full cores have lately followed some ranks to another worker, moving them again is no use."""
        crowded = {
            placement.members[timing.worker].id
            for timing in self._timings.slowest
            if timing.is_held_by_cores and self._needs_relief(timing, placement)
        }
        if ticks < self._watch_until and crowded - self._crowded:
            ended_at, length = self._pause
            length = FIRST_PAUSE_TICKS if ticks - ended_at > length else REST_GROWTH * length
            length = min(LONGEST_REST_TICKS, length)
            self._pause, self._watch_until = (ticks + length, length), 0

    def _affordable(self, placement: Placement, speeds: dict[int, float]) -> dict[int, float]:
        """Returns as much of the speed changes as the other workers have memory for.

        The result is empty if no rank would move.
        """
        credits = self._registry.preview(placement)[1].credits
        for share in (1, 0.5, 0.25):
            milder = {w: max(to, share * to + (1 - share) * placement.speeds[w]) for w, to in speeds.items()}
            moved, budget = self._registry.preview(_with_speeds(placement, milder))
            if not budget.shortfall and budget.credits >= min(
                credits, LEAST_CREDITS if self.is_behind else budget.slots
            ):
                return milder if moved.primaries != placement.primaries else {}
        return {}


class StepBoundaries:
    """Times a planned change of the placement for a gap between two steps, when it voids the least work."""

    def __init__(self) -> None:
        self._reached = self._reached_at = self._period_ticks = self._boundary_at = 0
        self._open: set[int] = set()
        """The steps that were in progress at the last tick."""

    def watch(self, schedule: Schedule, ticks: int) -> None:
        """Call it on each tick. Where steps overlap, the boundary is just after one has been committed."""
        if schedule.reached != self._reached:
            self._period_ticks = (ticks - self._reached_at) // abs(schedule.reached - self._reached)
            self._reached, self._reached_at = schedule.reached, ticks
        before, self._open = self._open, {step for step in schedule.uncommitted if step < schedule.reached}
        if not self._open or not before <= self._open:
            self._boundary_at = ticks

    def is_good_time(self, ticks: int) -> bool:
        return not 0 < ticks - self._boundary_at <= min(LONGEST_WAIT_TICKS, PERIODS * self._period_ticks)


def _with_speeds(placement: Placement, speeds: dict[int, float]) -> Placement:
    return replace(placement, speeds=[speeds.get(w, speed) for w, speed in enumerate(placement.speeds)])
