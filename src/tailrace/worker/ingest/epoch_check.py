"""A sealed worker asking its ranks, for a new scheduler, whether they have worked under a later placement.

The worker gathers the answers, so that the scheduler's messages do not grow with the ranks.
"""

from tailrace.protocol.state_machine import Link, Machine
from tailrace.protocol.wire.messages import CheckedRanks, CheckEpoch, EpochChecked
from tailrace.worker.ingest.control_links import ControlLinks


class EpochCheck:
    def __init__(self, machine: Machine, control_links: ControlLinks, check: CheckEpoch) -> None:
        self._machine, self._control_links, self._check = machine, control_links, check
        self._asked: dict[Link, int] = {}
        """The control links on which the question has gone out, each with its rank."""
        self._answers: dict[int, bool] = {}
        """By rank: whether it has stayed."""
        self._told: tuple[bool, ...] | None = None

    def answered(self, link: Link, answer: EpochChecked) -> None:
        if link in self._asked and answer.check == self._check:
            self._answers[self._asked[link]] = answer.stayed

    def advance(self) -> CheckedRanks | None:
        """Asks on any new control link, and returns the answers if they are news to the scheduler.

        They are news at the start, once the first rank has stayed, moved on or ended, and once the last has
        answered.
        """
        control_links = self._control_links.open()
        for rank, link in control_links.items():
            if link not in self._asked:
                self._asked[link] = rank
                self._machine.send(link, self._check)
        stayed = frozenset(rank for rank, has_stayed in self._answers.items() if has_stayed)
        silent = frozenset(control_links.keys() - self._answers.keys())
        closed = self._control_links.closed_ranks() - self._answers.keys()
        moved_on = (
            len(stayed) < len(self._answers) or self._control_links.latest_move > self._check.latest_known
        )
        if self._told == (news := (bool(stayed), bool(closed), bool(silent), moved_on)):
            return None
        self._told = news
        return CheckedRanks(self._check, stayed, closed, silent, moved_on)
