"""Ends a run in the background, for a rank that has yet to hear from the cluster."""

import os
import threading
from collections.abc import Callable

from tailrace.bridge import exits
from tailrace.native.engine.bridge import EngineBridge, host_signals_blocked
from tailrace.protocol.state_machine import TICK_S
from tailrace.protocol.timeouts import TIMEOUTS


def close(bridge: EngineBridge, failure: str, report: Callable[[str], None]) -> None:
    if failure:  # It stops all ranks, even those that have yet to put the step before.
        bridge.wait_for_commits(TIMEOUTS.abandon * TICK_S)
    if undelivered := bridge.close(failure=failure).undelivered:
        report(f"steps {undelivered} were not delivered in time")


class BackgroundEnding:
    """Closes the bridge once its steps are committed, while the program goes on."""

    def __init__(self, bridge: EngineBridge, failure: str, report: Callable[[str], None]) -> None:
        self._bridge, self._failure, self._pid = bridge, failure, os.getpid()
        self._thread = threading.Thread(target=self._close, args=[report], name="tailrace-end", daemon=True)
        # In a Python program the bridge closes as Python ends. A later handler runs before that.
        self._forget_exit = exits.call_at_exit(lambda _: self.finish())
        with host_signals_blocked():
            self._thread.start()

    def finish(self) -> None:
        """Closes without the commits, unless the run has failed."""
        if os.getpid() != self._pid:  # A forked child passes here too.
            return
        if not self._failure:
            self._bridge.close()
        self._thread.join()

    def _close(self, report: Callable[[str], None]) -> None:
        if not self._failure:
            self._bridge.wait_for_commits(None)
        close(self._bridge, self._failure, report)
        self._forget_exit()
