"""What the ranks send for some pipelines. It is worked out by the functions that the ranks use."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from tailrace.protocol.arrays.declaration import Layout
from tailrace.protocol.control.jobs import AnalysisSpec, Read
from tailrace.protocol.wire import documents, pushdown, tiles
from tailrace.protocol.wire.rank_kinds import RankKinds
from tailrace.protocol.wire.sum_costs import Verdict


class ReadingPipeline(NamedTuple):
    pipeline: int
    priority: int
    spec: AnalysisSpec


class Sent(NamedTuple):
    """So many ranks send these reads of one array, or ones like them. A second copy is listed too."""

    ranks: int
    reads: list[Read]
    total: Callable[[Read, int], int]
    """It takes a part of those reads, and an amount that grows with it. It adds that up over the ranks."""

    def size_bytes(self, dtype: str) -> int:
        return sum(self.total(read, documents.sent_bytes(read, dtype)) for read in self.reads)


class TileTraffic:
    """The tiles of a step that all the readers ask for."""

    def __init__(self, readers: Sequence[ReadingPipeline], layouts: Mapping[str, Layout]) -> None:
        self.layouts, self._readers = layouts, readers
        ranks = 1 + max((int(layout.blocks.ranks[-1]) for layout in layouts.values()), default=0)
        self._kinds = RankKinds((spec for _, _, spec in readers), layouts, ranks)
        self._reads = {
            rank: pushdown.planned(readers, layouts, rank, all_lent=False) for rank in self._kinds.alike
        }
        """For one rank of each kind, and by pipeline."""
        self._tiles = {rank: self._divide(readers, sent) for rank, sent in self._reads.items()}

    def bytes_by_rank(self) -> NDArray[np.float64]:
        """Static arrays are left out, since they are sent only once."""
        return self._kinds.by_rank(
            [(read, tiles.read_bytes([read], self.layouts)) for tile in divided for read in tile.reads]
            for divided in self._tiles.values()
        )

    def sent_for(self, readers: Sequence[ReadingPipeline]) -> dict[str, list[Sent]]:
        """By array: what these pipelines of one job get of the tiles, and of the static arrays."""
        sent: dict[str, list[Sent]] = defaultdict(list)
        for rank, alike in self._kinds.alike.items():
            wanted = {pipeline: self._reads[rank][pipeline] for pipeline, _, _ in readers}
            asked = (spec.reads.get(rank, ()) for _, _, spec in readers)
            reads = tiles.static_tile(
                [read for read in own if self.layouts[read.array].static] for own in asked
            ).reads
            reads += [read for tile in self._tiles[rank] for read in _part_of(tile, wanted)]
            for array in {read.array for read in reads}:
                own = [read for read in reads if read.array == array]
                sent[array].append(Sent(len(alike), own, partial(self._total, rank)))
        return sent

    def verdicts_for(self, readers: Sequence[ReadingPipeline]) -> Iterator[tuple[Read, Verdict]]:
        """The sums that these pipelines ask of one rank of each kind, and what comes of them."""
        for rank in self._kinds.alike:
            if documents.programs_of(read for _, _, spec in readers for read in spec.reads.get(rank, ())):
                verdicts = pushdown.verdicts_on_sums(self._readers, self.layouts, rank)
                for _, priority, spec in readers:
                    own = verdicts[priority]
                    yield from ((read, own[read]) for read in spec.reads.get(rank, ()) if read in own)

    def _total(self, sample: int, read: Read, amount: int) -> int:
        return int(self._kinds.scaled(sample, read, amount).sum())

    def _divide(self, readers: Sequence[ReadingPipeline], sent: Mapping[int, list[Read]]) -> list[tiles.Tile]:
        clauses = [
            tiles.Clause(n, 0, spec.steps, sent[n], priority, spec.depth) for n, priority, spec in readers
        ]
        return tiles.divide(clauses, self.layouts)


def readers_of(specs: Sequence[AnalysisSpec], job: int = 0, priority: int = 0) -> list[ReadingPipeline]:
    return [ReadingPipeline(pipeline, priority, spec) for pipeline, spec in enumerate(specs, job)]


def bytes_read(specs: Sequence[AnalysisSpec], layouts: Mapping[str, Layout]) -> int:
    """What all ranks send of the fields for one step of a job's pipelines, while no other job runs."""
    readers = readers_of(specs)
    by_array = TileTraffic(readers, layouts).sent_for(readers)
    return sum(
        kind.size_bytes(layouts[array].dtype)
        for array, sent in by_array.items()
        if not layouts[array].columns
        for kind in sent
    )


def _part_of(tile: tiles.Tile, wanted: Mapping[int, list[Read]]) -> Iterator[Read]:
    """What some pipelines read of a tile. `wanted` has each one's reads."""
    if wanted.keys() >= set(tile.readers):
        yield from tile.reads
        return
    own = documents.ReadIndex(read for pipeline in tile.readers for read in wanted.get(pipeline, ()))
    for read in tile.reads:
        if read in own:
            yield read
        elif not read.summary:
            yield from map(documents.form_of(read).read, own.common_boxes(read))
