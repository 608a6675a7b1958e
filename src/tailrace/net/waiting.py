"""Telling a user what a rank or a client waits for."""

import logging
import time

GRACE_S = 2.0
"""A shorter wait is an ordinary start or recovery, and not worth a line."""

logger = logging.getLogger("tailrace")


class Waiting:
    """Logs the reason for a long wait.

    It logs a warning, so that the line reaches standard error even in a program that has not set up logging.
    """

    def __init__(self, who: str = "Tailrace", log: logging.Logger = logger) -> None:
        self._who, self._log = who, log
        self._reason = self._said = ""
        self._since = 0.0

    def note(self, reason: str) -> None:
        """Call it throughout the wait, and with an empty reason between waits. It does not repeat itself."""
        if reason != self._reason:
            self._reason, self._since = reason, time.monotonic()
        elif reason not in ("", self._said) and time.monotonic() - self._since >= GRACE_S:
            self._said = reason
            self._log.warning("%s is waiting for %s", self._who, reason)
