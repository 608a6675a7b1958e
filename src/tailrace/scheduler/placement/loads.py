"""Turns bytes by rank into bytes by worker, both as things are and after the worst single loss.

After a loss, the workers that can hold second copies are counted on to share everything evenly between them.
`assignment.arrange_for_backlog` falls back on just that placement if a safer one does not fit.
"""

from collections.abc import Collection, Sequence
from math import ceil
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from tailrace.protocol.control import memory
from tailrace.protocol.control.failure_groups import (
    FailureGroup,
    failure_groups,
    with_both_copies,
    worst_loss,
)
from tailrace.protocol.control.placement import Placement
from tailrace.scheduler.placement.demand import Bytes

Load: TypeAlias = NDArray[np.int64]
"""Whole bytes, with a column for each worker, and the two rows `NOW` and `AFTER_LOSS`."""
NOW, AFTER_LOSS = 0, 1


class Loads:
    def __init__(self, placement: Placement, pieces: Bytes) -> None:
        """`pieces` has what each rank sends for a step, which is what a placement evens out."""
        self._placement, count = placement, len(placement.members)
        self._weights = np.array(placement.weights or [1.0] * count)
        self._standbys = np.array(placement.standbys)
        stands_by = np.isin(np.arange(count), self._standbys)
        self._may_stand_by = stands_by | (self._weights >= 1)
        groups = _survivable_groups(placement)
        self._shares = np.where(
            self._may_stand_by,
            shares_after_loss(self._weights * self._may_stand_by, groups),
            shares_after_loss(self._weights, groups),
        )
        least_share = self._shares.min(where=self._weights > 0, initial=1)
        self._pieces, self._overshoot_bytes = pieces, overshoot_bytes(pieces, least_share)
        self._primaries: dict[int, NDArray[np.int64]] = {}
        """By the size of a run: each rank's primary."""
        self.limits = [member.memory_limit_bytes or 0 for member in placement.members]
        self.data, self.tasks, self.results, self.common = shares_of(self.limits).T
        self.runs_tasks = self._weights > 0
        self.working = self.runs_tasks | stands_by
        self.most_share = 2 * float(self._shares.max())
        """No worker holds more than this share of anything that is spread over all of them."""
        self.loss = worst_loss(groups)
        """What the worst single loss takes away, in a word."""

    def everywhere(self, size_bytes: float | Bytes) -> Load:
        """A load that no loss changes."""
        return np.full((2, len(self.limits)), np.ceil(size_bytes), np.int64)

    def of_ranks(self, sizes: Bytes, copies: int = 2) -> Load:
        """The load of data that lies with the ranks' holders. The ranks may be those of an earlier run."""
        if not (total := sizes.sum()):
            return self.everywhere(0)
        count = len(self.limits)
        if len(sizes) not in self._primaries:
            self._primaries[len(sizes)] = np.resize(self._placement.primaries_in_turn(len(sizes)), len(sizes))
        first_copies = np.bincount(self._primaries[len(sizes)], sizes, count)
        now = first_copies + (copies - 1) * np.bincount(self._standbys, first_copies, count)
        held = np.where(self._may_stand_by, copies, 1)
        after_loss = held * (total * self._shares + self._beyond_share(sizes)) * (self._weights > 0)
        load: Load = np.ceil(np.minimum(total, [now, np.maximum(now, after_loss)])).astype(np.int64)
        return load

    def _beyond_share(self, sizes: Bytes) -> float:
        """Ranks come whole, so a worker may end up with one more than its share.

        That may be the largest, except as far as the sizes are in proportion to the pieces.
        """
        if len(sizes) != len(self._pieces) or self._overshoot_bytes == self._pieces.max():
            return float(sizes.max())
        sending = self._pieces > 0
        ratio = (sizes[sending] / self._pieces[sending]).min()
        return float(min(sizes.max(), ratio * self._overshoot_bytes + (sizes - ratio * self._pieces).max()))

    def at_coordinators(self, size_bytes: int) -> Load:
        return self.everywhere(size_bytes) * self._may_stand_by

    def fit(self, load: Load, room: Load, row: int = AFTER_LOSS) -> bool:
        """Whether each worker that has any work has room for its load."""
        return bool((load <= room)[row, self.working].all())


class LeastLoads(Loads):
    """What would stay on a worker however many more there were: one rank's bytes, and another's copies."""

    def __init__(self, placement: Placement, pieces: Bytes) -> None:
        super().__init__(placement, pieces)
        self.most_share = 0.0

    def of_ranks(self, sizes: Bytes, copies: int = 2) -> Load:
        return self.everywhere(min(sizes.sum(), copies * sizes.max()))


def overshoot_bytes(pieces: Bytes, share: float) -> float:
    """How far a worker may exceed its share, if the pieces go to the least loaded worker, largest first.

    That worker has at most its share of the pieces that were placed before. So one large piece is evened out
    by the small ones that follow it, if there are enough of them.
    """
    ascending = np.sort(pieces)
    placed_later = ascending.cumsum() - ascending
    return float((ascending - share * placed_later).max())


def shares_of(limits: Sequence[int]) -> NDArray[np.int64]:
    """`memory.divide` of each worker's limit. Most workers have the same."""
    distinct, places = np.unique(limits, return_inverse=True)
    return np.array([*map(memory.divide, distinct.tolist())])[places]


def _survivable_groups(placement: Placement) -> list[FailureGroup]:
    """No memory is reserved for the loss of a rack or a machine that holds both copies of something."""
    if not with_both_copies(groups := failure_groups(placement.members), placement.standbys):
        return groups
    machines = [FailureGroup("machine", member.machine) for member in placement.members]
    if not with_both_copies(machines, placement.standbys):
        return machines
    return [FailureGroup("machine", member.id) for member in placement.members]


def shares_after_loss(weights: Bytes, groups: Sequence[FailureGroup]) -> Bytes:
    """By worker: the largest share of the ranks that it has after the loss of another group or worker."""
    numbers = {group: number for number, group in enumerate(groups)}
    own_group = np.array([numbers[group] for group in groups])
    totals = np.bincount(own_group, weights, minlength=2)
    *_, second, heaviest = np.sort(totals)
    lost = np.maximum(np.where(own_group == totals.argmax(), second, heaviest), weights.max())
    shares: Bytes = weights / np.maximum(weights.sum() - lost, weights.max() or 1)
    return shares


def results_beyond(result_shares: Bytes, by_pipeline: Collection[int], most_share: float) -> Bytes:
    """By worker: what the results take beyond their share, if it coordinates the largest of them."""
    largest = sorted(by_pipeline, reverse=True)[: ceil(len(by_pipeline) * most_share) + 1]
    return np.maximum(0, sum(largest) - result_shares)
