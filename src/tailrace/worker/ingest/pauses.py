"""Tells ranks when their elements need wait no longer.

A rank sends its summaries first. Its elements pause, or they would slow both the ranks that are still copying
and the alerts. Once the readers of the summaries have committed the step, neither can happen. A rank that is
never told sends after `pause_after` in bridge/timing.py, so only speed depends on this.
"""

from tailrace.protocol.state_machine import Link, Machine
from tailrace.protocol.wire.messages import Concluded, Key, Proceed
from tailrace.worker.view import View


class Pauses:
    def __init__(self, machine: Machine) -> None:
        self._machine = machine
        self._summarised: dict[int, tuple[int, Link]] = {}
        """By rank: the step of its latest summary, and the control link that has brought that."""
        self._sending: dict[int, int] = {}
        """By rank: the step of its latest elements."""
        self._concluded: dict[int, int] = {}
        """By pipeline: the latest step that it is known to have committed."""
        self._news: set[int] = set()

    def note_tile(self, key: Key, control_link: Link | None) -> None:
        """Elements come on no control link."""
        if control_link is None:
            self._sending[key.partition] = key.step
        else:
            self._summarised[key.partition] = key.step, control_link

    def note_concluded(self, message: Concluded) -> None:
        self._concluded[message.pipeline] = message.step
        self._news.add(message.step)

    def end_if_due(self, view: View) -> None:
        while self._news:
            step = self._news.pop()
            if all(self._concluded.get(n, -1) >= step for n in view.summary_readers & view.readers_of(step)):
                for rank, (latest, link) in self._summarised.items():
                    if self._sending.get(rank, -1) < step == latest:
                        self._machine.send(link, Proceed())
