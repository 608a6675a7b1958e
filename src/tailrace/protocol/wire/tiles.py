"""Dividing a rank's piece into tiles by who reads them, so that each can be sent and dropped by itself.

Pipelines share the elements that they have in common, with two exceptions. One that would otherwise keep a
far larger tile alive on its own gets a second copy of its few elements. So does one whose share would take
long to work out, or would break into many boxes, as rows do where they cross columns.
Packed elements are shared only as whole reads, since a value depends on the others in its group.

Summaries and sums have tiles of their own, unless all their readers wait for a tile of elements anyway.
Particles always have their own, since those may have to wait for room.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from itertools import starmap
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from tailrace.protocol.arrays import boxes
from tailrace.protocol.arrays.declaration import Block, Layout
from tailrace.protocol.arrays.summaries import PACKED
from tailrace.protocol.control.jobs import Read, Steps
from tailrace.protocol.wire import documents, pushdown

ALIGN_BYTES = 64
"""The alignment of a tile's first part of each array and type. The others follow without a gap."""
MINOR_SHARE = 1 / 64
"""A pipeline that reads no more than this share of what the largest one does gets its own copy."""
LAGGING_SHARE = 1 / 2
"""Replaces `MINOR_SHARE` for a pipeline that keeps several earlier steps."""
MOST_SHARED_READS = 512
"""No more different reads of an array are compared with each other, since at worst that is quadratic."""
MOST_FRAGMENTS = 1024
"""Sharing adds no more boxes than this to a piece. Each costs `put` about as much as copying 10 kB."""


class Clause(Struct, frozen=True, array_like=True):
    """What one pipeline reads from one rank. Its reads of elements in one type do not overlap."""

    pipeline: int
    static_step: int
    steps: Steps
    reads: list[Read]
    priority: int = 0
    depth: int = 0
    index_lists: dict[str, bytes] = {}
    """By digest: the lists that its reads name, except those that an earlier clause has brought."""
    sum_programs: dict[str, bytes] = {}
    """Likewise for the programs of its sums."""
    ends_pause: bool = False
    """Whether the rank is told to proceed when this pipeline, and any like it, has committed a step."""


class Tile(NamedTuple):
    readers: tuple[int, ...]
    """The pipelines that read some of it. A piece has one tile for them, and one more for their particles."""
    reads: list[Read]

    @property
    def has_particles(self) -> bool:
        return any(read.column for read in self.reads[:1])


def own_copy_share(depth: int) -> float:
    return LAGGING_SHARE if depth > 1 else MINOR_SHARE


def read_bytes(reads: Sequence[Read], blocks: Mapping[str, Block | Layout]) -> int:
    return sum(documents.sent_bytes(read, blocks[read.array].dtype) for read in reads)


def divide(clauses: Sequence[Clause], blocks: Mapping[str, Block | Layout]) -> list[Tile]:
    """The tiles of a step that these clauses ask for, the most urgent first."""
    summaries: dict[Read, list[int]] = {}
    for clause in clauses:
        for read in filter(lambda read: read.summary, clause.reads):
            summaries.setdefault(read, []).append(clause.pipeline)
    tiles = _share_out(clauses, blocks, lambda read: not (read.summary or read.column))
    for read, pipelines in summaries.items():
        tiles.setdefault(tuple(sorted(pipelines)), []).append(read)
    of_particles = _share_out(clauses, blocks, lambda read: bool(read.column))
    priority = {clause.pipeline: clause.priority for clause in clauses}
    divided = starmap(Tile, [*tiles.items(), *of_particles.items()])
    return sorted(divided, key=lambda tile: -max(priority[pipeline] for pipeline in tile.readers))


def _share_out(
    clauses: Sequence[Clause], blocks: Mapping[str, Block | Layout], is_chosen: Callable[[Read], bool]
) -> dict[tuple[int, ...], list[Read]]:
    """By their readers: the tiles of the chosen reads."""
    clauses = [replace(clause, reads=[*filter(is_chosen, clause.reads)]) for clause in clauses]
    sizes = {clause.pipeline: read_bytes(clause.reads, blocks) for clause in clauses}
    rest = sorted(
        (clause for clause in clauses if clause.reads),
        key=lambda clause: (-clause.priority, -sizes[clause.pipeline]),
    )
    tiles: dict[tuple[int, ...], list[Read]] = {}
    sharing = _Sharing()
    while rest:
        largest = max(sizes[clause.pipeline] for clause in rest)
        apart = {t.pipeline for t in rest if sizes[t.pipeline] <= own_copy_share(t.depth) * largest}
        for readers, reads in sharing.among([clause for clause in rest if clause.pipeline not in apart]):
            tiles.setdefault(readers, []).extend(reads)
        rest = [clause for clause in rest if clause.pipeline in apart]
    return tiles


def counted_once(divided: Sequence[Tile]) -> list[Read]:
    """The tiles' reads without second copies, unless telling those apart is beyond the limits of sharing."""
    reads = [read for tile in divided for read in tile.reads]
    if len(divided) < 2:
        return reads
    sharing, taken, once = _Sharing(), _Taken(), [read for read in reads if read.summary]
    for tile in divided:
        elements = [read for read in tile.reads if not read.summary]
        if (fresh := sharing.without(elements, taken)) is None:
            return reads
        once += fresh
        taken.add(elements)
    return pushdown.distinct(once)


def static_tile(by_pipeline: Iterable[list[Read]]) -> Tile:
    """The one tile of a job's static arrays. Beyond the limits of sharing, its boxes overlap."""
    own = dict.fromkeys(tuple(reads) for reads in by_pipeline if reads)
    largest_first = sorted(own, key=lambda reads: -sum(boxes.size(read.box) for read in reads))
    return Tile((), list(dict.fromkeys(counted_once([Tile((), list(reads)) for reads in largest_first]))))


class _Taken:
    """The reads that have had their share. Their indexes keep the work of sharing close to linear.

    That matters most to the scheduler, which shares out the piece of every rank that differs from the others.
    """

    def __init__(self) -> None:
        self.readers: dict[Read, list[int]] = {}
        self.indexes: dict[documents.ReadForm, list[boxes.Index]] = {}

    def add(self, reads: Sequence[Read], pipelines: Sequence[int] = ()) -> None:
        for form, found in documents.by_form(read for read in reads if read not in self.readers).items():
            self.indexes.setdefault(form, []).append(boxes.Index(found))
        for read in reads:
            self.readers.setdefault(read, []).extend(pipelines)

    def meeting(self, read: Read) -> Iterator[Read]:
        """Those that have an element in common with `read`, in the same form."""
        form = documents.form_of(read)
        return (form.read(box) for index in self.indexes.get(form, ()) for box in index.meeting(read.box))


class _Sharing:
    """Shares out the elements of one piece, within `MOST_SHARED_READS` and `MOST_FRAGMENTS`."""

    def __init__(self) -> None:
        self._compared: Counter[str] = Counter()
        self._spare_boxes = MOST_FRAGMENTS

    def among(self, clauses: list[Clause]) -> Iterator[Tile]:
        """The tiles of these clauses. An element goes into the tile of the first that reads it."""
        alike: dict[tuple[Read, ...], list[int]] = {}
        for clause in clauses:
            alike.setdefault(tuple(clause.reads), []).append(clause.pipeline)
        taken, shares = _Taken(), []
        for reads, pipelines in alike.items():
            if len(alike) == 1 or (fresh := self.without(reads, taken)) is None:
                yield Tile(tuple(sorted(pipelines)), list(reads))
                continue
            shares.append(fresh)
            taken.add(reads, pipelines)
        for fresh in filter(None, shares):
            met = {other for read in fresh for other in taken.meeting(read)}
            yield Tile(tuple(sorted({pipeline for read in met for pipeline in taken.readers[read]})), fresh)

    def without(self, reads: Sequence[Read], taken: _Taken) -> list[Read] | None:
        """What is left of the reads, or None if that is beyond the limits."""
        unsettled = [read for read in reversed(reads) if read not in taken.readers]
        counts = Counter(read.array for read in unsettled)
        if any(self._compared[array] + count > MOST_SHARED_READS for array, count in counts.items()):
            return None
        self._compared.update(counts)
        fresh, added = [], 0
        while unsettled:
            read = unsettled.pop()
            if (other := next(taken.meeting(read), None)) is None:
                fresh.append(read)
                continue
            if read.narrowed == PACKED:
                return None
            rest = boxes.subtract(read.box, other.box)
            if (added := added + max(0, len(rest) - 1)) > self._spare_boxes:
                return None
            unsettled += [replace(read, box=box) for box in reversed(rest)]
        self._spare_boxes -= added
        return fresh
