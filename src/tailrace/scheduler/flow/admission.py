"""Deciding steps before they happen: offers, votes and verdicts. Nothing else writes the run state.

A step is offered to the pipelines that have a credit for it, and admitted once every rank has voted for it.
"""

from collections.abc import Collection, Iterable, Sequence, Set

from msgspec.structs import replace

from tailrace.protocol.control import endings
from tailrace.protocol.control.jobs import FOREVER
from tailrace.protocol.control.placement import JobEntry, Pipeline, Placement
from tailrace.protocol.control.progress_report import ProgressReport
from tailrace.protocol.control.run_state import LATE_OFFER, GivenUp, RunState, Skip
from tailrace.protocol.control.steering import Numbers
from tailrace.protocol.wire.documents import LEAST_SLOTS
from tailrace.scheduler.flow import leases, recalls, steering
from tailrace.scheduler.flow.credit import Cause, Credit, Grant, Refusal
from tailrace.scheduler.flow.ledger import Ledger
from tailrace.scheduler.flow.rate import Pace
from tailrace.scheduler.placement.memory_plan import MAX_CREDITS, Budget

MAX_LISTED = 512
MAX_REASONS, MAX_PIPELINE_REASONS = 64, 4
AHEAD_S = 2.0
MIN_AHEAD = 8
"""Offers cover about `AHEAD_S` of the simulation's time, and at least `MIN_AHEAD` steps if there is room.

Offering more would delay a large new job, which has to wait for the steps already promised.
"""
REPORTING_S = 0.2
"""About the longest that a rank's report takes to reach the scheduler."""
COMMITTING_S = 0.1
"""About how long the scheduler takes to hear of a small step's commit, when the links keep up."""
BACKLOG_S = 30.0
MIN_BACKLOG = 8
"""A slow analysis falls no further behind than this, though memory may allow it: results should be live."""
BATCH_S = 0.05
"""Changes of the run state are batched for this long, while the verdicts are well ahead of the ranks."""
FLOODED_BATCH_S = 0.025
"""The least time between two run states under overload.

One run state for each skipped step would take up the workers' time.
"""
FLOODED_OFFER_S, FLOODED_OFFER_SHARE = 0.1, 1 / 4
"""Under overload, new offers wait for this long, or until this share of the backlog has been committed.

Every rank answers an offer, and its verdict takes another run state. So offering each credit as it comes free
would take a tenth of a small worker's time. Verdicts do not wait, because a `put` may be waiting for them.
"""
PREPARING_S = 2.0
"""How long `wait_for_analysis` still waits for a recipe once a job of a higher priority is ready.

Recipes are compiled side by side, so it would otherwise be chance whether the lower one gets the first step.
"""
RECOVERY = "recovery: the cluster was changing its placement"


class Admission:
    def __init__(self, run_state: RunState) -> None:
        self._run_state = run_state
        self.progress: ProgressReport | None = None
        """The latest progress report of this epoch, or None before the first."""
        self.awaited = ""
        """The workers without which the cluster may be unable to go on, in words."""
        self.bottleneck = ""
        """The link or the cores that have been measured to have no headroom, in words."""
        self.needs_new_epoch = False
        """Whether there is room for a recalled step that only a new epoch may offer again."""
        self._awaited_priority: int | None = None
        """The highest priority among the recipes that are still being made ready for the run's first step."""
        self._with_recipes: Budget | None = None
        """Until the run's first put: the budget that the recipes which are being compiled may leave."""
        self._first_offer_at: float | None = None
        self._sent, self._sent_at = run_state, 0.0
        self._offered, self._offered_at = run_state, 0.0
        """The run state after the latest round of offers, and its time."""
        self._jobs: Sequence[JobEntry] = []
        self._running: list[JobEntry] = []
        """The running jobs that receive this run's steps."""
        self._late: dict[int, int] = {}
        """Each pipeline that waits for its state from the run before, and the one that is to make it."""
        self.budget, self.ledger = Budget(), Ledger()
        self._pace = Pace()
        self._refusal: Refusal | None = None
        self._refused_before = 0
        """The end of the latest steps that could be offered to no pipeline. `_refusal` says why."""
        self._refused_priority: int | None = None
        """The priority that had no room for it, or None if only suspended or unready pipelines asked."""
        self._own_refusals: dict[int, tuple[int, Refusal]] = {}
        """By pipeline: the latest such step that it asked for, and why it was refused that."""
        self._first_disconnected = frozenset[int]()
        """The ranks whose control links closed first, which are blamed if the run is aborted."""
        self._inherited_offers: set[int] = set()
        self._delivered_offers: set[int] = set()

    @property
    def run_state(self) -> RunState:
        """The present state, which may be newer than what has been sent."""
        return self._run_state

    @property
    def verdicts_unknown(self) -> bool:
        """Whether other workers may have decided more steps under an earlier scheduler, and are gone."""
        return self.run_state.schedule.unknown_before == FOREVER

    def forget_verdicts(self) -> None:
        """Treats every verdict as unknown, until every rank has said how far it has come."""
        self._run_state = replace(
            self.run_state, schedule=replace(self.run_state.schedule, unknown_before=FOREVER)
        )

    def inherit_offers(self, delivered: Set[int]) -> None:
        """Notes the offers that were open at a takeover.

        The earlier scheduler may have admitted them, and told only workers that are now gone. A rank that has
        died or left cannot vote again. So such a step is also admitted if some rank has heard that verdict,
        or if a worker holds a replicated copy, as is true of every step that a rank has called accepted.
        `delivered` has the steps of which the workers reported copies, even workers that no longer serve.
        """
        self._inherited_offers = set(self.run_state.schedule.offers)
        self._delivered_offers = self._inherited_offers & delivered

    @property
    def serial(self) -> int:
        return self._sent.schedule.serial

    @property
    def has_news(self) -> bool:
        """Whether the run state differs from the latest that was sent."""
        return self.run_state != self._sent

    @property
    def hung(self) -> Set[int]:
        """The pipelines that are stuck or still suspended, and those that wait for such a one's state."""
        hung = {pipeline for pipeline, cursor in self.run_state.cursors.items() if cursor.suspended}
        hung.update(self.progress.pipelines.stuck if self.progress else (), self._late)
        if hung & (held_up := self.held_up):  # Replacements wait for those, and maybe for each other.
            hung |= held_up & {n.id for job in self._jobs for n in job.pipelines if n.past and n.past.awaits}
        return hung | {each.id for job in self._running for each in job.pipelines if each.lender in hung}

    @property
    def held_up(self) -> Set[int]:
        """The pipelines that only wait for a recorder. They go on with it, even if they count as hung."""
        return {pipeline for pipeline, cursor in self.run_state.cursors.items() if cursor.is_held_up}

    def has_loaded(self, job: JobEntry) -> bool:
        progress = self.progress
        return (
            progress is not None
            and progress.revision >= job.revision
            and progress.pipelines.loading.isdisjoint(n.id for n in job.pipelines)
        )

    def amend(self, placement: Placement, budget: Budget) -> None:
        """Adopts a placement's jobs and budget, without changing the epoch."""
        self._jobs, self._running, self.budget = placement.jobs, placement.fed(), budget
        self._late = _late_pipelines(self._jobs)
        self._run_state = leases.end_cancelled(self.run_state, self._jobs)
        if (run_state := self._with_recalls(self.run_state)) is not self.run_state:
            run_state = recalls.note_withdrawals(run_state, self.run_state.schedule, None)
            self._run_state = leases.summarise(run_state, self._running, budget, heard=0)
        self._run_state = replace(self.run_state, is_covered=budget.is_covered)

    def _with_recalls(self, run_state: RunState) -> RunState:
        return recalls.recall(run_state, self._running, self._inherited_offers)

    def install(self, placement: Placement, budget: Budget) -> RunState:
        """Starts a new epoch, and returns its first run state."""
        self.amend(placement, budget)
        before, running = (
            self.run_state,
            {pipeline.id for job in placement.running() for pipeline in job.pipelines},
        )
        self._run_state = replace(
            before,
            schedule=replace(recalls.without_barred(before.schedule), epoch=placement.epoch, serial=0),
            revision=placement.revision,
            cursors={pipeline: cursor for pipeline, cursor in before.cursors.items() if pipeline in running},
            complete=False,
            rerouted=FOREVER,
        )
        self._sent, self.progress, self.needs_new_epoch = self.run_state, None, False
        return self.run_state

    def first_step_within(self, budget: Budget) -> int:
        """Returns the first step from which the steps already offered or admitted fit in the new budget."""
        schedule, room = self.run_state.schedule, min(budget.slots, budget.credits)
        future = sorted(step for step in (*schedule.offers, *schedule.admitted) if step >= schedule.reached)
        return future[-room - 1] + 1 if len(future) > room else schedule.reached

    def absorb(self, progress: ProgressReport, now: float) -> None:
        """Applies a progress report: admits the offers that all ranks voted for, and moves the leases on."""
        before, old, ranks = self.run_state, self.run_state.schedule, progress.ranks
        reached = old.reached if before.has_ended else max(old.reached, progress.reached)
        recalled, (readmitted, released) = old.open_recalls, recalls.verdicts(old, progress)
        agreed = (progress.votes.yes or frozenset()) - recalled | readmitted
        agreed |= (progress.votes.admitted & self._inherited_offers) | self._delivered_offers
        won = [step for step in old.offers if step in agreed]
        late = [step for step in old.offers if step in progress.votes.no - recalled and step not in won]
        undecided = [step for step in old.offers if step not in (*won, *late, *released)]
        # A rank that is leaving has the offers withdrawn. Those that an earlier scheduler may have admitted
        # first wait until every rank that is still there has said what it knows of them.
        inherited = [step for step in undecided if step in self._inherited_offers | recalled]
        offers = undecided if not ranks.left else [] if progress.present else inherited
        unknown_before = old.unknown_before
        if self.verdicts_unknown:
            unknown_before = reached if progress.present else FOREVER
        if not (ranks.disconnected and self._first_disconnected):
            self._first_disconnected = ranks.disconnected
        schedule = replace(
            old,
            reached=reached,
            offers=offers,
            admitted=sorted(old.admitted + won),
            aborted=endings.graver(old.aborted, ranks.why_not_closed(self._first_disconnected)),
            unknown_before=unknown_before,
        )
        passed = range(min(old.reached, old.decided), min(reached, schedule.decided))
        accepted = sum(step in passed for step in schedule.admitted)
        self._run_state = replace(
            before,
            schedule=schedule,
            revision=progress.revision,
            accepted=before.accepted + accepted,
            skipped=before.skipped + len(passed) - accepted,
            end=before.end if ranks.putting else reached,
            rerouted=min(before.rerouted, reached) if progress.present else before.rerouted,
            vacated=before.vacated or not ranks.active,
        )
        if accepted < len(passed):
            self._note_skip(passed, progress)
        if (
            reached > max(old.reached, passed.stop)
            and reached - 1 not in schedule.offers + schedule.admitted
            and self.run_state.cursors
        ):
            # An earlier step still lacks a vote, so this one has yet to be counted, but it is skipped.
            reason = self._why_skipped(range(old.reached, reached), progress, self._refusal)
            self._run_state = replace(self.run_state, latest_skip=Skip(old.reached, reached, reason))
        if reached > old.reached:
            self._pace.passed(reached, now)
        self._pace.voted(admitted=len(won), late=bool(late) and self.progress is not None)
        self.progress = progress
        self._run_state = steering.take_settings(self.run_state, progress)
        funded = [job for job in self._jobs if job.id not in self.ledger.waiting]
        run_state = leases.start_jobs(
            leases.renew(self.run_state, self._jobs, progress, won), funded, progress
        )
        run_state = recalls.note_withdrawals(
            self._with_recalls(run_state), old, progress.votes.last_withdrawal
        )
        self._run_state = leases.summarise(
            run_state, self._running, self.budget, min(progress.low, passed.stop)
        )

    def give_up_ranks(self, ranks_given_up: GivenUp) -> None:
        if ranks_given_up != self.run_state.ranks_given_up:
            self._run_state = replace(self.run_state, ranks_given_up=ranks_given_up)

    def declare_complete(self) -> None:
        self._run_state = replace(self.run_state, complete=True)

    def steer(self, name: str, numbers: Numbers) -> None:
        self._run_state = steering.with_values(self.run_state, {name: numbers})

    def hold_states(self, pipelines: Iterable[int]) -> None:
        """Has the workers keep these pipelines' present states, even once the pipelines move on."""
        cursors, wanted = dict(self.run_state.cursors), self.run_state.cursors.keys() & pipelines
        for pipeline in (each for job in self._jobs for each in job.pipelines if each.id in wanted):
            versions = {*cursors[pipeline.id].held, *self.run_state.watermark_of(pipeline).state_versions}
            cursors[pipeline.id] = replace(cursors[pipeline.id], held=sorted(versions))
        self._run_state = replace(self.run_state, cursors=cursors)

    def release_states(self, *, keep: Set[int]) -> None:
        """Ends `hold_states` for every pipeline but those in `keep`."""
        cursors = self.run_state.cursors
        if freed := {
            n: replace(cursor, held=[]) for n, cursor in cursors.items() if cursor.held and n not in keep
        }:
            self._run_state = replace(self.run_state, cursors=cursors | freed)

    def await_recipes(self, priorities: Iterable[int], budget: Budget | None = None) -> None:
        """Delays the run's first step for recipes of these priorities, unless a higher job is ready.

        A job cannot join more promised steps than it has room for. So the higher job's offers go only as far
        ahead as they would under `budget`, which has room for the recipes that are still being compiled.
        """
        self._awaited_priority, self._with_recipes = max(priorities, default=None), budget

    def publish(self, now: float) -> RunState | None:
        """Makes offers. Returns the run state if it should go out: rarely, while verdicts are far ahead."""
        is_first_skip = self.run_state.bottleneck and not self._sent.bottleneck  # The status should say so.
        # A recall has to reach the ranks before `cancel` returns.
        is_pressing = is_first_skip or self.run_state.schedule.open_recalls - self._sent.schedule.open_recalls
        is_flooded = self._is_flooded and not is_pressing
        if is_flooded and now - self._sent_at < FLOODED_BATCH_S:
            return None
        self._admit_statics()
        if is_flooded and self._offers_can_wait(now):
            self._refused_before = max(self._refused_before, self.run_state.schedule.reached + 1)
            if self.run_state.schedule.offers == self._sent.schedule.offers:
                return None
        else:
            self._offer(now)
            self._offered, self._offered_at = self.run_state, now
        self._note_preparing(now)
        if not self.has_news:
            return None
        rate = self._pace.steps_per_s(now)
        runway_s = (self._sent.schedule.decided - self.run_state.schedule.reached) / rate if rate else 0.0
        is_urgent = is_pressing or self._urgent(self.run_state) != self._urgent(self._sent)
        if not is_urgent and now - self._sent_at < min(runway_s / 4, BATCH_S):
            return None
        schedule = replace(self.run_state.schedule, serial=self.serial + 1)
        self._sent = self._run_state = replace(self.run_state, schedule=schedule)
        self._sent_at = now
        return self.run_state

    @property
    def _is_flooded(self) -> bool:
        """Whether steps are being refused to every pipeline, and the workers have plenty to go on with."""
        schedule = self._sent.schedule
        backlog = sum(step < schedule.reached for step in schedule.kept)
        return backlog >= MIN_BACKLOG and self._refused_before > schedule.reached

    def _offers_can_wait(self, now: float) -> bool:
        backlog = set(self._offered.schedule.kept)
        return (
            now - self._offered_at < FLOODED_OFFER_S
            and len(backlog.difference(self.run_state.schedule.kept)) < FLOODED_OFFER_SHARE * len(backlog)
            and self._urgent(self.run_state) == self._urgent(self._sent)
        )

    def _urgent(self, run_state: RunState) -> tuple[object, ...]:
        """Returns the parts of a run state whose changes are sent at once, without batching.

        These include the watermarks of large captures, whose next step cannot start until the watermark
        moves.
        """
        pipelines = (
            pipeline
            for job in self._running
            for pipeline in job.pipelines
            if pipeline.room and pipeline.waits_for_commits
        )
        watermarks = [
            cursor.watermark.step for pipeline in pipelines if (cursor := run_state.cursors.get(pipeline.id))
        ]
        return run_state.cursors.keys(), run_state.schedule.steering, watermarks

    def _offer(self, now: float) -> None:
        """Offers as many of the coming steps as the credit windows have room for."""
        schedule, progress, running = self.run_state.schedule, self.progress, self._running
        started = [job.priority for job in running if job.pipelines[0].id in self.run_state.cursors]
        if progress is None or progress.ranks.left or schedule.aborted or not started:
            return
        if self._awaited_priority is not None and self._awaited_priority >= max(started):
            return
        if self._first_offer_at is None:
            self._first_offer_at = now
        listed, rate = {*schedule.offers, *schedule.admitted}, self._pace.steps_per_s(now) or 0
        ahead = min(self.budget.ahead, max(MIN_AHEAD, int(rate * AHEAD_S)))
        if room_left := self._with_recipes:
            ahead = min(
                ahead,
                1
                if min(room_left.slots, room_left.credits) < LEAST_SLOTS and self._is_preparing(now)
                else max(2, room_left.ahead),
            )
        # An unbroken row of offers is simply extended. Only a new row has to lead the ranks.
        unbroken = schedule.reached in listed and schedule.reached + 1 in listed
        start = schedule.reached + (0 if unbroken else self._pace.lead(now))
        room = ahead - sum(schedule.reached <= step < start + ahead for step in listed)
        candidates = sorted({*range(start, start + ahead)}.difference(listed, schedule.withdrawn))
        if room <= 0 or not candidates or len(listed) - len(schedule.leased) > MAX_LISTED:
            return
        # A hang that outlasts a whole run must not pile up steps in every further one, at the others' cost.
        if any(each.id not in self._late for job in running for each in job.pipelines):
            self._suspend([pipeline for pipeline, awaited in self._late.items() if awaited in self._late])
        most_steps = ahead + max(MIN_BACKLOG, int(rate * BACKLOG_S))
        credit = Credit(self.run_state, running, self.budget, most_steps, self.ledger.books(self.run_state))
        late_before = progress.low - max(1, int(rate * COMMITTING_S))
        for step in candidates:
            taken_slots = credit.taken_slots(progress, late_before)
            # Ranks that have yet to report the latest step may have freed a slot since their last report.
            may_wait = progress.low < schedule.reached and step > start + rate * REPORTING_S
            if room <= 0 or (may_wait and taken_slots >= self.budget.slots >= LEAST_SLOTS):
                break
            slowest_rank = progress.low if progress.present else None
            grant = credit.grant(step, slowest_rank, taken_slots=taken_slots)
            if grant.is_offered and step in schedule.recalled:
                self.needs_new_epoch = True
                break
            room -= self._record(step, grant)
        if in_the_way := self._in_the_way(credit.full):
            self._suspend(in_the_way)
            self._refused_before = min(self._refused_before, schedule.reached)  # The cause may be gone.

    def _admit_statics(self) -> None:
        """Lets the ranks send the static arrays of the jobs that have their reservations."""
        static = self.budget.reservations.demand.static if self.budget.reservations else {}
        due = [-job for job, sizes in static.items() if sizes.any() and job not in self.ledger.waiting]
        self._run_state = replace(self.run_state, schedule=replace(self.run_state.schedule, statics_due=due))

    def _is_preparing(self, now: float) -> bool:
        is_early = self._first_offer_at is not None and now - self._first_offer_at < PREPARING_S
        return is_early and self._awaited_priority is not None

    def _note_preparing(self, now: float) -> None:
        preparing = self._is_preparing(now)
        if preparing != self.run_state.schedule.preparing:
            self._run_state = replace(
                self.run_state, schedule=replace(self.run_state.schedule, preparing=preparing)
            )

    def _record(self, step: int, grant: Grant) -> bool:
        """Writes a grant into the run state, and returns whether the step is offered.

        A step that no pipeline asks for is still offered, and costs nothing.
        """
        run_state, schedule = self.run_state, self.run_state.schedule
        if not grant.is_offered:
            self._refusal = min(grant.withheld.values(), key=lambda each: each.cause is Cause.SUSPENDED)
            self._refused_before, self._refused_priority = step + 1, grant.refused
            self._own_refusals |= {pipeline: (step, refusal) for pipeline, refusal in grant.withheld.items()}
            return False
        self._own_refusals = {
            pipeline: own
            for pipeline, own in self._own_refusals.items()
            if pipeline in run_state.cursors
            if pipeline not in grant.pipelines or own[0] >= min(schedule.reached, schedule.decided)
        }
        schedule = replace(schedule, offers=sorted([*schedule.offers, step]))
        if left_out := sorted([*grant.withheld, *leases.ended_before(run_state, self._jobs, step)]):
            schedule = replace(schedule, withheld=schedule.withheld | {step: left_out})
        cursors, latest = dict(run_state.cursors), run_state.latest_skip
        for pipeline in sorted(grant.withheld.keys() & cursors.keys()):
            latest = Skip(step, step + 1, grant.withheld[pipeline].reason)
            cursors[pipeline] = replace(
                cursors[pipeline],
                skips=leases.with_skip(cursors[pipeline].skips, latest, MAX_PIPELINE_REASONS),
            )
        refused = run_state.refused if grant.refused is None else run_state.refused | {step: grant.refused}
        self._run_state = replace(
            run_state, schedule=schedule, cursors=cursors, refused=refused, latest_skip=latest
        )
        return True

    def _in_the_way(self, full: set[int]) -> list[int]:
        """Returns the hung pipelines whose backlog is keeping steps from a pipeline that could use them.

        A full window does that at its own priority and below. The backlog that a time window allows does it
        at every priority, because each run state lists it, and so becomes slow to make and to read.
        """
        hung, cursors = self.hung, self.run_state.cursors
        priorities = {pipeline.id: job.priority for job in self._running for pipeline in job.pipelines}
        others = [level for pipeline, level in priorities.items() if pipeline not in hung]
        return [
            pipeline
            for pipeline in hung & priorities.keys() & cursors.keys()
            if others and not cursors[pipeline].suspended
            if (priorities[pipeline] in full and priorities[pipeline] >= min(others))
            or len(cursors[pipeline].uncommitted()) > MAX_CREDITS
        ]

    def _suspend(self, hung: Collection[int]) -> None:
        cursors = self.run_state.cursors
        if any(not cursors[pipeline].suspended for pipeline in cursors.keys() & hung):
            # The coming steps are offered afresh, so their skips are no longer these pipelines' doing.
            self._refused_before = min(self._refused_before, self.run_state.schedule.reached)
            self._own_refusals.clear()
        self._run_state = leases.suspend(self.run_state, hung, self._running, self.budget)

    def _note_skip(self, steps: range, progress: ProgressReport) -> None:
        """Records why some of these steps went to nobody: for the run, and for each higher priority."""
        skip = Skip(steps.start, steps.stop, self._why_skipped(steps, progress, self._refusal))
        skips, cursors = (
            leases.with_skip(self.run_state.skips, skip, MAX_REASONS),
            dict(self.run_state.cursors),
        )
        level = self._refused_priority
        above = (job for job in self._running if level is None or job.priority > level)
        for pipeline in (each for job in above for each in job.pipelines):
            _, refusal = self._own_refusals.get(pipeline.id, (0, None))
            own = skip._replace(reason=self._why_skipped(steps, progress, refusal))
            if own != skip and any(self._was_kept_from(pipeline, step) for step in steps):
                its_skips = leases.with_skip(cursors[pipeline.id].skips, own, MAX_PIPELINE_REASONS)
                cursors[pipeline.id] = replace(cursors[pipeline.id], skips=its_skips)
        refused, latest = self.run_state.cursors and self._running, self.run_state.latest_skip
        # A slow rank may decide an old step long after the fastest one has skipped later steps.
        if latest is None or not skip.stop < latest.stop <= self.run_state.schedule.reached:
            latest = skip
        self._run_state = replace(
            self.run_state, cursors=cursors, skips=skips, latest_skip=latest if refused else None
        )

    def _was_kept_from(self, pipeline: Pipeline, step: int) -> bool:
        """Whether the pipeline asked for a step that nobody got."""
        return self.run_state.asks(pipeline, step) and step not in self.run_state.schedule.admitted

    def _why_skipped(self, steps: range, progress: ProgressReport, refusal: Refusal | None) -> str:
        if progress.ranks.left or self.run_state.schedule.aborted:
            return f"the run is ending: {self.run_state.schedule.aborted or 'a rank has closed'}"
        if self.awaited:
            return f"recovery: the cluster was waiting for {self.awaited}"
        if self.budget.credits == 0:
            return f"overload: {self.budget.shortfall}"
        # The steps were passed between the last report and this one, so a rank may have been away at either.
        was_present = self.progress is not None and self.progress.present
        if not (was_present and progress.present):
            return RECOVERY
        refused = self._is_flooded or (
            steps.start < self._refused_before and steps.stop <= self._refused_before + self.budget.ahead
        )
        if refusal is None or not refused:
            return f"overload: {self.bottleneck}" if self.bottleneck else LATE_OFFER
        cause, reason = refusal
        return (
            f"{reason}, because {self.bottleneck}"
            if self.bottleneck and cause is Cause.SLOW_ANALYSIS
            else reason
        )


def _late_pipelines(jobs: Sequence[JobEntry]) -> dict[int, int]:
    runs = {pipeline.id: job.run for job in jobs for pipeline in job.pipelines}
    return {
        pipeline.id: pipeline.past.awaits
        for job in jobs
        for pipeline in job.pipelines
        if pipeline.past and runs.get(pipeline.past.awaits, job.run) != job.run
    }
