"""A benched worker watching for the end of the cut that it was benched for.

While one machine serves alone, both copies of everything lie there. So the workers of the other machines do
not sit out their terms, if they find that the serving machine was out of reach and now answers. Where it
answers from the start, the trouble is one that a probe does not show, and the term runs its course.
"""

from tailrace.protocol.state_machine import Link, Machine
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import messages as m
from tailrace.worker.view import View


class Reconnection:
    def __init__(self, machine: Machine) -> None:
        self.link: Link | None = None
        self.has_healed = False
        self._machine = machine
        self._address = ""
        """The serving worker that is being probed, if one is."""
        self._dialled_at = 0
        self._was_cut = False

    def install(self, view: View) -> None:
        self._hang_up()
        members = view.placement.members
        machines = {each.machine for each in members}
        is_needed = len(machines) == 1 and view.workers[view.me].machine not in machines
        self._address = members[view.me % len(members)].address if is_needed else ""
        self.has_healed, self._was_cut = False, self._was_cut and is_needed
        self._probe()

    def watch(self) -> None:
        if self._address and self._machine.ticks - self._dialled_at >= TIMEOUTS.report:
            self._was_cut = True
            self._hang_up()
            self._probe()

    def answered(self) -> None:
        self._hang_up()
        self.has_healed, self._address = self._was_cut, ""

    def closed(self) -> None:
        self.link = None

    def _probe(self) -> None:
        if self._address:
            self.link, self._dialled_at = self._machine.dial(self._address), self._machine.ticks
            self._machine.send(self.link, m.Probe())

    def _hang_up(self) -> None:
        if self.link is not None:
            self._machine.hangup(self.link)
            self.link = None
