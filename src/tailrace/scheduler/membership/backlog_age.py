"""How long the oldest unfinished step has been in work. A new epoch makes that work start again."""

from tailrace.protocol.control.run_state import RunState


class BacklogAge:
    def __init__(self) -> None:
        self._due_since: dict[tuple[int, int], int] = {}
        """For each pipeline and its next step, if that has been put: the tick at which it became the next."""

    def watch(self, run_state: RunState, ticks: int) -> int:
        """Returns the age in ticks."""
        due = (
            (pipeline, step)
            for pipeline, cursor in run_state.cursors.items()
            for step in cursor.uncommitted()[:1]
            if cursor.is_draining or step < run_state.schedule.reached
        )
        self._due_since = {each: self._due_since.get(each, ticks) for each in due}
        return ticks - min(self._due_since.values(), default=ticks)
