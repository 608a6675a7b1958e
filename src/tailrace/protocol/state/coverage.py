"""What a state lacks of the steps since its first one.

That is stored with the state, and every value that comes of it says so. A step that was skipped or has failed
is not among the gaps, since it has a result of its own that says so.
"""

from collections.abc import Iterable
from typing import NamedTuple
from zlib import crc32

MOST_GAPS = 8
"""Every record carries the gaps. Beyond this many, the two oldest are listed as one."""
MOST_FAILED = 2
"""After this many steps that made no state, a lag has forgotten all its values, so no more are listed."""


class Gap(NamedTuple):
    """Steps that a state has left out. Both ends belong to it."""

    first: int
    last: int
    is_partial: bool = False
    """It stands for several gaps, and the state has the steps between those."""

    def __str__(self) -> str:
        if self.first == self.last:
            return f"step {self.first}"
        return f"{'some steps in the range' if self.is_partial else 'steps from'} {self.first} to {self.last}"


class Coverage(NamedTuple):
    gaps: tuple[Gap, ...] = ()
    """Oldest first."""
    failed: tuple[int, ...] | None = ()
    """The first steps after the state's last that failed or were lost. A lag counts those.

    It is None if the state has format 5 or an earlier one, which do not say.
    """
    went_back: int | None = None
    """The first step after the state's last whose time went back, but which made no state. See `clocks`."""
    checksum: int = 0
    """Of the steps that the state has taken in. It tells like states apart for a peek.

    It lacks those that a state of format 7 or an earlier one had.
    """

    def with_taken(self, steps: Iterable[int]) -> "Coverage":
        checksum = crc32(b"".join(b"%d " % step for step in steps), self.checksum)
        return self._replace(checksum=checksum)

    def with_failed(self, steps: Iterable[int]) -> "Coverage":
        return self._replace(failed=None if self.failed is None else (*self.failed, *steps)[:MOST_FAILED])

    def without_lags_from(self, step: int) -> "Coverage":
        """No lag is to reach across this step. That is safe if it is not known which steps have failed."""
        return self.with_failed([step] * MOST_FAILED)

    def without(self, steps: range) -> "Coverage":
        """Adds a gap for these steps, if there are any."""
        if not steps:
            return self
        gaps = [*self.gaps, Gap(steps[0], steps[-1])]
        if len(gaps) > MOST_GAPS:
            gaps[:2] = [Gap(gaps[0].first, gaps[1].last, is_partial=True)]
        return self._replace(gaps=tuple(gaps))

    def before(self, step: int) -> "Coverage":
        """Forgets the steps that a restart at this one supersedes."""
        gaps = (gap._replace(last=min(gap.last, step - 1)) for gap in self.gaps if gap.first < step)
        failed = self.failed and tuple(earlier for earlier in self.failed if earlier < step)
        went_back = self.went_back if (self.went_back or 0) < step else None
        return self._replace(gaps=tuple(gaps), failed=failed, went_back=went_back)

    def has_gap_from(self, step: int) -> bool:
        """Whether this step or a later one is left out."""
        return any(gap.last >= step for gap in self.gaps)

    def with_last_gap_up_to(self, step: int) -> "Coverage":
        *earlier, last = self.gaps
        return self._replace(gaps=(*earlier, last._replace(last=step)))

    @property
    def remarks(self) -> list[str]:
        """What each value has to say."""
        return [f"the value lacks {' and '.join(map(str, self.gaps))}"] if self.gaps else []
