"""What the running lanes ask of memory, by rank. It does not depend on the placement."""

from collections.abc import Mapping, Sequence
from itertools import pairwise
from typing import NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from tailrace.protocol import documents, pushdown, tiles
from tailrace.protocol.documents import Run
from tailrace.protocol.jobs import KEEPER, AnalysisSpec, Steps

Bytes: TypeAlias = NDArray[np.float64]


class Claim(NamedTuple):
    lane: int
    priority: int
    spec: AnalysisSpec


class Demand:
    def __init__(self, run: Run, claims: Sequence[Claim], earlier: "Demand | None" = None) -> None:
        """An `earlier` demand in the same run saves working out again what each lane reads."""
        self.run, self.claims = run, claims
        known = earlier._known() if earlier and earlier.run is run else {}
        self._sent = sent = pushdown.planned(claims, run.layouts, range(run.size))
        self._read: dict[int, Bytes] = {
            lane: known[id(spec)] if id(spec) in known else self._union([spec])
            for (lane, _, _), spec in zip(claims, sent, strict=True)
        }
        self.passed_bytes = max(
            documents.bytes_by_rank(
                [claim.spec for claim in claims], run.layouts, range(run.size), as_read=True
            )
        )
        """The most that any rank's `put` reads, which may be far more than it sends."""
        self.piece: Bytes = self._union(sent)
        """What each rank sends on a step that all lanes ask for, with each element counted once."""
        self.whole: Bytes = self.piece.copy()
        """By rank, `piece` plus the separate copies that some lanes get."""
        self.pinned: dict[int, Bytes] = {}
        """By lane: the tiles of a step that stay alive while that lane alone leases it."""
        largest = np.max([np.zeros(run.size), *self._read.values()], axis=0)
        for lane, priority, spec in claims:
            own = self._read[lane]
            apart = own <= tiles.own_copy_share(spec.depth) * largest
            shared = sum(self._read[other.lane] for other in claims if other.priority >= priority)
            self.pinned[lane] = np.where(apart, own, np.minimum(self.piece, shared))
            self.whole += np.where(apart, own, 0)

    def is_of(self, claims: Sequence[Claim]) -> bool:
        return [(n, p, id(spec)) for n, p, spec in claims] == [(n, p, id(spec)) for n, p, spec in self.claims]

    def by_rank(self, by_home: Mapping[int, int]) -> Bytes:
        """Turns sizes by home into an array by rank, leaving out the keeper's."""
        sizes = np.zeros(self.run.size)
        for home, size_bytes in by_home.items():
            if home != KEEPER:
                sizes[home] = size_bytes
        return sizes

    def lagged(self) -> Bytes:
        """The earlier steps that lags keep. Lanes of one priority and the same steps lag to the same ones."""
        groups: dict[tuple[int, Steps], list[Claim]] = {}
        for claim in self.claims:
            groups.setdefault((claim.priority, claim.spec.steps), []).append(claim)
        total = np.zeros(self.run.size)
        for group in groups.values():
            depths = sorted({0, *(claim.spec.depth for claim in group)})
            for shallower, depth in pairwise(depths):
                total += (depth - shallower) * self.pinned_by([c for c in group if c.spec.depth >= depth])
        return total

    def top(self) -> list[Claim]:
        """The claims of the highest priority at which ranks send more than summaries."""
        highest = max((claim.priority for claim in self.claims if self._read[claim.lane].any()), default=0)
        return [claim for claim in self.claims if claim.priority == highest]

    def pinned_by(self, claims: Sequence[Claim]) -> Bytes:
        """The tiles of a step that stay alive while only these lanes lease it."""
        return np.minimum(self.whole, sum(self.pinned[claim.lane] for claim in claims))

    def _known(self) -> dict[int, Bytes]:
        """What each lane reads, by the `id` of its spec."""
        return {id(spec): self._read[claim.lane] for claim, spec in zip(self.claims, self._sent, strict=True)}

    def _union(self, specs: Sequence[AnalysisSpec]) -> Bytes:
        return np.array(documents.bytes_by_rank(specs, self.run.layouts, range(self.run.size)), np.float64)
