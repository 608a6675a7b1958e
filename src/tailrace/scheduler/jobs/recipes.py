"""Recipes: each gives a job for every run, whose analyses go on from the states of earlier runs.

A worker's helper process compiles the recipe. All that is known here is in the placement, so a new scheduler
has it.
"""

import hashlib
from collections import Counter
from math import inf
from typing import NamedTuple

from msgspec.structs import replace

from tailrace.protocol.control.placement import (
    RESUMED,
    Attempt,
    Campaign,
    JobEntry,
    Placement,
    Watermark,
)
from tailrace.protocol.restarts import adoption, import_pins, repeats
from tailrace.protocol.restarts.segments import new_segment
from tailrace.protocol.state import legs, lineage, parents
from tailrace.protocol.state.snapshots import History, Snapshot
from tailrace.protocol.state_machine import Payload
from tailrace.protocol.wire.campaign_messages import Compiled, Follow, Forget, Forgotten, Pin, Pinned, Propose
from tailrace.protocol.wire.documents import Run
from tailrace.protocol.wire.messages import Submit
from tailrace.scheduler.jobs import replacements, restore_sources, submission, validation
from tailrace.scheduler.jobs.borders import dicts, leaving_out, spans, tenants
from tailrace.scheduler.jobs.histories import Histories
from tailrace.scheduler.jobs.origins import Origins, restart_points
from tailrace.scheduler.jobs.pins import Pins
from tailrace.scheduler.jobs.registry import JobRegistry
from tailrace.scheduler.jobs.table import NAME_TAKEN, NUMBER_TAKEN, JobTable
from tailrace.scheduler.placement import memory_plan

RETAINED_CAMPAIGNS = 32
RETAINED_ATTEMPTS = 32
COMPILE_WAIT_TICKS = 300
"""The longest that a run's first step waits for a recipe to be compiled."""
OUTDATED = "these ranks come from an earlier run, and the simulation has been restarted since. Stop them."


class _Offer(NamedTuple):
    """A compiled recipe. Its worker offers it again in each epoch."""

    compiled: Compiled
    packed: Payload
    worker: str
    epoch: int

    def is_for(self, run: str, epoch: int) -> bool:
        return (self.compiled.run, self.epoch) == (run, epoch)


def _carries_on(old: Campaign, request: Propose, is_mid_run: bool) -> bool:
    """Whether a replacement belongs to the campaign of the recipe that it replaces, and so gets its history.

    It does not if it names the directory of another campaign, or leaves a recorder's for an empty one between
    two runs, which is how a user starts over. Nor does it if it names a copy from before a rollback, or if
    such a copy has taken the directory's place.
    """
    if old.is_dict:
        return False
    if request.resume in ("", old.saved):
        return not old.is_older_copy(request.resumed_runs)
    if not request.resumed_runs:
        return is_mid_run or not old.is_kept
    latest, segments = request.resumed_runs[-1], old.history.segments
    if latest in [segment.run for segment in segments[-1:]]:
        return True
    is_own = not old.is_kept and any(attempt.run == latest for attempt in old.attempts)
    return is_own and not lineage.is_rolled_back(segments, latest)


def _had_a_job(campaign: Campaign) -> bool:
    return any(not attempt.error for attempt in campaign.attempts[-1:])


def _memory_bytes(placement: Placement) -> int:
    return sum(member.memory_limit_bytes or 0 for member in placement.members)


class Campaigns:
    def __init__(self, registry: JobRegistry) -> None:
        self._registry, self._histories = registry, Histories(registry)
        self.origins = Origins(registry, self._histories)
        self._offers: dict[int, _Offer] = {}
        self._last_saves: dict[str, list[tuple[int, int]]] = {}
        """By name: the states of a recipe's latest save. Workers hear of a job's only once it is over."""
        self._pins = Pins(registry, self._histories)
        self._wanted_since: dict[str, int] = {}
        """By run id, the tick at which the run first needed a recipe. Only the present run has an entry."""
        self._copies_all: dict[str, bool] = {}
        """`has_time_to_copy_all`, by the id of the present run."""
        self._unfinished: set[int] = set()
        """The jobs that were unfinished at the last look, apart from peeks. The end of one frees memory."""

    @property
    def _table(self) -> JobTable:
        return self._registry.table

    def propose(self, request: Propose, recipe: Payload, placement: Placement) -> str:
        """Takes a recipe on, or returns why not."""
        registry, old = self._registry, self._table.active_campaign(request.name)
        if request.campaign in registry.jobs:
            return NUMBER_TAKEN
        if (old or self._registry.running(request.name)) and not request.replace:
            return NAME_TAKEN
        others = [c for c in self._table.campaigns.values() if c.is_active and c is not old]
        kept_bytes = sum(len(registry.documents[other.document]) for other in others if other.document)
        if refusal := validation.why_recipe_too_large(len(recipe), kept_bytes, placement.members):
            return refusal
        new = Campaign(
            request.campaign,
            request.name,
            request.priority,
            request.deadline_s,
            request.resume,
            request.campaign,
            adopt=request.adopt,
            resumed_run=max(request.resumed_runs, default=""),
        )
        if run := registry.run:
            # At the start of a later leg a new job is in time, but one that it replaces is under way.
            began = (run.earlier_legs or run) if old else run
            if registry.admission.run_state.schedule.reached > began.first_step:
                new = replace(new, joined=run.id)
        if old and _carries_on(old, request, bool(new.joined)):
            saved = new.saved or old.saved
            is_kept = old.is_kept and saved == old.saved
            new = replace(new, history=old.history, saved=saved, cluster=old.cluster, is_kept=is_kept)
            if saved == old.saved:
                listed = [recipe for recipe in old.recorded if recipe in self._table.campaigns]
                recorded = [*listed, new.id] if old.recorded else []
                new = replace(new, recorded=recorded, recorder=old.recorder)
                new = replace(new, saved_run=old.saved_run, saved_states=old.saved_states)
        if old:
            self._table.retire_campaign(old.name, "replaced")
        self._table.put_campaign(new)
        registry.documents[new.document] = recipe
        return ""

    def cancel(self, campaign_id: int) -> int:
        """Returns the job whose end the analyst should wait for."""
        if (campaign := self._table.campaigns.get(campaign_id)) is None:
            return campaign_id
        ids = [attempt.job for attempt in campaign.attempts]
        if campaign.may_return:
            self._table.let_go(campaign.id)
        if campaign.is_active:
            self._table.retire_campaign(campaign.name, "cancelled")
            # A recipe that it has replaced may still have a job of an earlier run, which has the same name.
            ids[:0] = [
                job.id for job in self._registry.unfinished() if self._histories.is_inherited(job, campaign)
            ]
            ids += [job.id for job in self._registry.running(campaign.name)]
        for job_id in ids:
            self._registry.cancel(job_id)
        return ids[-1] if ids else campaign_id

    def note_compiled(self, compiled: Compiled, packed: Payload, worker: str, epoch: int) -> None:
        self._offers[compiled.campaign] = _Offer(compiled, packed, worker, epoch)

    def fail(self, job: JobEntry, reason: str) -> None:
        if campaign := self._table.campaigns.get(job.campaign):
            attempts = [replace(a, error=reason) if a.job == job.id else a for a in campaign.attempts]
            self._table.put_campaign(replace(campaign, attempts=attempts))
        replacements.undo(self._registry, job.name, job.campaign)

    def _retry_refused(self, run: str, memory_bytes: float) -> None:
        """A lack of room is not final: workers may join, a job may end, or a recorder may free captures."""
        for campaign in [
            campaign
            for campaign in self._table.campaigns.values()
            if campaign.is_living and campaign.attempts
        ]:
            *earlier, last = campaign.attempts
            if last.run == run and 0 < last.refused_at_bytes < memory_bytes:
                self._table.put_campaign(replace(campaign, attempts=[*earlier, replace(last, is_due=True)]))

    def pin(self, request: Pin, ticks: int) -> Pinned:
        self._review()
        campaign = self._table.campaigns.get(request.campaign)
        if campaign is None or not campaign.is_active:
            return Pinned(History(), "it was cancelled or replaced, which lets go of its states")
        if request.saved:
            if request.keeps or not campaign.is_kept:
                saved = replace(campaign, saved=request.saved, is_kept=request.keeps, saved_run=request.run)
                self._last_saves[campaign.name] = request.states
                self._table.put_campaign(self._with_saved_states(replace(saved, saved_states=[])))
            return Pinned(History())
        kept = self._pins.begin_save(campaign, ticks)
        history = self._histories.with_live_states(
            campaign, self._registry.admission.run_state.schedule.reached
        )
        segments = self._histories.with_watched_copies(campaign, history.segments, is_for_save=True)
        return Pinned(History(segments, [*kept, *history.snapshots]))

    def _with_saved_states(self, campaign: Campaign) -> Campaign:
        saved = {*campaign.saved_states, *self._last_saves.get(campaign.name, ())}
        in_history = {state.id for state in campaign.history.snapshots}
        return replace(campaign, saved_states=sorted(saved & in_history))

    def forget(self, request: Forget) -> Forgotten:
        campaign = self._table.campaigns.get(request.campaign)
        if campaign is None or not campaign.is_active:
            return Forgotten(refusal="the job was cancelled or replaced")
        history, run = campaign.history, self._registry.open_run
        named = parents.parts_named(history.segments, request.run)
        if run and (
            legs.is_same_run(request.run, run.id) or run.launch in (request.run, *(p.launch for p in named))
        ):
            return Forgotten(refusal="it is still open")
        history = History(lineage.forgetting(history.segments, request.run), history.snapshots)
        self._table.put_campaign(replace(campaign, history=lineage.without_forgotten(history)))
        return Forgotten(bool(named))

    def follow(self, request: Follow) -> int:
        """Returns the revision of the placement that has the change."""
        named = self._table.campaigns.get(request.campaign)
        active = self._table.active_campaign(named.name) if named else None
        if named is None or active is None or active.cluster != named.cluster:
            return 0
        self._table.put_campaign(replace(active, recorded=request.recipes, recorder=request.recorder))
        for job_id in self._table.unrecorded_jobs().intersection(request.written):
            self._table.put(replace(self._table.jobs[job_id], is_recorded=True))
            self._retry_refused(self._registry.run.id if self._registry.run else "", inf)
        return self._table.campaigns[active.id].revision

    def serve(self, placement: Placement, ticks: int) -> None:
        """Turns a compiled recipe into a job, and lets go of what is no longer needed."""
        registry, admission = self._registry, self._registry.admission
        replacements.settle(registry)
        self._review()  # A job that has just ended may have the state that the next one needs.
        if not self._table.campaigns or registry.run is None or registry.run.id != placement.run:
            return
        run = registry.run.id
        dicts.finish_recipes(registry, run)
        tenants.evict(registry)
        is_early = any(
            self._is_catching_up(campaign)
            for campaign in self._table.campaigns.values()
            if campaign.awaits(run)
        )
        self._wanted_since = {run: ticks if is_early else self._wanted_since.get(run, ticks)}
        may_wait = self._may_wait(ticks)
        self._start_next(run, placement, ticks)
        self._histories.note_run()
        self._histories.grant_places()
        unfinished = {job.id for job in registry.unfinished() if not job.is_peek}
        has_job_ended, self._unfinished = bool(self._unfinished - unfinished), unfinished
        if registry.open_run:
            self._retry_refused(run, inf if has_job_ended else _memory_bytes(placement))
        self._drop_orphans(placement)
        spans.note(registry)
        self._pins.advance(ticks)
        due = [campaign for campaign in self._table.campaigns.values() if campaign.joined != run]
        # Jobs that ran together in the leg before go on together, even if the ranks do not wait for them.
        may_wait &= legs.is_later_leg(run) or admission.run_state.schedule.reached <= registry.run.first_step
        compiling = [campaign.priority for campaign in due if campaign.awaits(run)]
        is_any_on_its_way = may_wait and any(self._is_on_its_way(campaign, run) for campaign in due)
        admission.newcomers.await_recipes(compiling, may_wait=may_wait, is_any_on_its_way=is_any_on_its_way)
        admission.newcomers.is_any_starving = may_wait and any(
            self._is_starving(campaign, run) for campaign in self._table.campaigns.values()
        )

    def _start_next(self, run: str, placement: Placement, ticks: int) -> None:
        """Goes through the compiled recipes until one has given a job."""
        registry, job_count = self._registry, len(self._registry.jobs)
        for offer in list(self._offers.values()):
            campaign = self._table.campaigns.get(offer.compiled.campaign)
            if campaign and campaign.awaits(run) and registry.open_run and offer.is_for(run, placement.epoch):
                is_behind = self._is_catching_up(campaign) or dicts.is_unread(registry, campaign)
                is_behind |= self._may_wait(ticks) and tenants.are_unsettled(registry, campaign.id, run)
                is_behind |= self._may_wait(ticks) and self._awaits_save(campaign, run)
                if (
                    self._histories.first_step() is None
                    or is_behind
                    or self._awaits_turn(campaign, run, ticks)
                    or (self._may_wait(ticks) and self._could_oust(campaign, registry.open_run))
                ):
                    continue
                self._pins.pin_present(campaign, ticks)
                self._start(campaign, offer, placement)
            del self._offers[offer.compiled.campaign]
            if len(registry.jobs) > job_count:
                return

    def _may_wait(self, ticks: int) -> bool:
        return all(ticks - since < COMPILE_WAIT_TICKS for since in self._wanted_since.values())

    def _awaits_save(self, campaign: Campaign, run: str) -> bool:
        """Whether its recorder has yet to save the states whose places a new run needs for its own."""
        is_recorded = bool(campaign.recorded) and campaign.is_kept
        return is_recorded and not legs.is_later_leg(run) and self._histories.would_lack_place(campaign)

    def _awaits_turn(self, campaign: Campaign, run: str, ticks: int) -> bool:
        """An incumbent starts before its replacement. If it is too late for that, it must not replace it."""
        registry = self._registry
        if not campaign.is_active:
            return bool(registry.running(campaign.name))
        old = replacements.incumbent(registry, campaign.name)
        return (
            old is not None
            and old.goes_on_in(run)
            and self._may_wait(ticks)
            and self._is_on_its_way(old, run)
        )

    def _could_oust(self, campaign: Campaign, run: Run) -> bool:
        """Whether a recipe could take the place of one that goes before it, and is still compiling.

        Until then only the workers' memory is kept for that one, and nothing of a rank's time or buffers.
        A recipe that waits is loaded later, so one that has run waits only where a put may lack time.
        """
        awaited = [
            other
            for other in self._table.campaigns.values()
            if other.priority >= campaign.priority and other.name != campaign.name
            if other.awaits(run.id) and self._is_on_its_way(other, run.id)
        ]
        if not _had_a_job(campaign) and any(map(_had_a_job, awaited)):
            return True
        if all(other.priority == campaign.priority for other in awaited):
            return False
        if run.id not in self._copies_all:
            self._copies_all = {run.id: memory_plan.has_time_to_copy_all(run)}
        return not self._copies_all[run.id]

    def _is_starving(self, campaign: Campaign, run: str) -> bool:
        """Whether ranks should wait for a recipe that joins the run, since whole legs were too short for it.

        It may never be ready, so they wait only in its legs with the numbers 2, 4, 8 and so on.
        """
        if not (campaign.is_active and campaign.joined == run and campaign.spans):
            return False
        registry, number = self._registry, campaign.spans[-1].number
        is_unready = campaign.awaits(run) or not all(
            map(registry.has_started, registry.running(campaign.name))
        )
        return is_unready and number > 1 and number.bit_count() == 1

    def _is_on_its_way(self, campaign: Campaign, run: str) -> bool:
        """Whether the recipe waits only for the cluster, to compile it, load it or bring back its states.

        That takes longer in a large or busy run, but it ends. Compiling a recipe without a past may not,
        and nor may the wait for a backlog, or for memory that an earlier job holds.
        A redistribution should cost no step, so there the backlog is waited for, unless it hangs.
        So are a stream's readers, unless they are a whole leg behind.
        """
        registry = self._registry
        if dicts.is_unread(registry, campaign):
            return not any(segment.unserved for segment in campaign.history.segments[-2:-1])
        if campaign.awaits(run):
            has_past = campaign.saved or any(not segment.unserved for segment in campaign.history.segments)
            return bool(has_past) and (legs.is_later_leg(run) or not self._is_catching_up(campaign))
        return any(
            not (registry.has_started(job) or job.id in registry.admission.ledger.waiting)
            for job in registry.running(campaign.name)
        )

    def holds_leg(self, ticks: int) -> bool:
        """Whether the present leg should last until a recipe has started in it. That holds up no higher job.

        It does not wait for a stream's readers, which may read on only once the next leg has begun.
        """
        registry, admission = self._registry, self._registry.admission
        own = registry.own_jobs()
        highest = max((job.priority for job in own if registry.has_started(job)), default=-inf)
        unready = Counter(admission.newcomers.unready(admission.run_state, own))
        streams = (c for c in self._table.campaigns.values() if c.is_active and dicts.is_unread(registry, c))
        unready -= Counter(stream.priority for stream in streams)
        return self._may_wait(ticks) and any(priority >= highest for priority in unready)

    def open(self, run: Run) -> None:
        """Ends the present leg or run, and begins the next."""
        registry = self._registry
        if run.earlier_legs:
            self._end_leg()
        spans.note(registry, is_leg_end=bool(run.earlier_legs))
        registry.open(run)
        for campaign in list(self._table.campaigns.values()):
            if campaign.is_living and self._is_still_joining(campaign, run.id):
                self._table.put_campaign(replace(campaign, joined=run.id))
        spans.note(registry)

    def _is_still_joining(self, campaign: Campaign, leg: str) -> bool:
        """Whether it came in an earlier leg, and has yet to start. It then owes no step, and holds none back.

        A dict has been compiled before, so it owes the whole leg unless another job still serves for it.
        """
        if (
            legs.is_later_leg(leg)
            and campaign.is_active
            and replacements.incumbent(self._registry, campaign.name)
        ):
            return True
        return legs.is_other_leg(campaign.joined, leg) and not (campaign.is_dict or campaign.goes_on_in(leg))

    def _end_leg(self) -> None:
        """Gives every dict and stream a campaign. A job that has yet to start is compiled again."""
        registry = self._registry
        dicts.hand_over(registry)
        replacements.settle(registry)
        registry.admission.end_leg()
        for job in [job for job in registry.own_jobs() if not registry.has_started(job)]:
            self._withdraw(job)
        self._review()

    def _withdraw(self, job: JobEntry) -> None:
        self._registry.discard(job.id)
        if campaign := self._table.campaigns.get(job.campaign):
            attempts = [attempt for attempt in campaign.attempts if attempt.job != job.id]
            self._table.put_campaign(replace(campaign, attempts=attempts))

    def _review(self) -> None:
        """Takes the states of the jobs that have ended into their campaign's history, and prunes that."""
        registry = self._registry
        for known in [campaign for campaign in self._table.campaigns.values() if campaign.history.segments]:
            self._histories.settle_predecessor(known)
        for job in [job for job in registry.jobs.values() if job.campaign]:
            for pipeline in job.pipelines:
                self.origins.settle_origin(job.id, pipeline)
        self._histories.take_final_states()
        for living in [campaign.id for campaign in self._table.campaigns.values() if campaign.is_living]:
            campaign = self._table.campaigns[living]
            pruned = replace(campaign, history=self._histories.pruned(campaign))
            self._table.put_campaign(self._with_saved_states(pruned))
        # A program that outlived its campaign would pass for a whole job.
        with_programs = {job.campaign for job in registry.jobs.values()}
        retired = [campaign.id for campaign in self._table.campaigns.values() if not campaign.is_living]
        for campaign_id in retired[:-RETAINED_CAMPAIGNS]:
            if campaign_id not in with_programs:
                self._table.remove_campaign(campaign_id)

    def _drop_orphans(self, placement: Placement) -> None:
        """Discards a job, to be compiled again, if the only worker that has its large programs is gone."""
        for campaign in list(self._table.campaigns.values()):
            for attempt in campaign.attempts[-1:]:
                if self._registry.awaits_upload(attempt.job) and all(
                    member.id != attempt.compiler for member in placement.members
                ):
                    self._withdraw(self._registry.jobs[attempt.job])

    def _is_catching_up(self, campaign: Campaign) -> bool:
        """Whether its job of an earlier run is still making a state that its next job may need.

        Any analysis counts that has been at work through a whole leg, or each leg would add to its backlog.
        """
        registry, run = self._registry, self._registry.run
        served = [span.job for span in campaign.earlier_legs(run.id) if span.job] if run else []
        older = (n for job in filter(None, map(registry.jobs.get, served[:-1])) for n in job.pipelines)
        return any(
            pipeline.draining
            and self._histories.watermark(pipeline).step < pipeline.draining.end
            and pipeline.id not in registry.admission.hung
            for pipeline in [*older, *(pipeline for _, pipeline in self._histories.live_pipelines(campaign))]
        )

    def _start(self, campaign: Campaign, offer: _Offer, placement: Placement) -> None:
        registry, run, first_step = self._registry, self._registry.run, self._histories.first_step()
        assert run
        assert first_step is not None
        known = restore_sources.with_saved(
            self._histories.with_live_states(campaign, 0), offer.compiled.saved
        )
        # A simulation may outlive a cluster on which nobody noted that it had rolled back.
        began = (
            run.first_step
            if lineage.lacks_restart(known.segments, run.launch, run.first_step)
            else first_step
        )
        if run.may_repeat:
            began = first_step = repeats.first_new_step(run, known)
        segment = new_segment(run, began)
        is_outdated = run.is_sequel and lineage.was_restarted(known, segment, run.first_step)
        history = known if is_outdated else lineage.with_run(known, segment)
        # Compiling again may give another program, which a worker that was away must not take for the first.
        digest = hashlib.sha256(f"{campaign.id} {placement.epoch} {self._table.revision}".encode()).digest()
        job_id, kept = (int.from_bytes(digest[:8]) >> 4) + 1, campaign.history.snapshots
        refusal = OUTDATED if is_outdated else offer.compiled.error
        spec = refusal or validation.open_job(offer.packed, registry.open_run)
        error = spec if isinstance(spec, str) else ""
        adopted: dict[str, Snapshot] = {}
        if not isinstance(spec, str):
            start = registry.admission.run_state.schedule.reached if campaign.joined == run.id else first_step
            # A leg is no restart, so only the step at which the job began in the whole run counts.
            start = min([start, *(span.first for span in campaign.earlier_legs(run.id))])
            served = (span for span in campaign.earlier_legs(run.id) if span.job and span.first < span.end)
            wanted = {} if any(served) else campaign.adopt
            try:
                adopted = adoption.due(wanted, spec, history, offer.compiled.to_adopt, start)
            except ValueError as cause:
                spec = error = str(cause)
            else:
                request = Submit(job_id, campaign.priority, replace=True)
                error = submission.take_on(registry, request, spec, offer.packed, placement, campaign.id)
                # A job that is refused whole is tried again when a lost worker returns, which a part is not.
                if error and campaign.goes_on_in(run.id) and not placement.departed:
                    is_taken = leaving_out.take_on_the_rest(
                        registry, request, spec, placement, campaign.id, error
                    )
                    error = "" if is_taken else error
        segments = lineage.recent(history.segments, campaign.runs_in_use())
        if not error:
            segments = [
                replace(segment, unserved=False) if segment.run == run.id else segment for segment in segments
            ]
            segments = lineage.adopting(segments, {state.run for state in adopted.values()})
            job = registry.jobs[job_id]
            if run.may_repeat:
                job = repeats.beginning_at(job, first_step)
            pasts = self.origins.possible_sources(campaign, job_id, registry.specs[job_id], history, adopted)
            pipelines = [
                replace(
                    pipeline,
                    past=past,
                    resume=Watermark(
                        0,
                        RESUMED if past and (past.origin or past.awaits) else None,
                        imports=import_pins.of_pipelines(
                            registry.admission.run_state,
                            import_pins.in_earlier_legs(registry.jobs.values(), campaign, run.id, pipeline),
                        ),
                    ),
                )
                for pipeline, past in zip(job.pipelines, pasts, strict=True)
            ]
            due_from = None if campaign.joined == run.id else first_step
            holders = tuple(pipeline.id for pipeline in pipelines)
            self._table.put(replace(job, pipelines=pipelines, state_holders=holders, due_from=due_from))
            kept = kept + restart_points(pasts, run.id, first_step)
            campaign = replace(campaign, transcript=registry.keep_transcript(job_id) or campaign.transcript)
        refused_at_bytes = _memory_bytes(placement) if error and not isinstance(spec, str) else 0
        attempt = Attempt(run.id, job_id, error, offer.worker, refused_at_bytes)
        attempts = [*(earlier for earlier in campaign.attempts if earlier.run != run.id), attempt]
        attempts = self._table.retained_attempts(attempts, RETAINED_ATTEMPTS)
        first_run = campaign.first_run or run.id
        self._table.put_campaign(
            replace(campaign, attempts=attempts, history=History(segments, kept), first_run=first_run)
        )
        if error:
            replacements.undo(registry, campaign.name, campaign.id)
