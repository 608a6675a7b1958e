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
        self._asked_at, self._asked_tick = perf_counter(), 0

    def latest(self) -> dict[str, SteeringValue]:
        shell, machine, now = self._shell, self._shell.machine, perf_counter()
        if machine.join.rank != 0:
            return {}
        missed_ticks = (now - self._asked_at) / TICK_S - (machine.ticks - self._asked_tick)
        if missed_ticks > 1 and not machine.closing:
            # The solver has held the GIL, so the latest values may be lying unread in the socket.
            shell.take_turn(0, TURN_S)
        self._asked_at, self._asked_tick = now, machine.ticks
        enrolment = machine.enrolment
        values = enrolment.notice.steering if enrolment else {}
        return {name: numbers.decode() for name, numbers in values.items()}
