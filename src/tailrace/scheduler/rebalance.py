"""Moving work off a worker that is slow or hangs, and giving it back later.

A worker's *speed* is the time that its peers would take for its bytes, over the time that it takes. One that
hangs has none. It is a *straggler* if some stage of a step causes skips there, and a share of the ranks to
match that speed would clearly help. It then gets that share for a *probation*, which is longer after each
relapse. A machine's workers share a link, so for that they are relieved together, and return together.

The work itself may be what is slow. `trials.py` finds that out.
"""

from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from functools import partial
from math import inf
from typing import NamedTuple

from msgspec.structs import replace

from tailrace.protocol.control.placement import NO_SPEED, Member, Placement
from tailrace.protocol.control.step_timings import FULL_SHARE, LINK, StageSummary, Timing, TimingSummary
from tailrace.protocol.wire.messages import Report
from tailrace.scheduler import unfit_workers
from tailrace.scheduler.flow import bottlenecks
from tailrace.scheduler.hot_ranks import HotRanks
from tailrace.scheduler.jobs.registry import JobRegistry
from tailrace.scheduler.overruns import Overruns
from tailrace.scheduler.trials import CLEARLY, Trials

LEAST_SPEED = 0.2
"""A slower worker gets no work at all. It would add little, and may be about to hang."""
FASTER = 1.4
"""A worker's speed is raised only if it grows by at least this factor, or returns to 1."""
RECOVERED = 0.9
"""A speed that has risen to this counts as 1."""
SETTLING_TICKS = 10
"""The workers' figures for one step arrive over this long, and one move should serve them all."""
FIRST_PROBATION_TICKS, PROBATION_GROWTH, LONGEST_PROBATION_TICKS = 300, 3, 18_000
"""A probation is also forgotten once it has been over for as long as the longest."""


class _Change(NamedTuple):
    speeds: dict[int, float]
    """By worker. They come into force with the next epoch."""
    moves_work: bool = False


class _Probation(NamedTuple):
    ends_at: int
    length_ticks: int


def _hangs_widely(stage: StageSummary, members: Sequence[Member]) -> bool:
    """Whether most of the stage's workers hang, and one sick machine among several does not explain that."""
    if 2 * stage.hung <= stage.workers:
        return False
    sizes = Counter(member.machine for member in members)
    if len(sizes) < 2:
        return True
    machines = {members[timing.worker].machine for timing in stage.slowest if timing.is_hung}
    return len(machines) != 1 or stage.hung > sizes[machines.pop()]


def speed_of(timing: Timing, stage: StageSummary, members: Sequence[Member]) -> float:
    """A worker's speed at one stage. It is 1 unless its peers show that it could be faster."""
    usual_s = stage.usual_s(timing)
    if timing.is_hung:
        is_usual = _hangs_widely(stage, members) or timing.own_s < CLEARLY * (usual_s or 0.0)
        return 1.0 if is_usual and stage.workers > 1 else NO_SPEED
    speed = 1.0 if usual_s is None else usual_s / timing.own_s
    return 1.0 if speed >= RECOVERED else speed if speed >= LEAST_SPEED else NO_SPEED


def is_worth_a_move(timing: Timing, share: float) -> bool:
    """Whether the worker causes skips, and it would clearly help to leave it only this share of its load."""
    would_catch_up = timing.own_s > timing.period_s and share * timing.own_s < FULL_SHARE * timing.period_s
    return would_catch_up or (timing.causes_skips and CLEARLY * share <= 1)


def _sharing_links(placement: Placement) -> list[list[int]]:
    """The workers of each machine. On a lone machine they share no link, so each stands by itself."""
    machines: dict[str, list[int]] = {}
    for worker, member in enumerate(placement.members):
        machines.setdefault(member.machine, []).append(worker)
    return [*machines.values()] if len(machines) > 1 else [[own] for own in range(len(placement.members))]


def _by_machine(slow: list[tuple[Timing, float]], placement: Placement) -> Iterator[tuple[Timing, float]]:
    """Where half of a machine's workers find the link slow, that holds for all, whatever their tests found.

    Fewer are rather slow themselves, as when one lacks a core.
    """
    found = {timing.worker: (timing, speed) for timing, speed in slow}
    for workers in _sharing_links(placement):
        own = [found[worker] for worker in workers if worker in found]
        working = [worker for worker in workers if placement.speeds[worker] > NO_SPEED]
        if own and 2 * len(own) >= len(working):
            timing, speed = sorted(own, key=lambda pair: pair[1])[(len(own) - 1) // 2]
            own = [(replace(timing, worker=w), speed) for w in working if speed < placement.speeds[w]]
        yield from own


class Balance:
    def __init__(self, registry: JobRegistry) -> None:
        self._timings = TimingSummary()
        """The workers' latest measurements in this epoch."""
        self.wants_move = False
        self.news: list[str] = []
        """The changes of speed in words, for the shell to log and clear."""
        self._registry, self._hot_ranks = registry, HotRanks(registry)
        self._is_measured = False
        """Whether every worker has timed some steps of this epoch."""
        self._is_uneven = False
        """Whether it would help to place the ranks again, because their bytes have changed."""
        self._balanced_at = 0
        """The latest tick at which no speed called for a change."""
        self._planned_for: tuple[dict[int, float], int] = {}, 0
        """The speeds that were called for, and the jobs' revision, when `_change` was planned."""
        self._change = _Change({})
        self._probations: dict[str, _Probation] = {}
        """By the worker's id."""
        self._trials, self._overruns = Trials(), Overruns()
        self._unfit = frozenset[int]()
        """The workers that are to be relieved because they cannot load a job."""
        self._fitness_judged_by: object = None

    def hear(self, timings: TimingSummary, placement: Placement) -> None:
        """Takes in a progress report's timings, which are empty if they are unchanged."""
        if timings.stages and (run := self._registry.run):
            self._timings, links = timings, timings.stages[LINK]
            self._is_measured = links.workers - links.unmeasured == len(placement.members)
            self._registry.admission.reasons.bottlenecks = bottlenecks.describe(timings, placement, run)
            full = [stage.longest for stage in timings.stages.values() if stage.longest]
            is_strained = self._is_measured and full
            share = self._hot_ranks.fair_share(timings, placement) if is_strained else 1.0
            self._is_uneven = any(is_worth_a_move(timing, share) for timing in full)

    @property
    def is_behind(self) -> bool:
        """Whether some worker has no headroom, so that a move should not wait for a gap between steps."""
        is_step_waiting = self._hot_ranks.is_step_waiting or bool(self._unfit | self._overruns.relieved)
        return is_step_waiting or any(stage.full for stage in self._timings.stages.values())

    def watch(self, placement: Placement, ticks: int) -> None:
        """Works out, on each tick, which changes of speed the latest timings call for."""
        trials, stages, admission = self._trials, self._timings.stages, self._registry.admission
        trials.follow_restarts(stages, admission.run_state, placement, ticks)
        trials.judge(stages, self._stragglers(placement), placement, ticks, is_measured=self._is_measured)
        admission.tried_elsewhere, admission.out_of_time = trials.hanging_again, trials.out_of_time(ticks)
        self._judge_fitness(placement)
        if admission.progress:
            overruns = admission.progress.pipelines.overruns
            self._overruns.judge(overruns, placement, partial(self._can_spare, placement), ticks)
            admission.declare_overdue(self._overruns.overdue)
        # Steps are waiting for this move, so any other can come later.
        if failing := self._unfit or self._overruns.relieved:
            self._change = _Change(dict.fromkeys(failing, NO_SPEED), moves_work=True)
            self._planned_for, self.wants_move = (self._change.speeds, placement.revision), True
            return
        wanted = {} if trials.holds_returns(stages, ticks) else self._recovered(placement, ticks)
        for _, timing, speed in self._stragglers(placement):
            wanted[timing.worker] = min(speed, wanted.get(timing.worker, speed))
        if not (wanted or self._is_uneven):
            self._balanced_at = ticks
        is_settled = ticks - self._balanced_at > SETTLING_TICKS
        wanted = wanted if is_settled else {}
        if self._planned_for != (wanted, placement.revision):
            self._planned_for, self._change = (wanted, placement.revision), self._plan(placement, wanted)
        self._hot_ranks.watch(placement)
        self.wants_move = self._change.moves_work or (is_settled and self._is_uneven)
        self.wants_move |= self._hot_ranks.is_step_waiting

    def apply(self, before: Placement, reports: Iterable[Report], ticks: int) -> Placement:
        """Ends an epoch. Returns its placement with the speeds that the next one is to follow."""
        self._hot_ranks.take_reports(reports, before)
        if self._hot_ranks.knows_particles and not (self._unfit or self._overruns.relieved):
            self._change = self._plan(before, self._planned_for[0])  # The plan went by older sizes, or none.
        probations, speeds = self._probations.items(), self._change.speeds
        self._probations = {
            name: probation
            for name, probation in probations
            if ticks - probation.ends_at < LONGEST_PROBATION_TICKS
        }
        for stage, timing, _ in list(self._stragglers(before)):
            if timing.worker in speeds:
                cursor = self._registry.admission.run_state.cursors.get(stage)
                self._trials.begin(stage, timing, before, cursor, ticks)
                self._impose_probation(before.members[timing.worker].id, ticks)
        for worker, speed in speeds.items():
            cause = "is slow or hangs" if speed < before.speeds[worker] else "is tried again"
            if worker in self._unfit:
                cause = "cannot load a job"
                self._impose_probation(before.members[worker].id, ticks)
            elif worker in self._overruns.relieved:  # That may be chance, so the probation does not grow.
                cause = "is on a machine that has overrun a deadline"
                first = _Probation(ticks + FIRST_PROBATION_TICKS, FIRST_PROBATION_TICKS)
                self._probations[before.members[worker].id] = first
            self.news.append(f"worker {before.members[worker].name} {cause}, and gets {speed:.0%} of a share")
        self._timings, self._change, self._planned_for = TimingSummary(), _Change({}), ({}, 0)
        self._balanced_at = ticks
        self._is_measured = self._is_uneven = self.wants_move = False
        self._unfit, self._fitness_judged_by = frozenset(), None
        self._overruns.end_epoch()
        return _with_speeds(before, speeds)

    def _judge_fitness(self, placement: Placement) -> None:
        """Decides again if the workers' word has changed. Each look at a move costs a placement."""
        admission = self._registry.admission
        if admission.progress is None:
            return
        summary = admission.progress.pipelines
        facts = (summary.unfit, summary.untried, placement.revision) if summary.unfit else None
        if facts != self._fitness_judged_by:
            verdict = unfit_workers.judge(summary, placement, partial(self._can_spare, placement))
            self._unfit, self._fitness_judged_by = verdict.relieved, facts
            admission.declare_unloadable(verdict.unloadable)

    def _can_spare(self, placement: Placement, workers: frozenset[int]) -> bool:
        """Whether other workers are left, and have the memory for these workers' ranks."""
        without = _with_speeds(placement, dict.fromkeys(workers, NO_SPEED))
        if max(without.speeds) == NO_SPEED:
            return False
        budget = self._registry.preview(without)[1]
        return bool(budget.runs) and budget.fits >= self._registry.preview(placement)[1].fits

    def _stragglers(self, placement: Placement) -> Iterator[tuple[int, Timing, float]]:
        """Yields each stage with the timing and the speed of each worker that holds it up."""
        for number, stage in self._timings.stages.items():
            found = []
            for timing in stage.slowest:
                speed = speed_of(timing, stage, placement.members)
                share = speed / placement.speeds[timing.worker]
                if is_worth_a_move(timing, share) and not self._trials.excuses(number, timing, placement):
                    found.append((timing, speed))
            for timing, speed in _by_machine(found, placement) if found and number == LINK else found:
                yield number, timing, speed

    def _recovered(self, placement: Placement, ticks: int) -> dict[int, float]:
        """The higher speeds of workers whose probation is over. One that no timing speaks against has 1."""
        speeds = {
            worker: 1.0
            for worker, (member, speed) in enumerate(zip(placement.members, placement.speeds, strict=True))
            if speed < 1 and ticks >= self._probations.get(member.id, _Probation(0, 0)).ends_at
        }
        for stage in self._timings.stages.values():
            for timing in (timing for timing in stage.slowest if timing.worker in speeds):
                speeds[timing.worker] = min(speeds[timing.worker], speed_of(timing, stage, placement.members))
        if not speeds or (not self._is_measured and (self._registry.open_run or self._is_draining)):
            return {}
        links = self._timings.stages.get(LINK, StageSummary())
        slow = {timing.worker: speed_of(timing, links, placement.members) for timing in links.slowest}
        for workers in _sharing_links(placement):
            link_speed = min((slow.get(w, 1.0) for w in workers if placement.speeds[w] < 1), default=1.0)
            speeds |= {worker: min(speeds[worker], link_speed) for worker in workers if worker in speeds}
        return {w: speed for w, speed in speeds.items() if speed >= min(1.0, FASTER * placement.speeds[w])}

    @property
    def _is_draining(self) -> bool:
        """Whether steps are left, and nothing hangs. A return would hand them to a worker that was slow."""
        is_any_hung = any(stage.hung for stage in self._timings.stages.values())
        return bool(self._registry.admission.run_state.schedule.uncommitted) and not is_any_hung

    def _impose_probation(self, worker: str, ticks: int) -> None:
        last = self._probations.get(worker, _Probation(ticks + 1, FIRST_PROBATION_TICKS))
        length_ticks = last.length_ticks * (PROBATION_GROWTH if ticks >= last.ends_at else 1)
        length_ticks = min(length_ticks, LONGEST_PROBATION_TICKS)
        self._probations[worker] = _Probation(ticks + length_ticks, length_ticks)

    def _plan(self, placement: Placement, speeds: dict[int, float]) -> _Change:
        """Work that has hung goes to a worker that hung before only if the others cannot take all of it."""
        stopping = {worker: speed for worker, speed in speeds.items() if speed == NO_SPEED}
        if stopping and any(placement.speeds[worker] == NO_SPEED < speeds[worker] for worker in speeds):
            change = self._affordable(placement, stopping)
            if change.speeds == stopping:
                return change
        return self._affordable(placement, speeds)

    def _affordable(self, placement: Placement, speeds: dict[int, float]) -> _Change:
        """Returns as much of the changes as the other workers have memory for.

        A worker that hangs is the fault that memory is reserved for. Any other move must leave that reserve
        alone, since a slow worker costs only skips. No move for an analysis' sake takes the room of a higher
        priority's particles.
        """
        if not (speeds and self._registry.run) or max(_with_speeds(placement, speeds).speeds) == NO_SPEED:
            return _Change({})
        unmoved, before = self._registry.preview(placement)
        priorities = {pipeline.id: job.priority for job in placement.jobs for pipeline in job.pipelines}
        stages = (stage for stage, timing, _ in self._stragglers(placement) if timing.worker in speeds)
        priority = max((priorities.get(stage, inf) for stage in stages), default=inf)
        timings = (timing for stage in self._timings.stages.values() for timing in stage.slowest)
        is_any_hung = any(timing.is_hung and speeds.get(timing.worker) == NO_SPEED for timing in timings)
        for share in (1, 0.5, 0.25):
            milder = {w: max(to, share * to + (1 - share) * placement.speeds[w]) for w, to in speeds.items()}
            moved, budget = self._registry.preview(_with_speeds(placement, milder))
            keeps_reserve = is_any_hung or budget.is_covered >= before.is_covered
            keeps_rooms = self._hot_ranks.keeps_rooms(unmoved, moved, above=priority)
            if budget.runs and budget.fits >= before.fits and keeps_reserve and keeps_rooms:
                # A worker with no speed also gives up the pipelines that it coordinates.
                return _Change(milder, moved.primaries != placement.primaries or NO_SPEED in milder.values())
        return _Change({})


def _with_speeds(placement: Placement, speeds: dict[int, float]) -> Placement:
    return replace(placement, speeds=[speeds.get(w, speed) for w, speed in enumerate(placement.speeds)])
