"""The states that peers send to this worker.

A new blob may come as a recipe, if this worker holds all that it was computed from. An executor here then
rebuilds it, which costs less than receiving it. Until it has, the state is neither stored nor confirmed. So
nothing else ever sees a recipe, and a state that cannot be rebuilt is simply asked for in full.
"""

from collections import ChainMap, defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from tailrace.protocol.state_machine import Link, Machine, Payload
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import tasks
from tailrace.protocol.wire.messages import Got, Have, ItemCopy, Key, Kind, StateCopies
from tailrace.protocol.wire.states import Blob, BlobId, Incoming, PackedState, Recipe
from tailrace.worker.storage.replicas import Replicas


@dataclass(slots=True)
class _Unfinished:
    """A state that lacks the blobs which an executor is rebuilding."""

    source: Link
    state: PackedState
    orders: dict[int, BlobId]
    ingredients: list[Payload]
    """The executor reads these in this process' memory."""
    ordered_at: int


class IncomingStates:
    def __init__(
        self, machine: Machine, replicas: Replicas, executor_of: Callable[[int], Link | None]
    ) -> None:
        """`executor_of` gives the link to a pipeline's executor, if this worker has one."""
        self._machine, self._replicas, self._executor_of = machine, replicas, executor_of
        self._incoming: dict[Link, Incoming] = defaultdict(Incoming)
        self._unfinished: dict[Key, _Unfinished] = {}
        self._orders = 0

    def add_blob(self, link: Link, message: Blob, payload: Payload) -> None:
        self._incoming[link].add(message, payload)

    def add(self, link: Link, message: StateCopies, payload: Payload) -> None:
        incoming, held = self._incoming[link], partial(self._replicas.blobs_of, message.pipeline)
        recipes, states = incoming.recipes, incoming.claim(message.states, payload, held)
        whole, lacking = [], []
        for key in message.keys:
            if (state := states.get(key.partition)) is None:  # It builds on a state that is not here.
                lacking.append(key)
            elif key.partition not in recipes:
                whole.append((ItemCopy(key), *state))
            elif not self._rebuild(link, key, state, recipes[key.partition]):
                lacking.append(key)
        self._replicas.take(link, whole)
        self._ask_in_full(link, lacking)

    def note_rebuilt(self, message: tasks.Rebuilt, payload: Payload) -> None:
        """The answer to an order that has been given up may be wrong, since its ingredients were let go."""
        key = Key(Kind.STATE, message.step, message.partition, message.pipeline)
        if (unfinished := self._unfinished.get(key)) is None or message.order not in unfinished.orders:
            return
        unfinished.state.blobs[unfinished.orders.pop(message.order)] = payload
        if not unfinished.orders:
            del self._unfinished[key]
            self._replicas.take(unfinished.source, [(ItemCopy(key), *unfinished.state)])

    def watch(self) -> None:
        """Gives up on an executor that is late, whether it has died, is stuck or gets no core."""
        for key, unfinished in list(self._unfinished.items()):
            if self._machine.ticks - unfinished.ordered_at >= TIMEOUTS.uneasy:
                del self._unfinished[key]
                self._ask_in_full(unfinished.source, [key])

    def closed(self, link: Link) -> None:
        if self._incoming.pop(link, None):
            self._unfinished = {key: state for key, state in self._unfinished.items() if state.source != link}

    def seal(self) -> None:
        self._incoming.clear()
        self._unfinished.clear()

    def _rebuild(self, source: Link, key: Key, state: PackedState, recipes: dict[BlobId, Recipe]) -> bool:
        """Returns False if that cannot be done here."""
        at_hand = ChainMap(*self._replicas.blobs_of(key.pipeline, key.partition), state.blobs)
        needed = [name for recipe in recipes.values() for name in recipe.blobs]
        if (executor := self._executor_of(key.pipeline)) is None or not all(map(at_hand.get, needed)):
            return False
        orders = {}
        for name, recipe in recipes.items():
            self._orders += 1
            orders[self._orders] = name
            for ingredient in recipe.blobs:
                self._machine.send(executor, tasks.Ingredient(), at_hand[ingredient])
            answer = tasks.Rebuilt(self._orders, key.pipeline, key.step, key.partition)
            self._machine.send(executor, tasks.Rebuild(recipe, answer))
        ingredients = [at_hand[name] for name in needed]
        self._unfinished[key] = _Unfinished(source, state, orders, ingredients, self._machine.ticks)
        return True

    def _ask_in_full(self, link: Link, keys: list[Key]) -> None:
        if keys and (needless := self._replicas.consider(link, Have(keys), shared=True)):
            self._machine.send(link, Got(needless))
