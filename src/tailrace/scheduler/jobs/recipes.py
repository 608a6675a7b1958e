"""Recipes: each gives a job for every run, whose analyses go on from the states of earlier runs.

A worker's helper process compiles the recipe. All that is known here is in the placement, so a new scheduler
has it.
"""

import hashlib
from collections.abc import Iterable, Iterator
from math import inf
from typing import NamedTuple

from msgspec.structs import replace

from tailrace.protocol.control.jobs import FOREVER, AnalysisSpec, JobSpec
from tailrace.protocol.control.placement import (
    RESUMED,
    Attempt,
    Campaign,
    JobEntry,
    Pipeline,
    Placement,
    Watermark,
)
from tailrace.protocol.restarts import adoption
from tailrace.protocol.state import lineage, spares
from tailrace.protocol.state.snapshots import FIRST_TIME, Clock, History, RestoreSource, Snapshot
from tailrace.protocol.state_machine import Payload
from tailrace.protocol.wire import documents
from tailrace.protocol.wire.campaign_messages import Compiled, Follow, Pin, Pinned, Propose
from tailrace.protocol.wire.messages import Submit
from tailrace.scheduler.jobs import restore_sources, validation
from tailrace.scheduler.jobs.registry import JobRegistry
from tailrace.scheduler.jobs.table import NAME_TAKEN, NUMBER_TAKEN, JobTable

RETAINED_CAMPAIGNS = 32
RETAINED_ATTEMPTS = 32
PIN_TICKS = 50
"""A save has this long to reach the workers, before the states that it has named may be dropped."""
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
    two runs, which is how a user starts over. Nor does it if an older copy has taken the directory's place.
    """
    if request.resume in ("", old.saved):
        return not old.is_older_copy(request.resumed_runs)
    if not request.resumed_runs:
        return is_mid_run or not old.is_kept
    return (latest := request.resumed_runs[-1]) in [segment.run for segment in old.history.segments[-1:]] or (
        not old.is_kept and any(attempt.run == latest for attempt in old.attempts)
    )


def _memory_bytes(placement: Placement) -> int:
    return sum(member.memory_limit_bytes or 0 for member in placement.members)


def _restart_points(pasts: Iterable[RestoreSource | None], run: str, first_step: int) -> list[Snapshot]:
    """The origins as checkpoints, since the simulation has restarted here and may have to again."""
    origins = [past.origin for past in pasts if past and past.origin and not past.awaits]
    return [replace(s, step=min(s.step, first_step), is_checkpoint=True) for s in origins if s.run != run]


def _begins_at(pipeline: Pipeline, analysis: AnalysisSpec, due: int) -> int:
    """The step at which it is due, unless there was no room for it in the steps that had been promised."""
    return pipeline.steps.start if analysis.steps.between(due, pipeline.steps.start) else due


class Campaigns:
    def __init__(self, registry: JobRegistry) -> None:
        self._registry = registry
        self._offers: dict[int, _Offer] = {}
        self._last_saves: dict[str, list[tuple[int, int]]] = {}
        """By name: the states of a recipe's latest save. Workers hear of a job's only once it is over."""
        self._held_until: dict[int, int] = {}
        """By pipeline: the tick at which the states that were held for a save are let go."""
        self._wanted_since: dict[str, int] = {}
        """By run id, the tick at which the run first needed a recipe. Only the present run has an entry."""
        self._unfinished: set[int] = set()
        """The jobs that were unfinished at the last look, apart from peeks. The end of one frees memory."""

    @property
    def _table(self) -> JobTable:
        return self._registry.table

    def propose(self, request: Propose, recipe: Payload, placement: Placement) -> str:
        """Takes a recipe on, or returns why not."""
        registry, old = self._registry, self._table.active_campaign(request.name)
        if str(request.campaign) in registry.documents:
            return NUMBER_TAKEN
        if (old or self._registry.running(request.name)) and not request.replace:
            return NAME_TAKEN
        others = [c for c in self._table.campaigns.values() if c.is_active and c is not old]
        kept_bytes = sum(len(registry.documents[each.document]) for each in others)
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
        )
        if registry.run and registry.admission.run_state.schedule.reached > registry.run.first_step:
            new = replace(new, joined=registry.run.id)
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
        if campaign.is_active:
            self._table.retire_campaign(campaign.name, "cancelled")
            # A recipe that it has replaced may still have a job of an earlier run, which has the same name.
            ids[:0] = [job.id for job in self._registry.unfinished() if self._is_inherited(job, campaign)]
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
        self._undo_replacement(job.name, job.campaign)

    def _undo_replacement(self, name: str, refused: int) -> None:
        """Brings back the recipe that a refused job was to replace. `refused` is that job's recipe, if any.

        A recipe that is refused for this run itself stays replaced by another recipe.
        """
        table, run = self._table, self._registry.run
        old = next((c for c in [*table.campaigns.values()][::-1] if c.name == name and c.may_return), None)
        new = table.active_campaign(name)
        if old is None or run is None or (new.id if new else 0) != refused:
            return
        if new and any(attempt.run == run.id and attempt.error for attempt in old.attempts):
            return
        if new:
            table.retire_campaign(name, "replaced")
            table.let_go(new.id)
        history = new.history if new and new.cluster == old.cluster else old.history
        table.put_campaign(replace(old, state="active", may_return=False, history=history))

    def _settle_replacements(self) -> None:
        """Lets go of each replaced recipe whose replacement can no longer be refused for this run."""
        registry, run = self._registry, self._registry.open_run
        for old in [each for each in self._table.campaigns.values() if each.may_return]:
            new = self._table.active_campaign(old.name)
            is_compiling = run and new and new.awaits(run.id)
            if not is_compiling and all(map(registry.has_started, registry.running(old.name))):
                self._table.let_go(old.id)

    def _retry_refused(self, run: str, memory_bytes: float) -> None:
        """A lack of room is not final: workers may join, a job may end, or a recorder may free captures."""
        for campaign in [each for each in self._table.campaigns.values() if each.is_active and each.attempts]:
            *earlier, last = campaign.attempts
            if last.run == run and 0 < last.refused_at_bytes < memory_bytes:
                self._table.put_campaign(replace(campaign, attempts=[*earlier, replace(last, is_due=True)]))

    def note_unreadable(self, pipeline_id: int, error: str) -> None:
        """Has a pipeline start afresh, because its saved state is damaged and its job cannot start."""
        registry = self._registry
        for job in (each for each in registry.unfinished() if not registry.has_started(each)):
            for pipeline in job.pipelines:
                if pipeline.id == pipeline_id and pipeline.past and pipeline.past.origin:
                    analysis = self._analysis(job, pipeline)
                    fresh = replace(
                        pipeline,
                        past=restore_sources.without_state(pipeline.id, analysis, error),
                        resume=Watermark(),
                    )
                    pipelines = [fresh if each is pipeline else each for each in job.pipelines]
                    self._table.put(replace(job, pipelines=pipelines), is_new=True)

    def _analysis(self, job: JobEntry, pipeline: Pipeline) -> AnalysisSpec:
        spec = documents.unpack(self._registry.documents[job.outline], JobSpec)
        return spec.analyses[pipeline.id - job.id]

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
        self._pin_states(campaign, ticks)
        return Pinned(self._with_live_states(campaign, self._registry.admission.run_state.schedule.reached))

    def _with_saved_states(self, campaign: Campaign) -> Campaign:
        saved = {*campaign.saved_states, *self._last_saves.get(campaign.name, ())}
        in_history = {state.id for state in campaign.history.snapshots}
        return replace(campaign, saved_states=sorted(saved & in_history))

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

    def _pin_states(self, campaign: Campaign, ticks: int) -> None:
        """Keeps the present states of the campaign's pipelines for a short time, even if those move on."""
        pipelines = [pipeline.id for _, pipeline in self._live_pipelines(campaign)]
        self._registry.admission.hold_states(pipelines)
        self._held_until |= dict.fromkeys(pipelines, ticks + PIN_TICKS)

    def serve(self, placement: Placement, ticks: int) -> None:
        """Turns compiled recipes into jobs, and lets go of what is no longer needed."""
        registry, admission = self._registry, self._registry.admission
        self._review()  # A job that has just ended may have the state that the next one needs.
        if not self._table.campaigns or registry.run is None or registry.run.id != placement.run:
            return
        run = registry.run.id
        is_early = any(
            self._is_catching_up(each) for each in self._table.campaigns.values() if each.awaits(run)
        )
        self._wanted_since = {run: ticks if is_early else self._wanted_since.get(run, ticks)}
        may_wait = ticks - self._wanted_since[run] < COMPILE_WAIT_TICKS
        for offer in list(self._offers.values()):
            campaign = self._table.campaigns.get(offer.compiled.campaign)
            if campaign and campaign.awaits(run) and registry.open_run and offer.is_for(run, placement.epoch):
                if self._first_step() is None or self._is_catching_up(campaign):
                    continue
                self._pin_states(campaign, ticks)
                self._start(campaign, offer, placement)
            del self._offers[offer.compiled.campaign]
        self._note_run()
        unfinished = {job.id for job in registry.unfinished() if not job.is_peek}
        has_job_ended, self._unfinished = bool(self._unfinished - unfinished), unfinished
        if registry.open_run:
            self._retry_refused(run, inf if has_job_ended else _memory_bytes(placement))
        self._drop_orphans(placement)
        self._held_until = {pipeline: until for pipeline, until in self._held_until.items() if ticks < until}
        admission.release_states(keep=self._held_until.keys())
        due = (campaign for campaign in self._table.campaigns.values() if campaign.joined != run)
        may_wait &= admission.run_state.schedule.reached <= registry.run.first_step
        compiling = [campaign.priority for campaign in due if campaign.awaits(run)]
        admission.newcomers.await_recipes(compiling, may_wait=may_wait)

    def _note_run(self) -> None:
        """Enters the run in the history of each recipe that came before it, without waiting for a job.

        Whether a sequel belongs there is known only once the saved runs have been read.
        """
        run, first_step = self._registry.open_run, self._first_step()
        if run is None or first_step is None or run.is_sequel:
            return
        for campaign in [
            c for c in self._table.campaigns.values() if c.awaits(run.id) and c.joined != run.id
        ]:
            if all(segment.run != run.id for segment in campaign.history.segments):
                history = lineage.with_run(
                    self._with_live_states(campaign, 0),
                    lineage.new_segment(run.id, first_step, run.layouts, run.launch, run.simulation),
                )
                history = History(lineage.recent(history.segments), campaign.history.snapshots)
                self._table.put_campaign(replace(campaign, history=history))

    def _review(self) -> None:
        """Takes the states of the jobs that have ended into their campaign's history, and prunes that."""
        registry = self._registry
        self._settle_replacements()
        for known in [each for each in self._table.campaigns.values() if each.history.segments]:
            self._settle_predecessor(known)
        for job in [job for job in registry.jobs.values() if job.campaign]:
            for pipeline in job.pipelines:
                self._settle_origin(job.id, pipeline)
        for job in [job for job in registry.jobs.values() if job.holds_states and job.is_over]:
            if any(pipeline.past and pipeline.past.awaits for pipeline in job.pipelines):
                continue  # It took no step, and so has ended before the job that it replaces.
            campaign = self._table.active_campaign(job.name)
            self._table.put(replace(job, holds_states=False))
            if campaign and self._is_inherited(job, campaign):
                ended = [
                    each
                    for pipeline in job.pipelines
                    for each in self._states_of(job, pipeline, pipeline.resume)
                ]
                history = History(campaign.history.segments, [*campaign.history.snapshots, *ended])
                self._table.put_campaign(replace(campaign, history=history))
        for campaign in [each for each in self._table.campaigns.values() if each.is_active]:
            pruned = replace(campaign, history=self._pruned(campaign))
            self._table.put_campaign(self._with_saved_states(pruned))
        in_use = {job.campaign for job in registry.unfinished()}
        in_use |= {self._table.jobs[job_id].campaign for job_id in self._table.unrecorded_jobs()}
        retired = [c.id for c in self._table.campaigns.values() if not c.is_active and c.id not in in_use]
        for campaign_id in retired[:-RETAINED_CAMPAIGNS]:
            self._table.remove_campaign(campaign_id)

    def _drop_orphans(self, placement: Placement) -> None:
        """Discards a job, to be compiled again, if the only worker that has its large programs is gone."""
        for campaign in list(self._table.campaigns.values()):
            for attempt in campaign.attempts[-1:]:
                if self._registry.awaits_upload(attempt.job) and all(
                    each.id != attempt.compiler for each in placement.members
                ):
                    self._registry.discard(attempt.job)
                    self._table.put_campaign(replace(campaign, attempts=campaign.attempts[:-1]))

    def _first_step(self) -> int | None:
        """Returns the step from which the present run supersedes earlier runs.

        For a run with `is_sequel`, it returns None until the ranks have reported their positions.
        """
        run, admission = self._registry.run, self._registry.admission
        if run and not run.is_sequel:
            return run.first_step
        return (
            admission.run_state.schedule.reached
            if admission.progress and admission.progress.present
            else None
        )

    def _is_inherited(self, job: JobEntry, campaign: Campaign) -> bool:
        """Whether the job's states belong to the recipe: its own, or one that has carried on from that."""
        own = self._table.campaigns.get(job.campaign)
        return own is not None and own.cluster == campaign.cluster

    def _live_pipelines(self, campaign: Campaign) -> Iterator[tuple[JobEntry, Pipeline]]:
        for job in self._registry.unfinished():
            if self._is_inherited(job, campaign):
                yield from ((job, pipeline) for pipeline in job.pipelines if pipeline.past)

    def _is_catching_up(self, campaign: Campaign) -> bool:
        """Whether its job of an earlier run is still making a state that its next job may need."""
        admission = self._registry.admission
        return any(
            pipeline.draining
            and self._watermark(pipeline).step < pipeline.draining.end
            and pipeline.id not in admission.hung
            for _, pipeline in self._live_pipelines(campaign)
        )

    def _watermark(self, pipeline: Pipeline) -> Watermark:
        return self._registry.admission.run_state.watermark_of(pipeline)

    def _states_of(self, job: JobEntry, pipeline: Pipeline, watermark: Watermark) -> Iterator[Snapshot]:
        """A replacement may have been due to begin past its run's end, and its state says nothing of that."""
        run = self._registry.run
        is_bounded = (run and run.id == job.run) or watermark.state_version == RESUMED
        end = self._end_of_run(job) if is_bounded else FOREVER
        return restore_sources.states_of(job, pipeline, replace(watermark, step=min(watermark.step, end)))

    def _end_of_run(self, job: JobEntry) -> int:
        """The step at which the job's run has ended, as far as that is known."""
        if (run := self._registry.run) and run.id == job.run:
            return self._registry.admission.run_state.end
        campaign = self._table.active_campaign(job.name)
        segments = campaign.history.segments if campaign else []
        return next((each.end for each in segments if each.run == job.run), FOREVER)

    def _with_live_states(self, campaign: Campaign, reached: int) -> History:
        """The campaign's history with its running pipelines' states, as if the run were at step `reached`."""
        run, history = self._registry.run, campaign.history
        pipelines = self._live_pipelines(campaign)
        live = [
            each
            for job, pipeline in pipelines
            for each in self._states_of(job, pipeline, self._watermark(pipeline))
        ]
        states = [*history.snapshots, *live]
        # Noting each checkpoint as it comes would change the placement, which all workers must then be sent.
        marked = [each for each in (states if reached else history.snapshots) if each.is_checkpoint]
        progress = self._registry.admission.progress
        clock = progress.clock if reached and progress and progress.clock else Clock()
        segments = [
            replace(segment, end=max(segment.end, reached), clock=segment.clock.merge(clock))
            if run and segment.run == run.id
            else segment
            for segment in history.segments
        ]
        with_marks = {each.run for each in marked}
        segments = [
            segment.with_checkpoints(each.step for each in marked if each.run == segment.run)
            if segment.run in with_marks
            else segment
            for segment in segments
        ]
        return History(segments, states)

    def _pruned(self, campaign: Campaign) -> History:
        run_state = self._registry.admission.run_state
        whole = self._with_live_states(campaign, run_state.end if run_state.has_ended else 0)
        jobs = [self._registry.jobs.get(attempt.job) for attempt in campaign.attempts]
        latest = [job for job in jobs if job and (job.is_over or self._registry.has_started(job))][-1:]
        kept = campaign.history.snapshots
        # While it is not known which run the latest follows, any of the states may be the right ones.
        for job in [] if whole.segments and whole.segments[-1].awaits_time else latest:
            pasts = {pipeline.name: pipeline.past for pipeline in job.pipelines if pipeline.past}
            worthy = [
                s for n, past in pasts.items() for s in spares.worth_keeping(whole, n, past.checkpoints)
            ]
            kept = [each for each in dict.fromkeys(kept) if each in worthy]
        return History(whole.segments, kept)

    def _settle_predecessor(self, campaign: Campaign) -> None:
        """Decides which run the campaign's latest follows, once its first time is known or will never be."""
        registry, admission, latest = self._registry, self._registry.admission, campaign.history.segments[-1]
        if not latest.awaits_time:
            return
        is_present = registry.run is not None and registry.run.id == latest.run
        clock = admission.progress.clock if is_present and admission.progress else None
        first = clock.times[0] if clock and clock.times else None
        if first or (clock and clock.is_blank) or registry.ended or not is_present:
            self._table.put_campaign(replace(campaign, history=lineage.decided(campaign.history, first)))

    def _settle_origin(self, job_id: int, pipeline: Pipeline) -> None:
        """Gives a replacement its origin, once the pipeline that it replaces has ended or hangs.

        It takes the origin away again once the pipeline has states of its own in place of that.
        """
        past = pipeline.past
        if past is None or not (
            past.awaits or (past.origin and RESUMED not in self._watermark(pipeline).state_versions)
        ):
            return
        registry, settled = self._registry, replace(past, origin=None, awaits=0)
        if past.awaits == FIRST_TIME:
            if (chosen := self._after_first_time(registry.jobs[job_id], past)) is None:
                return
            settled = chosen
        for job in registry.jobs.values():
            for old in (each for each in job.pipelines if each.id == past.awaits):
                if job.run != registry.jobs[job_id].run:
                    if (resumed := self._after_wait(registry.jobs[job_id], pipeline, job, old)) is None:
                        return
                    settled = resumed
                    continue
                if (taken := self._taken_over(registry.jobs[job_id], pipeline, job, old)) is None:
                    return
                settled = taken
        pipelines = registry.jobs[job_id].pipelines
        self._table.put_pipelines(
            job_id, [replace(n, past=settled) if n.id == pipeline.id else n for n in pipelines]
        )

    def _taken_over(
        self, job: JobEntry, pipeline: Pipeline, earlier: JobEntry, old: Pipeline
    ) -> RestoreSource | None:
        """The restore source of a pipeline that replaces `old` in one run, or None while it has to wait."""
        admission, watermark = self._registry.admission, self._watermark(old)
        run_state = admission.run_state
        assert pipeline.past
        hangs = watermark.step < run_state.end_of(old)
        if (old.past and old.past.awaits) or (hangs and old.id not in admission.hung - admission.held_up):
            return None
        if (first := run_state.first_of(pipeline)) is None:
            return None
        # The old one may have been cancelled, or its steps may have ended long before.
        stop = min(max(first, pipeline.steps.start), run_state.end_of(pipeline), self._end_of_run(job))
        has_gap = hangs or self._analysis(job, pipeline).steps.between(watermark.step, stop)
        fate = "hangs" if hangs else "has ended" if has_gap else ""
        return restore_sources.taking_over(pipeline.past, earlier, old, watermark, fate)

    def _after_first_time(self, job: JobEntry, past: RestoreSource) -> RestoreSource | None:
        """The restore source of a pipeline that awaits its run's first time, or None until that has told."""
        campaign = self._table.campaigns.get(job.campaign)
        segments = campaign.history.segments if campaign else []
        likeliest = next(iter(past.by_predecessor.values()))
        if (own := next((each for each in segments if each.run == job.run), None)) is None:
            return likeliest
        if own.awaits_time and own is segments[-1]:
            return None
        chosen = past.by_predecessor.get(own.parent, likeliest)
        if (heir := self._table.active_campaign(job.name)) and self._is_inherited(job, heir):
            kept = [*heir.history.snapshots, *_restart_points([chosen], job.run, own.first_step)]
            self._table.put_campaign(replace(heir, history=History(heir.history.segments, kept)))
        return chosen

    def _owes_state(self, job: JobEntry, pipeline: Pipeline, first_step: int) -> bool:
        """Whether a pipeline of an earlier run has yet to make its state for a restart at that step."""
        if pipeline.past and pipeline.past.awaits:
            return True
        cursor = None if job.is_over else self._registry.admission.run_state.cursors.get(pipeline.id)
        return cursor is not None and any(step < first_step for step in cursor.uncommitted())

    def _after_wait(
        self, job: JobEntry, pipeline: Pipeline, earlier: JobEntry, old: Pipeline
    ) -> RestoreSource | None:
        """The restore source of a pipeline that awaits `old`, or None while it has to go on waiting.

        It waits for `old` to end or hang again, since a pipeline that is at work lets go of its states.
        """
        past, admission, watermark = pipeline.past, self._registry.admission, self._watermark(old)
        assert past
        assert job.due_from is not None
        is_behind = not earlier.is_over and watermark.step < admission.run_state.end_of(old)
        if self._owes_state(earlier, old, job.due_from) or (is_behind and old.id not in admission.hung):
            return None
        campaign = self._table.campaigns.get(job.campaign)
        runs = [each.run for each in campaign.history.segments] if campaign else []
        analysis = self._analysis(job, pipeline)
        if campaign is None or job.run not in runs:
            return restore_sources.without_state(pipeline.id, analysis, "its campaign's history is gone")
        states = [*filter(None, [past.origin]), *self._states_of(earlier, old, watermark)]
        history = History(campaign.history.segments[: runs.index(job.run) + 1], states)
        first_step = _begins_at(pipeline, analysis, job.due_from)
        resumed = restore_sources.restore_source_of(pipeline.id, analysis, history, None, first_step)
        if campaign.is_active:
            kept = [*campaign.history.snapshots, *_restart_points([resumed], job.run, job.due_from)]
            self._table.put_campaign(replace(campaign, history=History(campaign.history.segments, kept)))
        return resumed

    def _start(self, campaign: Campaign, offer: _Offer, placement: Placement) -> None:
        registry, run, first_step = self._registry, self._registry.run, self._first_step()
        assert run
        assert first_step is not None
        known = restore_sources.with_saved(
            self._with_live_states(campaign, 0), offer.compiled.saved, offer.compiled.saved_run
        )
        # A simulation may outlive a cluster on which nobody noted that it had rolled back.
        began = (
            run.first_step
            if lineage.lacks_restart(known.segments, run.launch, run.first_step)
            else first_step
        )
        segment = lineage.new_segment(run.id, began, run.layouts, run.launch, run.simulation)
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
            try:
                adopted = adoption.due(campaign.adopt, spec, history, offer.compiled.to_adopt, start)
            except ValueError as cause:
                spec = error = str(cause)
        request = Submit(job_id, campaign.priority, replace=True)
        error = error or registry.submit(request, offer.packed, placement, campaign.id)
        segments = lineage.recent(history.segments)
        if not error:
            segments = [replace(each, unserved=False) if each.run == run.id else each for each in segments]
            segments = lineage.adopting(segments, {state.run for state in adopted.values()})
            job = registry.jobs[job_id]
            pasts = self._possible_sources(campaign, job_id, registry.spec_of(job_id), history, adopted)
            pipelines = [
                replace(
                    pipeline,
                    past=past,
                    resume=Watermark(0, RESUMED if past and (past.origin or past.awaits) else None),
                )
                for pipeline, past in zip(job.pipelines, pasts, strict=True)
            ]
            due_from = None if campaign.joined == run.id else first_step
            self._table.put(replace(job, pipelines=pipelines, holds_states=True, due_from=due_from))
            kept = kept + _restart_points(pasts, run.id, first_step)
        refused_at_bytes = _memory_bytes(placement) if error and not isinstance(spec, str) else 0
        attempt = Attempt(run.id, job_id, error, offer.worker, refused_at_bytes)
        attempts = [*(earlier for earlier in campaign.attempts if earlier.run != run.id), attempt]
        attempts = self._table.retained_attempts(attempts, RETAINED_ATTEMPTS)
        first_run = campaign.first_run or run.id
        self._table.put_campaign(
            replace(campaign, attempts=attempts, history=History(segments, kept), first_run=first_run)
        )
        if error:
            self._undo_replacement(campaign.name, campaign.id)

    def _possible_sources(
        self, campaign: Campaign, job_id: int, spec: JobSpec, history: History, adopted: dict[str, Snapshot]
    ) -> list[RestoreSource | None]:
        """As `_restore_sources`, for each run that the present one may follow."""
        runs = lineage.outcomes(history.segments[-1])
        pasts = [
            self._restore_sources(campaign, job_id, spec, lineage.with_parent(history, run), adopted)
            for run in runs
        ]
        return [
            restore_sources.awaiting_first_time(dict(zip(runs, own, strict=True)))
            for own in zip(*pasts, strict=True)
        ]

    def _restore_sources(
        self, campaign: Campaign, job_id: int, spec: JobSpec, history: History, adopted: dict[str, Snapshot]
    ) -> list[RestoreSource | None]:
        """Where each pipeline of the campaign's new job takes its state from."""
        admission, segment = self._registry.admission, history.segments[-1]
        replaced = {  # A pipeline that is stuck is not waited for, so its present state has to do.
            pipeline.name: restore_sources.with_reads(pipeline, self._watermark(pipeline))
            for job, pipeline in self._live_pipelines(campaign)
            if job.state == "running"
            and self._registry.has_started(job)
            and not pipeline.draining
            and pipeline.id not in admission.hung - admission.held_up
        }
        schedule, first_step = admission.run_state.schedule, self._first_step() or segment.first_step
        if is_replacement := any(map(self._registry.has_started, self._registry.running(campaign.name))):
            first_step = schedule.after_promised
        elif campaign.joined == segment.run:
            first_step = schedule.reached
        # A replacement does not wait for what hangs, since it may be the analyst's way out of the hang.
        stops = lineage.back_to_served(history.segments)
        late = {
            pipeline.name: pipeline
            for job in self._registry.jobs.values()
            if job.holds_states and self._is_inherited(job, campaign) and job.run in stops
            for pipeline in job.pipelines
            if job.campaign == campaign.id or pipeline.id in admission.held_up
            if self._owes_state(job, pipeline, min(first_step, stops[job.run]))
        }
        pasts = [
            restore_sources.restore_source_of(
                pipeline.id,
                analysis,
                history,
                replaced.get(analysis.name),
                _begins_at(pipeline, analysis, first_step),
                is_in_replacement=is_replacement,
                adopted=adopted.get(analysis.name),
            )
            for pipeline, analysis in zip(self._registry.jobs[job_id].pipelines, spec.analyses, strict=True)
        ]
        return [
            restore_sources.awaiting(past, late[each.name]) if past and each.name in late else past
            for past, each in zip(pasts, spec.analyses, strict=True)
        ]
