"""Which of a worker's items a new epoch makes void."""

from collections.abc import Callable

from tailrace.protocol.wire import messages as m
from tailrace.worker.view import View


def rule(before: View, view: View) -> Callable[[m.Key], bool]:
    """Void are the items of another run, and the work that a later epoch has done or will do again."""
    limits = {}
    for lane in view.lanes.values():
        if lane.fences[0][0] <= before.epoch or lane.id not in before.lanes:
            limits[lane.id] = next(step for epoch, step in lane.fences if epoch > before.epoch)
        else:  # This worker was away for longer than the fences go back.
            track = before.ledger.tracks.get(lane.id)
            limits[lane.id] = max(before.lanes[lane.id].resume.step, track.head.step if track else 0)

    def is_void(key: m.Key) -> bool:
        if key.kind is m.Kind.PROGRAM:
            return False
        if key.lane:
            return key.step >= limits.get(key.lane, 0)
        outlives_run = key.kind is m.Kind.PIECE and (key.step < 0 or view.is_leftover(key))
        return view.placement.run != before.placement.run and not outlives_run

    return is_void
