"""How a new job gets its first step.

The coming steps are already promised to the running jobs, so a new one is invited to them by offers of its
own. It starts at the first of those once the ranks have agreed. If a rank got there first, it is invited
again from a later step, until none is left and it starts after them all. So it never begins with a skip.

A replacement starts where the promises to the old job end. It is invited only to the first steps of a slow
run, which were promised further ahead than the pace calls for. A recipe that came before the run's first put
owes a result for every step. It is offered the coming ones like any other, unless it has come too late.
"""

from collections.abc import Collection, Sequence

from tailrace.protocol.control.placement import JobEntry
from tailrace.protocol.control.progress_report import ProgressReport
from tailrace.protocol.control.run_state import Offer, RunState
from tailrace.scheduler.flow import leases

PREPARING_S = 2.0
"""How long `wait_for_analysis` waits for a recipe that may never be ready, once a higher priority is.

One that waits only for the cluster has no such limit. See `verdicts.is_on_its_way`.
"""


class Newcomers:
    def __init__(self) -> None:
        self._compiling: Collection[int] = ()
        self._may_wait = self._may_hold = self._is_any_on_its_way = False
        self.is_any_starving = False
        """Whether `wait_for_analysis` is to wait for a recipe that owes no step, and so holds none back."""
        self._first_offer_at: float | None = None
        self._invitations: dict[int, int] = {}
        """By job that has yet to start: how often it has been invited."""

    @property
    def is_inviting(self) -> bool:
        return any(self._invitations.values())

    def await_recipes(
        self, compiling: Collection[int], *, may_wait: bool, is_any_on_its_way: bool, may_hold: bool = True
    ) -> None:
        """Notes the priorities of the recipes that came before the run's first put, and have no job yet.

        `may_wait` says whether `wait_for_analysis` should still wait for the recipes that are not ready, and
        `may_hold` whether the other jobs' offers should too.
        """
        self._compiling, self._may_wait, self._is_any_on_its_way = compiling, may_wait, is_any_on_its_way
        self._may_hold = may_hold

    def unready(self, run_state: RunState, running: Sequence[JobEntry]) -> list[int]:
        """The priorities of the recipes that owe a result for every step, and have yet to start."""
        due = (job for job in running if job.due_from is not None)
        return [*self._compiling, *(job.priority for job in due if not run_state.has_started(job))]

    def holds_first_step(
        self, run_state: RunState, running: Sequence[JobEntry], invited: JobEntry | None = None
    ) -> bool:
        """Whether nothing is to be offered yet, because no job has started above every awaited recipe."""
        if invited and invited.due_from is not None:  # Its steps have been promised to others already.
            return False
        started = [job.priority for job in running if job is invited or run_state.has_started(job)]
        awaited = self.unready(run_state, running) if self._may_hold else []
        return not started or any(priority >= max(started) for priority in awaited)

    def holds_priority(self, priority: int, run_state: RunState, running: Sequence[JobEntry]) -> bool:
        """Whether its jobs get no offer yet, because an equal or higher recipe is about to start too."""
        unready = self.unready(run_state, running) if self._may_hold and self._is_any_on_its_way else []
        return any(own >= priority for own in unready)

    def is_preparing(self, run_state: RunState, running: Sequence[JobEntry], now: float) -> bool:
        """As `Schedule.preparing`. It holds back no offer, so a higher job gets whatever is put meanwhile."""
        if run_state.next_offer and self._first_offer_at is None:
            self._first_offer_at = now
        if self.is_any_starving:
            return True
        is_early = self._first_offer_at is not None and now - self._first_offer_at < PREPARING_S
        if not (awaited := self.unready(run_state, running) if self._may_wait else []):
            return False
        is_highest = all(job.priority <= max(awaited) for job in running if run_state.has_started(job))
        return is_early or self._is_any_on_its_way or is_highest

    def next_in_line(
        self, run_state: RunState, jobs: Sequence[JobEntry], progress: ProgressReport
    ) -> tuple[JobEntry, int] | None:
        """The ready job of the highest priority, and its earliest step. None while that one is invited."""
        ready = leases.ready_jobs(run_state, jobs, progress)
        self._invitations = {job.id: self._invitations.get(job.id, 0) for job in ready}
        job = max(ready, key=lambda job: job.priority, default=None)
        if job is None or any(run_state.offered_to(pipeline.id) for pipeline in job.pipelines):
            return None
        schedule = run_state.schedule
        later = min(schedule.reached + 2 ** self._invitations[job.id] - 1, schedule.after_promised)
        return job, max(later, progress.contracts.since)

    def may_invite(self, job: JobEntry, first: int, run_state: RunState, *, is_late: bool = False) -> bool:
        """The jobs that are ready before a run's first offer simply start together.

        A job `is_late` if coming steps have been promised without it, which it must not skip once it runs.
        If the ranks no longer wait for it, only an invitation keeps their next put from beating its offer.
        """
        is_any_left = first < run_state.schedule.after_promised or not self._invitations[job.id]
        is_awaited = job.due_from is not None and self._may_wait
        return run_state.next_offer > 0 and is_any_left and (is_late or not is_awaited)

    def note_invited(self, job: JobEntry) -> None:
        self._invitations[job.id] += 1


def start_invited(run_state: RunState, running: Sequence[JobEntry], agreed: Sequence[Offer]) -> RunState:
    """Starts the jobs whose invitations are among these offers."""
    for job in (job for job in running if not run_state.has_started(job)):
        own = {pipeline.id for pipeline in job.pipelines}
        if joined := [offer.step for offer in agreed if not own.isdisjoint(offer.readers)]:
            run_state = leases.start_job(run_state, job, running, min(joined), joined)
    return run_state
