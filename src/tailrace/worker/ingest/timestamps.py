"""The steps' timestamps. Rank 0 sends them to the root, and they travel down the relay tree."""

from math import isfinite

from msgspec.structs import replace

from tailrace.protocol.control.jobs import Rise, Timestamp
from tailrace.protocol.control.placement import Pipeline
from tailrace.protocol.control.run_state import Schedule
from tailrace.protocol.state.snapshots import Clock, Moment
from tailrace.protocol.wire.messages import TimestampCopy


def timestamp_of(copy: TimestampCopy) -> Timestamp:
    return Timestamp(copy.key.step, copy.time, copy.checkpoints, copy.shift, copy.is_irregular, copy.rise)


class Timestamps:
    def __init__(self) -> None:
        self.clock = Clock()
        self._by_step: dict[int, Timestamp] = {}

    @property
    def latest_checkpoint(self) -> int | None:
        """The latest step that was put as a checkpoint."""
        return self.clock.checkpoints[-1] - 1 if self.clock.checkpoints else None

    def of(self, pipeline: Pipeline) -> dict[int, Timestamp]:
        """Returns the pipeline's timestamps by step. For a pipeline of this run, the dict stays current."""
        return (
            {timestamp.step: timestamp for timestamp in pipeline.draining.timestamps}
            if pipeline.draining
            else self._by_step
        )

    def add(self, timestamp: Timestamp) -> None:
        self._by_step[timestamp.step] = timestamp
        times = (Moment(timestamp.step, timestamp.time),) if isfinite(timestamp.time) else ()
        checkpoints = tuple(step + 1 for step in timestamp.checkpoints)
        irregular_step = timestamp.step if timestamp.is_irregular else None
        clock = self.clock.merge(Clock(checkpoints, times, irregular_step=irregular_step))
        self.clock = replace(clock, is_blank=not clock.times)
        self.note_rise(timestamp.rise)

    def note_rise(self, rise: Rise | None) -> None:
        if rise and rise.is_reversal and rise.step > (self.clock.went_back or 0):
            self.clock = replace(self.clock, went_back=rise.step)

    def clear(self, *, new_run: bool) -> None:
        """Forgets the timestamps, which the root sends again in each epoch."""
        self._by_step.clear()
        if new_run:
            self.clock = Clock()

    def drop_expired(self, schedule: Schedule) -> None:
        for step in [step for step in self._by_step if schedule.is_expired(step)]:
            del self._by_step[step]
