"""A scheduler learning from the workers what an earlier one had decided."""

from collections.abc import Mapping, Set

from tailrace.protocol.ledger import Ledger
from tailrace.protocol.machine import Link, Machine
from tailrace.protocol.messages import Fetch, Report
from tailrace.protocol.placement import Placement
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.scheduler import recovery
from tailrace.scheduler.catalogue import Catalogue
from tailrace.scheduler.roster import Roster


class Takeover:
    def __init__(self, machine: Machine, roster: Roster, catalogue: Catalogue) -> None:
        self.inherited = False
        """Whether the sealed placement is an earlier scheduler's."""
        self._machine, self._roster, self._catalogue = machine, roster, catalogue
        self._asked: dict[str, Link] = {}
        """The documents that are still missing, each with the worker that was asked for it."""
        self._silent_ticks = 0

    @property
    def is_fetching(self) -> bool:
        return bool(self._asked)

    def catch_up(
        self, reports: Mapping[str, Report], placement: Placement, ledger: Ledger
    ) -> tuple[Placement, Ledger] | None:
        """Returns the workers' placement and ledger if those are newer, once it has their documents."""
        source, newest, its_ledger = recovery.newest(reports)
        if newest.epoch == placement.epoch:  # What an earlier report has taught may be the newer half.
            newest = max(placement, newest, key=lambda each: each.revision)
            its_ledger = max(ledger, its_ledger, key=lambda each: each.notice.version)
        if recovery.age(newest, its_ledger) <= recovery.age(placement, ledger):
            self._asked.clear()
            return None
        missing = newest.documents() - self._catalogue.documents.keys()
        self._asked = {name: link for name, link in self._asked.items() if name in missing}
        worker = self._roster.find(source)
        for name in sorted(missing):
            if worker and self._asked.get(name) not in self._roster.workers:
                self._asked[name] = worker.link
                self._machine.send(worker.link, Fetch(name))
        if missing:
            return None
        self.inherited = True
        self._catalogue.restore(newest, its_ledger)
        return newest, its_ledger

    def watch(self, heard: Set[Link]) -> None:
        """Drops a silent source. Another worker has the documents too, or this one will come back."""
        asked = set(self._asked.values()) & self._roster.workers.keys()
        self._silent_ticks = self._silent_ticks + 1 if asked and asked.isdisjoint(heard) else 0
        if self._silent_ticks > TIMEOUTS.suspect:
            self._machine.hangup(self._roster.workers.pop(min(asked)).link)
            self._silent_ticks = 0

    def conclude(self, placement: Placement, reported: Set[str]) -> None:
        """Tells admission what the earlier scheduler may have decided with the workers that are missing."""
        if self.inherited and recovery.may_miss_decisions(placement, reported, inherited=True):
            self._catalogue.admission.forget_verdicts()
        elif self.inherited and placement.run and placement.members[placement.root].id not in reported:
            self._catalogue.admission.inherit_offers()
        self.inherited = False
