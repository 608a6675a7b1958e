"""Each campaign's history: the runs that it has seen, and the states that its jobs have made.

The placement lists the states of the jobs that are over. Those of running jobs are read from the run state.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from tailrace.protocol.control import chains, endings
from tailrace.protocol.control.jobs import FOREVER
from tailrace.protocol.control.placement import (
    RESUMED,
    Campaign,
    JobEntry,
    Pipeline,
    Watermark,
)
from tailrace.protocol.restarts.segments import new_segment
from tailrace.protocol.state import fresh_copies, lineage, side_states
from tailrace.protocol.state.fresh_copies import Watched
from tailrace.protocol.state.snapshots import Clock, History, Segment, Snapshot
from tailrace.scheduler.jobs import restore_sources
from tailrace.scheduler.jobs.registry import JobRegistry


def _saved(campaign: Campaign) -> set[tuple[int, int]]:
    return set(campaign.saved_states)


class Histories:
    def __init__(self, registry: JobRegistry) -> None:
        self._registry = registry

    def first_step(self) -> int | None:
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

    def note_run(self) -> None:
        """Enters the run in the history of each recipe that it concerns, without waiting for a job.

        Whether a sequel belongs there is known only once the saved runs have been read.
        """
        run, first_step = self._registry.run, self.first_step()
        if run is None or first_step is None or run.is_sequel:
            return
        for campaign in [c for c in self._registry.table.campaigns.values() if self._must_note(c, run.id)]:
            if all(segment.run != run.id for segment in campaign.history.segments):
                segment = new_segment(run, first_step)
                history = lineage.with_run(self.with_live_states(campaign, 0), segment)
                history = History(
                    lineage.recent(history.segments, campaign.runs_in_use()), campaign.history.snapshots
                )
                self._registry.table.put_campaign(replace(campaign, history=history))

    def _must_note(self, campaign: Campaign, run: str) -> bool:
        """A run that is over before its recipe comes may have been a rollback, which must not be forgotten.

        It is left out if the job has served it before, or if the directory has no run or a newer one.
        The ids of runs rise with the time at which their schedulers started.
        """
        if not campaign.awaits(run):
            return False
        if self._registry.open_run:
            return campaign.joined != run
        campaigns = self._registry.table.campaigns.values()
        namesakes = (
            other for other in campaigns if campaign.name == other.name or campaign.saved == other.saved
        )
        return "" < campaign.resumed_run < run and all(run not in other.runs_in_use() for other in namesakes)

    def settle_predecessor(self, campaign: Campaign) -> None:
        """Confirms the latest run's parent or rules it out, once its first time is known or will never be."""
        registry, admission, latest = self._registry, self._registry.admission, campaign.history.segments[-1]
        if not latest.awaits_time:
            return
        is_present = registry.run is not None and registry.run.id == latest.run
        clock = admission.progress.clock if is_present and admission.progress else None
        first = clock.times[0] if clock and clock.times else None
        if first or (clock and clock.is_blank) or registry.ended or not is_present:
            self._registry.table.put_campaign(
                replace(campaign, history=lineage.decided(campaign.history, first))
            )

    def is_inherited(self, job: JobEntry, campaign: Campaign) -> bool:
        """Whether the job's states belong to the recipe: its own, or one that has carried on from that."""
        own = self._registry.table.campaigns.get(job.campaign)
        return own is not None and own.cluster == campaign.cluster

    def live_pipelines(self, campaign: Campaign) -> Iterator[tuple[JobEntry, Pipeline]]:
        for job in self._registry.unfinished():
            if self.is_inherited(job, campaign):
                yield from ((job, pipeline) for pipeline in job.pipelines if pipeline.past)

    def watermark(self, pipeline: Pipeline) -> Watermark:
        return self._registry.admission.run_state.watermark_of(pipeline)

    def states_of(self, job: JobEntry, pipeline: Pipeline, watermark: Watermark) -> Iterator[Snapshot]:
        """A replacement may have been due to begin past its run's end, and its state says nothing of that."""
        run = self._registry.run
        is_bounded = (run and run.id == job.run) or watermark.state_version == RESUMED
        end = self.end_of_run(job) if is_bounded else FOREVER
        states = restore_sources.states_of(job, pipeline, replace(watermark, step=min(watermark.step, end)))
        campaign = self._registry.table.campaigns.get(job.campaign)
        return iter(self._over_gaps(states, campaign)) if campaign else states

    def _over_gaps(self, states: Iterable[Snapshot], campaign: Campaign) -> list[Snapshot]:
        """As `chains.over_gaps`, for all the recipes that have carried on from one another."""
        line = (
            other for other in self._registry.table.campaigns.values() if other.cluster == campaign.cluster
        )
        return chains.over_gaps(states, [span for recipe in line for span in recipe.spans])

    def end_of_run(self, job: JobEntry) -> int:
        """The step at which the job's run has ended, as far as that is known."""
        if (run := self._registry.run) and run.id == job.run:
            return self._registry.admission.run_state.end
        campaign = self._registry.table.active_campaign(job.name)
        segments = campaign.history.segments if campaign else []
        return next((segment.end for segment in segments if segment.run == job.run), FOREVER)

    def with_live_states(self, campaign: Campaign, reached: int) -> History:
        """The campaign's history with its running pipelines' states, as if the run were at step `reached`.

        A job that has yet to start may be withdrawn. So it has no states, and none gives way to its origins.
        """
        run, history = self._registry.run, campaign.history
        pipelines = self.live_pipelines(campaign)
        live = [
            state
            for job, pipeline in pipelines
            if self._registry.has_started(job)
            for state in self.states_of(job, pipeline, self.watermark(pipeline))
        ]
        states = [*self._over_gaps(history.snapshots, campaign), *live]
        # Noting each checkpoint as it comes would change the placement, which all workers must then be sent.
        marked = [state for state in (states if reached else history.snapshots) if state.is_checkpoint]
        progress, run_state = self._registry.admission.progress, self._registry.admission.run_state
        clock = progress.clock if reached and progress and progress.clock else Clock()
        segments = [
            replace(
                segment,
                end=max(segment.end, reached),
                clock=segment.clock.merge(clock),
                has_ended=segment.has_ended or (reached == run_state.end and self._have_ranks_stopped()),
            )
            if run and segment.run == run.id
            else segment
            for segment in history.segments
        ]
        with_marks = {state.run for state in marked}
        segments = [
            segment.with_checkpoints(state.step for state in marked if state.run == segment.run)
            if segment.run in with_marks
            else segment
            for segment in segments
        ]
        return History(segments, states)

    def with_watched_copies(
        self, campaign: Campaign, segments: Iterable[Segment], is_for_save: bool = False
    ) -> list[Segment]:
        """The runs, with what their jobs have seen of the variables of the analyst's functions.

        The placement must not change on every step. So how far a pipeline has come counts only in a save,
        or once it has finished.
        """
        run_state, seen = self._registry.admission.run_state, defaultdict[str, list[Watched]](list)
        for job in (job for job in self._registry.jobs.values() if self.is_inherited(job, campaign)):
            for pipeline in job.pipelines:
                watermark = self.watermark(pipeline)
                if (copies := watermark.copies) is None:
                    continue
                is_due = is_for_save or job.is_over or watermark.step >= run_state.end_of(pipeline)
                if is_due or copies.have_changed:
                    end = watermark.step if is_due else copies.first_step + 1
                    names = pipeline.sharers or [pipeline.name]
                    seen[job.run] += [Watched(name, end, copies) for name in names]
        return [
            replace(segment, watched=fresh_copies.merged(segment.watched, tuple(seen[segment.run])))
            if segment.run in seen
            else segment
            for segment in segments
        ]

    def _have_ranks_stopped(self) -> bool:
        """Whether the ranks of the present run will put no further step, in this leg or in any other."""
        progress, run_state = self._registry.admission.progress, self._registry.admission.run_state
        return not (
            progress is None or progress.ranks.putting or endings.may_go_on(run_state.schedule.aborted)
        )

    def pruned(self, campaign: Campaign) -> History:
        run_state = self._registry.admission.run_state
        whole = self.with_live_states(campaign, run_state.end if run_state.has_ended else 0)
        whole = lineage.without_forgotten(whole)
        jobs = [self._registry.jobs.get(attempt.job) for attempt in campaign.attempts]
        latest = [job for job in jobs if job and (job.is_over or self._registry.has_started(job))][-1:]
        kept = self._over_gaps(campaign.history.snapshots, campaign)
        marked = side_states.unheard_marks(History(whole.segments, kept))
        kept, whole = [*kept, *marked], History(whole.segments, [*marked, *whole.snapshots])
        # If the latest run's parent is ruled out, that run has superseded none of the states.
        for job in [] if whole.segments and whole.segments[-1].awaits_time else latest:
            pasts = {pipeline.name: pipeline.past for pipeline in job.pipelines if pipeline.past}
            idle = {name for span in campaign.spans if span.job == job.id for name in span.left_out}
            worthy = [
                state
                for name, past in pasts.items()
                for state in side_states.worth_keeping(whole, name, past.checkpoints, _saved(campaign))
            ]
            kept = [state for state in dict.fromkeys(kept) if state in worthy or state.analysis in idle]
        return lineage.without_forgotten(History(self.with_watched_copies(campaign, whole.segments), kept))

    def grant_places(self) -> None:
        """Tells the present run's pipelines at how many checkpoints they may keep their states."""
        table = self._registry.table
        for job in self._registry.own_jobs():
            if (campaign := table.campaigns.get(job.campaign)) is None:
                continue
            history, saved, pipelines = campaign.history, _saved(campaign), list(job.pipelines)
            for index, pipeline in enumerate(pipelines):
                if past := pipeline.past:
                    places = side_states.checkpoint_places(history, pipeline.name, past.checkpoints, saved)
                    pipelines[index] = replace(pipeline, checkpoint_places=places)
            table.put_pipelines(job.id, pipelines)

    def would_lack_place(self, campaign: Campaign) -> bool:
        """Whether a scan of the recipe's last job would have no place in the campaign's latest run."""
        jobs = [*filter(None, (self._registry.jobs.get(attempt.job) for attempt in campaign.attempts))]
        return any(
            not side_states.checkpoint_places(campaign.history, n.name, n.past.checkpoints, _saved(campaign))
            for job in jobs[-1:]
            for n in job.pipelines
            if n.past and n.past.signature.shapes
        )

    def take_final_states(self) -> None:
        """Moves the states of the jobs that have ended into their campaigns' histories.

        A pipeline that took no step may end while it still awaits its state, from one that hangs or that it
        replaces. The job's other states must not wait with it, since the next job goes on from them.
        """
        for job in [job for job in self._registry.jobs.values() if job.state_holders and job.is_over]:
            holders = [pipeline for pipeline in job.pipelines if pipeline.id in job.state_holders]
            waiting = tuple(pipeline.id for pipeline in holders if pipeline.past and pipeline.past.awaits)
            self._registry.table.put(replace(job, state_holders=waiting))
            ended = [pipeline for pipeline in holders if pipeline.id not in waiting]
            states = (state for pipeline in ended for state in self.states_of(job, pipeline, pipeline.resume))
            self.bequeath(job, states)

    def bequeath(self, job: JobEntry, states: Iterable[Snapshot]) -> None:
        """Gives the states to the living recipes that inherit the job's, if there are any."""
        table = self._registry.table
        heirs = (campaign for campaign in table.campaigns.values() if campaign.is_living)
        if heir := next((heir for heir in heirs if self.is_inherited(job, heir)), None):
            table.keep_states(heir, states)
