"""Peeks and streams last only while their clients hold them, so that one which dies leaves no job behind."""

from collections import defaultdict
from math import inf

from msgspec.structs import replace

from tailrace.protocol.control.placement import JobEntry, Placement
from tailrace.protocol.state_machine import Machine
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import messages as m
from tailrace.scheduler.jobs.registry import JobRegistry
from tailrace.scheduler.placement import quotas

HOLD_TICKS = 50
"""How long a `Hold` lasts. A restarted scheduler gives each job this long for its client to come back."""
STREAM_HOLD_TICKS = 300
"""A peek is simply submitted again, but a stream would lose steps. So its readers may pause for longer."""


class Holds:
    """A stream has a job for each leg of its run. All are held together, by the id of the first."""

    def __init__(self, machine: Machine, registry: JobRegistry) -> None:
        self._machine, self._registry = machine, registry
        self._ticks = self._swept_at = 0
        """How many of the machine's ticks have had a sweep, and the latest of them.

        Only those count as a reader's silence. A scheduler that awaits its workers may be the one cut off.
        So may one that misses workers, and has heard no simulation since.
        """
        self._absent_despite_ranks: set[str] = set()
        self._heard_at: dict[int, dict[int, float]] = {}
        """By job and reader: the tick of its latest `Hold`, or minus infinity once it has let go."""
        self._finished: dict[int, dict[int, int]] = {}
        """By job and reader: `Hold.finished`."""

    def hold(self, hold: m.Hold) -> None:
        if hold.reader in (readers := self._heard_at.get(hold.job, {})):
            readers[hold.reader] = self._ticks if hold.keep else -inf
            self._finished[hold.job][hold.reader] = hold.finished
        elif not hold.keep:  # A stream has no program if its ranks have redistributed before it started.
            self._cancel_version(hold.job)

    def _cancel_version(self, first: int) -> None:
        if (version := self._registry.table.versions.get(first)) and version.is_dict and not version.ending:
            self._registry.table.end_version(first, "cancelled")

    def renew(self, job_id: int) -> None:
        """An open `Submit` holds its job for each reader that has not let go."""
        for reader, heard_at in self._heard_at.get(job_id, {}).items():
            self.hold(m.Hold(job_id, heard_at > -inf, reader))

    def sweep(self, placement: Placement) -> None:
        absent, progress = {member.id for member in placement.absent}, self._registry.admission.progress
        if progress and progress.present and progress.ranks.putting:
            self._absent_despite_ranks = absent
        self._ticks += self._machine.ticks > self._swept_at and absent <= self._absent_despite_ranks
        self._swept_at = self._machine.ticks
        table, held = self._registry.table, defaultdict[int, list[JobEntry]](list)
        for version in (version for version in table.versions.values() if version.is_dict):
            for job in table.programs(version.name):
                if job.version == version.id and (job.is_peek or job.is_stream):
                    held[version.id].append(job)
        self._heard_at = {
            first: self._heard_at.get(first)
            or dict.fromkeys(range(jobs[0].pipelines[0].readers or 1), self._ticks)
            for first, jobs in held.items()
        }
        self._finished = {first: self._finished.get(first, {}) for first in held}
        for first, jobs in held.items():
            self._hear_through_workers(first, jobs)
            self._free_finished(first, jobs)
            self._end_if_deserted(first, jobs)

    def _hear_through_workers(self, first: int, jobs: list[JobEntry]) -> None:
        """A reader that cannot reach the scheduler still holds its stream while a worker hears from it."""
        progress, heard_at = self._registry.admission.progress, self._heard_at[first]
        own = {job.id for job in jobs}
        for pipeline, reader in progress.pipelines.readers if progress else ():
            if pipeline in own and heard_at.get(reader, -inf) > -inf:
                heard_at[reader] = max(heard_at[reader], self._ticks - TIMEOUTS.reader)

    def _free_finished(self, first: int, jobs: list[JobEntry]) -> None:
        """Drops the steps of a job that every reader has finished, which lets the stream's next job start."""
        finished = {self._finished[first].get(reader) for reader in self._heard_at[first]}
        for job in (job for job in jobs if job.is_over and finished == {job.id}):
            self._registry.table.put(replace(next(quotas.emptied([job]), job), is_recorded=True))

    def _end_if_deserted(self, first: int, jobs: list[JobEntry]) -> None:
        """Cancels what lacks a reader. Forgets it once it has none, and all workers know of its end."""
        registry, progress = self._registry, self._registry.admission.progress
        since = self._ticks - (HOLD_TICKS if jobs[0].is_peek else STREAM_HOLD_TICKS)
        is_present = [heard_at >= since for heard_at in self._heard_at[first].values()]
        if all(is_present):
            return
        self._cancel_version(first)
        for job in jobs:
            registry.cancel(job.id)
        have_ended = progress and all(job.is_over and progress.revision >= job.revision for job in jobs)
        if have_ended and not any(is_present):
            for job in jobs:
                registry.discard(job.id)
            if first in registry.table.versions:
                registry.table.remove_version(first)

    def has_ended(self, first: int) -> bool:
        """Whether its jobs are forgotten, or are over and only kept for readers that have yet to let go."""
        jobs = [job for job in self._registry.jobs.values() if job.version == first]
        if not jobs or (readers := self._heard_at.get(first)) is None:
            return True
        return all(job.is_over for job in jobs) and max(readers.values()) > -inf
