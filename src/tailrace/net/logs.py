"""Logging from an event loop, which must go on while standard error is stalled, as on a hung file system."""

import logging
import select
import threading
from collections import deque
from collections.abc import Callable
from contextlib import suppress

BACKLOG_RECORDS = 10_000
"""Beyond this many unwritten records, the oldest are dropped."""
FLUSH_S = 2.0


class BackgroundHandler(logging.Handler):
    """Passes records on from a thread, which lives only while there are any."""

    def __init__(self, target: Callable[[logging.LogRecord], object]) -> None:
        super().__init__()
        self._target = target
        self._backlog: deque[logging.LogRecord] = deque(maxlen=BACKLOG_RECORDS)
        self._writer: threading.Thread | None = None

    def emit(self, record: logging.LogRecord) -> None:
        self._backlog.append(record)
        if self._writer is None:
            with suppress(RuntimeError):  # No thread can be started now, so the next record tries again.
                writer = threading.Thread(target=self._write, name="tailrace-log", daemon=True)
                writer.start()
                self._writer = writer

    def wait(self) -> None:
        """Gives the backlog a little time, before the process ends."""
        if writer := self._writer:
            writer.join(FLUSH_S)

    def _write(self) -> None:
        while record := self._next():
            self._target(record)

    def _next(self) -> logging.LogRecord | None:
        assert self.lock  # `emit` is called with it held.
        with self.lock:
            if not self._backlog:
                self._writer = None
                return None
            return self._backlog.popleft()


def move_to_background() -> BackgroundHandler:
    """Puts one handler in front of all that this process has set up."""
    root = logging.getLogger()
    targets = root.handlers or [logging.StreamHandler()]

    def pass_on(record: logging.LogRecord) -> None:
        for target in targets:
            _wait_for_room(target)
            target.handle(record)

    handler = BackgroundHandler(pass_on)
    root.handlers = [handler]
    return handler


def in_background(logger: logging.Logger) -> logging.Logger:
    """Returns a stand-in for the logger, for a process whose handlers are the user's own."""

    def pass_on(record: logging.LogRecord) -> None:
        for handler in _handlers_of(logger) or filter(None, [logging.lastResort]):
            if record.levelno >= handler.level:
                _wait_for_room(handler)
        logger.handle(record)

    stand_in = logging.Logger(logger.name)
    stand_in.addFilter(lambda record: logger.isEnabledFor(record.levelno))
    stand_in.addHandler(BackgroundHandler(pass_on))
    return stand_in


def _handlers_of(logger: logging.Logger) -> list[logging.Handler]:
    return logger.handlers + (_handlers_of(logger.parent) if logger.propagate and logger.parent else [])


def _wait_for_room(handler: logging.Handler) -> None:
    """Waits until the handler's stream, if it has one, can take a line.

    A write that blocks holds the locks of the handler and of the stream, and Python needs both to exit.
    """
    if isinstance(handler, logging.StreamHandler):
        with suppress(Exception):  # A user's stream may raise anything when asked for its descriptor.
            poll = select.poll()
            poll.register(handler.stream, select.POLLOUT)
            poll.poll()
