"""Keeps a campaign in a directory: follows its recipe from run to run and through replacements.

One loop watches the cluster, and starts a thread for each piece of work: recording one analysis of one job,
noting the runs, and saving the states. So nothing that hangs or waits for the disk holds up anything else.
"""

import gc
import logging
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property, partial
from itertools import dropwhile, takewhile
from threading import Event, Lock, Thread, current_thread
from typing import NamedTuple, cast

from tailrace import storage
from tailrace.campaign import files
from tailrace.client import Job, saving
from tailrace.client.feed import listings
from tailrace.client.feed.listings import Listing, RunRefusal
from tailrace.client.feed.progress import RunProgress
from tailrace.client.feed.sections import Section
from tailrace.client.feed.shell import POLL_S, OpenedPrograms
from tailrace.client.feed.state_machine import JobFeed
from tailrace.client.recipes.job import RecipeJob
from tailrace.errors import ClusterError
from tailrace.net import loops
from tailrace.net.calls import ClusterStopped
from tailrace.net.system.sigterm import Sigterm
from tailrace.protocol.control.jobs import FOREVER, Steps
from tailrace.protocol.control.placement import JobEntry, Pipeline
from tailrace.protocol.restarts import orphans
from tailrace.protocol.state.legs import NO_LEG, Leg
from tailrace.protocol.state.snapshots import Segment
from tailrace.recording import Until
from tailrace.recording.captures import CaptureSaver
from tailrace.recording.checkpoints import Announcer, RecordedSoFar
from tailrace.recording.confirmations import Confirmer
from tailrace.recording.manifest import STATES
from tailrace.recording.recorder import Reading, Recorder, RowSource
from tailrace.recording.termination import Termination

logger = logging.getLogger("tailrace")

LONGEST_RETRY_S = 60.0
"""A save that failed is tried again after a pause, which doubles up to this long."""
STAYS = (
    "After SIGTERM, the recorder saves every step until the run ends or all workers retire. "
    "Ctrl-C (SIGINT) ends it at once."
)
STALLED_POLLS = 50
"""After so many polls without a result, an analysis no longer holds up the same analysis of a later job.

That decides only in which order their rows are stored.
"""


class _Background(Thread):
    """Work that does not keep the process from exiting."""

    def __init__(self, work: Callable[[], object]) -> None:
        super().__init__(daemon=True)
        self._work = work
        self.error: Exception | None = None
        self.start()

    def run(self) -> None:
        try:
            self._work()
        except Exception as error:
            self.error = error


@dataclass
class _Follower:
    """The recording of one analysis of one job."""

    job: Job
    pipeline: Pipeline
    reading: Reading
    task: _Background | None = None
    """None while the same analysis of an earlier job is still being recorded."""
    gap: Section | None = None
    """Set if it records a leg that had no program. The job then only describes the rows."""

    @property
    def run(self) -> str:
        return str((self.gap or self.job).run)

    @cached_property
    def leg_of_job(self) -> Leg:
        return Leg.named(self.job.run)

    @property
    def is_done(self) -> bool:
        return self.task is not None and not self.task.is_alive() and not self.task.error

    @property
    def is_stalled(self) -> bool:
        return (self.reading.idle_polls or 0) >= STALLED_POLLS


class _Occasion(NamedTuple):
    """The states are saved whenever this changes."""

    campaign: int
    run: Leg
    is_served: bool
    has_ended_unserved: bool
    """No pipeline finishes with such a run, yet a later restart has to know how far it came."""
    forgotten_runs: int
    first_steps: int
    """How many of its first two steps are accepted. Their times may show that it began at a wrong step."""
    checkpoint: int | None
    ahead: frozenset[tuple[Leg, int]]
    """The runs and steps of other checkpoints: those of an analysis that is far ahead, or left behind."""
    finished: frozenset[int]
    """The pipelines that have reached the end of that run, or of their job."""
    last_states: frozenset[tuple[int, int | None]]
    """As `Termination.states`."""


class Keeper:
    def __init__(
        self,
        recorder: Recorder,
        recipes: Sequence[RecipeJob],
        over: Sequence[Leg],
        until: Until,
        states_bytes: int | None,
        captures_bytes: int,
        sigterm: Sigterm,
    ) -> None:
        """`recipes` may have results that the directory lacks, and the last is the one to follow.

        The runs that were `over` before the command began are recorded, but do not end it.
        """
        self._recorder, self._until, self._states_bytes = recorder, until, states_bytes
        self._over = set(over)
        self._directory, self._states = recipes[-1].directory, (recorder.directory / STATES).resolve()
        self._feed, self._progress = JobFeed(), RunProgress()
        self._opened = OpenedPrograms(self._directory)
        self._recipe_ids = [recipe.id for recipe in recipes]
        self._earlier = set(self._recipe_ids[:-1])
        self._recipes: list[Listing] = []
        """The followed recipes that the cluster lists, in the order in which they were submitted."""
        self._programs: dict[int, JobEntry] = {}
        """Their programs, as far as the cluster retains them."""
        self._campaign = recipes[-1].present_listing()
        self._began_in = self._campaign.restored_in
        """The job has a later epoch there once the command has followed it to a new cluster."""
        self._placement, self._heard_at = self._directory.placement, time.monotonic()
        self._stopped = Event()
        self._confirmer = Confirmer(self._directory, self._positions)
        self._captures = CaptureSaver(recorder.directory, captures_bytes, self._confirmer.wake)
        self._capturing: dict[int, _Background] = {}
        """By job. It has every job that is followed."""
        self._drafting: _Background | None = None
        self._drafted: object = {}
        """The `Termination.growing` whose captures it has saved, or is saving."""
        self._followers: list[_Follower] = []
        self._turn = Lock()
        """The loop holds it while it judges the followers, so that a save sends none back meanwhile."""
        self._noting: _Background | None = None
        self._saver = _Saver()
        self._experience = saving.Experience()
        self._announcer = Announcer()
        self._refused_at: dict[RunRefusal, float] = {}
        self._said: set[str] = set()
        self._termination = Termination(sigterm)
        self._settled_occasion: _Occasion | None = None

    def run(self) -> None:
        """Returns once the command is to end. If it fails instead, the cluster waits for the next one."""
        self._directory.caller.ends_with_cluster = True
        gc.freeze()  # A full collection would otherwise walk all of Zarr and xarray, many times in each save.
        try:
            self._confirmer.begin(self._campaign.id, self._recipe_ids)
            logger.info(
                "Recording job %r in %s. Ctrl-C stops the recording, and not the job.",
                self._campaign.name,
                self._recorder.directory,
            )
            error = self._keep()
        except ClusterStopped:
            error = self._after_stop()
        except KeyboardInterrupt:
            self._confirmer.end(self._campaign.id)
            raise
        finally:
            self._stopped.set()
            self._confirmer.stop()
        self._confirmer.end(self._campaign.id)
        if error:
            raise error

    def _keep(self) -> ClusterError | None:
        while True:
            self._look()
            with self._turn:
                self._follow()
                recipes = [recipe.id for recipe in self._recipes]
                self._confirmer.follow(self._campaign, recipes, self._newly_written())
                is_ending, error = self._outcome()
                occasion = self._occasion() if is_ending else self._occasion_until_settled()
                if is_ending or self._termination.is_urgent:
                    self._saver.hurry()
                self._saver.advance(occasion, partial(self._save, occasion))
                self._save_growing_captures()
                self._announce()
            if is_ending and self._is_noted() and self._saver.has_finished(occasion):
                return error
            if self._has_met_last_goals(occasion):
                raise KeyboardInterrupt
            if self._termination.is_held_by_run:
                self._say(STAYS, logging.INFO)
            time.sleep(POLL_S)

    def _occasion_until_settled(self) -> _Occasion:
        """Checkpoints may come faster than saves, so those after SIGTERM's goals must call for none."""
        goals, last = self._termination, self._settled_occasion
        occasion = (
            last if last and goals.is_settled and last.last_states == goals.states else self._occasion()
        )
        self._settled_occasion = occasion if goals.is_settled else None
        return occasion

    def _has_met_last_goals(self, occasion: _Occasion) -> bool:
        """Whether it has had SIGTERM, and the last results, states and captures are on disk."""
        goals = self._termination
        is_recorded = all(
            follower.is_done or follower.reading.next_step > goals.last_results.get(follower.pipeline.id, -1)
            for follower in self._followers
        )
        if not (goals.is_settled and is_recorded and self._is_noted()):
            return False
        has_captures = all(
            self._captures.next_steps.get((job.id, pipeline.name), 0)
            > goals.last_captures.get(pipeline.id, -1)
            for job in self._programs.values()
            if job.id in self._capturing and self._capturing[job.id].is_alive()
            for pipeline in job.pipelines
        )
        has_captures &= not (self._drafting and self._drafting.is_alive()) and self._drafted == goals.growing
        return has_captures and (not goals.states or self._saver.has_finished(occasion))

    def _after_stop(self) -> ClusterError | None:
        """Writes what has been read. Returns an error if the command has not done all that it was to."""
        deadline = time.monotonic() + self._directory.timeout_s
        for task in filter(None, [*self._tasks(), self._saver.task]):
            task.join(max(0.0, deadline - time.monotonic()))
        name = self._campaign.name
        last_jobs = self._directory.caller.last_jobs
        has_seen_all = all(self._placement.job(job) for job in last_jobs if last_jobs[job] == name)
        is_written = has_seen_all and all(map(self._is_written, self._followers))
        if not (is_written and self._saver.has_saved(self._occasion())):
            return ClusterError(f"the cluster was stopped before job {name!r} was all recorded and saved")
        is_ending, error = self._outcome()
        if not is_ending and self._until != "cancelled":
            return ClusterError(f"the cluster was stopped before a run of job {name!r} had {self._until}")
        logger.info("The cluster was stopped.")
        return error

    def _tasks(self) -> list[_Background | None]:
        followers = (follower.task for follower in self._followers)
        return [self._noting, self._drafting, *self._capturing.values(), *followers]

    def _positions(self) -> dict[int, tuple[int, int]]:
        """As in `Recorded`. Analyses that share a pipeline have come as far as the slowest of them."""
        positions: dict[int, tuple[int, int]] = {}
        for follower in (follower for follower in self._followers if not follower.gap):
            rows, _ = positions.get(follower.pipeline.id, (FOREVER, 0))
            captures = self._captures.next_steps.get((follower.job.id, follower.pipeline.name), 0)
            positions[follower.pipeline.id] = (min(rows, follower.reading.next_step), captures)
        return positions

    def _newly_written(self) -> list[int]:
        """The jobs that are wholly on disk, and that the cluster still keeps for this recorder."""
        unwritten = {follower.job.id for follower in self._followers if not self._is_written(follower)}
        written = self._capturing.keys() - unwritten
        return [
            job.id
            for job in self._programs.values()
            if job.id in written and job.has_served and not job.is_recorded
        ]

    def _is_written(self, follower: _Follower) -> bool:
        """Whether the analysis' results, and its job's captures, are on disk to their end."""
        captures = self._capturing[follower.job.id]
        return follower.is_done and not (captures.is_alive() or captures.error)

    def _look(self) -> None:
        """Asks the root worker, and the scheduler only if the root has news of the jobs or cannot tell."""
        directory, stats, described = self._directory, None, None
        self._termination.begin_look()
        with suppress(ClusterError):
            stats = loops.call(directory.probe_root()) if directory.placement.members else None
        placement = directory.placement
        if stats and not stats.stale:
            self._heard_at = time.monotonic()
        if not stats or stats.stale or stats.version != placement.version:
            try:
                described = loops.call(directory.describe_once()).placement
                placement = described if described and described.epoch else directory.placement
                self._heard_at = time.monotonic()
            except ClusterError as error:
                if not stats and time.monotonic() - self._heard_at > directory.timeout_s:
                    raise ClusterError(
                        f"the cluster has been silent for {directory.timeout_s:g} s: {error}"
                    ) from None
        self._placement = placement
        self._find_recipes()
        self._progress.see(placement, stats, self._programs.values())
        # If the placement has changed between the two answers, the next look has the progress that fits it.
        if not (stats and described and stats.version != placement.version):
            pipelines = (pipeline for program in self._programs.values() for pipeline in program.pipelines)
            self._termination.follow(pipelines, self._progress)

    def _find_recipes(self) -> None:
        """Goes on to each recipe that has replaced the followed one, and so has taken over its directory."""
        listed = listings.recipes(self._placement)
        for recipe in listed:
            is_heir = recipe.id not in self._recipe_ids and recipe.may_succeed(self._campaign)
            if is_heir and files.leads_to(recipe.saved, self._states):
                logger.info("Job %r was replaced, and the recording goes on with the new one.", recipe.name)
                self._recipe_ids.append(recipe.id)
        self._recipes = [recipe for recipe in listed if recipe.id in self._recipe_ids]
        active = (recipe for recipe in self._recipes if recipe.is_active)
        last = (recipe for recipe in self._recipes if recipe.id == self._recipe_ids[-1])
        if (latest := next(active, None) or next(last, None)) is None:
            raise ClusterError(f"the cluster no longer retains job {self._campaign.name!r}")
        self._campaign = latest
        self._programs = {job.id: job for recipe in self._recipes for job in recipe.programs.values()}
        for recipe in self._recipes:
            self._feed.follow(recipe.id)
        self._feed.see(self._placement)

    def _follow(self) -> None:
        for task in self._tasks():
            if task and task.error:
                raise task.error
        # A job that the cluster has dropped has nothing more to read. The next job's reader marks its steps.
        self._followers = [
            follower
            for follower in self._followers
            if follower.job.id in self._programs or (follower.task and not follower.is_done)
        ]
        followed = {follower.job.id for follower in self._followers}
        self._capturing = {n: task for n, task in self._capturing.items() if n in followed or task.is_alive()}
        runs = {run for recipe in self._recipes for run in recipe.compiled_runs}
        for section in self._feed.hand_over():
            has_rows = section.pipeline or (section.why_skipped and section.at_hand())
            # Older programs stay only for their captures, and the history has forgotten their runs.
            if has_rows and section.program and section.program.run in runs:
                self._add(section, section.program)
        busy = set()
        for follower in self._followers:
            if follower.task is None and follower.pipeline.name not in busy:
                self._start(follower)
            follower.reading.poll()
            if not (follower.is_done or follower.is_stalled):
                busy.add(follower.pipeline.name)
        if not (self._noting and self._noting.is_alive()) and not self._is_noted():
            self._noting = _Background(self._note)

    def _add(self, section: Section, program: JobEntry) -> None:
        job, gap = self._opened.open(program), None if section.pipeline else section
        pipeline = section.pipeline or program.by_name()[section.analysis]
        self._followers.append(_Follower(job, pipeline, Reading(on_progress=self._confirmer.wake), gap=gap))
        if job.id not in self._capturing:
            self._capturing[job.id] = _Background(
                lambda: self._persist(job, lambda: self._captures.follow(job))
            )

    def _start(self, follower: _Follower) -> None:
        job, analysis = follower.job, follower.pipeline.name
        backlog = self._backlog(follower)

        def record() -> None:
            legs = [own.leg_of_job for own in backlog or [follower]]
            # Noting waits for its turn at the disk, and has nothing to add to a later leg that is listed.
            if follower.gap or not (all(leg.is_later for leg in legs) and self._recorder.has_runs(legs)):
                self._note()
            asked: Steps = job.spec.by_name()[analysis].steps
            if follower.gap:
                if self._recorder.has_runs([follower.gap.run]):  # The cluster forgets old legs.
                    self._recorder.record(job, analysis, asked, follower.reading, follower.gap)
            elif len(backlog) < 2 or not self._catch_up(backlog):
                self._note_job(follower)
                self._recorder.record(job, analysis, asked, follower.reading)

        follower.task = _Background(lambda: self._persist(job, record))

    def _backlog(self, first: _Follower) -> list[_Follower]:
        """The follower and the next ones of its analysis, as far as they wait and their jobs are over."""

        def has_all_results(follower: _Follower) -> bool:
            program = self._programs.get(follower.job.id)
            return follower.task is None and not follower.gap and program is not None and program.is_over

        own = (other for other in self._followers if other.pipeline.name == first.pipeline.name)
        return list(takewhile(has_all_results, dropwhile(lambda other: other is not first, own)))

    def _catch_up(self, backlog: list[_Follower]) -> bool:
        """Writes many legs at once, since a commit for each may take longer than the leg did.

        Returns whether the first is recorded.
        """

        def source_of(follower: _Follower) -> RowSource:
            job, analysis = follower.job, follower.pipeline.name
            self._note_job(follower)
            return RowSource(
                job, analysis, job.spec.by_name()[analysis].steps, follower.reading, follower.run
            )

        written = self._recorder.catch_up(map(source_of, backlog))
        with self._turn:
            for follower, source in zip(backlog, written, strict=False):
                if follower.reading is source.reading:  # Otherwise `_mend` has found its rows gone already.
                    follower.task = follower.task or cast(_Background, current_thread())
        return bool(written)

    def _note_job(self, follower: _Follower) -> None:
        self._recorder.note_definitions(follower.job)
        with suppress(ClusterError):  # The results must not wait for a scheduler that is away.
            self._recorder.note_arrays(loops.call(self._directory.run(follower.leg_of_job)))

    def _persist(self, job: Job, work: Callable[[], None]) -> None:
        """Tries again for as long as the job is listed. The loop ends the command if the cluster is gone."""
        while True:
            try:
                work()
                return
            except ClusterError as error:
                if job.id not in self._programs:
                    self._say(f"Run {job.run} of job {job.name!r} is not recorded to its end: {error}")
                    return
                if self._stopped.wait(POLL_S):
                    return

    def _note(self) -> None:
        for recipe in self._recipes[:-1]:  # A recipe that was cancelled has left no heir its runs.
            if not self._recorder.has_runs(recipe.compiled_runs):
                self._recorder.note_runs(recipe.history.segments)
        campaign = self._campaign
        self._recorder.note_runs(campaign.history.segments)
        if warning := orphans.of_hidden_rows(campaign.history.segments):
            self._say(warning)
        if self._recorder.manifest.job_id != campaign.id:
            # If this recorder is killed, the next must still find the backlog of the replaced recipes.
            oldest = next((other.id for other in self._recipes if other.id != campaign.id), 0)
            self._recorder.note(job_id=campaign.id, replaced_id=oldest, recipe="")

    def _is_noted(self) -> bool:
        recorder, campaign = self._recorder, self._campaign
        is_current = recorder.manifest.job_id == campaign.id and recorder.knows(campaign.history.segments)
        return is_current and not (self._noting and self._noting.is_alive())

    def _occasion(self) -> _Occasion:
        campaign, progress, present = self._campaign, self._progress, self._progress.run
        latest = campaign.history.segments[-1] if campaign.history.segments else Segment(NO_LEG, 0, 0)
        passed = -1 if progress.checkpoint is None else progress.checkpoint
        ahead, finished = set(), set()
        for job in self._programs.values():
            for pipeline in job.pipelines:
                _, end, watermark, is_suspended, _ = progress.of(pipeline)
                if job.is_over or (pipeline.past and watermark.step >= end):
                    finished.add(pipeline.id)
                elif job.run == present and not is_suspended:
                    ahead |= {
                        (job.run, checkpoint.step)
                        for checkpoint in watermark.checkpoints[:1]
                        if checkpoint.step > passed + 1
                    }
                else:
                    ahead |= {(job.run, checkpoint.step) for checkpoint in watermark.checkpoints}
        checkpoint = progress.checkpoint if latest.run == present else None
        first_steps = min(2, progress.accepted) if latest.run == present else 0
        return _Occasion(
            campaign.id,
            latest.run,
            not latest.unserved,
            latest.unserved and latest.has_ended,
            sum(segment.is_forgotten for segment in campaign.history.segments),
            first_steps,
            checkpoint,
            frozenset(ahead),
            frozenset(finished),
            self._termination.states,
        )

    def _save(self, occasion: _Occasion) -> None:
        campaign, room_bytes, saved = self._campaign, self._states_bytes, None
        if campaign.is_active:  # Otherwise the job has let go of its states.
            save = saving.save(
                self._directory, campaign.id, campaign.name, self._states, room_bytes, True, self._experience
            )
            saved = loops.call(save)
        self._mend()
        if saved is not None:
            self._announcer.note_save(saved, occasion.run, occasion.checkpoint)

    def _save_growing_captures(self) -> None:
        """The kill may come before they are whole. But so may new workers, so none is cut short for good."""
        growing, followers = self._termination.growing, self._followers
        if growing == self._drafted or (self._drafting and self._drafting.is_alive()):
            return
        by_job = defaultdict[Job, dict[str, list[int]]](dict)
        for own in (own for own in followers if own.pipeline.id in growing and not own.gap):
            by_job[own.job][own.pipeline.name] = [event.step for event in growing[own.pipeline.id]]

        def save() -> None:
            try:
                for job, steps in by_job.items():
                    self._captures.save_unfinished(job, steps)
            except (ClusterError, OSError) as error:
                self._say(f"An unfinished capture is not yet saved: {error}")
                self._stopped.wait(storage.RETRY_S)
                self._drafted = {}

        self._drafted = growing
        self._drafting = _Background(save)

    def _mend(self) -> None:
        """Checks that the directory still has all that was written to it, and fetches the rest again."""
        by_analysis, followers = defaultdict[str, list[_Follower]](list), list(self._followers)
        for follower in followers:
            by_analysis[follower.pipeline.name].append(follower)
        for analysis, own in by_analysis.items():
            if self._recorder.is_intact(analysis, [(follower.run, follower.reading) for follower in own]):
                continue
            for follower in own:
                if self._recorder.has_lost_rows(analysis, follower.run, follower.reading):
                    with self._turn:
                        follower.reading, follower.task = Reading(on_progress=self._confirmer.wake), None
        self._captures.mend({follower.job.id: follower.job for follower in followers})

    def _announce(self) -> None:
        if not self._announcer.is_waiting:
            return
        pipelines = {job: by_name for recipe in self._recipes for job, by_name in recipe.pipelines.items()}
        analyses = [
            RecordedSoFar(
                follower.leg_of_job,
                follower.job.id,
                pipeline := pipelines[follower.job.id][follower.pipeline.name],
                self._progress.of(pipeline),
                FOREVER if follower.is_done else follower.reading.next_step,
            )
            for follower in self._followers
            if follower.job.id in pipelines and not follower.gap
        ]
        for warning in self._announcer.announce(analyses):
            self._say(warning)

    def _outcome(self) -> tuple[bool, ClusterError | None]:
        """Whether the command has nothing more to record, and the error that it ends with."""
        campaign, until = self._campaign, self._until
        latest_legs = {  # Of a run's legs, only the latest can end the command.
            run.whole_run: (run, refused)
            for recipe in self._recipes
            if recipe.id not in self._earlier
            for run, refused in recipe.compiled_runs.items()
        }
        # A simulation may end on a new cluster before the recipe has been compiled there.
        present, uncompiled = self._progress.run, NO_LEG
        if campaign.restored_in > self._began_in and present and present.whole_run not in latest_legs:
            latest_legs[present.whole_run] = (uncompiled := present, None)
        for run, refused in latest_legs.values():
            jobs = [job for recipe in self._recipes for job in recipe.programs_in(run)]
            if refused:  # A refusal for one leg's blocks ends nothing.
                refusal = refused.error(campaign.name)
                if not jobs and run not in self._over and until != "cancelled" and self._is_final(refused):
                    return self._is_recorded(run), refusal
                self._say(f"{refusal}. The command goes on.")
            is_followed = run not in self._over and (jobs or run == uncompiled)
            if not is_followed or until == "cancelled" or not self._progress.has_ended(run):
                continue
            reason = next((job.aborted for job in jobs if job.aborted), self._progress.why_aborted(run))
            if not all(job.is_over for job in jobs):
                self._name_stalled(run)
            elif reason and until == "closed":
                news = f"Run {run} {reason.description}. Waiting for the simulation to restart."
                self._say(news, logging.INFO)
            else:
                error = ClusterError(reason.warning(campaign.name))
                return self._is_recorded(run), error if reason and until == "ended" else None
        if campaign.may_grow:
            return False, None
        error = ClusterError(
            f"job {campaign.name!r} was replaced by one that is not kept in {self._recorder.directory}"
        )
        return self._is_recorded(None), error if campaign.is_replaced else None

    def _is_final(self, refused: RunRefusal) -> bool:
        """A lack of room is final only once further workers have had the command's timeout to join.

        In a run that redistributes, no refusal is final before its end, since the next blocks may fit.
        Nor is a replacement's, while the command's own recipe has yet to be compiled in its place.
        """
        campaign, has_ended = self._campaign, self._progress.has_ended(refused.run)
        falls_back = campaign.id not in self._earlier and refused.run not in campaign.compiled_runs
        if (refused.run.is_later or falls_back) and campaign.is_active:
            return has_ended
        waited_s = time.monotonic() - self._refused_at.setdefault(refused, time.monotonic())
        may_change = (refused.workers_bytes or refused.is_retried) and campaign.is_active and not has_ended
        return not may_change or (not refused.is_retried and waited_s >= self._directory.timeout_s)

    def _is_recorded(self, last_run: Leg | None) -> bool:
        """Whether all results and captures are on disk, up to the end of that run."""
        # A replacement that was refused lists one of the runs again, and its recipe comes last.
        runs = [*{run.whole_run: None for recipe in self._recipes for run in recipe.compiled_runs}]
        last = last_run.whole_run if last_run else None
        later = runs[runs.index(last) + 1 :] if last in runs else []
        own = [follower for follower in self._followers if follower.leg_of_job.whole_run not in later]
        for run in {follower.leg_of_job for follower in own if follower.is_stalled}:
            self._name_stalled(run)
        has_open_gap = any(
            recipe.unserved_run.is_same_run(last_run) and recipe.programs_in(last_run)
            for recipe in self._recipes
            if last_run
        )
        return all(map(self._is_written, own)) and not has_open_gap

    def _name_stalled(self, run: Leg) -> None:
        if self._progress.has_ended(run):
            for follower in self._followers:
                if follower.leg_of_job == run and follower.is_stalled and not follower.is_done:
                    self._say(
                        f"Run {run} has ended, but {follower.pipeline.name!r} has not. The command waits "
                        "for its results, until the job is cancelled."
                    )

    def _say(self, text: str, level: int = logging.WARNING) -> None:
        if text not in self._said:
            self._said.add(text)
            logger.log(level, "%s", text)


class _Saver:
    """Makes one save at a time, and tries one that fails again."""

    def __init__(self) -> None:
        self.task: _Background | None = None
        self._begun: _Occasion | None = None
        self._saved: _Occasion | None = None
        self._error: Exception | None = None
        self._pause_s, self._retry_at = storage.RETRY_S, 0.0
        self._give_up_at: float | None = None

    def advance(self, occasion: _Occasion, save: Callable[[], None]) -> None:
        if self.task and self.task.is_alive():
            return
        if self.task and self._begun:
            self._finish(self._begun, self.task.error)
            self.task = None
        if occasion != self._saved and time.monotonic() >= self._retry_at:
            self._begun, self.task = occasion, _Background(save)

    def hurry(self) -> None:
        """Cuts the pause after a failed save down to the shortest."""
        self._pause_s = storage.RETRY_S
        self._retry_at = min(self._retry_at, time.monotonic() + storage.RETRY_S)

    def has_saved(self, occasion: _Occasion) -> bool:
        if self.task is None:
            return self._saved == occasion
        return self._begun == occasion and not (self.task.is_alive() or self.task.error)

    def has_finished(self, occasion: _Occasion) -> bool:
        """For the command's end. A save that fails for a minute raises, unless the disk is at fault."""
        if self.task is None and self._saved == occasion:
            return True
        error = self._error
        if error and (isinstance(error, saving.DiskError) or storage.is_passing_fault(error)):
            error = self._give_up_at = None
        self._give_up_at = self._give_up_at or time.monotonic() + LONGEST_RETRY_S
        if self.task is None and error and time.monotonic() >= self._give_up_at:
            raise error
        return False

    def _finish(self, occasion: _Occasion, error: Exception | None) -> None:
        self._error = error
        if isinstance(error, ClusterError | OSError | ValueError):
            logger.warning(
                "The states are not saved, and it is tried again in %g s: %s", self._pause_s, error
            )
            self._retry_at = time.monotonic() + self._pause_s
            self._pause_s = min(2 * self._pause_s, LONGEST_RETRY_S)
        elif error:
            raise error
        else:
            self._saved, self._pause_s = occasion, storage.RETRY_S
