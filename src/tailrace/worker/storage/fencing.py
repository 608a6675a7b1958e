"""Which of a worker's items a new epoch makes void."""

from collections.abc import Callable

from tailrace.protocol.control.jobs import FOREVER
from tailrace.protocol.control.placement import RESUMED
from tailrace.protocol.wire import messages as m
from tailrace.worker.view import View


def rule(before: View, view: View) -> Callable[[m.Key], bool]:
    """Returns a test of whether an item is void.

    Void items are those of another run, and the work that a later epoch has done or will do again.
    """
    limits = {}
    for pipeline in view.pipelines.values():
        if pipeline.fences[0][0] <= before.epoch or pipeline.id not in before.pipelines:
            # A pipeline gets no fence while its coordinators are silent.
            later = (step for epoch, step in pipeline.fences if epoch > before.epoch)
            limits[pipeline.id] = next(later, FOREVER)
        else:  # This worker was away for longer than the fences go back.
            cursor = before.run_state.cursors.get(pipeline.id)
            limits[pipeline.id] = max(
                before.pipelines[pipeline.id].resume.step, cursor.watermark.step if cursor else 0
            )

    def is_void(key: m.Key) -> bool:
        if key.kind is m.Kind.PROGRAM:
            return False
        if key.kind is m.Kind.STATE and key.step == RESUMED and _origin(before, key) != _origin(view, key):
            return True
        if key.pipeline:
            return key.step >= limits.get(key.pipeline, 0)
        outlives_run = key.kind is m.Kind.PIECE and (key.step < 0 or view.is_draining(key))
        return view.placement.run != before.placement.run and not outlives_run

    return is_void


def _origin(view: View, key: m.Key) -> tuple[int, int] | None:
    """The state that the key's pipeline resumes from. That changes if it falls back on a saved one."""
    pipeline = view.pipelines.get(key.pipeline)
    return pipeline.past.origin.id if pipeline and pipeline.past and pipeline.past.origin else None
