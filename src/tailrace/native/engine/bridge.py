"""What the engine needs of a bridge, beyond what a simulation does."""

from collections.abc import Callable, Mapping
from typing import Any

import numpy as np
from msgspec.structs import replace

from tailrace.bridge import Bridge
from tailrace.protocol.state_machine import TICK_S
from tailrace.protocol.timeouts import TIMEOUTS

STOP = "stop"


class EngineBridge(Bridge):
    def __init__(self, address: str, terms: Mapping[str, Any], **options: Any) -> None:
        """`terms` are further fields of its `Join`."""
        self._engine_terms = terms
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
            if value and not machine.closing and np.nan_to_num(value.decode()).any():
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

    def mark_irregular(self) -> None:
        """Says that the next step is the run's last, and that a restart begins with that same step."""
        self.mark_step_before()
        self._machine.irregular_step = self.position

    def redistribute_and_skip(
        self, arrays: dict[str, Any], faults: dict[str, str] | None, steps: int
    ) -> None:
        """A redistribution voids the ranks' votes, so steps that pass right after it are never admitted."""
        with self._step_lock, self._lock:
            self.redistribute(arrays)
            self._machine.join = replace(self._machine.join, faults=faults)
            for _ in range(steps):
                self.give_up_step()

    def give_up_step(self, checkpoint: bool = False) -> None:
        self._give_up_step(checkpoint)

    def wait_for_other_ranks(self) -> None:
        """Waits until the steps that this rank has put are committed, which takes the slower ranks too."""

        def is_committed() -> bool:
            session = self._machine.session
            if session is None or session.links.lost or session.schedule.aborted:
                return True
            schedule = session.schedule
            unsettled = {*schedule.uncommitted, *(offer.step for offer in schedule.offers)}
            return all(step >= self.position for step in unsettled.difference(schedule.stalled))

        self._shell.wait(is_committed, TIMEOUTS.abandon * TICK_S)
