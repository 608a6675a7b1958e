"""Whether recent steps were accepted soon enough that `put` should wait for the next."""

from collections import deque
from time import perf_counter

from tailrace.bridge.receipt import Receipt


class Promptness:
    def __init__(self, needed: int) -> None:
        """After a late step it takes `needed` prompt ones in a row to wait again."""
        self._needed = self._streak = needed
        self._timed: deque[tuple[Receipt, float]] = deque()

    @property
    def is_prompt(self) -> bool:
        return self._streak >= self._needed

    def time(self, receipt: Receipt, deadline: float) -> None:
        self._timed.append((receipt, deadline))

    def review(self) -> None:
        while self._timed:
            receipt, deadline = self._timed[0]
            if perf_counter() > deadline:
                self._streak = 0
            elif receipt.status != "pending":
                self._streak += 1
            else:
                return
            self._timed.popleft()
