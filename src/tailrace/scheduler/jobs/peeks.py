"""Jobs that last only while their client holds them, so that a client which dies leaves none behind."""

from tailrace.protocol.state_machine import Machine
from tailrace.protocol.wire import messages as m
from tailrace.scheduler.jobs.registry import JobRegistry

HOLD_TICKS = 50
"""How long a `Hold` lasts. A restarted scheduler gives each job this long for its client to come back."""


class Peeks:
    def __init__(self, machine: Machine, registry: JobRegistry) -> None:
        self._machine, self._registry = machine, registry
        self._held_until: dict[int, int] = {}

    def hold(self, hold: m.Hold) -> None:
        if hold.job in self._held_until:
            self._held_until[hold.job] = self._machine.ticks + HOLD_TICKS if hold.keep else 0

    def sweep(self) -> None:
        """Cancels the jobs that nobody holds, and forgets them once every worker knows of their end."""
        registry, ticks, progress = self._registry, self._machine.ticks, self._registry.admission.progress
        peeks = [job for job in registry.jobs.values() if job.is_peek]
        self._held_until = {job.id: self._held_until.get(job.id, ticks + HOLD_TICKS) for job in peeks}
        for job in peeks:
            if ticks <= self._held_until[job.id]:
                continue
            if not job.is_over:
                registry.cancel(job.id)
            elif progress and progress.revision >= job.revision:
                registry.discard(job.id)
