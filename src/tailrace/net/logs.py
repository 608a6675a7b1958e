"""Logging from an event loop, which must go on while standard error is stalled, as on a hung file system."""

import logging
import threading
from collections import deque
from collections.abc import Callable
from contextlib import suppress

BACKLOG_RECORDS = 10_000
"""Beyond this many unwritten records, the oldest are dropped."""
FLUSH_S = 2.0


class BackgroundHandler(logging.Handler):
    """Passes records on from a thread, which lives only while there are any."""

    def __init__(self, *targets: Callable[[logging.LogRecord], object]) -> None:
        super().__init__()
        self._targets = targets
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
            for target in self._targets:
                target(record)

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
    handler = BackgroundHandler(*(each.handle for each in root.handlers or [logging.StreamHandler()]))
    root.handlers = [handler]
    return handler


def in_background(logger: logging.Logger) -> logging.Logger:
    """Returns a stand-in for the logger, for a process whose handlers are the user's own."""

    def pass_on(record: logging.LogRecord) -> None:
        if logger.isEnabledFor(record.levelno):
            logger.handle(record)

    stand_in = logging.Logger(logger.name)
    stand_in.addHandler(BackgroundHandler(pass_on))
    return stand_in
