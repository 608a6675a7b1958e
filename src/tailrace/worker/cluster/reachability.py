"""What a worker measures of the network: which peers it hears, and how long a round trip takes.

It watches each peer that it has a link to. The count of a peer's silence outlasts that link and its epoch.
Without a link the peer is probed until it answers, so a cut stays known for as long as it lasts.
The worker judges nothing. It tells the scheduler, which knows what both ends have measured.
"""

from collections import deque
from collections.abc import Set

from tailrace.protocol.control.placement import Member
from tailrace.protocol.state_machine import Link, Machine
from tailrace.protocol.timeouts import ROUND_TRIPS, TIMEOUTS, less_excused
from tailrace.protocol.wire.messages import Echo, Reach
from tailrace.worker.cluster.pulses import Pulses
from tailrace.worker.view import View

NAMED_PEERS = 4
"""A report names at most this many peers that are heard, so that it does not grow with the workers."""
CLOCK_ERROR_TICKS = 2
"""Each end of a link counts whole ticks."""
PROBE_PADDING = bytes(10_000)
"""A probe fills the largest packet, since a faulty path may still pass small ones."""


class Reachability:
    def __init__(self, machine: Machine, member: Member, view: View) -> None:
        self.pulses = Pulses(member, view)
        self.probes: dict[Link, str] = {}
        """An old probe stays beside the next, in case the path is merely slow."""
        self.garbled: dict[Link, str] = {}
        """The peers of this epoch's links that have brought nothing but damaged bytes for a while."""
        self.round_trip_ticks = 0
        """The longest round trip that even the nearest peer has lately had, in whole heartbeats."""
        self.install_ticks = 0
        """How long this worker took to install its latest placement."""
        self._machine, self._member = machine, member
        self._peers: dict[str, Member] = {}
        """The other workers of the placement, from the one after this one on."""
        self._serving: list[Member] = []
        self._silent_ticks: dict[str, int] = {}
        """For each watched peer. A count starts below zero to allow for a dial."""
        self._far: list[str] = []
        """The peers on other machines to which it had links at the last tick."""
        self._met: set[str] = set()
        """The peers that have been heard in this epoch."""
        self._echoes: dict[str, int] = {}
        """By other machine: the latest of this worker's ticks that has come back from there in this epoch."""
        self._round_trips = deque([0], maxlen=TIMEOUTS.abandon)
        """For each recent tick: the round trip that ended in it, if any."""
        self._busy_ticks = 0
        """For how long data has been pouring in without a break."""
        self._catching_up_until = 0
        """After a silence of all other machines has ended for one, the rest get until this tick to follow."""
        self._hears_ranks_until = 0
        self._cut_off_at = 0
        """The latest tick at which nothing was arriving. An echo from before it has measured no queue."""

    @property
    def hears_ranks(self) -> bool:
        return self._machine.ticks < self._hears_ranks_until

    def silent(self, least_ticks: int) -> dict[str, int]:
        return {name: ticks for name, ticks in self._silent_ticks.items() if ticks >= least_ticks}

    def measured(self, *, has_able_stand_in: bool = False) -> Reach:
        heard = self._met - self.silent(TIMEOUTS.witness).keys()
        # Whether all workers are deaf must be known before the first of their silences is overdue.
        misses_several = len(self._far) > 1 and self._is_deaf(TIMEOUTS.witness)
        least_ticks = TIMEOUTS.witness if misses_several else TIMEOUTS.uneasy
        return Reach(
            self._member.id,
            self._machine.ticks,
            self.silent(least_ticks + ROUND_TRIPS * self.round_trip_ticks),
            [name for name in self._peers if name in heard][:NAMED_PEERS],
            self.hears_ranks,
            self.round_trip_ticks,
            min(TIMEOUTS.stall, _in_beats(self.install_ticks)),
            has_able_stand_in,
            sorted(set(self.garbled.values())),
            self.pulses.doubted(),
            self.pulses.view.epoch,
        )

    def seal(self) -> None:
        """The links close, so the peers that were heard until now are probed unless the seal is short."""
        self._met, self._echoes = self._met - self.silent(TIMEOUTS.witness).keys(), {}
        self._silent_ticks |= {name: -TIMEOUTS.beat for name in self._silent_ticks if name in self._met}

    def install(self, view: View) -> None:
        self.pulses.install(view)
        others = view.workers[view.me + 1 :] + view.workers[: view.me]
        self._peers = {member.id: member for member in others}
        benched = {member.id for member in view.placement.benched}
        self._serving = [member for member in others if member.id not in benched]
        doubtful = self._peers.keys() - (self._met - self.silent(TIMEOUTS.uneasy).keys())
        self._silent_ticks = {name: ticks for name, ticks in self._silent_ticks.items() if name in doubtful}
        self._met, self._echoes, self.garbled = set(), {}, {}
        if not view.serving:
            self._call_witnesses(self._member)

    def watch(self, linked: Set[str], heard: Set[str]) -> None:
        for name in sorted(linked - self._silent_ticks.keys()):  # A lost SYN is sent again after a second.
            self._silent_ticks[name] = -TIMEOUTS.uneasy
        self._met |= heard
        self._far = [name for name in linked if self._peers[name].machine != self._member.machine]
        if len(self._far) > 1 and not heard.isdisjoint(self._far) and self._is_deaf(TIMEOUTS.uneasy):
            self._catching_up_until = self._machine.ticks + TIMEOUTS.uneasy
        self._silent_ticks = {n: 0 if n in heard else ticks + 1 for n, ticks in self._silent_ticks.items()}
        for name, excused_ticks in (excuses := self._machine.excuses).items():
            if name in self._silent_ticks:
                self._silent_ticks[name] = less_excused(self._silent_ticks[name], excused_ticks)
        for name, ticks in list(self._silent_ticks.items()):
            if name in excuses:
                continue
            if name in linked and ticks == TIMEOUTS.witness:
                self._call_witnesses(self._peers[name])
            elif ticks % TIMEOUTS.report == 0 and ticks >= 0 and not (name in linked and name in self._met):
                self._probe(name)

    def watch_queue(self, *, has_data: bool, has_rank_beat: bool) -> None:
        """Takes note of what has come since the last tick.

        If data pours in while every machine's echo is late, a queue before this worker is filling. TCP may
        let only one more message out, so that one claims the longest round trip. A single machine's echo may
        just as well be late because it has failed, and so counts only if the ranks' heartbeats stop too.
        """
        ticks = self._machine.ticks
        if has_rank_beat:
            self._hears_ranks_until = ticks + TIMEOUTS.uneasy
        is_busy = has_data and (len(self._echoes) > 1 or not has_rank_beat)
        self._busy_ticks = self._busy_ticks + 1 if is_busy else 0
        if self._is_deaf(TIMEOUTS.uneasy) and not self.hears_ranks and self._busy_ticks <= TIMEOUTS.beat:
            self._cut_off_at = ticks
        is_late = ticks - max(self._echoes.values(), default=0) >= TIMEOUTS.witness
        self.round_trip_ticks = min(TIMEOUTS.round_trip, _in_beats(max(self._round_trips)))
        is_filling = is_late and self._busy_ticks > TIMEOUTS.beat
        if (
            is_filling and self.round_trip_ticks
        ):  # The queue is confirmed, and will fill again with each step.
            self._round_trips.append(TIMEOUTS.round_trip)
        if is_filling or ticks < self._catching_up_until:
            self.round_trip_ticks = TIMEOUTS.round_trip
        self._round_trips.append(0)

    def note_echo(self, peer: Member, sent_at: int) -> None:
        """Only the quickest echo counts, so that one slow peer makes this worker no more patient with it."""
        if peer.machine == self._member.machine:
            return
        if sent_at >= max([self._cut_off_at, *self._echoes.values()]):
            self._round_trips[-1] = max(0, self._machine.ticks - sent_at - CLOCK_ERROR_TICKS)
        self._echoes[peer.machine] = max(sent_at, self._echoes.get(peer.machine, 0))

    def answered(self, probe: Link) -> None:
        self._machine.hangup(probe)
        self._met.add(name := self.probes.pop(probe))
        self._silent_ticks.pop(name, None)

    def _is_deaf(self, least_ticks: int) -> bool:
        """Whether all its peers on other machines have been silent for this long."""
        return bool(self._far) and all(self._silent_ticks.get(name, 0) >= least_ticks for name in self._far)

    def _call_witnesses(self, silent: Member) -> None:
        """Probes a worker of this machine and two elsewhere, to show which side of a cut this one is on."""
        own = self._member.machine
        others = [member for member in self._serving if member is not silent]
        near, far = [m for m in others if m.machine == own], [m for m in others if m.machine != own]
        far.sort(key=lambda member: member.machine == silent.machine)
        for witness in near[:1] + far[:2]:
            if witness.id not in self._silent_ticks:
                self._met.discard(witness.id)
                self._silent_ticks[witness.id] = 0
                self._probe(witness.id)

    def _probe(self, name: str) -> None:
        link = self._machine.dial(self._peers[name].address)
        self.probes[link] = name
        self._machine.send(link, Echo(), PROBE_PADDING)


def _in_beats(ticks: int) -> int:
    """Rounds down, so that a healthy worker has nothing to tell."""
    return ticks - ticks % TIMEOUTS.beat
