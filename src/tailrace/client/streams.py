"""Following several analyses at once, so that a slow one holds back no other."""

import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from queue import Empty, Full, Queue
from threading import Event, Thread
from typing import TypeVar

from tailrace.client.result import Result
from tailrace.errors import ResultsMissed

K = TypeVar("K")
T = TypeVar("T")
MORE_S = 2.0
STOP_CHECK_S = 1.0


def with_gaps(results: Iterator[Result]) -> Iterator[Result | ResultsMissed]:
    """Yields a `ResultsMissed` where the results would raise it, and reads on."""
    while True:
        try:
            yield next(results)
        except ResultsMissed as missed:
            yield missed
        except StopIteration:
            return


def merged(
    streams: Mapping[K, Iterator[T]],
    more: Callable[[bool], Mapping[K, Iterator[T]]] = lambda _: {},
    hints_at_more: Callable[[T], bool] = lambda _: False,
) -> Iterator[tuple[K, T]]:
    """Each item with its stream's name, as it comes. An error in any stream is raised here.

    `more` is asked for further streams now and then, after an item that `hints_at_more`,
    and with True once all have ended.
    """
    arrivals: Queue[tuple[K, T] | Exception | None] = Queue(maxsize=1)
    stopped = Event()

    def hand_over(arrival: tuple[K, T] | Exception | None) -> bool:
        while not stopped.is_set():
            with suppress(Full):
                arrivals.put(arrival, timeout=STOP_CHECK_S)
                return True
        return False

    def read(name: K, stream: Iterator[T]) -> None:
        try:
            if all(hand_over((name, item)) for item in stream):
                hand_over(None)
        except Exception as error:
            hand_over(error)

    def start(added: Mapping[K, Iterator[T]]) -> int:
        for name, stream in added.items():
            Thread(target=read, args=(name, stream), daemon=True).start()
        return len(added)

    try:
        unended, asked_at = start(streams), time.monotonic()
        while unended := unended or start(more(True)):
            if time.monotonic() - asked_at >= MORE_S:
                unended, asked_at = unended + start(more(False)), time.monotonic()
            try:
                arrival = arrivals.get(timeout=MORE_S)
            except Empty:
                continue
            if isinstance(arrival, Exception):
                raise arrival
            if arrival is None:
                unended -= 1
            else:
                yield arrival
                if hints_at_more(arrival[1]):
                    asked_at -= MORE_S
    finally:
        stopped.set()
