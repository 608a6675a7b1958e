"""Reading the run's steering values on rank 0."""

from time import perf_counter

from tailrace.bridge.shell import RankShell
from tailrace.protocol.machine import TICK_S
from tailrace.protocol.steering import SteeringValue

TURN_S = 0.009
"""The most that the background thread is given to read what has come. It needs about 0.2 ms."""


class Steering:
    def __init__(self, shell: RankShell) -> None:
        self._shell = shell
        self._caught_up_at = 0.0

    def note_put(self, now: float) -> None:
        """A put gives the background thread a turn if it needs one."""
        self._caught_up_at = now

    def latest(self) -> dict[str, SteeringValue]:
        shell, machine, now = self._shell, self._shell.machine, perf_counter()
        if machine.join.rank != 0:
            return {}
        if now - self._caught_up_at > TICK_S and not machine.closing:
            # If the solver has held the GIL, the latest values are lying unread in the socket.
            self._caught_up_at = now
            shell.take_turn(0, TURN_S)
        enrolment = machine.enrolment
        values = enrolment.notice.steering if enrolment else {}
        return {name: numbers.decode() for name, numbers in values.items()}
