"""Following several analyses at once, so that a slow one holds back no other."""

from collections.abc import Iterator, Mapping
from contextlib import suppress
from queue import Full, Queue
from threading import Event, Thread
from typing import TypeVar

from tailrace.client.job import Result
from tailrace.errors import ResultsMissed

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


def merged(streams: Mapping[str, Iterator[T]]) -> Iterator[tuple[str, T]]:
    """Each item with its stream's name, as it comes. An error in any stream is raised here."""
    arrivals: Queue[tuple[str, T] | Exception | None] = Queue(maxsize=1)
    stopped = Event()

    def hand_over(arrival: tuple[str, T] | Exception | None) -> bool:
        while not stopped.is_set():
            with suppress(Full):
                arrivals.put(arrival, timeout=STOP_CHECK_S)
                return True
        return False

    def read(name: str) -> None:
        try:
            if all(hand_over((name, item)) for item in streams[name]):
                hand_over(None)
        except Exception as error:
            hand_over(error)

    for name in streams:
        Thread(target=read, args=(name,), daemon=True).start()
    try:
        for _ in streams:
            while (arrival := arrivals.get()) is not None:
                if isinstance(arrival, Exception):
                    raise arrival
                yield arrival
    finally:
        stopped.set()
