"""SIGTERM as a warning, for a process that has work to finish before the kill that follows."""

import signal
from collections.abc import Callable, Iterator
from contextlib import contextmanager


class Terminated(KeyboardInterrupt):
    """SIGTERM has cut a wait short."""


class Sigterm:
    def __init__(self, has_come_to_parent: Callable[[], bool] = lambda: False) -> None:
        self.has_come, self.has_come_to_parent = False, has_come_to_parent
        self._interrupts = False

    @contextmanager
    def noted(self) -> Iterator[None]:
        """Within this, the signal sets `has_come`. A batch system may repeat it, which changes nothing."""
        before = signal.signal(signal.SIGTERM, self._note)
        try:
            yield
        finally:
            signal.signal(signal.SIGTERM, before)

    @contextmanager
    def interrupting(self) -> Iterator[None]:
        """For work that is pointless after the signal. It raises Terminated, even if that came earlier."""
        try:
            self._interrupts = True
            if self.has_come:
                raise Terminated
            yield
        finally:
            self._interrupts = False

    def _note(self, *_: object) -> None:
        is_first, self.has_come = not self.has_come, True
        if is_first and self._interrupts:
            raise Terminated
