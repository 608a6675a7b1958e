"""Large values that never change. They travel once, compressed, and every worker keeps them."""

import zlib
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import Any, NamedTuple, TypeVar

import msgspec
from msgspec import Struct, msgpack
from msgspec.structs import replace

from tailrace.protocol.arrays import boxes, index_lists
from tailrace.protocol.arrays.declaration import Layout, not_served
from tailrace.protocol.arrays.decomposition import Decomposition, SharedTables
from tailrace.protocol.arrays.index_lists import Digests
from tailrace.protocol.arrays.particles import ColumnRead
from tailrace.protocol.arrays.summaries import PACKED, SUMMARY, Reduced, elements_bytes
from tailrace.protocol.arrays.sums import SumSpec
from tailrace.protocol.control.by_partition import Packed
from tailrace.protocol.control.jobs import MOST_STEPS, AnalysisSpec, JobSpec, Program, Read
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state_machine import Payload

MOST_CONCURRENT = MOST_STEPS // 2
"""The most steps that `apply` may run at once. The other credits are for those on offer or on their way."""
LEAST_SLOTS = 4
"""By default a rank has room for this many pieces: two offers, the current step and one lag."""
PUT_TIMEOUT_S = 0.2
"""A bridge's `put_timeout`, unless it is given another."""
COPY_BYTES_PER_S = 1e9
"""A cautious rate for a rank's copy, which has to fit inside `put_timeout`."""
PARTS_PER_S = 200_000
LISTED_PER_S = 40e6
"""The same for the boxes that it cuts out, and the elements that it picks by lists of indices.

A rank works at over twice these rates, so that its bytes and its boxes fit in the timeout together.
"""
FEW_BLOCKS = 64


class EarlierLegs(NamedTuple):
    """Where a run began, and what came of its steps before its present leg."""

    first_step: int
    accepted: int
    skipped: int


class Run(Struct, frozen=True):
    """One simulation, from the moment when all of its ranks had joined, or one leg of that."""

    id: Leg
    layouts: dict[str, Layout]
    instances: list[str]
    """By rank: names its bridge, so that a restarted rank is never taken for the old one."""
    buffer_bytes: list[int | None]
    put_timeout_s: float
    machines: list[str] = []
    """By rank."""
    first_step: int = 0
    started: float = 0.0
    """In Unix time."""
    is_sequel: bool = False
    """Its ranks have come from another run without a restart, so they may be well past `first_step`."""
    simulation: str = ""
    """The name that the user has given to the simulation, if any."""
    redistributions: int = 0
    """How often each of its ranks had called `redistribute` when it formed."""
    earlier_legs: EarlierLegs | None = None
    may_repeat: bool = False
    """As in `Join`."""
    first_time: float | None = None
    """As in `Join`."""
    launch_id: str = ""
    """As in `Join`. Another start of the simulation may have the same, unlike `launch`."""
    follows: str = ""
    """The `launch` of the run that the simulation restarts from, if rank 0 has stated it."""
    faults: dict[str, str] | None = None
    """By array: why it is not served. It may lack a layout too. None if any such fault stops the ranks."""
    steering: tuple[str, ...] | None = None
    """As in `Join`."""
    listener: str = ""
    """As in `Join`."""
    accepted_before: int = 0
    """For a sequel: how many of its steps the runs before it have accepted. It passes those over."""
    is_paced: bool = False
    """As in `Join`."""

    @property
    def counts_before(self) -> EarlierLegs:
        """What is to be added to the counts of its run state, which takes a step passed over for skipped."""
        return self.earlier_legs or EarlierLegs(self.first_step, self.accepted_before, -self.accepted_before)

    @property
    def size(self) -> int:
        return len(self.instances)

    @property
    def launch(self) -> str:
        """The part of rank 0's name that it keeps from run to run. Users know it as `Bridge.id`."""
        return self.instances[0][:16]

    def is_steered_by(self, earlier: "Run") -> bool:
        """Whether the steering values of that run or leg hold for this one, even those that come late."""
        return self.id.is_same_run(earlier.id) or "" != self.listener == earlier.listener

    def why_no_array(self, name: str) -> str:
        if fault := (self.faults or {}).get(name):
            return not_served(name, fault)
        return f"the simulation has no array {name!r}; it has {list(self.layouts)}"

    def has_rank(self, rank: int, instance: str) -> bool:
        return rank < self.size and self.instances[rank] == instance


class ReadForm(NamedTuple):
    """All of a `Read` but its box. Only the boxes of one form can be joined or taken from each other."""

    array: str
    narrowed: str
    summary: Reduced | None
    lists: Digests
    column: ColumnRead | None

    def read(self, box: boxes.Box) -> Read:
        return Read(self.array, box, self.narrowed, self.summary, self.lists, self.column)


Document = TypeVar("Document", Run, JobSpec)


def plain_text(text: object) -> str:
    """The encoders' hook, for a name whose type is a subclass of `str`, as NumPy's strings are."""
    if not isinstance(text, str):
        raise TypeError(f"a {type(text).__name__} cannot be sent")
    return str.__str__(text)


def pack(document: Run | JobSpec) -> bytes:
    tables = SharedTables()

    def encode(value: object) -> object:
        if isinstance(value, Packed):
            return value.contents
        return tables.encode(value) if isinstance(value, Decomposition) else plain_text(value)

    return zlib.compress(msgpack.encode(document, enc_hook=encode), 1)


def unpack(packed: Payload, kind: type[Document]) -> Document:
    tables = SharedTables()

    def decode(wanted: type, written: Any) -> Any:
        if issubclass(wanted, Packed):
            return wanted(*msgspec.convert(written, wanted.WRITTEN_AS))
        return tables.decode(wanted, written)

    return msgpack.decode(zlib.decompress(packed), type=kind, dec_hook=decode)


def outline(job: JobSpec) -> JobSpec:
    """What is still read of a job once it is over: no program, and only the last index of each list."""
    analyses = [
        replace(
            analysis,
            program=Program({}, {}, {}),
            index_lists={
                name: packed[-index_lists.DTYPE.itemsize :] for name, packed in analysis.index_lists.items()
            },
            sum_programs={},
        )
        for analysis in job.analyses
    ]
    return replace(job, analyses=analyses, transcript=b"")


def inline_bytes(analysis: AnalysisSpec) -> int:
    """The size of the programs and the index lists that the analysis has in its job's document."""
    tables = *analysis.index_lists.values(), *analysis.sum_programs.values()
    return analysis.program.nbytes + sum(map(len, tables))


def may_join(form: Read | ReadForm) -> bool:
    """Whether such reads may be joined or divided. A summary or a packed value depends on its whole box."""
    return not (form.summary or form.narrowed == PACKED)


def union(reads: Iterable[Read]) -> list[Read]:
    """The same elements, each once in each type, and each summary and each packed read once."""
    return [
        form.read(box)
        for form, found in by_form(reads).items()
        for box in (boxes.disjoint(found) if may_join(form) else sorted(found))
    ]


def plain(read: Read) -> Read:
    """The same elements, neither narrowed nor summarised."""
    return replace(read, narrowed="", summary=None)


def sent_bytes(read: Read, dtype: str) -> int:
    """The size of what a rank sends for a read of an array of this type. For particles it is the grant."""
    if read.column:
        return read.column.granted_bytes
    if isinstance(read.summary, SumSpec):
        return read.summary.size_bytes(read.box)
    if read.summary:
        return SUMMARY.size * read.is_tiny
    return elements_bytes(boxes.size(read.box), dtype, read.narrowed)


def most_elements(found: Collection[boxes.Box], blocks: Sequence[boxes.Box]) -> int:
    """A quick bound on how many elements some reads take from one rank's blocks.

    It is exact for reads that are apart. On a few blocks, it is also exact for reads inside one of them.
    """
    if len(blocks) > FEW_BLOCKS:  # Workers and the scheduler call this, and must not fall silent for seconds.
        return min(sum(map(boxes.size, found)), sum(map(boxes.size, blocks)))
    if len(blocks) > 1:  # The hull of all the reads would span other ranks' blocks.
        return sum(most_elements(inside, ()) for inside in boxes.within_each(found, blocks))
    apart = sum(map(boxes.size, found))
    return apart if len(found) < 2 else min(apart, boxes.size(boxes.hull(found)))


def bytes_by_rank(
    analyses: Sequence[AnalysisSpec],
    layouts: Mapping[str, Layout],
    ranks: Iterable[int],
    *,
    as_read: bool = False,
) -> list[int]:
    """At most what each of the ranks sends on a step that all of the analyses ask for.

    It is only a bound, since thousands of exact unions would take seconds. Summaries are too small to count.
    With `as_read` it is the bytes that the ranks pass over, before any are summarised or narrowed.
    """

    def total(rank: int) -> int:
        reads = (read for analysis in analyses for read in analysis.reads.get(rank, ()))
        return sum(bytes_by_form(map(plain, reads) if as_read else reads, layouts, rank).values())

    return list(map(total, ranks))


def bytes_by_form(reads: Iterable[Read], layouts: Mapping[str, Layout], rank: int) -> dict[Read, int]:
    """The same bound for each form among some reads of one rank. A form's largest read stands for it."""
    sizes = {}
    for form, found in by_form(read for read in reads if not read.is_tiny).items():
        layout, largest = layouts[form.array], form.read(max(found, key=boxes.size))
        blocks = layout.boxes_of(rank)
        if form.column:
            sizes[largest] = most_elements(found, blocks) * form.column.granted_bytes
        elif form.summary:
            sizes[largest] = sum(sent_bytes(form.read(box), layout.dtype) for box in found)
        elif form.narrowed == PACKED:  # Packed reads that overlap are each sent whole.
            parts = (part for block in blocks for part in boxes.within(found, block))
            sizes[largest] = sum(elements_bytes(boxes.size(part), layout.dtype, PACKED) for part in parts)
        else:
            sizes[largest] = elements_bytes(most_elements(found, blocks), layout.dtype, form.narrowed)
    return sizes


def form_of(read: Read) -> ReadForm:
    return ReadForm(read.array, read.narrowed, read.summary, read.lists, read.column)


def by_form(reads: Iterable[Read]) -> dict[ReadForm, set[boxes.Box]]:
    found: dict[ReadForm, set[boxes.Box]] = {}
    for read in reads:
        found.setdefault(form_of(read), set()).add(read.box)
    return found


class ReadIndex:
    """Some reads, among which those that meet another are found without comparing each."""

    def __init__(self, reads: Iterable[Read]) -> None:
        self._boxes = by_form(reads)
        self._indexes: dict[ReadForm, boxes.Index] = {}

    def __contains__(self, read: Read) -> bool:
        return read.box in self._boxes.get(form_of(read), ())

    def common_boxes(self, read: Read) -> list[boxes.Box]:
        """Disjoint boxes with those elements of the read that these have in the same form."""
        if read in self:
            return [read.box]
        if (form := form_of(read)) not in self._indexes:
            self._indexes[form] = boxes.Index(self._boxes.get(form, ()))
        return boxes.disjoint(boxes.within(self._indexes[form].near(read.box), read.box))

    def covers(self, read: Read) -> bool:
        return sum(map(boxes.size, self.common_boxes(read))) == boxes.size(read.box)


def lists_of(reads: Iterable[Read]) -> set[str]:
    """The digests of the index lists that the reads name."""
    return {digest for read in reads for digest in read.lists if digest}


def programs_of(reads: Iterable[Read]) -> set[str]:
    """The digests of the programs of the reads' sums."""
    return {read.summary.digest for read in reads if isinstance(read.summary, SumSpec)}


def buffer_slots(piece_bytes: int, buffer_bytes: int | None) -> int:
    """How many pieces a rank holds at most."""
    if buffer_bytes is None:
        buffer_bytes = max(LEAST_SLOTS * piece_bytes, 32 << 20)
    return min(MOST_STEPS, buffer_bytes // max(1, piece_bytes))
