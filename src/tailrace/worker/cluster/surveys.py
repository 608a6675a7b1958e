"""Probing a group of workers for a client, so that a status needs no link to each of thousands.

The links stay open for the next status. They belong to no epoch, since a status is wanted most in a failover.
"""

from collections.abc import Iterable
from typing import NamedTuple

from tailrace.protocol.control.placement import Member
from tailrace.protocol.state_machine import Link, Machine
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire.messages import GroupStats, Probe, ProbeGroup, WorkerStats


class _Survey(NamedTuple):
    began_at: int
    awaited: set[str]
    answers: dict[str, WorkerStats]
    """Workers are named by their addresses."""


class Surveys:
    def __init__(self, machine: Machine) -> None:
        self.links: dict[Link, str] = {}
        """The address that each leads to."""
        self._machine = machine
        self._open: dict[Link, _Survey] = {}
        """By the link to the client."""

    def begin(self, client: Link, request: ProbeGroup, known: Iterable[Member]) -> None:
        """Only `known` workers are dialled. This one is too, so that its shell adds what it has measured."""
        awaited = set(request.addresses).intersection(worker.address for worker in known)
        if not self._open:
            self._hang_up(set(self.links.values()) - awaited)
        self._open[client] = _Survey(self._machine.ticks, awaited, {})
        for address in sorted(awaited.difference(self.links.values())):
            self.links[self._machine.dial(address)] = address
        for link, address in self.links.items():
            if address in awaited:
                self._machine.send(link, Probe(with_run_state=address == request.addresses[0]))

    def hear(self, link: Link, stats: WorkerStats) -> None:
        for survey in self._open.values():
            if self.links[link] in survey.awaited:
                survey.answers[self.links[link]] = stats
        self._stop_waiting_for(self.links[link])

    def closed(self, link: Link) -> None:
        self._open.pop(link, None)
        if link in self.links:
            self._stop_waiting_for(self.links.pop(link))

    def watch(self) -> None:
        """Answers without the silent workers, before the client would give this one up."""
        for client, survey in list(self._open.items()):
            if client in self._open and self._machine.ticks - survey.began_at >= TIMEOUTS.uneasy:
                self._answer(client)
                self._hang_up(survey.awaited)

    def _hang_up(self, addresses: set[str]) -> None:
        for link in [link for link, address in self.links.items() if address in addresses]:
            self._machine.hangup(link)
            self.closed(link)

    def _stop_waiting_for(self, address: str) -> None:
        for client, survey in list(self._open.items()):
            survey.awaited.discard(address)
            if not survey.awaited:
                self._answer(client)

    def _answer(self, client: Link) -> None:
        self._machine.send(client, GroupStats(self._open.pop(client).answers))
