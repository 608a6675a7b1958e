"""One worker's picture of the cluster during an epoch.

All of a store's parts read it. Only the store itself changes it, by `follow`, `commit`, `amend` and `seal`.
"""

from collections.abc import Callable, Iterable, Mapping
from math import inf
from operator import attrgetter
from typing import NamedTuple, TypeAlias

from msgspec.structs import replace

from tailrace.protocol.control.jobs import COORDINATOR, AnalysisSpec, JobSpec
from tailrace.protocol.control.placement import RESUMED, Pipeline, Placement, Watermark, places_of
from tailrace.protocol.control.run_state import Cursor, RunState
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.wire.documents import Run, bytes_by_rank
from tailrace.protocol.wire.messages import Key, Kind

Form: TypeAlias = tuple[Kind, int, int, tuple[int, ...]]
form_of: Callable[[Key], Form] = attrgetter("kind", "step", "pipeline", "readers")
"""Items whose keys have one form differ only in their partition, so the same leases cover them."""


class Analysis(NamedTuple):
    """A running pipeline, with what its job and the job's document say about it."""

    pipeline: Pipeline
    spec: AnalysisSpec
    static_step: int
    deadline_s: float | None
    priority: int


class View:
    def __init__(
        self,
        placement: Placement,
        run_state: RunState,
        member: str,
        runs: Mapping[Leg, Run],
        specs: Mapping[int, JobSpec],
    ) -> None:
        """`runs` has the present run, and those of any draining jobs."""
        self.epoch = placement.epoch
        self.run_state = run_state
        self.runs, self.run = runs, runs.get(placement.run)
        self.workers = placement.members + placement.benched
        self.me = next((i for i, worker in enumerate(self.workers) if worker.id == member), -1)
        self.serving = 0 <= self.me < len(placement.members)
        self.ranks = places_of(self.me, placement.primaries)
        self.is_sealed = not self.epoch
        """Whether the epoch is over, or there has been none. A sealed worker starts no work."""
        self.committed: dict[int, Watermark] = {}
        """By pipeline: the commits that the root has announced since it lost the scheduler."""
        self._verdicts: dict[Form, bool]
        """What `is_obsolete` has found since the last change."""
        self.amend(placement, specs)

    def comes_right_after(self, before: "View") -> bool:
        """Whether every serving worker took up the earlier epoch, and no other lies between the two."""
        is_next = self.epoch == before.epoch + 1 and self.placement.run == before.placement.run
        return is_next and before.run_state.schedule.serial > 0

    def lasting_twin(self, before: "View", partition: int, pipeline: int) -> str:
        """The id of the worker with which this one holds a pipeline's partition in both epochs, if any."""

        def holders_in(view: View) -> set[str]:
            places = view.placement.holders(partition, view.pipelines[pipeline])
            return {view.workers[place].id for place in places}

        if not (
            self.comes_right_after(before) and pipeline in self.pipelines and pipeline in before.pipelines
        ):
            return ""
        holders, own = holders_in(self), self.workers[self.me].id
        return "".join(holders - {own}) if own in holders and holders == holders_in(before) else ""

    def follow(self, run_state: RunState) -> None:
        self.run_state, self._verdicts = run_state, {}

    def commit(self, watermarks: dict[int, Watermark]) -> None:
        self.committed, self._verdicts = watermarks, {}

    def cursor(self, pipeline: int) -> Cursor | None:
        """The pipeline's cursor, with its latest known watermark."""
        cursor, committed = self.run_state.cursors.get(pipeline), self.committed.get(pipeline)
        if cursor and committed and committed.step > cursor.watermark.step:
            return replace(cursor, watermark=committed)
        return cursor

    def readers_of(self, step: int) -> set[int]:
        """The pipelines that lease the step."""
        return {pipeline for pipeline, cursor in self.run_state.cursors.items() if step in cursor.leased}

    def may_be_taken_over(self, pipeline: int, step: int) -> bool:
        """Whether a replacement of the pipeline's job may yet begin at this step or before it."""
        job = self._replacements.get(pipeline)
        return (
            job is not None
            and not self.run_state.has_started(job)
            and step >= self.run_state.schedule.reached
        )

    def seal(self) -> None:
        self.is_sealed = True

    def amend(self, placement: Placement, specs: Mapping[int, JobSpec]) -> None:
        """Takes a placement that differs in its jobs alone."""
        self.placement, self._verdicts = placement, {}
        self.pipelines = placement.pipelines()
        self.analyses = {
            pipeline.id: Analysis(pipeline, spec, job.static_step, specs[job.id].deadline_s, job.priority)
            for job in placement.running()
            for pipeline, spec in zip(job.pipelines, specs[job.id].analyses, strict=True)
        }
        self._stopped = self.pipelines.keys() - self.analyses.keys()
        self.fed = [analysis for analysis in self.analyses.values() if not analysis.pipeline.draining]
        """The analyses that get this run's steps."""
        self.terms = (
            placement.run,
            [
                (pipeline.id, static_step, pipeline.steps, priority, pipeline.depth)
                for pipeline, _, static_step, _, priority in self.fed
            ],
        )
        """While these stay the same, so does each rank's contract."""
        waiting = (analysis.priority for analysis in self.fed if analysis.spec.reads_elements)
        self.top_of_elements = max(waiting, default=-inf)
        """The highest priority that reads elements."""
        self.summary_readers = {
            analysis.pipeline.id
            for analysis in self.fed
            if (spec := analysis.spec).program.is_built_in and spec.reads.forms and not spec.reads_elements
            if analysis.priority >= self.top_of_elements
        }
        """Those that elements wait for: they read only summaries, run no analyst's code, and are no lower."""
        replacements = {job.replaces: job for job in placement.fed()}
        self._replacements = {
            pipeline.id: replacements[job.id]
            for job in placement.jobs
            if job.id in replacements
            for pipeline in job.pipelines
        }
        self._run_of = {pipeline.id: job.run for job in placement.jobs for pipeline in job.pipelines}
        self._of_other_runs = {pipeline for pipeline, run in self._run_of.items() if run != placement.run}
        self._static_revisions = {job.static_step: job.revision for job in placement.running()}
        self._static_priorities = {job.static_step: job.priority for job in placement.running()}
        self._revisions = {
            pipeline.id: job.revision for job in placement.running() for pipeline in job.pipelines
        }
        self._snapshots = {snapshot.id for snapshot in placement.snapshots()}
        self._transcripts = {(kept.job, n) for kept in placement.transcripts() for n in kept.fragments}
        self._holding_pipelines = {pipeline_id for job in placement.jobs for pipeline_id in job.state_holders}

    @property
    def is_tentative(self) -> bool:
        """Whether a new scheduler could still miss this epoch, so that nothing may be published in it.

        The scheduler sends a further run state only once every serving worker has reported.
        """
        return bool(self.placement.ahead_of) and not self.run_state.schedule.serial

    @property
    def speed(self) -> float:
        """That of this worker, which must be serving."""
        return self.placement.speeds[self.me]

    @property
    def complete_in(self) -> int:
        """The epoch, if it runs and every copy is in its place, so that a missing one is lost. Else 0."""
        return self.epoch if self.run_state.complete and not self.is_sealed else 0

    def holders(self, key: Key) -> list[int]:
        if key.kind is not Kind.PIECE:
            return self.placement.holders(key.partition, self.pipelines.get(key.pipeline))
        # A job's static piece is named after its first pipeline.
        owners = key.readers if key.step >= 0 else [-key.step]
        return self.placement.holders(
            key.partition, next(filter(None, map(self.pipelines.get, owners)), None)
        )

    def run_of(self, pipeline: Pipeline) -> Run:
        return self.runs[self._run_of[pipeline.id]]

    def ranks_of(self, pipeline: Pipeline) -> list[int]:
        """The ranks of the pipeline's own run whose primary this worker is."""
        if pipeline.draining is None or pipeline.ranks == len(self.placement.primaries):
            return self.ranks
        in_turn, size = self.placement.primaries_in_turn(pipeline.ranks), self.run_of(pipeline).size
        turns = [turn for turn, primary in enumerate(in_turn) if primary == self.me]
        return sorted(rank for turn in turns for rank in range(turn, size, len(in_turn)))

    def partitions_of(self, pipeline: Pipeline) -> list[int]:
        """The pipeline's partitions whose primary this worker is."""
        return self.ranks_of(pipeline) + [COORDINATOR] * (pipeline.coordinators[0] == self.me)

    def priority_of(self, key: Key) -> int:
        """The highest among a tile's readers. A tile of static arrays names none, and has its job's."""
        if key.step in self._static_priorities:
            return self._static_priorities[key.step]
        analyses = self.analyses
        return max((analyses[reader].priority for reader in key.readers if reader in analyses), default=0)

    def is_draining(self, key: Key) -> bool:
        """Whether it is a tile of an earlier run."""
        return not self._of_other_runs.isdisjoint(key.readers)

    def primary(self, partition: int, pipeline: Pipeline) -> int:
        return self.placement.holders(partition, pipeline)[0]

    @property
    def steps_kept(self) -> int:
        """How many steps this worker holds at once while the analyses keep up."""
        return 1 + min(1, max((analysis.spec.depth for analysis in self.fed), default=0))

    def piece_sizes(self) -> list[int]:
        """Returns the size of each of this worker's pieces, on a step that every analysis asks for."""
        specs = [analysis.spec for analysis in self.fed]
        return list(filter(None, bytes_by_rank(specs, self.run.layouts, self.ranks))) if self.run else []

    def may_share(self, key: Key) -> bool:
        """Whether the item may be sent to another worker yet.

        A job's static piece or program must wait until all workers know the job, or the receiver would drop
        it as obsolete.
        """
        if key.kind is Kind.PROGRAM:
            return self._revisions.get(key.pipeline, 0) <= self.run_state.revision
        return key.step >= 0 or self._static_revisions.get(key.step, 0) <= self.run_state.revision

    def lacks_verdict(self, key: Key) -> bool:
        """Whether a rank has sent the item for a step that is not known to be admitted."""
        is_of_step = key.kind in (Kind.PIECE, Kind.TIMESTAMP) and key.step >= 0 and not self.is_draining(key)
        return is_of_step and key.step not in self.run_state.schedule.admitted

    def obsolete(self, keys: Iterable[Key]) -> list[Key]:
        """Returns the keys that no lease covers."""
        return [*filter(self.is_obsolete, keys)]

    def is_obsolete(self, key: Key) -> bool:
        """Whether no lease covers the item. Its partition makes no difference, so a step is judged once.

        Once true it stays true, so a worker with an older run state only errs towards keeping.
        """
        if (verdict := self._verdicts.get(form := form_of(key))) is None:
            verdict = self._verdicts[form] = self._has_no_lease(key)
        return verdict

    def _has_no_lease(self, key: Key) -> bool:
        match key.kind:
            case Kind.PIECE if self.is_draining(key):
                cursors = (
                    self.run_state.cursors.get(pipeline)
                    for pipeline in key.readers
                    if pipeline in self.analyses
                )
                return not any(cursor and key.step in cursor.leased for cursor in cursors)
            case Kind.PIECE if key.step >= 0:
                return not self.run_state.is_needed(key.step, key.readers) or self._was_sent_in_vain(key)
            case Kind.PIECE:
                return key.step not in self._static_revisions
            case Kind.TIMESTAMP | Kind.EMPTY:  # They prove the admission, until every rank has heard of it.
                schedule = self.run_state.schedule
                return schedule.is_past(key.step) and key.step not in schedule.admitted
            case Kind.STATE if (key.pipeline, key.step) in self._snapshots:
                return False
            case Kind.STATE if key.pipeline in self.analyses or key.pipeline in self._holding_pipelines:
                cursor = self.cursor(key.pipeline)
                if (
                    cursor is None
                    or key.step >= cursor.watermark.step
                    or key.step == cursor.watermark.state_version
                ):
                    return False
                return key.step == RESUMED or key.step not in (*cursor.watermark.state_versions, *cursor.held)
            case Kind.STATE:
                return True
            case Kind.PROGRAM:
                return key.pipeline not in self.analyses and not self.is_of_transcript(key)
            case Kind.RESULT:
                return key.pipeline not in self.pipelines
            case Kind.SHARD:
                return key.pipeline not in self.pipelines or not self._is_indexed(
                    key.step, self.pipelines[key.pipeline]
                )
        return False

    def directory_of(self, pipeline: Pipeline) -> str:
        """Where the states of the pipeline's job were last saved, if anywhere."""
        version = self.placement.job_version(self.placement.job_with(pipeline).version)
        return version.saved if version else ""

    def is_of_transcript(self, key: Key) -> bool:
        """Whether a program's fragment outlives its job, because later legs are compiled from it."""
        return key.pipeline in self.pipelines and (key.pipeline, key.step) in self._transcripts

    def _was_sent_in_vain(self, key: Key) -> bool:
        """Whether a piece is only for jobs that have been cancelled since its step was offered.

        Their room goes to the others at once, while a paused rank may hold the verdict up for any time.
        """
        return self._stopped.issuperset(key.readers) and not self.run_state.schedule.is_past(key.step)

    def _is_indexed(self, step: int, pipeline: Pipeline) -> bool:
        """Whether a step's shards are captured, or may yet be."""
        if pipeline.ended:
            return pipeline.resume.capture_index is not None and pipeline.resume.capture_index.has_captured(
                step
            )
        cursor = self.cursor(pipeline.id)
        if cursor is None or step >= cursor.watermark.step:
            return True
        capture_index = cursor.watermark.capture_index
        return capture_index is not None and (
            step in capture_index.recent or capture_index.has_captured(step)
        )
