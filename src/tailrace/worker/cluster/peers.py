"""A worker's links to other workers, and the heartbeats on them.

A message belongs to one epoch, and nothing is ever resent within an epoch: a link that breaks ends the epoch,
and the next repeats whatever was lost. Each `PeerChannel` has its own
link, so that no heartbeat, small message or state waits behind a tile, or shares its TCP back-off.

A working control link outlasts a seal, and its dialler takes it up again in place of a new dial. Each end
drops what comes on it from its own seal, or the other's `Goodbye`, until the other's `Hello`.
The other channels close, since they may have a long queue of void data.
"""

from collections.abc import Iterable, Iterator, Set

from tailrace.protocol.state_machine import Link, Machine, Message, Payload
from tailrace.protocol.timeouts import ROUND_TRIPS, TIMEOUTS, less_excused
from tailrace.protocol.wire.messages import Beat, Goodbye, Hello, PeerChannel
from tailrace.worker.cluster.reachability import Reachability
from tailrace.worker.view import View

BULK_BYTES = 256 << 10


def channel_for(payload: Payload) -> PeerChannel:
    """Returns the channel of a message with this payload, which is not a tile."""
    return PeerChannel.RESULTS if len(payload) >= BULK_BYTES else PeerChannel.CONTROL


class Peers:
    def __init__(self, machine: Machine, reachability: Reachability, view: View) -> None:
        self.workers: dict[Link, int] = {}
        self._machine, self._reachability, self._view = machine, reachability, view
        self._links: dict[tuple[int, PeerChannel], Link] = {}
        self._silent: dict[Link, int] = {}
        self._clocks: dict[Link, int | None] = {}
        """By control link: the tick in the latest heartbeat, less this worker's own when that came."""
        self._broken: set[int] = set()
        self._early: dict[Link, tuple[int, list[tuple[Message, Payload]]]] = {}
        self._fenced: dict[Link, str] = {}
        """The control links that await a `Hello`, each with the id of its peer."""
        self._spares: dict[str, tuple[Link, int]] = {}
        """By the peer's id: those that this worker has dialled, each with the epoch that last used it."""

    def seal(self) -> None:
        self._drop_fenced(link for link, epoch in self._spares.values() if epoch < self._view.epoch)
        for link, worker in self.workers.items():
            is_working = self._clocks.get(link) is not None and self._silent[link] < TIMEOUTS.witness
            if is_working or (link > 0 and link in self._clocks):
                self._machine.send(link, Goodbye())
                self.set_aside(link, worker)
            else:
                self._fenced.pop(link, None)
                self._machine.hangup(link)
        self.workers, self._links, self._silent, self._clocks, self._broken = {}, {}, {}, {}, set()
        self._reachability.seal()

    def set_aside(self, link: Link, worker: int) -> None:
        """Keeps a control link for the next epoch."""
        peer = self._fenced[link] = self._view.workers[worker].id
        if link < 0:
            self._spares[peer] = link, self._view.epoch

    def drop_spares(self) -> None:
        """For a worker that was away. Its peers have closed those links, and TCP may be slow to find out."""
        self._drop_fenced(link for link, _ in self._spares.values())

    def install(self, view: View) -> None:
        self._view = view
        self._reachability.install(view)
        placed = {worker.id for worker in view.workers}
        self._drop_fenced(link for link, peer in self._fenced.items() if peer not in placed)

    def early(self) -> Iterator[tuple[Link, Message, Payload]]:
        """Returns and forgets the messages that arrived before this worker had their epoch's placement."""
        early, self._early = self._early, {}
        return ((link, *message) for link, (_, held) in early.items() for message in held)

    def link(self, worker: int, payload: Payload = b"") -> Link:
        """Returns the link for a message with this payload, which is not a tile."""
        return self.link_on(worker, channel_for(payload))

    def link_on(self, worker: int, channel: PeerChannel) -> Link:
        """Returns the link to a worker on one channel, dialling it if need be."""
        if (worker, channel) not in self._links:
            if channel is not PeerChannel.CONTROL:
                self.link(worker)
            peer = self._view.workers[worker]
            spare = self._spares.pop(peer.id, None) if channel is PeerChannel.CONTROL else None
            link = spare[0] if spare else self._machine.dial(peer.address)
            self._machine.send(link, Hello(self._view.epoch, self._view.me, channel, is_again=bool(spare)))
            self._add(link, worker, channel)
        return self._links[worker, channel]

    def greet(self, link: Link, hello: Hello, sealed: int) -> None:
        if not self._view.is_sealed and hello.epoch == self._view.epoch:
            self._add(link, hello.worker, hello.channel)
            if hello.is_again:
                self._machine.send(link, Hello(hello.epoch, self._view.me, hello.channel))
        elif hello.epoch >= sealed:
            self._early[link] = (self._machine.ticks, [(hello, b"")])
        else:
            self._machine.hangup(link)

    def stops_at_fence(self, link: Link, message: Message) -> bool:
        """Whether the message is to go no further. Only a dialler's `Hello` passes, for `greet`."""
        if link not in self._fenced:
            return False
        if type(message) is Hello:
            del self._fenced[link]
        return link < 0 or link in self._fenced

    def holds_back(self, link: Link, message: Message, payload: Payload) -> bool:
        if link in self._early:
            self._early[link][1].append((message, payload))
        return link in self._early

    def closed(self, link: Link) -> None:
        self._early.pop(link, None)
        self._forget_fenced(link)
        if link in self.workers:
            self._broken.add(self.workers.pop(link))
            del self._silent[link]

    def hear_beat(self, link: Link, beat: Beat) -> None:
        if beat.sent_at is not None:
            self._clocks[link] = beat.sent_at - self._machine.ticks
        if beat.echo is not None:
            self._reachability.note_echo(self._view.workers[self.workers[link]], beat.echo)

    def watch(self, heard: Set[Link], *, has_piece: bool, has_rank_beat: bool) -> list[Link]:
        """Returns the links to give up: those that have stalled, and the silent ones of benched workers."""
        ticks, view, reachability = self._machine.ticks, self._view, self._reachability
        self._silent = {link: 0 if link in heard else count + 1 for link, count in self._silent.items()}
        peers = {link: view.workers[worker] for link, worker in self.workers.items()}
        for link, peer in peers.items() if (excuses := self._machine.excuses) else ():
            self._silent[link] = less_excused(self._silent[link], excuses.get(peer.id, 0))
        heard = peers.keys() & heard
        reachability.watch({peer.id for peer in peers.values()}, {peers[link].id for link in heard})
        has_data = has_piece or not heard <= self._clocks.keys()
        reachability.watch_queue(has_data=has_data, has_rank_beat=has_rank_beat)
        if ticks % TIMEOUTS.beat == 0:
            recent = [link for link, (at, _) in self._early.items() if ticks - at < TIMEOUTS.install]
            for link in (*self.workers, *recent):
                self._machine.send(link, self._beat(link))
        allowance_ticks = ROUND_TRIPS * reachability.round_trip_ticks
        return [
            link
            for link, count in self._silent.items()
            if count - allowance_ticks
            >= (TIMEOUTS.stall if self._serves(self.workers[link]) else TIMEOUTS.suspect)
        ]

    def excuse(self, waiting: Set[Link]) -> None:
        """These links have not stalled: their heartbeats lie behind a payload that waits for a grant."""
        self._silent |= dict.fromkeys(waiting & self._silent.keys(), 0)

    def watch_damage(self, hopeless: Set[Link]) -> None:
        """Notes the links that are silent because of damage. One that closes in that state stays noted."""
        garbled = self._reachability.garbled
        for link in self.workers.keys() & (hopeless | garbled.keys()):
            if link in hopeless and self._silent[link] >= TIMEOUTS.suspect:
                garbled[link] = self._view.workers[self.workers[link]].id
            else:
                garbled.pop(link, None)

    def broken(self) -> list[str]:
        """The serving peers to which a link has broken or stalled."""
        return [self._view.workers[worker].id for worker in sorted(self._broken) if self._serves(worker)]

    def suspects(self, timeout_ticks: int = TIMEOUTS.suspect) -> list[str]:
        """The serving peers whose links have broken, or are silent."""
        silent = self._reachability.silent(timeout_ticks + ROUND_TRIPS * self._reachability.round_trip_ticks)
        linked = (self._view.workers[worker].id for worker in self.workers.values() if self._serves(worker))
        return self.broken() + (sorted(silent.keys() & linked) if silent else [])

    def _drop_fenced(self, links: Iterable[Link]) -> None:
        for link in list(links):
            self._machine.hangup(link)
            self._forget_fenced(link)

    def _forget_fenced(self, link: Link) -> None:
        if (peer := self._fenced.pop(link, "")) in self._spares and self._spares[peer][0] == link:
            del self._spares[peer]

    def _beat(self, link: Link) -> Beat:
        """Only control links are timed, since a heartbeat on another waits behind that link's own data."""
        ticks, offset = self._machine.ticks, self._clocks.get(link)
        if link not in self._clocks:
            return Beat()
        return Beat(sent_at=ticks, echo=None if offset is None else ticks + offset)

    def _serves(self, worker: int) -> bool:
        return worker < len(self._view.placement.members)

    def _add(self, link: Link, worker: int, channel: PeerChannel) -> None:
        self._links.setdefault((worker, channel), link)
        self.workers[link], self._silent[link] = worker, 0
        if channel is PeerChannel.CONTROL:
            self._clocks[link] = None
