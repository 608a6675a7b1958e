"""Following several analyses at once, so that a slow one holds back no other."""

from collections.abc import Iterator, Mapping
from contextlib import suppress
from queue import Full, Queue
from threading import Event, Thread
from typing import TypeVar

from tailrace.client.result import Result
from tailrace.errors import ResultsMissed

K = TypeVar("K")
T = TypeVar("T")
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


def merged(streams: Mapping[K, Iterator[T]]) -> Iterator[tuple[K, T]]:
    """Each item with its stream's name, as it comes. An error in any stream is raised here."""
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

    try:
        for name, stream in streams.items():
            Thread(target=read, args=(name, stream), daemon=True).start()
        unended = len(streams)
        while unended:
            arrival = arrivals.get()
            if isinstance(arrival, Exception):
                raise arrival
            if arrival is None:
                unended -= 1
            else:
                yield arrival
    finally:
        stopped.set()
