"""How far a recorder goes on after SIGTERM, which is a batch system's warning that it will soon be killed.

It records the results that are committed, and saves the states as they are. If the workers have had the
signal too, the cluster offers no further step, and the recorder also waits for those that are still open.
It saves whenever a state has moved on meanwhile, since nobody knows when the kill will come.
"""

import signal
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

from tailrace.client.feed.progress import RunProgress
from tailrace.protocol.control.placement import Pipeline


class Termination:
    def __init__(self) -> None:
        self.is_settled = False
        """Whether the signal has come, and the two goals below will move no further."""
        self.last_results: dict[int, int] = {}
        """By pipeline: the step of the last result that is to be recorded."""
        self.states = frozenset[tuple[int, int | None]]()
        """The pipelines and versions of the states that are to be saved."""
        self._is_requested = False

    @contextmanager
    def on_sigterm(self) -> Iterator[None]:
        """A batch system may repeat the signal, which changes nothing."""

        def request(*_: object) -> None:
            self._is_requested = True

        before = signal.signal(signal.SIGTERM, request)
        try:
            yield
        finally:
            signal.signal(signal.SIGTERM, before)

    def follow(self, pipelines: Iterable[Pipeline], progress: RunProgress) -> None:
        """The root worker knows of its own signal at once, and the run state only once a scheduler does."""
        if self.is_settled or not self._is_requested:
            return
        states, has_open_steps = set(), False
        for pipeline in pipelines:
            first, end, watermark, *_ = headway = progress.of(pipeline)
            if first is not None and (committed := pipeline.steps.between(first, min(watermark.step, end))):
                self.last_results[pipeline.id] = committed[-1]
            if pipeline.past:
                states.add((pipeline.id, watermark.state_version))
            has_open_steps |= headway.has_open_steps
        self.states = frozenset(states)
        self.is_settled = not progress.is_root_leaving or (progress.is_retiring and not has_open_steps)
