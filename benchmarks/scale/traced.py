"""The `tailrace` command, with a note for each phase of each epoch. Its first argument is the notes' file.

A note is a line with the machine's monotonic clock and the phase that the process has just finished.
"""

import os
import sys
import time
from collections.abc import Callable
from typing import Any

from tailrace import cli
from tailrace.scheduler.regrouping import Regrouping
from tailrace.scheduler.state_machine import Scheduler
from tailrace.worker.state_machine import Store

AFTER_INSTALL: dict[str, Callable[[Store], bool]] = {
    "programs loaded": lambda store: not any(own.is_untried for own in store.pipelines.drivers.values()),
    "ranks heard": lambda store: all(session.status for session in store._ranks._sessions.values()),
    "copies placed": lambda store: store._replicas.settled,
    "told that all is in place": lambda store: store.view.run_state.complete,
}
PHASES = ("seal sent", "sealed", "all reported", "planned", "logged", "placement here", "installed")
PHASES += tuple(AFTER_INSTALL)


def trace(notes: int) -> None:
    due: dict[str, Callable[[Store], bool]] = {}

    def note(phase: str) -> None:
        os.write(notes, f"{time.monotonic()} {phase}\n".encode())

    def around(kind: type, name: str, before: str, after: str) -> None:
        method = getattr(kind, name)

        def noted(*arguments: Any) -> Any:
            if before:
                note(before)
            result = method(*arguments)
            if after:
                note(after)
            if after == "installed":
                due.update(AFTER_INSTALL)
            return result

        setattr(kind, name, noted)

    def advance(store: Store, now: float, plain: Callable[[Store, float], None] = Store.advance) -> None:
        plain(store, now)
        for phase in [phase for phase, is_over in due.items() if store.running and is_over(store)]:
            note(phase)
            del due[phase]

    around(Scheduler, "_ask_all", "", "seal sent")
    around(Store, "_seal", "", "sealed")
    around(Regrouping, "prepare", "all reported", "planned")
    around(Scheduler, "_install", "logged", "")
    around(Store, "_install", "placement here", "installed")
    Store.advance = advance


if __name__ == "__main__":
    trace(os.open(sys.argv.pop(1), os.O_WRONLY | os.O_APPEND | os.O_CREAT))
    cli.main()
