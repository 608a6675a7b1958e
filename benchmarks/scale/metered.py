"""A production state machine that is driven by hand, with a count of what each turn costs it."""

import cProfile
import gc
import pstats
import sys
import time
from collections import Counter
from collections.abc import Iterable, Mapping
from types import FunctionType, ModuleType
from typing import Any

import numpy as np
from msgspec import Struct, structs

from tailrace.net import frames
from tailrace.protocol.state_machine import TICK_S, Action, DeferredTask, Ending, Link, Message, Payload, Send

Arrival = tuple[Link, Message, Payload]


def size_of(message: Message, payload: Payload) -> int:
    return len(frames.head(message, 0)) + len(payload)


class Metered:
    """It pays for decoding and encoding its messages, but for no socket, checksum or encryption."""

    def __init__(self, machine: Any, is_profiled: bool) -> None:
        self.machine = machine
        self._costs: Counter[str] = Counter()
        self._profile = cProfile.Profile() if is_profiled else None

    def turn(
        self,
        arrivals: Iterable[Arrival] = (),
        lost: Mapping[Link, Ending] = {},
        heard: set[Link] | None = None,
    ) -> list[Action]:
        """One turn of an event loop. It has a tick if `heard` is given."""
        encoded = [(link, frames.head(message, 0), payload) for link, message, payload in arrivals]
        gc.freeze()  # A collection then walks only what this turn makes, and nothing of the benchmark.
        began = time.process_time()
        if self._profile:
            self._profile.enable()
        for link, head, payload in encoded:
            self.machine.deliver(link, frames.decode(memoryview(head)[frames.PREFIX.size :]), payload)
        for link, ending in lost.items():
            self.machine.lose(link, ending)
        if heard is not None:
            self.machine.tick(heard)
        actions = self.machine.flush(self.machine.ticks * TICK_S)
        sent = [size_of(action.message, action.payload) for action in actions if type(action) is Send]
        self._costs["block_s"] = max(self._costs["block_s"], time.process_time() - began)
        for action in actions:  # The scheduler does these in a thread, so they block nothing.
            if type(action) is DeferredTask:
                action.work()
        if self._profile:
            self._profile.disable()
        self._costs.update(
            cpu_s=time.process_time() - began,
            messages=len(encoded) + len(sent),
            bytes=sum(len(head) + len(payload) for _, head, payload in encoded) + sum(sent),
        )
        return actions

    def held_bytes(self) -> int:
        """The size of all the data that the machine keeps alive."""
        seen, unvisited, total = set(), [self.machine], 0
        while unvisited:
            value = unvisited.pop()
            if id(value) not in seen and not isinstance(value, type | ModuleType | FunctionType):
                seen.add(id(value))
                total += sys.getsizeof(value)
                unvisited += gc.get_referents(value)
                # The collector knows nothing of what these two refer to.
                unvisited += structs.astuple(value) if isinstance(value, Struct) else ()
                unvisited += [value.base] if isinstance(value, np.ndarray) else ()
        return total

    def take_costs(self, title: str) -> dict[str, float]:
        """Returns the costs since the last call. A profile goes to stderr, under the title."""
        if self._profile and self._profile.getstats():
            print(f"== {title}", file=sys.stderr)
            pstats.Stats(self._profile, stream=sys.stderr).strip_dirs().sort_stats("cumtime").print_stats(80)
            self._profile = cProfile.Profile()
        costs, self._costs = self._costs, Counter()
        return {name: round(costs[name], 4) for name in ("cpu_s", "block_s", "messages", "bytes")}
