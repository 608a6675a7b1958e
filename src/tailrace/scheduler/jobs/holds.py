"""Peeks and streams last only while their clients hold them, so that one which dies leaves no job behind."""

from math import inf

from tailrace.protocol.state_machine import Machine
from tailrace.protocol.wire import messages as m
from tailrace.scheduler.jobs.registry import JobRegistry

HOLD_TICKS = 50
"""How long a `Hold` lasts. A restarted scheduler gives each job this long for its client to come back."""
STREAM_HOLD_TICKS = 300
"""A peek is simply submitted again, but a stream would lose steps. So its readers may pause for longer."""


class Holds:
    def __init__(self, machine: Machine, registry: JobRegistry) -> None:
        self._machine, self._registry = machine, registry
        self._heard_at: dict[int, dict[int, float]] = {}
        """By job and reader: the tick of its latest `Hold`, or minus infinity once it has let go."""

    def hold(self, hold: m.Hold) -> None:
        if hold.reader in (readers := self._heard_at.get(hold.job, {})):
            readers[hold.reader] = self._machine.ticks if hold.keep else -inf

    def renew(self, job_id: int) -> None:
        """An open `Submit` holds its job for each reader that has not let go."""
        for reader, heard_at in self._heard_at.get(job_id, {}).items():
            self.hold(m.Hold(job_id, heard_at > -inf, reader))

    def sweep(self) -> None:
        """Cancels a job that lacks a reader. Forgets it once it has none, and all workers know of its end."""
        registry, ticks, progress = self._registry, self._machine.ticks, self._registry.admission.progress
        held = [job for job in registry.jobs.values() if job.is_peek or job.is_stream]
        self._heard_at = {
            job.id: self._heard_at.get(job.id) or dict.fromkeys(range(job.pipelines[0].readers or 1), ticks)
            for job in held
        }
        for job in held:
            since = ticks - (HOLD_TICKS if job.is_peek else STREAM_HOLD_TICKS)
            is_present = [heard_at >= since for heard_at in self._heard_at[job.id].values()]
            if not job.is_over and not all(is_present):
                registry.cancel(job.id)
            elif not any(is_present) and progress and progress.revision >= job.revision:
                registry.discard(job.id)

    def has_ended(self, job_id: int) -> bool:
        """Whether the job is forgotten, or is over and only kept for readers that have yet to let go."""
        job, readers = self._registry.jobs.get(job_id), self._heard_at.get(job_id)
        return job is None or readers is None or (job.is_over and max(readers.values()) > -inf)
