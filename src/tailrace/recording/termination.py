"""What a recorder does about SIGTERM, which is a batch system's warning that a kill will follow.

While all workers retire, the cluster offers no further step. The recorder then saves whenever a state has
moved on, since nobody knows when the kill will come. It does so even if it has had no signal itself.

A recorder that has had the signal ends once it has written what is committed. If the workers have had it
too, it also waits for the steps that are still open.
"""

import signal
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

from tailrace.client.feed.progress import RunProgress
from tailrace.protocol.control.placement import Pipeline


class Termination:
    def __init__(self) -> None:
        self.is_settled = False
        """Whether the signal has come, and the three goals below are all that is left to write."""
        self.last_results: dict[int, int] = {}
        """By pipeline: the step of the last result that is to be recorded."""
        self.last_captures: dict[int, int] = {}
        """By pipeline: the step of the last capture that is to be saved."""
        self.states = frozenset[tuple[int, int | None]]()
        """The pipelines and versions of the states that are to be saved."""
        self.drained: set[int] = set()
        """The pipelines that will get no further step before the kill. It is empty until the signal."""
        self._is_requested = self._was_requested_before_look = self._was_root_leaving = False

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

    def begin_look(self) -> None:
        """Only a look at the cluster that began after the signal shows all that was committed before it."""
        self._was_requested_before_look = self._is_requested

    def follow(self, pipelines: Iterable[Pipeline], progress: RunProgress) -> None:
        """The root worker knows of its own signal at once, and the run state only once a scheduler does.

        Settled goals move again only if the workers' signal comes late, since skipped steps never end.
        """
        is_requested, is_retiring = self._was_requested_before_look, progress.is_retiring
        has_news = progress.is_root_leaving != self._was_root_leaving
        if not (is_requested or is_retiring) or (self.is_settled and not has_news):
            return
        self._was_root_leaving = progress.is_root_leaving
        states, drained, has_open_steps = set(), set(), False
        for pipeline in pipelines:
            first, end, watermark, *_ = headway = progress.of(pipeline)
            if first is not None and (committed := pipeline.steps.between(first, min(watermark.step, end))):
                self.last_results[pipeline.id] = committed[-1]
            if watermark.capture_index and watermark.capture_index.events and not pipeline.readers:
                self.last_captures[pipeline.id] = watermark.capture_index.events[-1].step
            if pipeline.past:
                states.add((pipeline.id, watermark.state_version))
            if is_requested and is_retiring and not headway.has_open_steps:
                drained.add(pipeline.id)
            has_open_steps |= headway.has_open_steps
        self.states, self.drained = frozenset(states), drained
        is_over = not progress.is_root_leaving or (is_retiring and not has_open_steps)
        self.is_settled = is_requested and is_over
