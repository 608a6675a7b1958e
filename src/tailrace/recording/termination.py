"""What a recorder does about SIGTERM, which is a batch system's warning that a kill will follow.

Nobody knows when the kill will come, so from the signal on the recorder saves whenever a state has moved.
It does the same while all workers retire, or after a signal to its pool's agent, even if it has had none.

A recorder that has had the signal leaves once no further step can be accepted, and all accepted ones are on
disk. No further step can be accepted while no run is open, or while all workers retire.
"""

from collections.abc import Iterable

from tailrace.client.feed.progress import RunProgress
from tailrace.net.system.sigterm import Sigterm
from tailrace.protocol.control.placement import Pipeline
from tailrace.protocol.state.captures import Event


class Termination:
    def __init__(self, sigterm: Sigterm) -> None:
        self.is_urgent = False
        """Whether a kill may come at any moment."""
        self.is_held_by_run = False
        """Whether the signal has come, but the cluster may still accept steps."""
        self.is_settled = False
        """Whether the recorder may leave once it has written the three goals below."""
        self.last_results: dict[int, int] = {}
        """By pipeline: the step of the last result that is to be recorded."""
        self.last_captures: dict[int, int] = {}
        """By pipeline: the step of the last capture that is to be saved whole."""
        self.states = frozenset[tuple[int, int | None]]()
        """The pipelines and versions of the states that are to be saved."""
        self.growing: dict[int, list[Event]] = {}
        """By pipeline: the captures that wait for steps while all workers retire."""
        self._sigterm, self._was_requested_before_look = sigterm, False
        self._is_parent_leaving = False

    def begin_look(self) -> None:
        """Only a look at the cluster that began after the signal shows all that was committed before it."""
        self._was_requested_before_look = self._sigterm.has_come
        self._is_parent_leaving = self._sigterm.has_come_to_parent()

    def follow(self, pipelines: Iterable[Pipeline], progress: RunProgress) -> None:
        """Moves the goals. Once settled, that for the rows stands, since those of skipped steps never end."""
        is_requested = self._was_requested_before_look
        self.is_held_by_run = is_requested and progress.may_offer_steps
        is_closing = is_requested and not progress.may_offer_steps
        headways = [(pipeline, progress.of(pipeline)) for pipeline in pipelines]
        drained = {own.id for own, headway in headways if is_closing and not headway.has_open_steps}
        was_settled, self.is_settled = self.is_settled, is_closing and len(drained) == len(headways)
        self.is_urgent = is_requested or progress.is_retiring or self._is_parent_leaving
        self.growing = {
            own.id: events
            for own, (_, end, watermark, *_) in (headways if progress.is_retiring else ())
            if watermark.capture_index and watermark.step < end
            # The run's end makes them whole in a moment.
            if not (own.id in drained and progress.has_ended(progress.run))
            if (events := [event for event in watermark.capture_index.events if event.owed])
        }
        if not self.is_urgent:
            return
        self.states = frozenset((own.id, way.watermark.state_version) for own, way in headways if own.past)
        for pipeline, (first, end, watermark, *_) in headways:
            committed = () if first is None else pipeline.steps.between(first, min(watermark.step, end))
            if committed and not (was_settled and self.is_settled):
                self.last_results[pipeline.id] = committed[-1]
            if watermark.capture_index and not pipeline.readers:
                whole = (
                    n for n in watermark.capture_index.events if n not in self.growing.get(pipeline.id, ())
                )
                self.last_captures[pipeline.id] = max((event.step for event in whole), default=-1)
