"""Where a rank lies in its launch, which may hold several simulations.

A simulation is known by the process of its rank 0. A rank that was given a communicator knows that process.
Any other knows only its own, and goes with the communicator that lists it.
"""

from collections.abc import Iterator
from itertools import accumulate, groupby, pairwise

from msgspec import Struct


class ProcessPlace(Struct, frozen=True, array_like=True, gc=False):
    process: int | None = None
    """The rank's own process, if the launcher says and no communicator narrows it down."""
    first: int | None = None
    """The process of the communicator's rank 0. Ranks that no communicator lists go with each other."""
    strides: tuple[tuple[int, int], ...] = ()
    """From each rank's process to the next: a distance, and how often it repeats. That keeps it short."""
    is_ambiguous: bool = False
    """Whether the launch has further processes, and the rank cannot say which are its simulation's."""
    is_lone_process: bool = False
    """Whether nothing names its launch, so that it goes only with the ranks of its own process."""

    @classmethod
    def of_communicator(cls, processes: list[int]) -> "ProcessPlace":
        distances = groupby(after - before for before, after in pairwise(processes))
        return cls(None, processes[0], tuple((distance, len(list(same))) for distance, same in distances))

    def processes(self) -> Iterator[int]:
        """The processes of the communicator, in the order of their ranks."""
        distances = (distance for distance, count in self.strides for _ in range(count))
        return accumulate(distances, initial=self.first)
