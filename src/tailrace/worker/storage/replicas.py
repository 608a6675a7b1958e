"""Everything that a worker holds, and the one way in which it gets to be in two places.

Tiles, timestamps, end markers, deaths, carried state and results are all items. Whoever has one tells its
holders (`Have`); a holder asks one source for what it lacks (`Want`), and confirms to them all (`Got`).
A worker that is no longer a holder keeps its copy until both holders have confirmed.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field

from tailrace.protocol.state_machine import Link, Machine, Payload
from tailrace.protocol.wire.blobs import Blobs, messages
from tailrace.protocol.wire.messages import Channel, Copy, Got, Have, Key, Kind, Lack, TileCopy, Want
from tailrace.worker.cluster.peers import Peers, channel_for
from tailrace.worker.view import View

BATCH_KEYS = 128


@dataclass(slots=True)
class Item:
    copy: Copy
    payload: Payload
    shared: bool
    """False while only its rank has another copy."""
    waiting: set[int] = field(default_factory=set)
    """The holders that have yet to confirm it in this epoch."""
    blobs: Blobs = field(default_factory=dict)

    @property
    def parts(self) -> list[Payload]:
        return [self.payload, *self.blobs.values()]


class Replicas:
    def __init__(
        self,
        machine: Machine,
        peers: Peers,
        view: View,
        *,
        added: Callable[[Item], None],
        replicated: Callable[[Key], None],
    ) -> None:
        self.items: dict[Key, Item] = {}
        """Every item except the results, which are kept apart because they are many and long-lived."""
        self.results: dict[Key, Item] = {}
        self._machine, self._peers, self._view = machine, peers, view
        self._added, self._replicated = added, replicated
        self._sources: dict[Key, list[Link]] = {}
        """For each item on its way, the links that have offered it. The first has been asked to send it."""
        self._moving: set[Key] = set()
        """The items that were announced in this epoch, and that some holder has yet to confirm."""
        self._backlog: list[Key] = []
        """The older results that have yet to be announced in this epoch."""

    @property
    def settled(self) -> bool:
        return not (self._moving or self._backlog)

    def get(self, key: Key) -> Item | None:
        return self._table(key).get(key)

    def is_coming(self, key: Key) -> bool:
        """Whether it is here, or on its way."""
        return key in self._table(key) or key in self._sources

    def pieces_coming(self, pipeline: int) -> set[tuple[int, int]]:
        """The steps and ranks whose tiles for the pipeline are all here, or partly on their way."""
        copies = (item.copy for key, item in self.items.items() if pipeline in key.readers)
        here = [copy for copy in copies if isinstance(copy, TileCopy)]
        counts = Counter((copy.key.step, copy.key.partition) for copy in here)
        needed = {(c.key.step, c.key.partition): c.counts[c.key.readers.index(pipeline)] for c in here}
        whole = {piece for piece, count in counts.items() if count == needed[piece]}
        return whole | {(key.step, key.partition) for key in self._sources if pipeline in key.readers}

    def blobs_beside(self, key: Key) -> Iterator[Blobs]:
        """Returns the blobs of each state held here that has the key's partition and pipeline."""
        family = (key.partition, key.pipeline)
        return (
            item.blobs for other, item in self.items.items() if (other.partition, other.pipeline) == family
        )

    def is_replicated(self, key: Key) -> bool:
        """Whether both of its workers hold it."""
        item = self.get(key)
        return item is not None and item.shared and not item.waiting

    def goes_ahead_of(self, key: Key, payload: Payload) -> bool:
        """Whether a fresh item is sure to reach the standby before a later one with this payload does.

        Small items share one link, which delivers in order. One with blobs may have to be sent again in full.
        """
        item = self.get(key)
        if item is None or not item.shared or item.blobs:
            return False
        return channel_for(item.payload) is channel_for(payload) is Channel.CONTROL

    def seal(self) -> None:
        self._sources.clear()

    def install(self, view: View, is_void: Callable[[Key], bool]) -> None:
        self._view = view
        self._moving.clear()
        for key in [
            *filter(is_void, self.results),
            *(k for k in self.items if is_void(k) or view.is_obsolete(k)),
        ]:
            self.drop(key)
        for key, item in list(self.items.items()):
            if not item.shared and view.holders(key)[0] != view.me:
                item.shared = True
                # Its rank sends it to the new primary, and this link may be full.
                if key.kind is Kind.PIECE or view.lacks_verdict(key):
                    self.drop(key)
        unconfirmed = [item for item in self.results.values() if item.waiting]
        self._backlog = [key for key, item in self.results.items() if not item.waiting]
        self._announce([item for item in self.items.values() if item.shared] + unconfirmed)

    def announce_more(self) -> None:
        """Announces more of the older results to their holders.

        They go in batches, so that new results can pass between them.
        """
        while self._backlog and len(self._moving) < BATCH_KEYS and not self._view.is_sealed:
            batch = map(self.results.get, self._backlog[-BATCH_KEYS:])
            self._announce([item for item in batch if item])
            del self._backlog[-BATCH_KEYS:]

    def add(
        self, copy: Copy, payload: Payload, *, shared: bool, fresh: bool = False, blobs: Blobs | None = None
    ) -> None:
        """Stores an item, unless it is already here or obsolete.

        A `fresh` item was made on this worker, so it is sent to the other holder without asking first.
        """
        key = copy.key
        for link in self._sources.pop(key, ()):
            self._machine.send(link, Got([key]))
        if key in self._table(key) or self._view.is_obsolete(key):
            return
        item = self._table(key)[key] = Item(copy, payload, shared=False, blobs=blobs or {})
        self._added(item)
        if not shared:
            return
        if fresh or self._view.holders(key)[0] == self._view.me:
            self.share(key, fresh=fresh)
        else:
            item.shared = True

    def share(self, key: Key, *, fresh: bool = False) -> None:
        """Has the standby hold the item too."""
        item = self.get(key)
        if item is None or item.shared or not self._view.may_share(key):
            return
        item.shared = True
        item.waiting = set(self._view.holders(key)) - {self._view.me}
        if not item.waiting:
            self._replicated(key)
        elif not self._view.is_sealed:
            link = self._link_for(item, next(iter(item.waiting)))
            if fresh:
                self._send(link, item, first_saved=key.step)
            else:
                self._machine.send(link, Have([key]))

    def consider(self, link: Link, keys: Iterable[Key]) -> list[Key]:
        """Asks `link` for those of its keys that nobody else is sending. Returns those not needed."""
        wanted, needless = [], []
        for key in keys:
            if key in self._table(key) or self._view.is_obsolete(key):
                needless.append(key)
            else:
                self._sources.setdefault(key, []).append(link)
                wanted += [key] * (len(self._sources[key]) == 1)
        if wanted:
            self._machine.send(link, Want(wanted))
        return needless

    def supply(self, link: Link, keys: Iterable[Key]) -> None:
        for key in keys:
            if item := self.get(key):
                self._send(link, item)
            else:
                self._machine.send(link, Lack([key]))

    def confirm(self, worker: int, keys: Iterable[Key]) -> None:
        for key in keys:
            item = self.get(key)
            if item and worker in item.waiting:
                item.waiting.remove(worker)
                if not item.waiting:
                    self._moving.discard(key)
                    if self._view.me in self._view.holders(key):
                        self._replicated(key)
                    else:
                        self.drop(key)

    def closed(self, link: Link) -> None:
        self.ask_elsewhere(link, list(self._sources))

    def ask_elsewhere(self, link: Link, keys: Iterable[Key]) -> None:
        """Removes `link` as a source of these keys, and asks the next source for what it was to send."""
        for key in keys:
            if link in (links := self._sources.get(key, [])):
                asked = links[0] == link
                links[:] = [other for other in links if other != link]
                if not links:
                    del self._sources[key]
                elif asked:
                    self._machine.send(links[0], Want([key]))

    def forget_results(self) -> None:
        """Drops the results of jobs that the placement no longer lists."""
        for key in [key for key in self.results if key.pipeline not in self._view.pipelines]:
            self.drop(key)

    def collect(self) -> None:
        """Drops what the latest run state has made obsolete."""
        for key in self._view.obsolete([*self.items, *self._sources]):
            self.drop(key)

    def drop(self, key: Key) -> None:
        self._table(key).pop(key, None)
        self._moving.discard(key)
        for link in self._sources.pop(key, ()):
            self._machine.send(link, Got([key]))

    def _link_for(self, item: Item, worker: int) -> Link:
        if isinstance(item.copy, TileCopy) and not item.copy.is_summary:
            return self._peers.link_on(worker, Channel.TILES)
        return self._peers.link(worker, max(item.parts, key=len))

    def _send(self, link: Link, item: Item, first_saved: int | None = None) -> None:
        for message, payload in (*messages(item.blobs, first_saved=first_saved), (item.copy, item.payload)):
            self._machine.send(link, message, payload)

    def _announce(self, items: list[Item]) -> None:
        keys: dict[Link, list[Key]] = {}
        for item in items:
            key = item.copy.key
            item.waiting = set(self._view.holders(key)) - {self._view.me}
            for worker in sorted(item.waiting):
                self._moving.add(key)
                keys.setdefault(self._link_for(item, worker), []).append(key)
        for link, its_keys in keys.items():
            self._machine.send(link, Have(sorted(its_keys)))

    def _table(self, key: Key) -> dict[Key, Item]:
        return self.results if key.kind is Kind.RESULT else self.items
