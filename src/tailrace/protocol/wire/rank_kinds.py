"""Most ranks are like many others, so sizes need to be worked out for only one rank of each kind."""

from collections.abc import Hashable, Mapping

from tailrace.protocol.arrays.boxes import Box
from tailrace.protocol.arrays.declaration import Layout
from tailrace.protocol.control.jobs import AnalysisSpec, Read
from tailrace.protocol.wire import documents


def kinds_of_rank(spec: AnalysisSpec, layouts: Mapping[str, Layout], ranks: int) -> list[int]:
    """By rank: a number that is the same where the reads and the blocks differ only by a shift."""

    def shifted(box: Box, origin: Box) -> Box:
        return tuple(
            [
                (start - at, stop - at, stride)
                for (start, stop, stride), (at, _, _) in zip(box, origin, strict=True)
            ]
        )

    def outline(read: Read, rank: int) -> Hashable:
        blocks = layouts[read.array].boxes_of(rank)
        return (
            documents.form_of(read),
            *[shifted(box, blocks[0]) for box in (read.box, *blocks)],
        )

    numbers: dict[Hashable, int] = {}
    outlines = (tuple([outline(read, rank) for read in spec.reads.get(rank, ())]) for rank in range(ranks))
    return [numbers.setdefault(kind, len(numbers)) for kind in outlines]
