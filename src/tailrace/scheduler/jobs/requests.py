"""Analysts' requests to submit and cancel jobs, and to steer. Each is answered once it has taken effect."""

from typing import TypeAlias

from tailrace.protocol.control import endings
from tailrace.protocol.control.placement import JobEntry, Placement
from tailrace.protocol.control.progress_report import ProgressReport
from tailrace.protocol.state.legs import NO_LEG
from tailrace.protocol.state_machine import Link, Machine, Payload
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire.campaign_messages import Follow, Forget, Forgotten, Pin, Pinned, Propose
from tailrace.scheduler.flow import steering
from tailrace.scheduler.jobs.gatherings import Gatherings
from tailrace.scheduler.jobs.holds import Holds
from tailrace.scheduler.jobs.registry import JobRegistry
from tailrace.scheduler.jobs.supervisor import Supervisor

REMEMBERED_REFUSALS = 64

Request: TypeAlias = m.Submit | Propose | Pin | Forget | Follow | m.Cancel | m.Hold | m.Steer
_Answer: TypeAlias = m.Reply | Pinned | Forgotten


class RequestHandler:
    def __init__(self, machine: Machine, registry: JobRegistry, supervisor: Supervisor) -> None:
        self._machine, self._registry, self._supervisor = machine, registry, supervisor
        self._holds = Holds(machine, registry)
        self.gatherings = Gatherings()
        self._requests: dict[Link, tuple[Request, Payload]] = {}
        self.revision = 0
        """The latest revision of the placement that every serving worker knows."""
        self._steered: dict[Link, tuple[int, int]] = {}
        """For each steering request: the epoch and the serial of the first run state that has its value."""
        self._loaded_at: dict[Link, int] = {}
        """For each submitted job that only waits for the ranks' votes: the tick since which it has."""
        self._refusals: dict[int, str] = {}
        """The jobs that were taken on, and then failed to load."""

    def enter(self, link: Link, request: Request, payload: Payload) -> None:
        self.leave(link)
        self._requests[link] = (request, payload)
        if isinstance(request, m.Hold):
            self._holds.hold(request)
        elif isinstance(request, m.Submit) and (refusal := self.gatherings.enter(link, request)):
            self._answer(link, m.Reply(refusal))

    def leave(self, link: Link) -> None:
        """Forgets a link's request.

        If it submitted a job whose program has yet to be uploaded, that job could never start and is
        discarded. A recipe that it was to replace goes on.
        """
        self.gatherings.leave(link)
        self._steered.pop(link, None)
        self._loaded_at.pop(link, None)
        request, _ = self._requests.pop(link, (None, b""))
        asked = {other.job for other, _ in self._requests.values() if isinstance(other, m.Submit)}
        if (
            isinstance(request, m.Submit)
            and request.job not in asked
            and self._registry.awaits_upload(request.job)
        ):
            self._supervisor.fail(self._registry.jobs[request.job], "its analyst has gone")

    def is_pending(self, job_id: int) -> bool:
        """Whether an analyst can still be told that the job is refused, as a recipe's always can."""
        job = self._registry.jobs[job_id]
        asked = any(
            isinstance(request, m.Submit) and request.job == job_id for request, _ in self._requests.values()
        )
        return (asked or not job.is_from_analyst) and job.state == "running"

    def refuse(self, job: JobEntry, reason: str) -> None:
        self._supervisor.fail(job, reason)
        self._refusals = dict([*self._refusals.items(), (job.id, reason)][-REMEMBERED_REFUSALS:])

    def _unloadable_jobs(self) -> list[tuple[JobEntry, str]]:
        """The jobs that have yet to start and that some worker cannot load, each with the error."""
        progress = self._registry.admission.progress
        errors = progress.pipelines.load_errors if progress else {}
        return [
            (job, errors[pipeline.id])
            for job in (self._registry.unfinished() if errors else ())
            for pipeline in job.pipelines
            if pipeline.id in errors and not self._registry.has_started(job)
        ]

    def serve(self, placement: Placement) -> None:
        """Acts on each open request, and answers those that have taken effect."""
        self._holds.sweep(placement)
        for blocked, reason in (*self._registry.blocked_jobs(), *self._unloadable_jobs()):
            if blocked.id in self._registry.jobs and self.is_pending(blocked.id):
                self.refuse(blocked, reason)
        for link, (request, packed) in list(self._requests.items()):
            answer: _Answer | None
            match request:
                case m.Submit(seat=m.ReaderSeat()):
                    answer = None
                case m.Submit():
                    answer = self._submit(link, request, packed, placement)
                case Propose():
                    answer = self._propose(request, packed, placement)
                case Pin():
                    answer = self._supervisor.pin(request, self._machine.ticks)
                    # Whoever has saved the states may stop the workers next, so they must know of it.
                    if request.saved and self.revision < self._registry.table.revision:
                        answer = None
                case Forget():
                    answer = self._supervisor.forget(request)
                    if answer.is_known and self.revision < self._registry.table.revision:
                        answer = None
                case Follow():
                    answer = m.Reply() if self.revision >= self._supervisor.follow(request) else None
                case m.Cancel():
                    answer = self._cancel(request)
                case m.Hold(job, keep):
                    answer = m.Reply() if keep or self._holds.has_ended(job) else None
                case m.Steer():
                    answer = self._steer(link, request)
            if answer:
                self._answer(link, answer)
        run = self._registry.open_run
        for links in self.gatherings.due(run.id if run else NO_LEG):
            self._submit_stream(links, placement)

    def _answer(self, link: Link, answer: _Answer) -> None:
        self.leave(link)
        self._machine.send(link, answer)

    def _submit_stream(self, links: list[Link], placement: Placement) -> None:
        """Acts on the request of the first reader, and gives every reader the answer."""
        request, packed = self._requests[links[0]]
        assert isinstance(request, m.Submit)
        if answer := self._submit(links[0], request, packed, placement):
            for link in links:
                self._answer(link, m.Reply(answer.refusal, job=request.job))

    def _submit(self, link: Link, request: m.Submit, packed: Payload, placement: Placement) -> m.Reply | None:
        registry = self._registry
        self._holds.renew(request.job)
        if request.job in self._refusals:
            return m.Reply(self._refusals.pop(request.job))
        job = registry.jobs.get(request.job)
        if job is None and (version := registry.table.versions.get(request.job)):
            # The ranks have redistributed before it started, so the cluster compiles it for the new blocks.
            span = version.spans[-1]
            if refusal := span.refusal:
                self._supervisor.cancel(version.id)
                return m.Reply(refusal)
            if (job := registry.jobs.get(span.job)) is None:
                is_latest = registry.table.record(version.name).is_latest(version)
                return m.Reply() if not is_latest or self._has_waited_long(link) else None
        if job is None:
            refusal = self._supervisor.submit(request, packed, placement)
            return m.Reply(refusal) if refusal else None
        if job.is_over and job.aborted == endings.LEFT_BEHIND:
            registry.discard(job.id)  # The client builds it for the new blocks, and submits that.
            return m.Reply(str(job.aborted))
        if (progress := self._progress_since(job)) is None or registry.may_yet_be_blocked(job):
            return None
        ids = {pipeline.id for pipeline in job.pipelines}
        if job.state != "running" or ids <= progress.pipelines.watermarks.keys():
            return m.Reply()
        if not ids.isdisjoint(progress.pipelines.loading) or registry.has_started(job):
            return None
        # A silent rank delays the job's first step, but need not keep the analyst waiting.
        is_rank_silent = self._has_waited_long(link) or progress.contracts.adopted < job.revision
        return m.Reply() if is_rank_silent else None

    def _has_waited_long(self, link: Link) -> bool:
        ticks = self._machine.ticks
        return ticks - self._loaded_at.setdefault(link, ticks) >= TIMEOUTS.silent_rank

    def _propose(self, request: Propose, recipe: Payload, placement: Placement) -> m.Reply | None:
        if (version := self._registry.table.versions.get(request.campaign)) is None:
            if repeated := self._supervisor.repeat(request):
                is_known = self.revision >= self._registry.table.records[request.name].revision
                return m.Reply(job=repeated) if is_known else None
            refusal = self._supervisor.propose(request, recipe, placement)
            return m.Reply(refusal) if refusal else None
        return m.Reply() if self.revision >= version.revision else None

    def _cancel(self, request: m.Cancel) -> m.Reply | None:
        registry = self._registry
        job_id = self._supervisor.cancel(request.job, request.keeps_states)
        if (version := registry.table.versions.get(request.job)) and self.revision < version.revision:
            return None
        if version and request.keeps_states:  # A save follows, which must find every program's last states.
            is_cancelling = any(job.state == "cancelling" for job in registry.table.programs(version.name))
            if is_cancelling or self.revision < registry.table.records[version.name].revision:
                return None
        job, run = registry.jobs.get(job_id), registry.run
        progress = self._progress_since(job) if job else None
        if job and not (job.is_over and progress):
            return None
        if run is None:
            return m.Reply()
        last_step = self._last_step_for(job, progress) if job and progress and job.run == run.id else -1
        if last_step >= run.first_step:
            return m.Reply(last_step=last_step)
        if (
            job
            and (not version or version.is_one_program)
            and job.run.is_other_leg(run.id)
            and run.first_step
        ):
            # That program has had steps of no later leg.
            return m.Reply(last_step=run.first_step - 1)
        own = version.spans if version else []
        ends = [
            span.end for span in own if span.job and span.run.is_other_leg(run.id) if span.first < span.end
        ]
        return m.Reply(last_step=max(ends) - 1 if ends else None)

    def _last_step_for(self, job: JobEntry, progress: ProgressReport) -> int:
        """The last step that ranks may send for a cancelled job, or call accepted for its sake alone."""
        run_state = self._registry.admission.run_state
        schedule = run_state.schedule
        if progress.contracts.adopted < job.revision:  # A silent rank still cuts by the old contract.
            return schedule.after_promised - 1
        first_readers = {offer.step: offer.readers for offer in reversed(schedule.offers)}
        first_readers |= dict.fromkeys(schedule.admitted, ())
        others = (pipeline for other in self._registry.unfinished() for pipeline in other.pipelines)
        admissible_without = (
            step
            for pipeline in others
            for step, readers in first_readers.items()
            if not pipeline.draining and run_state.asks(pipeline, step)
            if pipeline.id not in readers and step not in run_state.cursors[pipeline.id].leased
        )
        return max(schedule.reached - 1, progress.contracts.since - 1, *admissible_without)

    def _steer(self, link: Link, request: m.Steer) -> m.Reply | None:
        registry, admission = self._registry, self._registry.admission
        if registry.run is None or not registry.run.id.is_same_run(request.run):
            return m.Reply(steering.NO_RUN)
        if link not in self._steered:
            if refusal := steering.why_refused(request, admission.run_state) or registry.why_not_steer(
                [request.name]
            ):
                return m.Reply(refusal)
            admission.steer(request.name, request.numbers)
            self._steered[link] = (admission.run_state.schedule.epoch, admission.serial + admission.has_news)
        progress = admission.progress
        return m.Reply() if progress and (progress.epoch, progress.serial) >= self._steered[link] else None

    def _progress_since(self, job: JobEntry) -> ProgressReport | None:
        """The latest progress report, if all workers and all ranks that answer know the job's state."""
        progress = self._registry.admission.progress
        return progress if progress and progress.contracts.answered >= job.revision else None
