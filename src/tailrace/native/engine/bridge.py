"""What the engine needs of a bridge, beyond what a simulation does."""

import signal
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from math import inf
from typing import Any

from msgspec.structs import replace

from tailrace.bridge import Bridge
from tailrace.protocol.control.jobs import Rise
from tailrace.protocol.state_machine import TICK_S
from tailrace.protocol.timeouts import TIMEOUTS

STOP = "stop"
_FAULTS = {signal.SIGBUS, signal.SIGFPE, signal.SIGILL, signal.SIGSEGV}


@contextmanager
def host_signals_blocked() -> Iterator[None]:
    """As in tailrace_open, our threads start with the host's signals blocked."""
    host_mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals() - _FAULTS)
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, host_mask)


class EngineBridge(Bridge):
    def __init__(self, address: str, terms: Mapping[str, Any], **options: Any) -> None:
        """`terms` are further fields of its `Join`."""
        self._engine_terms = terms
        with host_signals_blocked():
            super().__init__(address, **options)

    @property
    def faults(self) -> dict[str, str]:
        """By array: why the run does not serve it. Only rank 0 is told."""
        return self._machine.faults

    @property
    def why_aborted(self) -> str:
        session = self._machine.session
        return str(session.schedule.aborted) if session else self._machine.last_abort

    def call_once_stopped(self, call: Callable[[], None]) -> None:
        """The background thread calls it as soon as the steering value `stop` is true."""
        machine, shell, after_flush = self._machine, self._shell, self._shell.after_flush

        def look() -> None:
            after_flush()
            value = machine.session and machine.session.schedule.steering.get(STOP)
            if value and not machine.closing and value.is_true:
                shell.after_flush = after_flush
                call()

        shell.after_flush = look

    @property
    def position(self) -> int:
        """The number of the next step."""
        return self._machine.position

    @property
    def has_lost_its_run(self) -> bool:
        """Whether its run has ended without it, and the ranks have formed no other."""
        return self._machine.session is None and bool(self._machine.join.cohort)

    @property
    def has_cluster(self) -> bool:
        """Whether it is in a run, on a cluster that it has not lost."""
        session = self._machine.session
        return session is not None and not session.links.lost

    def mark_step_before(self) -> None:
        """Says that the simulation can restart at the next step. The next put tells the cluster."""
        machine, step = self._machine, self.position - 1
        self._shortcut.is_open = False
        if step not in machine.checkpoints:
            machine.checkpoints = (*machine.checkpoints[-1:], step)

    def begin_clock(self) -> None:
        """Says that the next step's time has nothing to do with the earlier ones, as if it had gone back."""
        self._shortcut.is_open, self._shortcut.latest_time = False, -inf
        self._machine.reversals.add(Rise(self.position, -inf))

    def begin_numbering(self) -> None:
        """Says that the first step has no time, although the run that this one restarts from may have had."""
        self._machine.reversals.add(Rise(self.position, -inf, is_reversal=False, is_numbering=True))

    def mark_irregular(self) -> None:
        """Says that the next step is the run's last, and that a restart begins with that same step."""
        self.mark_step_before()
        self._machine.irregular_step = self.position

    def redistribute_and_skip(self, arrays: dict[str, Any], terms: Mapping[str, Any], steps: int) -> None:
        """A redistribution voids the ranks' votes, so steps that pass right after it are never admitted."""
        with self._step_lock, self._lock:
            self.redistribute(arrays)
            self._machine.join = replace(self._machine.join, **terms)
            for _ in range(steps):
                self.give_up_step()

    def give_up_step(self, checkpoint: bool = False) -> None:
        self._give_up_step(checkpoint)

    def hand_over(self) -> None:
        """Waits until the workers hold the steps that this rank has put, as `close` would."""
        self._shell.hurry(self.position - 1)
        outbox = self._machine.outbox
        self._shell.wait(lambda: not (self.has_cluster and outbox.pending()), TIMEOUTS.abandon * TICK_S)

    def wait_for_slower_ranks(self, timeout_s: float) -> None:
        """Waits until the cluster knows that all ranks have come as far as this one."""
        machine = self._machine

        def have_come() -> bool:
            session = machine.session
            if session is None or session.links.lost or session.schedule.aborted or machine.closing:
                return True
            return machine.is_between_legs or session.schedule.passed_by_all >= self.position

        if self.size > 1:
            self._shell.wait(have_come, timeout_s)

    def is_kept_up_with(self, timeout_s: float) -> bool:
        """Whether the next step is admitted, and all steps before it are analysed.

        The cluster holds back its schedules until a rank asks, so it waits that long for a yes.
        """
        machine = self._machine

        def is_analysed() -> bool:
            if machine.session is None or not machine.admitted:
                return False
            schedule = machine.session.schedule  # A recipe that is preparing may be busy with an earlier leg.
            is_busy = schedule.preparing or schedule.has_backlog
            return not is_busy and all(step >= self.position for step in schedule.uncommitted)

        if self.has_cluster:
            self._shell.wait(is_analysed, timeout_s)
        with self._lock:
            return is_analysed()

    def wait_for_commits(self, timeout_s: float | None) -> None:
        """Waits until the steps that this rank has put are committed, which takes the slower ranks too."""

        def is_committed() -> bool:
            session = self._machine.session
            if session is None or session.links.lost or session.schedule.aborted or self._machine.closing:
                return True
            schedule = session.schedule
            unsettled = {*schedule.uncommitted, *(offer.step for offer in schedule.offers)}
            return all(step >= self.position for step in unsettled.difference(schedule.stalled))

        self._shell.wait(is_committed, timeout_s)
