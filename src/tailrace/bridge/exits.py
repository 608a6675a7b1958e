"""Calls a handler as the process ends, with the exception that has ended it, where Python tells of one.

Python tells an exit handler nothing of the exit status. So no exception does not mean success.
"""

import atexit
import multiprocessing.util
import sys
import threading
from collections.abc import Callable
from typing import TypeAlias

Handler: TypeAlias = Callable[[BaseException | None], None]


def call_at_exit(handler: Handler) -> Callable[[], None]:
    """Returns a function that takes the handler back."""
    if multiprocessing.parent_process() is not None:  # Such a child may run no `atexit` handler.
        return multiprocessing.util.Finalize(None, _end_child, [handler], exitpriority=0).cancel

    def end_script() -> None:
        # At an interactive prompt the last exception did not end the process.
        handler(None if hasattr(sys, "ps1") else getattr(sys, "last_value", None))

    atexit.register(end_script)
    return lambda: atexit.unregister(end_script)


def _end_child(handler: Handler) -> None:
    """A child of `multiprocessing` runs this as its target ends."""
    vars(threading)["_shutdown"]()  # It waits for the solver's threads, as the child is about to.
    handler(None)
