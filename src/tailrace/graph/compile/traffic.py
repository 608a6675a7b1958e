"""What the ranks send for some pipelines. It is worked out by the functions that the ranks use."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

from tailrace.protocol.arrays import boxes
from tailrace.protocol.arrays.declaration import Layout
from tailrace.protocol.control.jobs import AnalysisSpec, Read
from tailrace.protocol.wire import documents, pushdown, tiles
from tailrace.protocol.wire.rank_kinds import kinds_of_rank


class Reader(NamedTuple):
    pipeline: int
    priority: int
    spec: AnalysisSpec


class Sent(NamedTuple):
    """So many ranks send these reads of one array, or the same with a shift. A second copy is listed too."""

    ranks: int
    reads: list[Read]


class Traffic:
    """The tiles of a step that all the readers ask for."""

    def __init__(self, readers: Sequence[Reader], layouts: Mapping[str, Layout]) -> None:
        self.layouts = layouts
        ranks = 1 + max(max(spec.reads, default=0) for _, _, spec in readers)
        kinds = zip(*(kinds_of_rank(spec, layouts, ranks) for _, _, spec in readers), strict=True)
        firsts: dict[tuple[int, ...], int] = {}
        self._sample_of = [firsts.setdefault(kind, rank) for rank, kind in enumerate(kinds)]
        """By rank: the first rank of its kind, which stands for it."""
        chosen = pushdown.planned(readers, layouts, firsts.values(), all_lent=False)
        self._reads = {reader.pipeline: spec.reads for reader, spec in zip(readers, chosen, strict=True)}
        self._tiles = {rank: self._divide(readers, rank) for rank in firsts.values()}

    def bytes_by_rank(self) -> dict[int, int]:
        """Static arrays are left out, since they are sent only once."""
        sizes = {
            rank: sum(tiles.read_bytes(tile.reads, self.layouts) for tile in divided)
            for rank, divided in self._tiles.items()
        }
        return {rank: sizes[sample] for rank, sample in enumerate(self._sample_of)}

    def sent_for(self, readers: Sequence[Reader]) -> dict[str, list[Sent]]:
        """By array: what these pipelines of one job get of the tiles, and of the static arrays."""
        sent: dict[str, list[Sent]] = defaultdict(list)
        for rank, alike in Counter(self._sample_of).items():
            wanted = {pipeline: self._reads[pipeline].get(rank, []) for pipeline, _, _ in readers}
            static = (
                [read for read in reads if self.layouts[read.array].static] for reads in wanted.values()
            )
            reads = tiles.static_tile(static).reads
            reads += [read for tile in self._tiles[rank] for read in _part_of(tile, wanted)]
            for array in {read.array for read in reads}:
                sent[array].append(Sent(alike, [read for read in reads if read.array == array]))
        return sent

    def _divide(self, readers: Sequence[Reader], rank: int) -> list[tiles.Tile]:
        terms = []
        for pipeline, priority, spec in readers:
            reads = [
                read for read in self._reads[pipeline].get(rank, ()) if not self.layouts[read.array].static
            ]
            terms.append(tiles.Term(pipeline, 0, spec.steps, reads, priority, spec.depth))
        return tiles.divide(terms, self.layouts)


def readers_of(specs: Sequence[AnalysisSpec], job: int = 0, priority: int = 0) -> list[Reader]:
    return [Reader(pipeline, priority, spec) for pipeline, spec in enumerate(specs, job)]


def size_of(sent: Sequence[Sent], layout: Layout) -> int:
    return sum(ranks * documents.sent_bytes(read, layout.dtype) for ranks, reads in sent for read in reads)


def bytes_read(specs: Sequence[AnalysisSpec], layouts: Mapping[str, Layout]) -> int:
    """What all ranks send of the fields for one step of a job's pipelines, while no other job runs."""
    readers = readers_of(specs)
    by_array = Traffic(readers, layouts).sent_for(readers)
    return sum(
        size_of(sent, layouts[array]) for array, sent in by_array.items() if not layouts[array].columns
    )


def _part_of(tile: tiles.Tile, wanted: Mapping[int, list[Read]]) -> Iterator[Read]:
    """What some pipelines read of a tile. `wanted` has each one's reads."""
    if wanted.keys() >= set(tile.readers):
        yield from tile.reads
        return
    own = documents.by_form(read for pipeline in tile.readers for read in wanted.get(pipeline, ()))
    for read in tile.reads:
        found = own.get(form := documents.form_of(read), set())
        if read.box in found:
            yield read
        elif not read.summary:
            yield from map(form.read, boxes.disjoint(boxes.within(found, read.box)))
