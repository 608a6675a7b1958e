"""The task driver of a peek that needs the state of a running analysis, its *lender*.

Each of its steps starts from the very state that the lender starts that step from, and saves none. It holds
no lease on that state, so the lender never waits for it. If it comes too late for a step, it tries the next.
"""

from tailrace.protocol.wire import messages as m
from tailrace.worker.execution.task_driver import TaskDriver


class PeekDriver(TaskDriver):
    def _due(self) -> int | None:
        """Returns the step that may start now, and ends the steps whose starting state is gone."""
        lender, run_state = self.state_pipeline, self._view.run_state
        if (cursor := run_state.cursors.get(lender)) and cursor.watermark.step > self._starts_from.step:
            self._starts_from = cursor.watermark
        for step in sorted(self._windows.keys() - self._finished) if self._state_partitions else ():
            if self._carried is not None and step <= self._carried:
                continue
            if lender not in self._view.analyses:
                self._end(step, "failed", "the job whose state it needs has ended")
            elif step < self._starts_from.step:
                self._finished.add(step)
                ended = m.Ended(self._pipeline.id, step, "lost", "the job whose state it needs had moved on")
                self._tell(self._pipeline.coordinators[0], ended, b"")
            else:
                is_next = cursor and all(other >= step for other in cursor.uncommitted(self._starts_from))
                return step if is_next else None
        return None
