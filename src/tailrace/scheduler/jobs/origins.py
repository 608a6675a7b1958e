"""Which earlier state each pipeline of a recipe's job goes on from, and when that is settled.

A pipeline may have to wait for its origin: for the job that it replaces, for a job of the run before, for its
run's first time, or for its own first step. `restore_sources` makes the choice itself, and words it.
"""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from tailrace.protocol.control import job_records
from tailrace.protocol.control.job_records import JobVersion
from tailrace.protocol.control.jobs import AnalysisSpec, JobSpec
from tailrace.protocol.control.placement import NO_COPY_LEFT, RESUMED, JobEntry, Pipeline, Watermark
from tailrace.protocol.state import lineage, parents, snapshots
from tailrace.protocol.state.coverage import Coverage
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state.snapshots import (
    FIRST_STEP,
    FIRST_TIME,
    History,
    RestoreSource,
    Segment,
    Snapshot,
    Times,
)
from tailrace.protocol.wire import documents
from tailrace.protocol.wire.campaign_messages import Recalled
from tailrace.scheduler.jobs import restore_sources
from tailrace.scheduler.jobs.histories import Histories
from tailrace.scheduler.jobs.registry import JobRegistry


def restart_points(
    pasts: Iterable[RestoreSource | None], run: Leg, first_step: int, segments: Sequence[Segment]
) -> list[Snapshot]:
    """The origins as checkpoints, since the simulation has restarted here and may have to again.

    A new leg or a new cluster is no restart, so a state of the run's own launch gets no mark.
    """
    own = {run.whole_run, *(part.run.whole_run for part in parents.parts_named(segments, run.whole_run))}
    origins = [past.origin for past in pasts if past and past.origin and not past.awaits]
    others = (state for state in origins if state.run.whole_run not in own)
    return [replace(state, step=min(state.step, first_step), is_checkpoint=True) for state in others]


def _begins_at(pipeline: Pipeline, analysis: AnalysisSpec, due: int) -> int:
    """The step at which it is due, unless there was no room for it in the steps that had been promised."""
    return pipeline.steps.start if analysis.steps.between(due, pipeline.steps.start) else due


class Origins:
    def __init__(self, registry: JobRegistry, histories: Histories) -> None:
        self._registry, self._histories = registry, histories
        self.recalled: dict[int, Recalled] = {}
        """By pipeline that has lost its state: what its job's directory has."""

    def possible_sources(
        self, version: JobVersion, job_id: int, spec: JobSpec, history: History, adopted: dict[str, Snapshot]
    ) -> list[RestoreSource | None]:
        """As `_restore_sources`. While the run's parent may be ruled out, each has both outcomes."""
        confirmed = self._restore_sources(version, job_id, spec, history, adopted)
        if not history.segments[-1].awaits_time:
            return confirmed
        orphaned = self._restore_sources(version, job_id, spec, lineage.as_orphan(history), adopted)
        return [*map(restore_sources.awaiting_first_time, confirmed, orphaned)]

    def settle_origin(self, job_id: int, pipeline: Pipeline) -> None:
        """Gives a replacement its origin, once the pipeline that it replaces has ended or hangs.

        It takes the origin away again once the pipeline has states of its own in place of that.
        """
        past = pipeline.past
        if past is None or not (
            past.awaits or (past.origin and RESUMED not in self._histories.watermark(pipeline).state_versions)
        ):
            return
        job = self._registry.jobs[job_id]
        if settled := self._settled(job, pipeline, past):
            pipelines = [
                replace(other, past=settled) if other.id == pipeline.id else other for other in job.pipelines
            ]
            self._registry.table.put_pipelines(job_id, pipelines)

    def _settled(self, job: JobEntry, pipeline: Pipeline, past: RestoreSource) -> RestoreSource | None:
        """The pipeline's next restore source, or None while it has to go on waiting."""
        if past.awaits == FIRST_TIME:
            return self._after_first_time(job, pipeline, past)
        if past.awaits == FIRST_STEP:
            if (first_step := self._first_step(job, pipeline)) is None:
                return None
            analysis = self._analysis(job, pipeline)
            return restore_sources.beginning_at(replace(past, awaits=0), pipeline.id, analysis, first_step)
        for earlier in self._registry.table.programs(job.name):
            for old in earlier.pipelines:
                if old.id == past.awaits:
                    go_on = self._taken_over if earlier.run == job.run else self._after_wait
                    return go_on(job, pipeline, earlier, old)
        return replace(past, origin=None, awaits=0)

    def note_unreadable(self, pipeline_id: int, error: str) -> None:
        """Has a pipeline start afresh, because its saved state is damaged and its job cannot start."""
        registry = self._registry
        for job in (job for job in registry.unfinished() if not registry.has_started(job)):
            for pipeline in job.pipelines:
                if pipeline.id == pipeline_id and pipeline.past and pipeline.past.origin:
                    analysis = self._analysis(job, pipeline)
                    fresh = replace(
                        pipeline,
                        past=restore_sources.without_state(pipeline.id, analysis, error),
                        resume=Watermark(imports=pipeline.resume.imports),
                    )
                    pipelines = [fresh if other is pipeline else other for other in job.pipelines]
                    self._registry.table.put(replace(job, pipelines=pipelines), is_new=True)

    def fall_back(self) -> None:
        """Gives each pipeline that has lost its state the last saved one. Call it between two epochs."""
        recalled, self.recalled, table = self.recalled, {}, self._registry.table
        for job in list(self._registry.unfinished()) if recalled else ():
            pipelines = [
                self._fallen_back(job, pipeline, recalled[pipeline.id])
                if pipeline.id in recalled
                else pipeline
                for pipeline in job.pipelines
            ]
            table.put_pipelines(job.id, pipelines)

    def _fallen_back(self, job: JobEntry, pipeline: Pipeline, recalled: Recalled) -> Pipeline:
        """The pipeline has stood still since the loss, so its watermark is the same everywhere."""
        assert pipeline.past
        table, watermark = self._registry.table, self._histories.watermark(pipeline)
        known = table.history(table.versions[job.version]).segments
        segments = snapshots.up_to(lineage.merged_segments(recalled.saved, known), job.run)
        saved = (state for state in recalled.saved.snapshots if state.line == pipeline.past.line)
        history = History(
            segments, [replace(state, held=False) for state in saved if state.step <= watermark.step]
        )
        analysis, past = self._analysis(job, pipeline), None
        if segments:
            past = restore_sources.restore_source_of(pipeline.id, analysis, history, None, watermark.step)
        watermark = replace(watermark, since=None, times=Times(), coverage=Coverage())
        if past and past.origin:
            # A checkpoint that was the earlier origin must not pass for the new one.
            checkpoints = tuple(mark for mark in watermark.checkpoints if mark.state_version != RESUMED)
            watermark = replace(watermark, state_version=RESUMED, remark="", checkpoints=checkpoints)
            pipeline = replace(pipeline, past=past)
        else:
            cause = recalled.error and f", and its directory cannot be read: {recalled.error}"
            watermark = replace(watermark, state_version=None, remark=NO_COPY_LEFT + cause)
        self._registry.admission.put_watermark(pipeline.id, watermark)
        return replace(pipeline, resume=watermark)

    def _restore_sources(
        self, version: JobVersion, job_id: int, spec: JobSpec, history: History, adopted: dict[str, Snapshot]
    ) -> list[RestoreSource | None]:
        """Where each pipeline of the version's new program takes its state from."""
        admission, segment = self._registry.admission, history.segments[-1]
        if (gaps := version.earlier_legs(segment.run)) and not version.goes_on_in(segment.run):
            usable = (state for own in spec.analyses for state in snapshots.usable(history, own.name))
            carried = [
                job_records.after_restart(state, gaps) for state in usable if state.step == gaps[0].first
            ]
            history = History(history.segments, [*history.snapshots, *carried])
            adopted = {name: job_records.after_restart(state, gaps) for name, state in adopted.items()}
        replaced = {  # A pipeline that is stuck is not waited for, so its present state has to do.
            pipeline.name: restore_sources.with_reads(pipeline, self._histories.watermark(pipeline))
            for job, pipeline in self._histories.live_pipelines(version)
            if job.state == "running"
            and self._registry.has_started(job)
            and not pipeline.draining
            and pipeline.id not in admission.hung - admission.held_up
        }
        schedule, first_step = (
            admission.run_state.schedule,
            self._histories.first_step() or segment.first_step,
        )
        if is_replacement := any(map(self._registry.has_started, self._registry.running(version.name))):
            first_step = admission.replaceable_from
        elif version.joined == segment.run:
            first_step = schedule.reached
        # A replacement does not wait for what hangs, since it may be the analyst's way out of the hang.
        stops = lineage.back_to_served(history.segments)
        late = {
            pipeline.name: pipeline
            for job in self._histories.programs_of_line(version)
            if job.state_holders and job.run in stops
            for pipeline in job.pipelines
            if job.version == version.id or pipeline.id in admission.held_up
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
                is_joining=is_replacement or version.joined == segment.run,
            )
            for pipeline, analysis in zip(self._registry.jobs[job_id].pipelines, spec.analyses, strict=True)
        ]
        return [
            restore_sources.awaiting(past, late[analysis.name]) if past and analysis.name in late else past
            for past, analysis in zip(pasts, spec.analyses, strict=True)
        ]

    def _first_step(self, job: JobEntry, pipeline: Pipeline) -> int | None:
        """Where the pipeline's results begin, or end if it gets no step. None until its job has started."""
        run_state = self._registry.admission.run_state
        if (first := run_state.first_of(pipeline)) is None:
            return None
        end = min(run_state.end_of(pipeline), self._histories.end_of_run(job))
        return min(max(first, pipeline.steps.start), end)

    def _taken_over(
        self, job: JobEntry, pipeline: Pipeline, earlier: JobEntry, old: Pipeline
    ) -> RestoreSource | None:
        """The restore source of a pipeline that replaces `old` in one run, or None while it has to wait."""
        admission, watermark = self._registry.admission, self._histories.watermark(old)
        run_state = admission.run_state
        assert pipeline.past
        hangs = watermark.step < run_state.end_of(old)
        if (old.past and old.past.awaits) or (hangs and old.id not in admission.hung - admission.held_up):
            return None
        if (first_step := self._first_step(job, pipeline)) is None:
            return None
        # The old one may have been cancelled, or its steps may have ended long before.
        missed = self._analysis(job, pipeline).steps.between(watermark.step, first_step)
        return restore_sources.taking_over(pipeline.past, earlier, old, watermark, missed, hangs=hangs)

    def _after_first_time(
        self, job: JobEntry, pipeline: Pipeline, past: RestoreSource
    ) -> RestoreSource | None:
        """The restore source of a pipeline that awaits its run's first time, or None until that has told."""
        version = self._registry.table.versions[job.version]
        segments = self._registry.table.history(version).segments
        confirmed, orphaned = past.outcomes
        if (own := next((segment for segment in segments if segment.run == job.run), None)) is None:
            return confirmed
        if own.awaits_time and own is segments[-1]:
            return None
        chosen = orphaned if own.is_orphan else confirmed
        self._registry.table.keep_states(version, restart_points([chosen], job.run, own.first_step, segments))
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
        past, admission, watermark = pipeline.past, self._registry.admission, self._histories.watermark(old)
        assert past
        is_joining = job.due_from is None or job.replaces is not None
        if (due := self._first_step(job, pipeline) if is_joining else job.due_from) is None:
            return None
        is_behind = not earlier.is_over and watermark.step < admission.run_state.end_of(old)
        if self._owes_state(earlier, old, due) or (is_behind and old.id not in admission.hung):
            return None
        version = self._registry.table.versions[job.version]
        segments = snapshots.up_to(self._registry.table.history(version).segments, job.run)
        analysis = self._analysis(job, pipeline)
        if not segments:
            return restore_sources.without_state(pipeline.id, analysis, "its campaign's history is gone")
        states = [*filter(None, [past.origin]), *self._histories.states_of(earlier, old, watermark)]
        history = History(segments, states)
        first_step = _begins_at(pipeline, analysis, due)
        resumed = restore_sources.restore_source_of(pipeline.id, analysis, history, None, first_step)
        if self._registry.table.latest_version(version.id) and job.due_from is not None:
            self._registry.table.keep_states(
                version, restart_points([resumed], job.run, job.due_from, segments)
            )
        return resumed

    def _analysis(self, job: JobEntry, pipeline: Pipeline) -> AnalysisSpec:
        registry = self._registry
        spec = registry.specs.get(job.id) or documents.unpack(registry.documents[job.outline], JobSpec)
        return spec.analyses[pipeline.id - job.id]
