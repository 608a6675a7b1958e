"""Where a rank lies in its launch, which may hold several simulations.

A simulation is known by the process of its rank 0. A rank that was given a communicator knows that process.
Any other knows only its own, and goes with the communicator that lists it.
"""

from collections.abc import Iterator
from itertools import accumulate, groupby, pairwise
from typing import NamedTuple

from msgspec import Struct


class Claimant(NamedTuple):
    """The process of a rank for whose simulation neither a name nor a launcher vouches."""

    process: str
    """A name that no other process has."""
    started: float
    """On its own monotonic clock, which means nothing to others. They go by the ages that it tells them."""


class Unvouched(NamedTuple):
    """What a run keeps of such ranks, in case others claim their numbers."""

    launch: str
    processes: list[str]
    """By rank."""


class Place(Struct, frozen=True, array_like=True, gc=False):
    process: int | None = None
    """The rank's own process, if the launcher says and no communicator narrows it down."""
    first: int | None = None
    """The process of the communicator's rank 0. Ranks that no communicator lists go with each other."""
    strides: tuple[tuple[int, int], ...] = ()
    """From each rank's process to the next: a distance, and how often it repeats. That keeps it short."""
    is_ambiguous: bool = False
    """Whether the launch has further processes, and the rank cannot say which are its simulation's."""
    claimant: Claimant | None = None

    @classmethod
    def of_communicator(cls, processes: list[int]) -> "Place":
        distances = groupby(after - before for before, after in pairwise(processes))
        return cls(None, processes[0], tuple((distance, len(list(same))) for distance, same in distances))

    def processes(self) -> Iterator[int]:
        """Those of the communicator, in the order of their ranks."""
        distances = (distance for distance, count in self.strides for _ in range(count))
        return accumulate(distances, initial=self.first)
