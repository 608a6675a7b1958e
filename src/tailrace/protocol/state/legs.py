"""The ids of a run's legs.

A run whose ranks redistribute their blocks has one leg for each decomposition. To the cluster each leg is a
run of its own, which goes on from the one before it as a restart would. To users they are all one run.
"""

from msgspec import Struct


class Leg(Struct, frozen=True, array_like=True, order=True, gc=False):
    """The id of one leg. A run whose ranks never redistribute has only the first.

    Users and stored files have it as a text, such as `run+3`. `str` gives that, and `named` reads it.
    """

    whole_run: str
    """The id of the run that it belongs to."""
    number: int = 0
    """How often the ranks had redistributed when it formed, or 0 for a run's first leg."""

    @staticmethod
    def named(text: str) -> "Leg":
        run, _, number = text.partition("+")
        return Leg(run, int(number)) if number.isdecimal() else Leg(text)

    def __str__(self) -> str:
        return f"{self.whole_run}+{self.number}" if self.number else self.whole_run

    def __bool__(self) -> bool:
        return bool(self.whole_run)

    @property
    def is_later(self) -> bool:
        return self.number > 0

    def is_same_run(self, other: "Leg") -> bool:
        return self.whole_run == other.whole_run

    def is_other_leg(self, other: "Leg") -> bool:
        """Whether they are two legs of one run."""
        return self != other and self.is_same_run(other)


NO_LEG = Leg("")


def whole_run(text: str) -> str:
    """The id of the run that a result, a status or a recording names, without the number of a leg."""
    return Leg.named(text).whole_run
