"""When things on other machines began, worked out from their ages, so that no common clock is needed."""

from collections.abc import Container
from math import inf


class Beginnings:
    """An age that was held up on its way makes its subject seem younger. So the earliest beginning counts."""

    def __init__(self) -> None:
        self.at: dict[str, float] = {}
        """By name, on this process's monotonic clock."""
        self._ages_s: list[tuple[str, float]] = []
        """Those that have come since that clock was last read."""

    def hear(self, ages_s: dict[str, float]) -> None:
        self._ages_s += ages_s.items()

    def advance(self, now: float) -> None:
        for name, age_s in self._ages_s:
            self.at[name] = min(self.at.get(name, inf), now - age_s)
        self._ages_s.clear()

    def keep_only(self, names: Container[str]) -> None:
        self.at = {name: began for name, began in self.at.items() if name in names}

    def ages_s(self, now: float) -> dict[str, float]:
        return {name: now - began for name, began in self.at.items()}
