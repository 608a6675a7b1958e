"""Each job's history: the runs that it has seen, and the states that its programs have made.

The placement lists the states of the programs that are over. The run state has those of running ones.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from msgspec.structs import replace

from tailrace.protocol.control import clocks, job_records
from tailrace.protocol.control.job_records import JobVersion, Span
from tailrace.protocol.control.jobs import FOREVER
from tailrace.protocol.control.placement import RESUMED, JobEntry, Pipeline, Watermark
from tailrace.protocol.restarts import repeats
from tailrace.protocol.restarts.segments import new_segment
from tailrace.protocol.state import fresh_copies, lineage, side_states
from tailrace.protocol.state.fresh_copies import Watched
from tailrace.protocol.state.legs import NO_LEG, Leg
from tailrace.protocol.state.snapshots import Clock, History, Segment, Snapshot
from tailrace.scheduler.jobs import restore_sources
from tailrace.scheduler.jobs.registry import JobRegistry


class Entrance(NamedTuple):
    """How the present run enters a job's history, once a worker has read the job's directory."""

    history: History
    """With the run, with the saved states, and with those of running programs."""
    first_step: int
    is_outdated: bool
    """Whether the simulation has been restarted since these ranks began. Their run is then left out."""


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
        if not (admission.progress and admission.progress.present):
            return None
        return self._registry.first_owed(admission.run_state.schedule.reached)

    def entrance(self, version: JobVersion, saved: History) -> Entrance:
        run, first_step = self._registry.run, self.first_step()
        assert run
        assert first_step is not None
        known = restore_sources.with_saved(self.with_live_states(version, 0), saved)
        # A simulation may outlive a cluster on which nobody noted that it had rolled back.
        is_unnoted = lineage.lacks_restart(known.segments, run.launch, run.first_step)
        began = run.first_step if is_unnoted else first_step
        if run.may_repeat:
            began = first_step = repeats.first_new_step(run, known)
        segment = new_segment(run, began)
        is_outdated = run.is_sequel and lineage.was_restarted(known, segment, run.first_step)
        return Entrance(known if is_outdated else lineage.with_run(known, segment), first_step, is_outdated)

    def note_run(self, version: JobVersion) -> None:
        """Enters the run in the history of a version that awaits it, without waiting for a program.

        Whether a sequel belongs there is known only once the saved runs have been read.
        """
        run, table = self._registry.run, self._registry.table
        if run is None or run.is_sequel or not self._must_note(version, run.id):
            return
        if all(segment.run != run.id for segment in table.history(version).segments):
            history = lineage.with_run(self.with_live_states(version, 0), new_segment(run, run.first_step))
            segments = lineage.recent(history.segments, table.record(version.name).runs_in_use(version))
            table.put_history(version, History(segments, table.history(version).snapshots))

    def _must_note(self, version: JobVersion, run: Leg) -> bool:
        """A run that is over before its recipe comes may have been a rollback, which must not be forgotten.

        It is left out if the job has served it before, or if the directory has no run or a newer one.
        The ids of runs rise with the time at which their schedulers started.
        """
        if self._registry.open_run:
            return version.joined != run
        return NO_LEG < version.resumed_run < run and all(
            run not in record.runs_in_use(other)
            for record in self._registry.table.records.values()
            for other in record.versions
            if version.name == other.name or version.saved == other.saved
        )

    def settle_predecessor(self, version: JobVersion) -> None:
        """Confirms the latest run's parent or rules it out, once its first time is known or will never be."""
        registry, admission = self._registry, self._registry.admission
        history = registry.table.history(version)
        if not (history.segments and history.segments[-1].awaits_time):
            return
        is_present = registry.run is not None and registry.run.id == history.segments[-1].run
        clock = admission.progress.clock if is_present and admission.progress else None
        first = clock.times[0] if clock and clock.times else None
        if first or (clock and clock.is_blank) or registry.ended or not is_present:
            registry.table.put_history(version, lineage.decided(history, first))

    def programs_of_line(self, version: JobVersion) -> list[JobEntry]:
        """The programs whose states belong to the version: its own, and those of its predecessors."""
        table = self._registry.table
        return [n for n in table.programs(version.name) if table.versions[n.version].line == version.line]

    def live_pipelines(self, version: JobVersion) -> Iterator[tuple[JobEntry, Pipeline]]:
        for job in self.programs_of_line(version):
            if not job.is_over:
                yield from ((job, pipeline) for pipeline in job.pipelines if pipeline.past)

    def is_catching_up(self, version: JobVersion) -> bool:
        """Whether its program of an earlier run is still making a state that its next one may need.

        Any analysis counts that has been at work through a whole leg, or each leg would add to its backlog.
        """
        registry, run = self._registry, self._registry.run
        served = [span.job for span in version.earlier_legs(run.id) if span.job] if run else []
        older = (
            n for job in filter(None, map(registry.table.unfinished.get, served[:-1])) for n in job.pipelines
        )
        return any(
            pipeline.draining
            and self.watermark(pipeline).step < pipeline.draining.end
            and pipeline.id not in registry.admission.hung
            for pipeline in [*older, *(pipeline for _, pipeline in self.live_pipelines(version))]
        )

    def watermark(self, pipeline: Pipeline) -> Watermark:
        return self._registry.admission.run_state.watermark_of(pipeline)

    def states_of(self, job: JobEntry, pipeline: Pipeline, watermark: Watermark) -> Iterator[Snapshot]:
        """A replacement may have been due to begin past its run's end, and its state says nothing of that."""
        run = self._registry.run
        is_bounded = (run and run.id == job.run) or watermark.state_version == RESUMED
        end = self.end_of_run(job) if is_bounded else FOREVER
        states = restore_sources.states_of(job, pipeline, replace(watermark, step=min(watermark.step, end)))
        version, progress = self._registry.table.versions[job.version], self._registry.admission.progress
        known = [leg.clock for leg in self._registry.table.history(version).segments if leg.run == job.run]
        known += [progress.clock] if run and run.id == job.run and progress and progress.clock else []
        went_back = max(filter(None, (clock.went_back for clock in known)), default=None)
        return iter(self._over_gaps((clocks.with_unseen_reversal(own, went_back) for own in states), version))

    def _over_gaps(self, states: Iterable[Snapshot], version: JobVersion) -> list[Snapshot]:
        """As `job_records.over_gaps`, for all the versions that have carried on from one another."""
        line = (own for own in self._registry.table.record(version.name).versions if own.line == version.line)
        return job_records.over_gaps(states, [span for other in line for span in other.spans])

    def end_of_run(self, job: JobEntry) -> int:
        """The step at which the job's run has ended, as far as that is known."""
        if (run := self._registry.run) and run.id == job.run:
            return self._registry.admission.run_state.end
        record = self._registry.table.record(job.name)
        segments = record.history(record.latest).segments if record.latest else []
        return next((segment.end for segment in segments if segment.run == job.run), FOREVER)

    def with_live_states(self, version: JobVersion, reached: int) -> History:
        """The version's history with its running pipelines' states, as if the run were at step `reached`.

        A job that has yet to start may be withdrawn. So it has no states, and none gives way to its origins.
        """
        run, history = self._registry.run, self._registry.table.history(version)
        pipelines = self.live_pipelines(version)
        live = [
            state
            for job, pipeline in pipelines
            if self._registry.has_started(job)
            for state in self.states_of(job, pipeline, self.watermark(pipeline))
        ]
        states = [*self._over_gaps(history.snapshots, version), *live]
        # Noting each checkpoint as it comes would change the placement, which all workers must then be sent.
        marked = [state for state in (states if reached else history.snapshots) if state.is_checkpoint]
        progress, run_state = self._registry.admission.progress, self._registry.admission.run_state
        clock = progress.clock if reached and progress and progress.clock else Clock()
        segments = [
            replace(
                segment,
                end=max(segment.end, reached),
                clock=segment.clock.merge(clock),
                has_marks=segment.has_marks or bool(clock.checkpoints),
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
        self, version: JobVersion, segments: Iterable[Segment], is_for_save: bool = False
    ) -> list[Segment]:
        """The runs, with what their jobs have seen of the variables of the analyst's functions.

        The placement must not change on every step. So how far a pipeline has come counts only in a save,
        or once it has finished.
        """
        run_state, seen = self._registry.admission.run_state, defaultdict[Leg, list[Watched]](list)
        for job in self.programs_of_line(version):
            for pipeline in job.pipelines:
                watermark = self.watermark(pipeline)
                if (copies := watermark.copies) is None:
                    continue
                is_due = is_for_save or job.is_over or watermark.step >= run_state.end_of(pipeline)
                if is_due or copies.have_changed:
                    end = watermark.step if is_due else copies.first_step + 1
                    seen[job.run] += [Watched(name, end, copies) for name in pipeline.analyses]
        return [
            replace(segment, watched=fresh_copies.merged(segment.watched, tuple(seen[segment.run])))
            if segment.run in seen
            else segment
            for segment in segments
        ]

    def _have_ranks_stopped(self) -> bool:
        """Whether the ranks of the present run will put no further step, in this leg or in any other."""
        progress, run_state = self._registry.admission.progress, self._registry.admission.run_state
        return not (progress is None or progress.ranks.putting or run_state.schedule.aborted.may_go_on)

    def prune(self, version: JobVersion, is_wanted: Callable[[Snapshot], bool]) -> None:
        """Drops the states that no restart can want any more, and no save."""
        registry, run_state = self._registry, self._registry.admission.run_state
        whole = self.with_live_states(version, run_state.end if run_state.has_ended else 0)
        whole = lineage.without_forgotten(whole)
        begun = (
            pair for pair in self._own_programs(version) if pair[1].is_over or registry.has_started(pair[1])
        )
        kept = self._over_gaps(registry.table.history(version).snapshots, version)
        marked = side_states.unheard_marks(History(whole.segments, kept))
        kept, whole = [*kept, *marked], History(whole.segments, [*marked, *whole.snapshots])
        # If the latest run's parent is ruled out, that run has superseded none of the states.
        is_settled = not (whole.segments and whole.segments[-1].awaits_time)
        for span, job in [*begun][-1:] if kept and is_settled else ():
            saved, names = set(version.saved_states), {state.analysis for state in kept}
            worthy = [
                state
                for pipeline in job.pipelines
                if pipeline.past and pipeline.name in names
                for state in side_states.worth_keeping(whole, pipeline.name, pipeline.past.checkpoints, saved)
            ]
            worthy += filter(is_wanted, kept)
            kept = [
                state for state in dict.fromkeys(kept) if state in worthy or state.analysis in span.left_out
            ]
        history = History(self.with_watched_copies(version, whole.segments), kept)
        registry.table.put_history(version, lineage.without_forgotten(history))

    def grant_places(self, job: JobEntry) -> None:
        """Tells a program of the present run at how many checkpoints its pipelines may keep their states."""
        version = self._registry.table.versions[job.version]
        pipelines = [replace(n, checkpoint_places=self._places(version, n)) for n in job.pipelines]
        self._registry.table.put_pipelines(job.id, pipelines)

    def lacks_place(self, version: JobVersion) -> bool:
        """Whether a scan of the version's last program would have no place in the latest run."""
        return any(
            not self._places(version, pipeline)
            for _, job in self._own_programs(version)[-1:]
            for pipeline in job.pipelines
            if pipeline.past and pipeline.past.signature.shapes
        )

    def take_final_states(self, job: JobEntry) -> None:
        """Moves the states of a program that has ended into its job's history.

        A pipeline that took no step may end while it still awaits its state, from one that hangs or that it
        replaces. The program's other states must not wait with it, since the next one goes on from them.
        """
        table = self._registry.table
        holders = [pipeline for pipeline in job.pipelines if pipeline.id in job.state_holders]
        waiting = tuple(pipeline.id for pipeline in holders if pipeline.past and pipeline.past.awaits)
        table.put(replace(job, state_holders=waiting))
        ended = [pipeline for pipeline in holders if pipeline.id not in waiting]
        states = [state for pipeline in ended for state in self.states_of(job, pipeline, pipeline.resume)]
        table.keep_states(table.versions[job.version], states)

    def drop_old_pasts(self, version: JobVersion) -> None:
        """A past is most of a pipeline's size, and only the last two programs' are looked at again."""
        for _, job in self._own_programs(version)[:-2]:
            if job.is_over and not job.state_holders and job.run.is_later:
                pipelines = [
                    replace(n, past=None) if n.past and n.past.is_whole else n for n in job.pipelines
                ]
                self._registry.table.put_pipelines(job.id, pipelines)

    def _places(self, version: JobVersion, pipeline: Pipeline) -> int:
        if pipeline.past is None:
            return 0
        history, saved = self._registry.table.history(version), set(version.saved_states)
        return side_states.checkpoint_places(history, pipeline.name, pipeline.past.checkpoints, saved)

    def _own_programs(self, version: JobVersion) -> list[tuple[Span, JobEntry]]:
        """The version's programs that the cluster retains, each with its span, oldest first."""
        jobs = self._registry.jobs
        return [(span, jobs[span.job]) for span in version.spans if span.job in jobs]
