"""The ranks' control links to this worker, whichever worker is their primary, and what those show.

A rank never closes a control link, so a close from its machine is evidence of its death. Each worker that has
seen one tells the rank's primary. A standby also tells its ranks where a new primary is, and gathers their
complaints about the old one, so that the scheduler hears one message and not one from each rank.
"""

from collections import Counter, defaultdict

from tailrace.protocol.control.endings import EndReason
from tailrace.protocol.state.legs import NO_LEG, Leg
from tailrace.protocol.state_machine import Ending, Link, Machine
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import messages as m
from tailrace.worker.cluster.peers import Peers
from tailrace.worker.view import View


class ControlLinks:
    def __init__(self, machine: Machine, peers: Peers, view: View) -> None:
        self.attached: dict[Link, m.Attach] = {}
        self._machine, self._peers, self._view = machine, peers, view
        self._latest: dict[tuple[str, int], Link] = {}
        """By whole run and rank, the latest control link. A rank keeps a leg's until it has the next's."""
        self._closed: set[tuple[str, int]] = set()
        self._closed_in_silence: set[tuple[str, int]] = set()
        """Those of `_closed` whose machines had stopped answering before."""
        self._last_words: dict[tuple[Leg, int], EndReason] = {}
        """By leg and rank: the `failure` of its end marker."""
        self._unanswered: set[Link] = set()
        """The links whose machines have stopped answering, which a busy rank's does not."""
        self._complaints: dict[int, tuple[int, m.Complaint]] = {}
        """By rank: its latest complaint, and the tick at which that came."""
        self._witnessed: dict[int, tuple[int, m.Complaint]] = {}
        """The same for the complaints that count against a primary."""
        self._routes: dict[Link, list[str]] = {}
        """The holders that each link's rank was last told of."""
        self._told: dict[int, m.LinkReport] = {}
        """By primary, the link report that was last sent to it."""
        self._changed = self._is_pinging = False
        self._moved: dict[Leg, int] = {}
        """By run, the latest epoch for which a rank has left this worker."""

    @property
    def is_superseded(self) -> bool:
        """Whether a rank has shown that there is an epoch which this worker lacks."""
        return self._moved.get(self._view.placement.run, 0) > self._view.epoch

    @property
    def _run(self) -> str:
        return self._view.placement.run.whole_run

    def of(self, rank: int) -> Link | None:
        return self._latest.get((self._run, rank))

    def reaches(self, rank: int) -> bool:
        """Whether the rank has a control link here, on which its machine answers."""
        return (link := self.of(rank)) is not None and link not in self._unanswered

    def note_unanswered(self, link: Link, is_unanswered: bool) -> None:
        (self._unanswered.add if is_unanswered else self._unanswered.discard)(link)
        self._changed = True

    def was_closed(self, rank: int) -> bool:
        """Whether the rank's machine closed its latest control link."""
        return (self._run, rank) in self._closed

    def was_closed_in_silence(self, rank: int) -> bool:
        return (self._run, rank) in self._closed_in_silence

    def note_end_marker(self, attach: m.Attach, marker: m.EndMarkerCopy) -> None:
        self._last_words[attach.run, attach.rank] = marker.failure
        self._changed |= attach.run != self._view.placement.run

    def earlier_last_words(self) -> dict[int, EndReason]:
        """As in `LinkReport`. A rank may close and go while the next leg is on its way."""
        return {
            rank: failure
            for (leg, rank), failure in self._last_words.items()
            if leg != self._view.placement.run and leg.whole_run == self._run
        }

    def ping(self) -> None:
        """Pings every rank that has a control link here, or dials one before the next epoch."""
        self._is_pinging = True
        for link in self._latest.values():
            self._machine.send(link, m.Ping())

    def closed_ranks(self) -> frozenset[int]:
        return frozenset(rank for run, rank in self._closed if run == self._run)

    def inherit_closed(self, view: View, ranks: frozenset[int]) -> None:
        """Takes over what other workers have seen of the ranks whose primary this one now is."""
        own = {(view.placement.run.whole_run, rank) for rank in ranks.intersection(view.ranks)}
        self._closed |= own - self._latest.keys()

    def install(self, view: View) -> None:
        self._moved = {run: epoch for run, epoch in self._moved.items() if run == view.placement.run}
        if self._is_pinging or not view.comes_right_after(self._view):
            self._routes.clear()
        self._view, self._told, self._changed, self._is_pinging = view, {}, True, False
        self._closed = {(run, rank) for run, rank in self._closed if run == self._run}
        self._last_words = {
            who: failure for who, failure in self._last_words.items() if who[0].whole_run == self._run
        }
        self._closed_in_silence &= self._closed

    def attach(self, link: Link, attach: m.Attach) -> Link:
        """Returns the rank's latest control link, which may be another if two dials overtook each other."""
        self.attached[link], who = attach, (attach.run.whole_run, attach.rank)
        if who in self._latest:
            older, link = sorted((self._latest[who], link))
            self.detach(older)
        self._latest[who], self._changed = link, True
        self._closed.discard(who)
        self._closed_in_silence.discard(who)
        if self._is_pinging:
            self._machine.send(link, m.Ping())
        return link

    def note_moved(self, link: Link, epoch: int) -> None:
        run = self.attached[link].run
        self._moved[run] = max(epoch, self._moved.get(run, 0))

    def detach(self, link: Link) -> None:
        self._machine.hangup(link)
        self.closed(link, Ending.UNKNOWN)

    def closed(self, link: Link, ending: Ending) -> None:
        attach, was_unanswered = self.attached.pop(link), link in self._unanswered
        self._unanswered.discard(link)
        self._routes.pop(link, None)
        if self._latest.get(who := (attach.run.whole_run, attach.rank)) == link:
            del self._latest[who]
            self._changed = True
            if ending is Ending.CLOSED:
                self._closed.add(who)
                if was_unanswered:
                    self._closed_in_silence.add(who)

    def refute(self, witness: int, ranks: frozenset[int]) -> None:
        self._machine.send(self._peers.link(witness), m.Alive(ranks))

    def forget_closed(self, ranks: frozenset[int]) -> None:
        """Forgets that these ranks' control links closed.

        Their primary has heard them since, so the cause was a connection reset.
        """
        self._closed -= {(self._run, rank) for rank in ranks}
        self._closed_in_silence &= self._closed
        self._changed = True

    def route(self, link: Link) -> bool:
        """Tells a rank where its holders are. Returns whether this worker is its primary.

        If they stay the same, the primary alone wakes the rank.
        """
        view, attach = self._view, self.attached[link]
        if attach.epoch > view.epoch:
            return False
        if attach.run != view.placement.run or attach.rank >= len(view.placement.primaries):
            replaced = view.placement.run not in (NO_LEG, attach.run)
            self._machine.send(link, m.Route(view.epoch, None, replaced))
            return False
        holders = view.placement.holders(attach.rank)
        addresses = [view.workers[worker].address for worker in holders]
        if holders[0] == view.me or self._routes.get(link) != addresses:
            self._machine.send(link, m.Route(view.epoch, addresses, schedulers=view.placement.schedulers))
        self._routes[link] = addresses
        return holders[0] == view.me

    def complain(self, link: Link, complaint: m.Complaint) -> None:
        if self.of(rank := self.attached[link].rank) == link:
            complaints = self._witnessed if complaint.is_witnessed else self._complaints
            complaints[rank] = (self._machine.ticks, complaint)

    def is_envoy(self, rank: int, complaint: m.Complaint) -> bool:
        """Whether a stale standby should send this rank to the scheduler.

        The first of those that miss a primary goes for all, so a scheduler that was away gets few messages.
        """
        since = self._machine.ticks - TIMEOUTS.failover
        return self.is_superseded or not any(
            other < rank and at > since and its.primary == complaint.primary
            for other, (at, its) in self._complaints.items()
        )

    def upheld_complaints(self) -> list[m.Unreachable]:
        """Returns the ranks' complaints about their primaries that the scheduler should hear.

        Unless a complaint is firm, most of a machine's ranks must agree, because a single TCP flow on a full
        link can back off for seconds.
        """
        view, ticks = self._view, self._machine.ticks
        primaries = view.placement.primaries
        self._witnessed = {
            rank: (at, complaint)
            for rank, (at, complaint) in self._witnessed.items()
            if ticks - at <= 2 * TIMEOUTS.beat
            and rank < len(primaries)
            and view.workers[primaries[rank]].address == complaint.primary
        }
        if not self._witnessed or view.run is None:
            return []
        places = list(zip(primaries, view.run.machines, strict=True))
        ranks, complaining = Counter(places), Counter(places[rank] for rank in self._witnessed)
        firm = {places[rank] for rank, (_, complaint) in self._witnessed.items() if complaint.firm}
        suspects = self._peers.suspects(TIMEOUTS.uneasy)  # Those may be benched, and not merely avoided.
        machines: dict[tuple[int, bool], list[str]] = defaultdict(list)
        for place, count in sorted(complaining.items()):
            if (2 * count > ranks[place] or place in firm) and view.workers[place[0]].id not in suspects:
                machines[place[0], place in firm].append(place[1])
        return [
            m.Unreachable(view.epoch, primary, names, is_firm)
            for (primary, is_firm), names in machines.items()
        ]

    def report_links(self) -> None:
        """Tells each primary which of its ranks have control links here.

        A standby reports even if there are none, so that its primary knows when no worker has a rank's
        control link.
        """
        if not self._changed:
            return
        self._changed, view = False, self._view
        run, primaries = self._run, view.placement.primaries
        seen: dict[int, tuple[set[int], ...]] = defaultdict(lambda: (set(), set(), set()))
        unanswered = {who for who, link in self._latest.items() if link in self._unanswered}
        for side, found in enumerate((self._latest, self._closed, unanswered | self._closed_in_silence)):
            for rank in (rank for its_run, rank in found if its_run == run and rank < len(primaries)):
                seen[primaries[rank]][side].add(rank)
        stands_by_for = {primary for primary in primaries if view.placement.standbys[primary] == view.me}
        last_words = self.earlier_last_words()
        for primary in sorted((stands_by_for | seen.keys() | self._told.keys()) - {view.me}):
            opened, closed, silent = map(frozenset, seen[primary])
            words = {rank: last_words[rank] for rank in sorted(closed.intersection(last_words))}
            report = m.LinkReport(opened, closed, silent, words)
            if report != self._told.get(primary):
                self._told[primary] = report
                self._machine.send(self._peers.link(primary), report)
