"""Deciding steps before they happen. Nothing else writes the run state.

`absorb` takes in a progress report: the ranks' votes give the offers their verdicts (`steps`), and the leases
move on (`leases`, `provisional`). `publish` makes a round of new offers (`offering`), and says when the run
state should go out (`batching`).
"""

from collections.abc import Collection, Sequence, Set
from operator import is_

from msgspec.structs import replace

from tailrace.protocol.control import endings
from tailrace.protocol.control.jobs import FOREVER
from tailrace.protocol.control.placement import JobEntry, Placement, Watermark
from tailrace.protocol.control.progress_report import ProgressReport
from tailrace.protocol.control.run_state import GivenUp, RunState, Schedule
from tailrace.protocol.control.steering import Numbers
from tailrace.scheduler.flow import hangs, leases, skips, steering
from tailrace.scheduler.flow.batching import Batcher
from tailrace.scheduler.flow.ledger import Ledger
from tailrace.scheduler.flow.newcomers import Newcomers, start_invited
from tailrace.scheduler.flow.offering import Round
from tailrace.scheduler.flow.provisional import Dependencies
from tailrace.scheduler.flow.rate import FIRST_AHEAD, MIN_AHEAD, Pace
from tailrace.scheduler.flow.steps import StepTable, Verdicts
from tailrace.scheduler.flow.windows import levels
from tailrace.scheduler.placement.memory_plan import Budget

MOST_UNHEARD = 512
"""No further step is offered while this many are listed only because some rank has yet to hear of them."""


class Admission:
    def __init__(self, run_state: RunState, is_paced: bool = False, is_engine: bool = False) -> None:
        self._run_state, self._is_paced, self._is_engine = run_state, is_paced, is_engine
        self.progress: ProgressReport | None = None
        """The latest progress report of this epoch, or None before the first."""
        self.ledger, self._planned = Ledger(), Budget()
        self.reasons, self.newcomers = skips.Reasons(), Newcomers()
        self._steps, self._batcher, self._pace = StepTable(run_state.schedule), Batcher(run_state), Pace()
        self.tried_elsewhere: Set[int] = frozenset()
        """The pipelines that hang again after their work has moved, and so need no further patience."""
        self.out_of_time: Set[int] = frozenset()
        """The pipelines whose work has moved after a hang, and that no other is to skip for any longer."""
        self._needed_ahead = MIN_AHEAD
        """How many coming steps the pace alone calls for."""
        self._lingerers, self._dependencies = leases.Lingerers(), Dependencies()
        self._jobs: Sequence[JobEntry] = []
        self._hung: tuple[tuple[object, ...], Set[int]] = (None,), frozenset()
        """What `hung` last went by, and its answer. Every job that waits for its predecessor asks."""
        self._running: list[JobEntry] = []
        """The running jobs that receive this run's steps."""
        self._first_disconnected = frozenset[int]()
        """The ranks whose control links closed first, which are blamed if the run is aborted."""

    @property
    def run_state(self) -> RunState:
        """The present state, which may be newer than what has been sent."""
        return self._run_state

    @property
    def budget(self) -> Budget:
        return self._planned.within(self.progress.contracts.slots) if self.progress else self._planned

    @property
    def serial(self) -> int:
        return self._batcher.sent.schedule.serial

    @property
    def has_news(self) -> bool:
        """Whether the run state differs from the latest that was sent."""
        return self.run_state != self._batcher.sent

    @property
    def hung(self) -> Set[int]:
        facts = self.run_state, self.progress, self._jobs, self.tried_elsewhere
        if not all(map(is_, facts, self._hung[0])):
            halted = self.progress.pipelines.stuck | self.tried_elsewhere if self.progress else frozenset()
            if self.progress and self.run_state.awaits_workers:
                halted |= self.progress.pipelines.lacking
            self._hung = facts, frozenset(hangs.hung(self.run_state, self._jobs, halted))
        return self._hung[1]

    @property
    def held_up(self) -> Set[int]:
        return hangs.held_up(self.run_state)

    @property
    def replaceable_from(self) -> int:
        """Where a replacement may begin. Only a slow run's first promises reach further than they need to."""
        schedule = self.run_state.schedule
        if self.run_state.accepted + self._needed_ahead >= FIRST_AHEAD:
            return schedule.after_promised
        return min(schedule.after_promised, schedule.reached + self._needed_ahead)

    @property
    def needs_epoch(self) -> bool:
        """Whether a new reader of particles has to wait until other jobs' coming steps are provisional."""
        return bool(self._dependencies.firm_too_early(self.run_state))

    @property
    def verdicts_unknown(self) -> bool:
        """Whether other workers may have decided more steps under an earlier scheduler, and are gone."""
        return self.run_state.schedule.unknown_before == FOREVER

    def forget_verdicts(self) -> None:
        """Treats every verdict as unknown, until every rank has said how far it has come."""
        self._run_state = replace(
            self.run_state, schedule=replace(self.run_state.schedule, unknown_before=FOREVER)
        )

    def declare_unloadable(self, pipelines: frozenset[int]) -> None:
        if pipelines != self.run_state.unloadable:
            self._run_state = replace(self.run_state, unloadable=pipelines)

    def declare_overdue(self, steps: dict[int, int]) -> None:
        if steps != self.run_state.overdue:
            self._run_state = replace(self.run_state, overdue=steps)

    def put_watermark(self, pipeline: int, watermark: Watermark) -> None:
        """Gives a pipeline another state at the same step."""
        cursor = replace(self.run_state.cursors[pipeline], watermark=watermark)
        self._run_state = replace(self.run_state, cursors=self.run_state.cursors | {pipeline: cursor})

    def doubt_offers(self, before: int) -> None:
        doubted_before = max(self.run_state.doubted_before, min(before, self.run_state.next_offer))
        self._run_state = replace(self.run_state, doubted_before=doubted_before)

    def inherit_offers(self, delivered: Set[int]) -> None:
        self._steps.take_over(delivered)

    def has_loaded(self, job: JobEntry) -> bool:
        progress = self.progress
        return (
            progress is not None
            and progress.revision >= job.revision
            and progress.pipelines.loading.isdisjoint(pipeline.id for pipeline in job.pipelines)
        )

    def amend(self, placement: Placement, budget: Budget) -> None:
        """Adopts a placement's jobs and budget, without changing the epoch."""
        self._jobs, self._running, self._planned = placement.jobs, placement.fed(), budget
        self._dependencies = Dependencies(self._jobs, budget.particle_readers)
        run_state = leases.summarise(leases.end_cancelled(self.run_state, self._jobs), self._running, budget)
        self._run_state = replace(
            run_state, is_covered=budget.is_covered, unreserved_bytes=budget.unreserved_bytes
        )

    def install(self, placement: Placement, budget: Budget) -> RunState:
        """Starts a new epoch, and returns its first run state."""
        self.amend(placement, budget)
        before = self._dependencies.at_new_epoch(self.run_state)
        running = {pipeline.id for job in placement.running() for pipeline in job.pipelines}
        self._run_state = replace(
            before,
            schedule=replace(before.schedule, epoch=placement.epoch, serial=0),
            revision=placement.revision,
            cursors={pipeline: cursor for pipeline, cursor in before.cursors.items() if pipeline in running},
            complete=False,
            awaits_workers=False,
            rerouted=FOREVER,
            unloadable=frozenset(),
            overdue={},
        )
        self._batcher, self.progress = Batcher(self.run_state), None
        return self.run_state

    def absorb(self, progress: ProgressReport, now: float) -> None:
        """Applies a progress report: gives the offers their verdicts, and moves the leases on."""
        before = self.run_state
        verdicts = self._steps.count_votes(progress, before.doubted_before)
        run_state = self._with_ranks(before, progress)
        run_state = replace(run_state, schedule=self._steps.written_into(run_state.schedule))
        passed = self._steps.pass_before(run_state.schedule.decided)
        self._follow_pace(run_state.schedule.reached, verdicts, progress, now)
        # The steps were passed between the last report and this one, so a rank may have been away at either.
        self.reasons.follow(
            run_state, progress, self.budget, was_present=bool(self.progress and self.progress.present)
        )
        run_state = self.reasons.note_missed(before, run_state, self._running, verdicts.declined)
        run_state = steering.take_settings(run_state, progress, self._is_engine)
        run_state = leases.renew(run_state, self._jobs, progress, verdicts.agreed)
        run_state = start_invited(run_state, self._running, verdicts.agreed)
        run_state = self._dependencies.follow(before, run_state)
        run_state, withdrawn = self._dependencies.settle(run_state, progress.room)
        self._steps.withdraw(withdrawn)
        run_state = _with_counts(before, run_state, passed - len(withdrawn))
        # The steps of a lingering pipeline are copied, which would only make full links slower.
        exempt = progress.pipelines.stuck | self.reasons.held_up_by_links(run_state)
        run_state = self._lingerers.mark(run_state, self.budget, exempt, now)
        run_state = leases.summarise(run_state, self._running, self.budget)
        # A rank that was given up may yet wake, and must not take an admitted step for a skipped one.
        if not run_state.schedule.aborted:
            unsettled = (cursor.provisional for cursor in run_state.cursors.values())
            heard_before = min(progress.low, progress.room.heard_before)
            self._steps.release_before(heard_before, set(run_state.schedule.leased).union(*unsettled))
        self._run_state = replace(run_state, schedule=self._steps.written_into(run_state.schedule))
        self.progress = progress
        # They take up ranks' buffers, and delay `close`.
        if short_of_room := progress.pipelines.short_of_room:
            self._suspend(self.hung & short_of_room)

    def publish(self, now: float) -> RunState | None:
        """Starts jobs and makes offers. Returns the run state if it should go out."""
        running, is_full = self._running, self.reasons.is_top_full
        self._needed_ahead = self._pace.ahead(FIRST_AHEAD, now)
        if self.progress and self._batcher.may_offer(
            self.run_state, running, self.progress, now, is_full=is_full
        ):
            before = self.run_state
            self._make_offers(self.progress, now)
            started = self.run_state.cursors.keys()
            funded = [job for job in running if job.id not in self.ledger.waiting and not self.needs_epoch]
            while newcomer := self.newcomers.next_in_line(self.run_state, funded, self.progress):
                self._take_on(*newcomer, self.progress)
            if self.run_state.cursors.keys() != started:
                self._make_offers(self.progress, now)
            self._run_state = self._dependencies.follow(before, self.run_state)
        self._run_state = hangs.marked(self.run_state, self.hung)
        schedule = self.run_state.schedule
        preparing = self.newcomers.is_preparing(self.run_state, running, now)
        cursors = (self.run_state.cursors.get(pipeline.id) for job in running for pipeline in job.pipelines)
        served_from = min((cursor.first for cursor in cursors if cursor), default=FOREVER)
        has_backlog = self._is_engine and leases.has_backlog(self.run_state)
        schedule = replace(schedule, preparing=preparing, served_from=served_from, has_backlog=has_backlog)
        self._run_state = replace(self.run_state, schedule=schedule)
        due = self._batcher.release(
            self.run_state, running, now, self._pace.steps_per_s(now), is_full=is_full
        )
        self._run_state = due or self.run_state
        return due

    def give_up_ranks(self, ranks_given_up: GivenUp) -> None:
        self._run_state = replace(self.run_state, ranks_given_up=ranks_given_up)

    def declare_retiring(self, is_retiring: bool) -> None:
        if is_retiring != self.run_state.is_retiring:
            self._run_state = replace(self.run_state, is_retiring=is_retiring)

    def end_leg(self) -> None:
        self._run_state = replace(self.run_state, end=self.run_state.schedule.reached)

    def declare_complete(self) -> None:
        self._run_state = replace(self.run_state, complete=True, awaits_workers=False)

    def keep_ranks_in_place(self, before_step: int) -> None:
        self._run_state = replace(self.run_state, spread_before=before_step)

    def await_workers(self) -> None:
        self._run_state = replace(self.run_state, awaits_workers=True)

    def steer(self, name: str, numbers: Numbers) -> None:
        self._run_state = steering.with_value(self.run_state, name, numbers, self._is_engine)

    def hold_states(self, states: Collection[tuple[int, int]], wanted: dict[int, list[int]]) -> None:
        self._run_state = leases.hold_states(self.run_state, states, wanted)

    def _with_ranks(self, run_state: RunState, progress: ProgressReport) -> RunState:
        """Takes in how far the ranks have come, and whether the run is ending."""
        old, ranks = run_state.schedule, progress.ranks
        reached = old.reached if run_state.has_ended else max(old.reached, progress.reached)
        passed_by_all = max(old.passed_by_all, min(progress.low, reached)) if self._is_engine else 0
        if not (ranks.disconnected and self._first_disconnected):
            self._first_disconnected = ranks.disconnected
        schedule = replace(
            old,
            reached=reached,
            passed_by_all=passed_by_all,
            aborted=endings.graver(old.aborted, ranks.why_not_closed(self._first_disconnected)),
            unknown_before=reached if self.verdicts_unknown and progress.present else old.unknown_before,
        )
        rerouted = min(reached, progress.unsent_from) if progress.present and not ranks.left else FOREVER
        return replace(
            run_state,
            schedule=schedule,
            revision=progress.revision,
            end=run_state.end if ranks.putting else reached,
            rerouted=min(run_state.rerouted, rerouted),
            vacated=run_state.vacated or not ranks.active,
        )

    def _follow_pace(self, reached: int, verdicts: Verdicts, progress: ProgressReport, now: float) -> None:
        if not (self.progress and progress.present):  # News that was held up says nothing of the pace.
            return
        if reached > self.run_state.schedule.reached:
            self._pace.passed(reached, now)
        priorities = {pipeline.id: job.priority for job in self._running for pipeline in job.pipelines}
        agreed, declined = (
            [priorities[reader] for offer in offers for reader in offer.readers[:1] if reader in priorities]
            for offers in verdicts
        )
        for priority in {*agreed, *declined}:
            self._pace.voted(priority, agreed=agreed.count(priority), is_late=priority in declined)

    def _take_on(self, job: JobEntry, first: int, progress: ProgressReport) -> None:
        """Invites a new job to the coming steps from `first` on, or else starts it at once."""
        if leases.replaced_by(job, self.run_state, self._jobs):
            may_invite = self.newcomers.may_invite(job, first, self.run_state)
            may_invite &= progress.revision >= job.revision
            steps = range(max(first, self.replaceable_from), self.run_state.schedule.after_promised)
        else:
            promised = leases.promised_to_peers(job, self.run_state, self._jobs)
            is_late = any(step >= first for step in promised)
            may_invite = self.newcomers.may_invite(job, first, self.run_state, is_late=is_late)
            steps = range(first, max(first + MIN_AHEAD, max(promised, default=0) + 1))
        offering = self._new_round()
        if may_invite and self._may_offer(progress, job) and offering.invite(job, steps, self.budget):
            self.newcomers.note_invited(job)
            self._record(offering)
        else:
            self._run_state = leases.start_job(self.run_state, job, self._jobs, first)

    def _may_offer(self, progress: ProgressReport, invited: JobEntry | None = None) -> bool:
        schedule = self.run_state.schedule
        is_ending = progress.ranks.left or schedule.aborted or self.run_state.is_retiring
        is_unheard = len(schedule.admitted) - len(schedule.leased) > MOST_UNHEARD
        is_held = self.newcomers.holds_first_step(self.run_state, self._running, invited)
        return not (is_ending or is_unheard or is_held)

    def _make_offers(self, progress: ProgressReport, now: float) -> None:
        """Holds a round of offers, and another for the room that suspending a hung pipeline has made."""
        if not self._may_offer(progress):
            return
        if hung := self.hung:
            self._suspend(hangs.outlasting_a_run(self.run_state, self._jobs, self._running))
            self._suspend(hangs.successors(self._jobs, hung - self.held_up))
        full = self._serve_levels(progress, now)
        late = hung | self.out_of_time
        if late and (in_the_way := hangs.in_the_way(self.run_state, self._running, late, full)):
            self._suspend(in_the_way)
            self.reasons.forget_refusals()
            self._serve_levels(progress, now)

    def _serve_levels(self, progress: ProgressReport, now: float) -> list[int]:
        """Offers each priority its coming steps. Returns those that have no room for the nearer half."""
        run_state, pace, offering = self.run_state, self._pace, self._new_round()
        ahead = pace.ahead(run_state.accepted, now)
        found = levels(run_state, self._running, self.budget, ahead, pace.behind(now))
        found = [
            level
            for level in found
            if not self.newcomers.holds_priority(level.priority, run_state, self._running)
        ]
        if self.newcomers.is_inviting:  # Further promises would leave the invitation behind.
            found = [level._replace(ahead=level.near) for level in found]
        refusals = [(level, offering.serve(level, pace.lead(level.priority, now))) for level in found]
        if not self.newcomers.unready(run_state, self._running):  # Such a recipe may ask for any step.
            offering.offer_unasked(ahead)
        self._record(offering)
        self.reasons.crowded_out = offering.books.crowded_out
        self.reasons.note_refusals(refusals, run_state, self._running, progress)
        return [
            level.priority
            for level, refused in refusals
            if refused is not None and refused - run_state.schedule.reached < level.near
        ]

    def _new_round(self) -> Round:
        return Round(self.run_state, self._running, self.ledger.books(self.run_state, self.hung))

    def _record(self, offering: Round) -> None:
        for offer in offering.offers:
            self._steps.add(offer)
        schedule = self._steps.written_into(self.run_state.schedule)
        self._run_state = replace(self.run_state, schedule=schedule, next_offer=offering.next_id)
        self.ledger.forget_old_cuts(self.run_state)

    def _suspend(self, hung: Collection[int]) -> None:
        if self._is_paced:  # Such a run waits for its highest priority, so nobody there skips a step.
            top = max((job.priority for job in self._running), default=0)
            awaited = (job for job in self._running if job.priority == top)
            hung = set(hung).difference(pipeline.id for job in awaited for pipeline in job.pipelines)
        self._run_state = leases.suspend(self.run_state, hung, self._running, self.budget)


def _with_counts(before: RunState, run_state: RunState, admitted: int) -> RunState:
    """Counts the newly settled steps. The admitted ones among those passed have grown by `admitted`."""

    def provisional(schedule: Schedule) -> int:
        return sum(step < schedule.decided for step in schedule.provisional)

    old, new = before.schedule, run_state.schedule
    return replace(
        run_state,
        accepted=run_state.accepted + admitted + provisional(old) - provisional(new),
        skipped=run_state.skipped + new.decided - old.decided - admitted,
    )
