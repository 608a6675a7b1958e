"""Which steps of each run have a row in a store. A result that comes late gets its row out of order."""

from array import array
from bisect import bisect_left, insort
from collections import defaultdict

from tailrace.protocol.state import legs, shown


class RecordedSteps:
    def __init__(self) -> None:
        self._by_run: dict[str, array[int]] = defaultdict(lambda: array("q"))
        self.missed_rows: dict[tuple[str, int], int] = {}
        """By run and step: the rows that are `missed`."""
        self.result_ends: dict[str, int] = {}
        """As in `shown.idle_runs`."""

    def add(self, run: str, step: int) -> None:
        insort(self._by_run[run], step)

    def note_status(self, run: str, step: int, status: str) -> None:
        if status not in shown.NO_RESULT:
            whole = legs.whole_run(run)
            self.result_ends[whole] = max(self.result_ends.get(whole, 0), step + 1)

    def has_row(self, run: str, step: int) -> bool:
        steps = self._by_run[run]
        place = bisect_left(steps, step)
        return place < len(steps) and steps[place] == step

    def has_result(self, run: str, step: int) -> bool:
        return self.has_row(run, step) and (run, step) not in self.missed_rows

    def last(self, run: str) -> int | None:
        return steps[-1] if (steps := self._by_run[run]) else None
