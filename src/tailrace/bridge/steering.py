"""Reading the run's steering values on rank 0."""

from tailrace.bridge.shell import RankShell
from tailrace.protocol.control.steering import SteeringValue

TURN_S = 0.009
"""The most that the background thread is given to read what has come."""


def latest_values(shell: RankShell) -> dict[str, SteeringValue]:
    machine = shell.machine
    if machine.join.rank != 0:
        return {}
    if shell.was_held_up() and not machine.closing:
        # The solver has held the GIL, so the latest values may be lying unread in the socket.
        shell.take_turn(0, TURN_S)
    session = machine.session
    values = session.schedule.steering if session else {}
    return {name: numbers.decode() for name, numbers in values.items()}
