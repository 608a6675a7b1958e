"""Everything that a worker holds, and the one way in which it gets to be in two places.

Tiles, timestamps, end markers, deaths, carried state and results are all items. Whoever has one tells its
holders (`Have`); a holder asks one source for what it lacks (`Want`), and confirms to them all (`Got`).
A worker that is no longer a holder keeps its copy until both holders have confirmed.

A tile whose second copy is still its rank's belongs on the primary alone. When that rank moves, the old
primary offers the tile to the new one as a leftover, in case the rank can no longer send it.
"""

from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import cache, lru_cache, partial
from itertools import compress
from weakref import WeakValueDictionary

from msgspec import Struct
from msgspec.structs import replace

from tailrace.protocol.control.jobs import Part
from tailrace.protocol.state_machine import Link, Machine, Payload
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import states
from tailrace.protocol.wire.messages import (
    Got,
    Have,
    ItemCopy,
    Key,
    Kind,
    Lack,
    PeerChannel,
    StateCopies,
    TileCopy,
    Want,
)
from tailrace.protocol.wire.states import Blobs, PackedState
from tailrace.worker.cluster.peers import Peers, channel_for
from tailrace.worker.view import Form, View, form_of

FEW_PARTS = 8
"""A part takes about 400 bytes, which no plan counts. So tiles with more than this share equal lists."""
BATCH_KEYS = 128
MADE_BY_STEPS = (Kind.STATE, Kind.SHARD, Kind.RESULT)


class Item(Struct, eq=False, gc=False):
    """A store makes thousands for each step, so the garbage collector is spared them."""

    copy: ItemCopy
    payload: Payload
    shared: bool
    """Whether it belongs on both holders. False while only its rank is known to have had another copy."""
    waiting: frozenset[int] = frozenset()
    """The holders that have yet to confirm it in this epoch."""
    blobs: Blobs = {}
    twin: str = ""
    """The id of a worker that has had it too. A new epoch leaves it alone if the two stay its holders."""

    @property
    def parts(self) -> list[Payload]:
        return [self.payload, *self.blobs.values()]


@dataclass(slots=True)
class _Expected:
    """An item that has been offered, and has yet to arrive."""

    offered_at: int
    sources: list[Link] = field(default_factory=list)
    is_asked: bool = False
    """Whether the first source has been asked to send it."""
    shared: bool = False
    """Whether some source has it as a shared item. It then stays one, whichever source sends it."""


class _Parts(list[Part]):
    """A list that tiles can share through a weak reference."""


@lru_cache(1024)
def _others(worker: int, *workers: int) -> frozenset[int]:
    """Items share these sets."""
    return frozenset(workers) - {worker}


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
        self._alike: dict[Form, dict[Key, Item]] = {}
        """The same as `items`, by the forms of their keys, of which there are far fewer."""
        self._machine, self._peers, self._view = machine, peers, view
        self._added, self._replicated = added, replicated
        self._blobs: dict[tuple[int, int], dict[Key, Blobs]] = {}
        """By partition and pipeline: the blobs of those states that have any."""
        self._parts = WeakValueDictionary[tuple[Part, ...], _Parts]()
        """The lists of parts that the tiles here have. A rank's is mostly the same on every step."""
        self._expected: dict[Key, _Expected] = {}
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
        return key in self._table(key) or key in self._expected

    def tiles_for(self, pipeline: int) -> list[Item]:
        """The tiles that the pipeline reads, and those of all jobs' static arrays."""
        return [
            item
            for (kind, step, _, readers), alike in self._alike.items()
            if kind is Kind.PIECE and (step < 0 or pipeline in readers)
            for item in alike.values()
        ]

    def pieces_coming(self, pipeline: int, step: int) -> set[int]:
        """The ranks whose tiles of the step for the pipeline are all here, or partly on their way."""
        here, needed = set[tuple[int, int]](), dict[int, int]()
        for (_, own_step, _, readers), alike in self._alike.items():
            if own_step == step and pipeline in readers:
                place = readers.index(pipeline)
                for key, item in alike.items():
                    assert isinstance(item.copy, TileCopy)
                    # A tile of particles may be here twice: as it was before a `Split`, and after.
                    here.add((key.partition, item.copy.tile))
                    needed[key.partition] = item.copy.counts[place]
        whole = {rank for rank, count in Counter(rank for rank, _ in here).items() if count == needed[rank]}
        return whole | {
            key.partition for key in self._expected if key.step == step and pipeline in key.readers
        }

    def blobs_of(self, pipeline: int, partition: int) -> Iterable[Blobs]:
        """Returns the blobs of each of the partition's states that is held here."""
        return self._blobs.get((partition, pipeline), {}).values()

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
        return channel_for(item.payload) is channel_for(payload) is PeerChannel.CONTROL

    def seal(self) -> None:
        self._expected.clear()

    def install(self, view: View, is_void: Callable[[Key], bool]) -> None:
        lasting_twin, self._view = cache(partial(view.lasting_twin, self._view)), view
        self._moving.clear()
        for key in [
            *filter(is_void, self.results),
            *(k for k in self.items if is_void(k) or view.is_obsolete(k)),
        ]:
            self.drop(key)
        for key, item in self.items.items():
            is_leftover = key.kind is Kind.PIECE or view.lacks_verdict(key)
            if not is_leftover and view.holders(key)[0] != view.me:
                item.shared = True
        displaced = []
        for key, item in (*self.items.items(), *self.results.items()):
            has_twin = key.kind in MADE_BY_STEPS and item.twin and not item.waiting
            if not (has_twin and item.twin == lasting_twin(key.partition, key.pipeline)):
                item.twin = ""
                displaced.append(item)
        can_wait = [item.copy.key.kind is Kind.RESULT and not item.waiting for item in displaced]
        self._backlog = [item.copy.key for item in compress(displaced, can_wait)]
        self._announce([item for item, waits in zip(displaced, can_wait, strict=True) if not waits])

    def watch(self) -> None:
        """Asks for the leftovers that their ranks have not offered in time.

        A rank gets the first chance, because it may have moved to get away from its old primary's full link.
        """
        for key, expected in self._expected.items():
            if not expected.is_asked and self._machine.ticks - expected.offered_at >= TIMEOUTS.uneasy:
                self._ask(key)

    def announce_more(self) -> None:
        """Announces more of the older results to their holders.

        They go in batches, so that new results can pass between them.
        """
        while self._backlog and len(self._moving) < BATCH_KEYS and not self._view.is_sealed:
            batch = map(self.results.get, self._backlog[-BATCH_KEYS:])
            self._announce([item for item in batch if item])
            del self._backlog[-BATCH_KEYS:]

    def add(
        self,
        copy: ItemCopy,
        payload: Payload,
        *,
        shared: bool,
        fresh: bool = False,
        blobs: Blobs | None = None,
    ) -> None:
        """Stores an item, unless it is already here or obsolete.

        A `fresh` item was made on this worker, so it is sent to the other holder without asking first.
        """
        key, expected = copy.key, self._stop_expecting(copy.key) if self._expected else None
        if key not in (table := self._table(key)) and not self._view.is_obsolete(key):
            if isinstance(copy, TileCopy) and len(copy.parts) > FEW_PARTS:
                copy = replace(copy, parts=self._parts.setdefault(tuple(copy.parts), _Parts(copy.parts)))
            item = table[key] = Item(copy, payload, False, blobs=blobs or {})
            if table is self.items:
                self._alike.setdefault(form_of(key), {})[key] = item
            if blobs:
                self._blobs.setdefault((key.partition, key.pipeline), {})[key] = blobs
            self._added(item)
        if fresh:
            self.share(key, fresh=True)
        elif shared or (expected and expected.shared):
            self._adopt(key)

    def add_fresh_states(self, made: dict[Key, PackedState], recipes: states.Recipes) -> None:
        """As `add`, for states that one step has just made here. They go to the standby together."""
        unsent: dict[Link, list[Item]] = {}
        for key, (packed, blobs) in made.items():
            self.add(ItemCopy(key), packed, shared=False, blobs=blobs)
            item = self.items.get(key)
            if item and not item.shared and (link := self._await_other_holder(item)) is not None:
                unsent.setdefault(link, []).append(item)
        for link, items in unsent.items():
            self._send_states(link, items, items[0].copy.key.step, recipes)

    def share(self, key: Key, *, fresh: bool = False) -> None:
        """Has the standby hold the item too, as soon as that is allowed."""
        if (item := self.get(key)) and not item.shared and self._view.may_share(key):
            self._pass_on(item, fresh=fresh)

    def _adopt(self, key: Key) -> None:
        """Takes on the duty of keeping an item on both of its holders, as its sender may now drop it."""
        if (item := self.get(key)) is None or item.shared:
            return
        holders = self._view.holders(key)
        if holders[0] == self._view.me:
            self._pass_on(item, fresh=False)
        else:
            item.shared = True
            if self._view.me not in holders and not self._view.is_sealed:
                self._announce([item])

    def _pass_on(self, item: Item, *, fresh: bool) -> None:
        if (link := self._await_other_holder(item)) is None:
            return
        # Once every copy is in its place, the standby cannot have what was only its rank's.
        key = item.copy.key
        is_of_step = key.kind in (Kind.PIECE, Kind.TIMESTAMP) and key.step >= 0
        is_small = channel_for(item.payload) is PeerChannel.CONTROL
        if fresh or (is_of_step and is_small and self._view.run_state.complete):
            self._machine.send(link, item.copy, item.payload)
        else:
            self._machine.send(link, Have([key]))

    def _await_other_holder(self, item: Item) -> Link | None:
        """Makes the item a shared one. Returns the link to its other holder, if that is to hear of it now."""
        key, item.shared = item.copy.key, True
        item.waiting = _others(self._view.me, *self._view.holders(key))
        if not item.waiting:
            self._replicated(key)
        elif not self._view.is_sealed:
            return self._link_for(item, next(iter(item.waiting)))
        return None

    def consider(self, link: Link, offer: Have, *, shared: bool) -> list[Key]:
        """Asks `link` for the offered items that nobody else is sending. Returns those not needed."""
        wanted, needless = [], []
        for key in offer.keys:
            if key in self._table(key) or self._view.is_obsolete(key):
                needless.append(key)
                if shared:
                    self._adopt(key)
                continue
            expected = self._expected.setdefault(key, _Expected(self._machine.ticks))
            expected.shared = expected.shared or shared
            if expected.is_asked or offer.is_leftover:
                expected.sources.append(link)
            else:
                expected.sources.insert(0, link)
                expected.is_asked = True
                wanted.append(key)
        if wanted:
            self._machine.send(link, Want(wanted))
        return needless

    def supply(self, link: Link, keys: Iterable[Key]) -> None:
        for key in keys:
            if (item := self.get(key)) is None:
                self._machine.send(link, Lack([key]))
            elif key.kind is Kind.STATE:
                self._send_states(link, [item])
            else:
                self._machine.send(link, item.copy, item.payload)

    def confirm(self, worker: int, keys: Iterable[Key]) -> None:
        for key in keys:
            item = self.get(key)
            if item and worker in item.waiting:
                item.waiting = _others(worker, *item.waiting)
                item.twin = self._view.workers[worker].id
                if not item.waiting:
                    self._moving.discard(key)
                    if self._view.me in self._keepers(item):
                        self._replicated(key)
                    else:
                        self.drop(key)

    def take(self, link: Link, copies: Iterable[tuple[ItemCopy, Payload, Blobs]]) -> None:
        """Stores what a peer has sent. What nobody has offered is the second copy of something fresh."""
        confirmed, sender = [], self._view.workers[self._peers.workers[link]].id
        for copy, payload, blobs in copies:
            is_unasked = not self.is_coming(copy.key)
            if is_unasked or self.get(copy.key):
                confirmed.append(copy.key)
            self.add(copy, payload, shared=is_unasked, blobs=blobs)
            if item := self.get(copy.key):
                item.twin = sender
        if confirmed:
            self._machine.send(link, Got(confirmed))

    def closed(self, link: Link) -> None:
        self.ask_elsewhere(link, list(self._expected))

    def ask_elsewhere(self, link: Link, keys: Iterable[Key]) -> None:
        """Removes `link` as a source of these keys, and asks the next source for what it was to send."""
        for key in keys:
            if (expected := self._expected.get(key)) and link in expected.sources:
                was_asked = expected.is_asked and expected.sources[0] == link
                expected.sources = [other for other in expected.sources if other != link]
                if not expected.sources:
                    del self._expected[key]
                elif was_asked:
                    self._ask(key)

    def forget_results(self) -> None:
        """Drops the results of jobs that the placement no longer lists."""
        for key in [key for key in self.results if key.pipeline not in self._view.pipelines]:
            self.drop(key)

    def collect(self) -> None:
        """Drops what the latest run state has made obsolete."""
        is_obsolete = self._view.is_obsolete
        for form in [form for form, alike in self._alike.items() if is_obsolete(next(iter(alike)))]:
            for key, item in self._alike.pop(form).items():
                del self.items[key]
                if item.blobs or self._moving or self._expected:
                    self._forget(key, item)
        for key in self._view.obsolete(self._expected):
            self.drop(key)

    def drop(self, key: Key) -> None:
        if (item := self._table(key).pop(key, None)) and key.kind is not Kind.RESULT:
            del (alike := self._alike[form := form_of(key)])[key]
            if not alike:
                del self._alike[form]
        self._forget(key, item)

    def _forget(self, key: Key, item: Item | None) -> None:
        """Ends what is noted of a dropped item besides itself."""
        if item and item.blobs:
            del self._blobs[key.partition, key.pipeline][key]
            if not self._blobs[key.partition, key.pipeline]:
                del self._blobs[key.partition, key.pipeline]
        self._moving.discard(key)
        self._stop_expecting(key)

    def _ask(self, key: Key) -> None:
        self._expected[key].is_asked = True
        self._machine.send(self._expected[key].sources[0], Want([key]))

    def _stop_expecting(self, key: Key) -> _Expected | None:
        expected = self._expected.pop(key, None)
        for link in expected.sources if expected else ():
            self._machine.send(link, Got([key]))
        return expected

    def _keepers(self, item: Item) -> list[int]:
        """The workers on which the item belongs."""
        return self._view.holders(item.copy.key)[: 2 if item.shared else 1]

    def _link_for(self, item: Item, worker: int) -> Link:
        if isinstance(item.copy, TileCopy) and not item.copy.is_summary:
            is_lower = self._view.priority_of(item.copy.key) < self._view.top_of_elements
            return self._peers.link_on(worker, PeerChannel.LOWER_TILES if is_lower else PeerChannel.TILES)
        return self._peers.link(worker, max(item.parts, key=len))

    def _send_states(
        self,
        link: Link,
        items: list[Item],
        first_saved: int | None = None,
        recipes: states.Recipes | None = None,
    ) -> None:
        """They are of one pipeline and one step."""
        listing = partial(StateCopies, items[0].copy.key.pipeline, items[0].copy.key.step)
        packed = {item.copy.key.partition: PackedState(item.payload, item.blobs) for item in items}
        for message, payload in states.messages(listing, packed, first_saved, recipes):
            has_recipe = isinstance(message, states.Blob) and message.recipe
            self._machine.send(link, message, b"" if has_recipe else payload)

    def _announce(self, items: list[Item]) -> None:
        keys: dict[tuple[Link, bool], list[Key]] = {}
        for item in items:
            key = item.copy.key
            item.waiting = _others(self._view.me, *self._keepers(item))
            for worker in sorted(item.waiting):
                self._moving.add(key)
                keys.setdefault((self._link_for(item, worker), item.shared), []).append(key)
        for (link, shared), its_keys in keys.items():
            self._machine.send(link, Have(sorted(its_keys), is_leftover=not shared))

    def _table(self, key: Key) -> dict[Key, Item]:
        return self.results if key.kind is Kind.RESULT else self.items
