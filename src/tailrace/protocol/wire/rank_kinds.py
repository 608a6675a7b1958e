"""Most ranks are like many others, so what they send needs to be worked out for only one of each kind.

Ranks whose reads and blocks differ only by a shift are of one kind. Uneven blocks make thousands of such
kinds, and ranks then count as alike if their reads differ only by a stretch. A size that was found for one
rank is then scaled for each other by the read that it belongs to. That is exact where reads are whole along
the stretched axes, or do not overlap. Otherwise it can be off by what thinned or very small reads share.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from functools import cache, lru_cache, partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from tailrace.protocol.arrays import boxes
from tailrace.protocol.arrays.boxes import Box
from tailrace.protocol.arrays.declaration import Layout
from tailrace.protocol.arrays.decomposition import Decomposition
from tailrace.protocol.arrays.integers import Integers, hash_rows, in_runs, rows_by_number, starts_of
from tailrace.protocol.arrays.sums import SumSpec
from tailrace.protocol.control.jobs import AnalysisSpec, Read, Reads
from tailrace.protocol.wire.tiles import MINOR_SHARE

MOST_EXACT_KINDS = 32


class _Outline(NamedTuple):
    """One pipeline's reads. The first three arrays are by rank."""

    shifted: Integers
    stretched: Integers
    """These two are hashes, which are equal for ranks that are alike in that way."""
    first_reads: Integers
    """Where each rank's reads begin in `sizes`."""
    sizes: Integers
    lengths: Integers
    """By axis: those of the same reads."""


class RankKinds:
    def __init__(
        self,
        specs: Iterable[AnalysisSpec],
        layouts: Mapping[str, Layout],
        ranks: int,
        earlier: "RankKinds | None" = None,
    ) -> None:
        """`earlier` ones of the same run save looking at the same reads again."""
        known = earlier._outlines if earlier else {}
        self._outlines: dict[Reads, _Outline] = {
            reads: known.get(reads) or _outline(reads, layouts, ranks)
            for reads in dict.fromkeys(spec.reads for spec in specs if spec.reads)
        }
        kinds = hash_rows([outline.shifted for outline in self._outlines.values()], ranks)
        self._is_exact = np.count_nonzero(np.diff(np.sort(kinds))) < MOST_EXACT_KINDS
        if not self._is_exact:
            kinds = hash_rows([outline.stretched for outline in self._outlines.values()], ranks)
        self._ranks = ranks
        self.alike = {int(alike[0]): alike for _, alike in rows_by_number(kinds)}
        """By the sample of each kind, which is its first rank: all of its ranks."""
        self._reads_of = cache(self._list_reads)

    def scaled(self, sample: int, read: Read, amount: int) -> Integers:
        """For each rank of the sample's kind: its amount of something that grows with a read's elements.

        The read is one of the sample's, or a part of one, in any form.
        """
        alike = self.alike[sample]
        if self._is_exact or read.is_tiny or len(alike) == 1:
            return np.full(len(alike), amount)
        own = self._reads_of(sample)[read.array]
        box = read.box if read.box in own else max(own, key=partial(_likeness, read.box))
        outline, position = own[box]
        rows = outline.first_reads[alike] + position
        sizes = outline.sizes[rows]
        if isinstance(read.summary, SumSpec):
            sizes = outline.lengths[:, rows][read.summary.kept_axes()].prod(axis=0)
        return np.asarray(np.rint(sizes * (amount / sizes[0])), int)

    def by_rank(self, amounts: Iterable[Iterable[tuple[Read, int]]]) -> NDArray[np.float64]:
        """Takes some reads of each sample in turn, each with an amount. Returns the total of every rank."""
        totals = np.zeros(self._ranks)
        for (sample, alike), own in zip(self.alike.items(), amounts, strict=True):
            totals[alike] = sum(self.scaled(sample, read, amount) for read, amount in own)
        return totals

    def _list_reads(self, sample: int) -> dict[str, dict[Box, tuple[_Outline, int]]]:
        """By array and box: a pipeline that reads it, and the read's position among that pipeline's."""
        found: dict[str, dict[Box, tuple[_Outline, int]]] = defaultdict(dict)
        for reads, outline in self._outlines.items():
            for position, read in enumerate(reads.get(sample, ())):
                found[read.array][read.box] = outline, position
        return found


def _likeness(part: Box, whole: Box) -> tuple[int, int]:
    """It is greatest for the smallest box that has all of the part."""
    shared = boxes.intersect(part, whole)
    return 0 if shared is None else boxes.size(shared), -boxes.size(whole)


def _outline(reads: Reads, layouts: Mapping[str, Layout], ranks: int) -> _Outline:
    table = reads.table()
    order, counts = table.partitions.argsort(kind="stable"), np.bincount(table.partitions, minlength=ranks)
    sizes, positions = table.sizes(), np.empty(len(order), int)
    positions[order] = in_runs(0, counts)
    shifted, stretched = np.zeros((2, ranks), np.uint64)
    for array in {form.array for form in table.forms}:
        rows = table.by_form(lambda form: form.array == array)  # noqa: B023 (It is called at once.)
        own, (low, high, shapes) = table.take(rows), _hulls(layouts[array].blocks)
        names = hash_rows([positions[rows], own.form_numbers, shapes[own.partitions]], rows.sum())
        # Neither the length of an axis that a read spans counts, nor anything of a very small read.
        is_major = sizes[rows] > MINOR_SHARE * (high - low).prod(axis=0)[own.partitions]
        by_shift, by_stretch = [names], [names]
        for (starts, stops, strides), lows, highs in zip(own.spans, low, high, strict=False):
            before, after = starts - lows[own.partitions], highs[own.partitions] - stops
            margins = hash_rows([before, after, stops - starts], len(names))
            is_cut = ((before >= strides) | (after >= strides)) & is_major
            by_shift += [margins, strides]
            by_stretch += [margins * is_cut, strides * is_major]
        np.add.at(shifted, own.partitions, hash_rows(by_shift, len(names)))
        np.add.at(stretched, own.partitions, hash_rows(by_stretch, len(names)))
    starts, stops, strides = table.spans.transpose(1, 0, 2)
    lengths = (stops - starts + strides - 1) // strides
    return _Outline(shifted, stretched, starts_of(counts), sizes[order], lengths[:, order])


@lru_cache(4)
def _hulls(blocks: Decomposition) -> tuple[Integers, Integers, Integers]:
    """By axis and rank: where a rank's blocks start and stop. By rank: a hash of them, if it has several."""
    counts = np.bincount(blocks.ranks)
    firsts = starts_of(counts)
    low, high = np.minimum.reduceat(blocks.starts, firsts), np.maximum.reduceat(blocks.stops, firsts)
    corners = [*(blocks.starts - low[blocks.ranks]).T, *(blocks.stops - low[blocks.ranks]).T]
    shapes = np.add.reduceat(hash_rows(corners, len(blocks)), firsts) * (counts > 1)
    return np.ascontiguousarray(low.T), np.ascontiguousarray(high.T), shapes
