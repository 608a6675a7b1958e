"""The steps' time labels. Rank 0 sends them to the root, and they travel down the relay tree."""

from tailrace.protocol.control.placement import Lane
from tailrace.protocol.control.run_state import Notice
from tailrace.protocol.wire.messages import StampCopy
from tailrace.protocol.wire.tasks import Stamped


def stamp_of(copy: StampCopy) -> Stamped:
    return Stamped(copy.key.step, copy.time, copy.checkpoints)


class Stamps:
    def __init__(self) -> None:
        self.latest_checkpoint: int | None = None
        self._by_step: dict[int, Stamped] = {}

    def of(self, lane: Lane) -> dict[int, Stamped]:
        """Returns the lane's time labels by step. For a lane of the present run, the dict stays current."""
        return {stamp.step: stamp for stamp in lane.leftover.stamps} if lane.leftover else self._by_step

    def add(self, stamp: Stamped) -> None:
        self._by_step[stamp.step] = stamp
        if stamp.checkpoints:
            self.latest_checkpoint = max(stamp.checkpoints[-1], self.latest_checkpoint or 0)

    def clear(self, *, new_run: bool) -> None:
        """Forgets the time labels, which the root sends again in each epoch."""
        self._by_step.clear()
        if new_run:
            self.latest_checkpoint = None

    def drop_spent(self, notice: Notice) -> None:
        for step in [step for step in self._by_step if notice.is_spent(step)]:
            del self._by_step[step]
