"""Shows whether the ranks together have put each row of a global array of particles exactly once.

A run of rows counts as the hash of its end less the hash of its start. If the runs join without a gap or an
overlap, all those cancel but the array's own ends. So a tally has a fixed size, however many ranks add to it.
"""

from collections.abc import Iterable
from hashlib import blake2b
from typing import NamedTuple

_MODULUS = 2**63


class RowTally(NamedTuple):
    checksum: int
    is_empty: bool
    """Whether some rank says that the array has no rows. One that puts none may have an outdated shape."""

    @property
    def is_whole(self) -> bool:
        return self.checksum == 1 or (self.checksum == 0 and self.is_empty)


def tally_of(spans: Iterable[tuple[int, int]], total_rows: int) -> RowTally:
    """The tally of one rank, from the start and the stop of each run of rows that it has put."""

    def hashed(edge: int) -> int:
        if edge in (0, total_rows):
            return min(edge, 1)
        return int.from_bytes(blake2b(str(edge).encode(), digest_size=8, usedforsecurity=False).digest())

    return RowTally(sum(hashed(stop) - hashed(start) for start, stop in spans) % _MODULUS, total_rows == 0)


def added(tallies: Iterable[RowTally]) -> RowTally:
    checksums, are_empty = zip(*tallies, strict=True)
    return RowTally(sum(checksums) % _MODULUS, any(are_empty))


def not_whole(species: str) -> str:
    return (
        f"the rows of {species!r} that were put on this step do not make up its global shape: "
        "some are missing, or were put twice"
    )
