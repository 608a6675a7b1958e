"""A benched worker finding out whether it can reach those that serve.

Trying a worker costs two failovers if it cannot, so it stays on the bench for as long as its probes go
unanswered. Where the first probe is answered, the trouble is over or is one that a probe does not show, and
the term runs its course.
"""

from tailrace.protocol.state_machine import Link, Machine
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import messages as m
from tailrace.worker.view import View


class Reconnection:
    def __init__(self, machine: Machine) -> None:
        self.links: set[Link] = set()
        """The probes that are under way. An old one stays beside the next, in case the path is slow."""
        self._machine = machine
        self._address = ""
        """The serving worker that is being probed, if one is."""
        self._suspects: list[str] = []
        """The members that this worker had lost touch with when it last served."""
        self._dialled_at = 0
        self._was_cut = self._is_answered = False

    @property
    def is_cut_off(self) -> bool:
        return self._was_cut and not self._is_answered

    @property
    def has_healed(self) -> bool:
        """It takes an answer in this epoch, since the scheduler is told only once in each."""
        return self._was_cut and not self._address

    def seal(self, suspects: list[str]) -> None:
        self._suspects = self._suspects or suspects

    def install(self, view: View) -> None:
        self._hang_up()
        members, machine = view.placement.members, view.workers[view.me].machine
        lost = [each for each in members if each.id in self._suspects]
        others = lost or [each for each in members if each.machine != machine] or members
        self._address = "" if view.serving else others[view.me % len(others)].address
        if view.serving:
            self._was_cut, self._is_answered, self._suspects = False, False, []
        self._probe()

    def watch(self) -> None:
        if self._address and self._machine.ticks - self._dialled_at >= TIMEOUTS.report:
            self._was_cut, self._is_answered = True, False
            self._probe()

    def answered(self) -> None:
        self._hang_up()
        self._is_answered, self._address = True, ""

    def _probe(self) -> None:
        if self._address:
            link, self._dialled_at = self._machine.dial(self._address), self._machine.ticks
            self.links.add(link)
            self._machine.send(link, m.Probe())

    def _hang_up(self) -> None:
        while self.links:
            self._machine.hangup(self.links.pop())
