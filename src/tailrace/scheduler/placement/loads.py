"""Turns bytes by rank into bytes by worker, both as things are and after the worst single loss."""

from collections import defaultdict
from collections.abc import Collection, Sequence
from math import ceil
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from tailrace.protocol.control import memory
from tailrace.protocol.control.failure_groups import FailureGroup, failure_groups, worst_loss
from tailrace.protocol.control.placement import Placement
from tailrace.scheduler.placement.demand import Bytes

Load: TypeAlias = NDArray[np.int64]
"""Whole bytes, with a column for each worker, and the two rows `NOW` and `AFTER_LOSS`."""
NOW, AFTER_LOSS = 0, 1


class Loads:
    def __init__(self, placement: Placement) -> None:
        self._placement, count = placement, len(placement.members)
        self._weights = np.array(placement.weights or [1.0] * count)
        self._stands_by = np.isin(np.arange(count), placement.standbys)
        groups = failure_groups(placement.members)
        self._shares = shares_after_loss(self._weights, groups)
        self._holders: dict[int, tuple[NDArray[np.int64], NDArray[np.int64]]] = {}
        """By the size of a run: each rank's primary, and its standby."""
        self.limits = [member.memory_limit_bytes or 0 for member in placement.members]
        self.data, self.tasks, self.results, self.common = np.array([*map(memory.divide, self.limits)]).T
        self.working = (self._weights > 0) | self._stands_by
        self.most_share = float(self._shares[1].max())
        """No worker holds more than this share of anything that is spread over all of them."""
        self.loss = worst_loss(groups)
        """What the worst single loss takes away, in a word."""

    def everywhere(self, size_bytes: float | Bytes) -> Load:
        """A load that no loss changes."""
        return np.full((2, len(self.limits)), np.ceil(size_bytes), np.int64)

    def of_ranks(self, sizes: Bytes, copies: int = 2) -> Load:
        """The load of data that lies with the ranks' holders. The ranks may be those of an earlier run."""
        if not sizes.any():
            return self.everywhere(0)
        count = len(self.limits)
        if len(sizes) not in self._holders:
            primaries = np.resize(self._placement.primaries_in_turn(len(sizes)), len(sizes))
            self._holders[len(sizes)] = primaries, np.array(self._placement.standbys)[primaries]
        primaries, standbys = self._holders[len(sizes)]
        now = np.bincount(primaries, sizes, count) + (copies - 1) * np.bincount(standbys, sizes, count)
        held = np.where(self._stands_by, copies, 1)
        shares = np.where(held > 1, self._shares[1], self._shares[0])
        # Ranks come whole, so a worker may end up with one more than its share.
        after_loss = (sizes.sum() * shares + held * sizes.max()) * (self._weights > 0)
        load: Load = np.ceil(np.minimum(sizes.sum(), [now, np.maximum(now, after_loss)])).astype(np.int64)
        return load

    def at_coordinators(self, size_bytes: int) -> Load:
        return self.everywhere(size_bytes) * (self._stands_by | (self._weights >= 1))

    def fit(self, load: Load, room: Load, row: int = AFTER_LOSS) -> bool:
        """Whether each worker that has any work has room for its load."""
        return bool((load <= room)[row, self.working].all())


class LeastLoads(Loads):
    """What would stay on a worker however many more there were: one rank's bytes, and another's copies."""

    def __init__(self, placement: Placement) -> None:
        super().__init__(placement)
        self.most_share = 0.0

    def of_ranks(self, sizes: Bytes, copies: int = 2) -> Load:
        return self.everywhere(min(sizes.sum(), copies * sizes.max()))


def shares_after_loss(weights: Bytes, groups: Sequence[FailureGroup]) -> tuple[Bytes, Bytes]:
    """By worker: the most that it holds of all ranks' bytes after one loss, in one copy and in two."""
    totals: dict[FailureGroup, float] = defaultdict(float)
    for group, weight in zip(groups, weights.tolist(), strict=True):
        totals[group] += weight
    heaviest = sorted(totals, key=totals.__getitem__, reverse=True)[:3]
    others = np.array([[*(totals[group] for group in heaviest if group != own), 0, 0][:2] for own in groups])
    survivors = np.maximum(weights.sum() - np.maximum(others[:, 0], weights.max()), weights.max())
    # Second copies go to another group, so all but the heaviest that is left hold everything between them.
    beside_heaviest = np.maximum(weights.sum() - others.sum(axis=1), weights.max())
    return weights / survivors, weights * np.maximum(2 / survivors, 1 / beside_heaviest)


def results_beyond(result_shares: Bytes, by_pipeline: Collection[int], most_share: float) -> Bytes:
    """By worker: what the results take beyond their share, if it coordinates the largest of them."""
    largest = sorted(by_pipeline, reverse=True)[: ceil(len(by_pipeline) * most_share) + 1]
    return np.maximum(0, sum(largest) - result_shares)
