"""A compiled job as the cluster sees it. Only executors look inside its programs."""

import re
import sys
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import cached_property, lru_cache
from itertools import zip_longest
from typing import Any, Literal, NamedTuple, TypeAlias

import numpy as np
from msgspec import Struct, msgpack
from msgspec.structs import asdict, replace

from tailrace.protocol.arrays import index_lists
from tailrace.protocol.arrays.boxes import Box
from tailrace.protocol.arrays.index_lists import Digests
from tailrace.protocol.arrays.integers import Integers, pack_columns, unpack_columns
from tailrace.protocol.arrays.labels import Labels
from tailrace.protocol.arrays.particles import ColumnRead
from tailrace.protocol.arrays.row_tallies import RowTally
from tailrace.protocol.arrays.shifts import Shift
from tailrace.protocol.arrays.summaries import Reduced, SummarySpec
from tailrace.protocol.control.by_partition import (
    NO_AMOUNTS,
    Amounts,
    BoxTable,
    ByPartition,
    Packed,
    Pages,
    paged,
)
from tailrace.protocol.state.captures import ShardPlan
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state.snapshots import Signature
from tailrace.protocol.state_machine import Message

FOREVER = sys.maxsize
MOST_STEPS = 64
"""No rank holds more steps than this, and no priority level has more credits."""
COORDINATOR = -1
"""The partition of an analysis' final task. Every other partition is a rank: its tasks run on its primary."""
MAX_RESULT_BYTES = 64 << 20

ResultStatus: TypeAlias = Literal["ok", "skipped", "warmup", "failed", "lost"]
SharedOutcome: TypeAlias = tuple[ResultStatus, str, bytes]
"""An analysis' status, reason and pickled value. A shared pipeline's value is a list of these."""


class Steps(Struct, frozen=True, array_like=True):
    """The simulation steps that an analysis asks for."""

    start: int = 0
    stop: int = FOREVER
    stride: int = 1

    def __contains__(self, step: int) -> bool:
        return self.start <= step < self.stop and (step - self.start) % self.stride == 0

    def between(self, low: int, high: int = FOREVER) -> range:
        low = max(low, self.start)
        return range(low + (self.start - low) % self.stride, min(high, self.stop), self.stride)


class Rise(NamedTuple):
    """The put since which the simulation's time has not gone back. Skipped steps count too."""

    step: int
    time: float
    is_reversal: bool = True
    """Otherwise it has the first time that these ranks were given, and they know of none before."""
    is_numbering: bool = False
    """Whether the steps' numbers stand in for their times from here. Only numbers go on into those."""

    def undercuts(self, step: int, time: float) -> bool:
        """Whether the clock has been behind that step's time since that step."""
        if self.is_numbering and (time == step or step < 0):  # The earliest states do not say their steps.
            return False
        return step < self.step and self.time < time


class Timestamp(Message):
    """The simulation time of a step."""

    step: int
    time: float
    checkpoints: tuple[int, ...] = ()
    shift: Shift = ()
    is_irregular: bool = False
    rise: Rise | None = None
    """These four are as in `TimestampCopy`."""


class Read(Struct, frozen=True, array_like=True, gc=False, omit_defaults=True):
    """Elements of one rank's block, in the global array's indices."""

    array: str
    box: Box
    narrowed: str = ""
    """The narrower type that they are converted to, if any."""
    summary: Reduced | None = None
    """The summary or the sum that is then made of them and sent in their place, if any."""
    lists: Digests = ()
    """The lists of indices that pick the elements, if any. `index_lists` says what the box then means."""
    column: ColumnRead | None = None
    """What is read of particles. The box is then the rank's one cell."""

    @property
    def is_tiny(self) -> bool:
        """Whether it is a summary of a few numbers, which takes no room to speak of. A sum may be large."""
        return type(self.summary) is SummarySpec


class Reads(ByPartition[list[Read]]):
    """What one pipeline reads of each rank."""

    WRITTEN_AS = tuple[Pages, tuple[Read, ...]]

    @staticmethod
    def of(reads: Mapping[int, Iterable[Read]]) -> "Reads":
        return Reads.of_table(BoxTable.of([(rank, read) for rank, own in reads.items() for read in own]))

    @staticmethod
    def of_table(table: BoxTable[Read]) -> "Reads":
        return Reads(paged(*table.columns()), tuple(table.forms))

    @property
    def forms(self) -> tuple[Read, ...]:
        """As in `BoxTable`."""
        return tuple(self.contents[1])

    @lru_cache(2)  # noqa: B019 (A job's reads are opened to be checked, and then again to be weighed.)
    def table(self) -> BoxTable[Read]:
        return BoxTable.of_columns(self.forms, self.columns())

    def _entries(self, columns: Integers) -> dict[int, list[Read]]:
        reads: dict[int, list[Read]] = {}
        for rank, read in BoxTable.of_columns(self.forms, columns).placed():
            reads.setdefault(rank, []).append(read)
        return reads


class Program(Struct, frozen=True):
    """An analysis' tasks as pickles, which can be divided among the workers without being opened."""

    pages: dict[int, bytes]
    """By number. `executor.program` says what they hold."""
    uses: dict[int, list[int]]
    """By page: the numbers of the shared pickles and the tables that its tasks refer to."""
    shared: dict[int, bytes]
    """By number: each function, and each part of a constant."""
    tables: dict[int, bytes] = {}
    """By number: the contents of each large array that the analyst's code holds."""
    width: int = 1
    """A partition's tasks are on page `partition // width`. So the coordinator has a page of its own."""
    borrowed: dict[int, int] = {}
    """If it runs on another's state: by the number of each task that recalls a slot, that one's slot."""
    is_built_in: bool = False
    """Whether it calls only Tailrace's own code and NumPy, and so may share a process with others."""

    def share(self, partitions: Iterable[int]) -> "Program":
        """What an executor needs to run the tasks of these partitions alone."""
        pages = sorted({partition // self.width for partition in partitions} & self.pages.keys())
        uses = {page: self.uses[page] for page in pages}
        used = dict.fromkeys(number for numbers in uses.values() for number in numbers)
        shared, tables = ({n: held[n] for n in used if n in held} for held in (self.shared, self.tables))
        return replace(self, pages={n: self.pages[n] for n in pages}, uses=uses, shared=shared, tables=tables)

    @property
    def nbytes(self) -> int:
        """Without the tables."""
        return sum(map(len, [*self.pages.values(), *self.shared.values()]))

    def pack(self) -> bytes:
        """The payload of `tasks.Load`."""
        return msgpack.encode(self)


class Manifest(Struct, frozen=True):
    """Stands for a program that is too large for its job's document. The coordinators hold its fragments."""

    count: int
    nbytes: int
    needs: dict[int, list[int]]
    """By page: the numbers of the fragments that hold it and what it uses."""
    tables: dict[int, dict[int, int]] = {}
    """By page, and by the number of each table that it uses: the fragment that holds that table.

    These are fragments of the job's first analysis, which keeps the tables for all.
    """
    table_bytes: int = 0
    """The size of the tables among its own fragments, which `nbytes` does not count."""


class Sharer(Struct, frozen=True):
    """One of several analyses that share a pipeline. `AnalysisSpec` explains the fields."""

    name: str
    labels: dict[str, Labels]
    origin: tuple[tuple[int, int, int, int] | None, ...]
    has_objects: bool = True
    definition: str = ""


NO_ROLE = "none"
"""The role of a lag or a window that can be recognised only in the very same analysis."""
IN_RANGE = " in range"
"""Ends the name of a lag or a window whose float64 values are rounded as float32 wherever they fit it."""
WIDENED = " widened"
"""Ends the name of a float64 twin whose original has the same type, and would else have the same name."""
OPTIONAL = " optional"
"""In the name of a static operand's lag, and of a capture's condition. Formats 1 to 4 have neither."""


class StateSlot(Struct, frozen=True, array_like=True, gc=False):
    """One chunk of an array that an analysis carries. Any other object is one chunk with no axes."""

    number: int
    partition: int
    array: str
    box: Box
    kind: Literal["value", "lag", "window"] = "value"
    length: int = 0
    """For a lag or a window: how many steps of the chunk it holds."""
    feeds: int = 0
    """How many of those steps the analysis' scans need."""
    role: str = ""
    """A name for the lag or the window that outlasts an edit. It is empty if Tailrace 0.5.0 saved it."""
    lists: tuple[bytes, ...] = ()
    """If it has only some of the box's elements: for each axis, their packed indices, or nothing for all."""

    @property
    def shape(self) -> tuple[int, ...]:
        axes = zip_longest(self.box, self.lists)
        return tuple(len(index_lists.unpack(packed) if packed else range(*span)) for span, packed in axes)

    def has_elements_of(self, other: "StateSlot") -> bool:
        """Whether the two have the very same elements."""
        return (self.box, self.lists) == (other.box, other.lists)


class StateSlots(Packed, Sequence[StateSlot]):
    """Some slots of a state. They stay packed, since only saving and resuming a state looks at them."""

    WRITTEN_AS = tuple[bytes, tuple[StateSlot, ...]]

    @staticmethod
    def of(slots: Iterable[StateSlot]) -> "StateSlots":
        listed = list(slots)
        numbers = np.array([slot.number for slot in listed], int)
        table = BoxTable.of([(slot.partition, replace(slot, number=0, partition=0)) for slot in listed])
        return StateSlots.of_table(numbers, table)

    @staticmethod
    def of_table(numbers: Integers, table: BoxTable[StateSlot]) -> "StateSlots":
        return StateSlots(pack_columns([numbers, *table.columns()]), tuple(table.forms))

    def __bool__(self) -> bool:
        return bool(self.contents[1])

    def __iter__(self) -> Iterator[StateSlot]:
        return iter(self._listed)

    def __len__(self) -> int:
        return len(self._listed)

    def __getitem__(self, place: Any) -> Any:
        return self._listed[place]

    @property
    def numbers(self) -> Integers:
        return self._columns[0]

    @cached_property
    def table(self) -> BoxTable[StateSlot]:
        return BoxTable.of_columns(self.contents[1], np.array(self._columns[1:]))

    def take(self, rows: Integers) -> "StateSlots":
        """The slots at some positions, or under a mask."""
        return StateSlots.of_table(self.numbers[rows], BoxTable.end_to_end([self.table.take(rows)]))

    @cached_property
    def _columns(self) -> list[Integers]:
        return unpack_columns(self.contents[0])

    @cached_property
    def _listed(self) -> list[StateSlot]:
        rows = zip(self.numbers.tolist(), self.table.placed(), strict=True)
        return [replace(slot, number=number, partition=partition) for number, (partition, slot) in rows]


NO_SLOTS = StateSlots.of([])


def in_double(described: str) -> str:
    """A description of a state's arrays, with every float in double precision."""
    return re.sub(r"complex\d+", "complex128", re.sub(r"float\d+", "float64", described))


def only_widens(old: str, new: str) -> bool:
    """Whether two descriptions of a state's arrays are the same, but for floats that are now wider."""
    bits = ([*map(int, re.findall(r"(?:float|complex)(\d+)", dtype))] for dtype in (old, new))
    return in_double(old) == in_double(new) and all(a <= b for a, b in zip(*bits, strict=True))


OBJECT = "an object"
"""In `StateMap.arrays`, this stands for a state that is not an array."""


class StateMap(Struct, frozen=True):
    """What an analysis carries from step to step, as named arrays in global indices."""

    arrays: dict[str, str] = {}
    """The type and shape of each array of its scans, in words."""
    slots: StateSlots = NO_SLOTS
    """The chunks of those."""
    is_complete: bool = True
    """False if the result needs only some of the chunks, so that the others are not carried."""
    history: StateSlots = NO_SLOTS
    """The chunks of its lags and windows, if those go with a checkpoint."""
    lags_feed_scans: bool = False
    """Whether a scan's input has lags or windows, without whose earlier steps the scan misses a step."""
    observed_tasks: bytes = b""
    """A bit for each task's number. It is set if what the task reads is part of the state's definition."""
    signature: Signature | None = None
    """Only a recipe's analyses have one."""
    optional: str = ""
    """In words, what those scans hold that may start afresh while the others go on."""
    follows_clock: bool = False
    """Whether a scan needs times that do not go back, so that a new clock needs a new state."""
    clock_slots: list[int] = []
    """The numbers of those scans' slots, if the analysis carries anything else."""
    has_other_scans: bool = False
    """Whether it also has scans that do not follow the clock."""
    classes: bytes = b""
    """A pickle of the recipe's modules and classes, to which the objects of an earlier state may belong."""
    keys: dict[str, str] = {}
    """By array: the number of its scan, and the keys that lead to it in that scan's state."""
    blocks: dict[str, list[list[int]]] = {}
    """For each of the simulation's arrays: the edges of the blocks that a recipe's analysis reads it in."""


LENDER_ENDED = "the job whose state it needs has ended"
"""Why a peek's step fails if it comes after the last step of the analysis whose state it borrows."""


class Loan(Struct, frozen=True, array_like=True):
    """The state of a running analysis, which a peek starts each step from."""

    pipeline: int
    partitions: list[int]


class AnalysisSpec(Struct, frozen=True):
    """What one pipeline runs. If that is several analyses, it has the name and the labels of the first."""

    name: str
    steps: Steps
    depth: int
    """How many earlier used steps the tasks read pieces of."""
    reads: Reads
    """By rank. The tasks that read a rank's pieces have that rank as their partition."""
    partitions: Amounts
    """Every partition that has tasks, COORDINATOR included, with their number."""
    state_bytes: Amounts
    """Every partition that carries state, with its estimated size."""
    scratch_bytes: Amounts
    """By partition: an estimate of the intermediate values that wait there during one step."""
    program: Program
    stretch: int = 1
    """How many of its steps in a row must be accepted before its longest window is full."""
    labels: dict[str, Labels] = {}
    """For each labelled array in the value, by its key: "" for the value itself, and "a.b" if nested."""
    origin: tuple[tuple[int, int, int, int] | None, ...] = ()
    """For each axis of a published slice: the simulation array's axis, and the `range` of indices on it."""
    sharers: list[Sharer] = []
    """All of its analyses, if there are several."""
    steers: str = ""
    """The name under which its latest value goes to the simulation, if it does."""
    shards: ShardPlan | None = None
    """What it captures whenever its value turns true, if it does."""
    loan: Loan | None = None
    manifest: Manifest | None = None
    """Describes a program that is too large for the job's document. `program` then has no pages."""
    states: StateMap = StateMap()
    snapshots: int = 0
    """How many more versions of its state are retained, for later runs."""
    renewed_bytes: Amounts = NO_AMOUNTS
    """By partition: how much of its state an average step replaces. Empty if it may be all of it."""
    definition: str = ""
    """For a recipe's analysis: a digest of what it computes, whatever the decomposition."""
    index_lists: dict[str, bytes] = {}
    """By digest: the lists that its reads name."""
    result_bytes: int = 0
    """The size of a step's result, as far as that is known before it is computed."""
    concurrent: int = 1
    """The greatest `concurrent` among its calls of `apply`."""
    fixed_axes: tuple[str, ...] = ()
    """The axes whose declared coordinates it may hold as constants. A step that shifts one fails."""
    sent_bytes: Amounts = NO_AMOUNTS
    received_bytes: Amounts = NO_AMOUNTS
    """By partition: the values that go to other partitions in one step, and that come from them."""
    working_bytes: int = 0
    """The most that an executor holds for a moment, beside the values that wait."""
    restored_bytes: Amounts = NO_AMOUNTS
    """With `renewed_bytes`: each partition's state as it is saved, such as a mean without its log."""
    has_objects: bool = True
    """Whether its value may be other than numbers, such as an alert."""
    runs_own_code: bool = False
    """Whether its tasks call an analyst's functions, whose memory no plan knows."""
    piece_lags: tuple[int, ...] = ()
    time_lags: tuple[int, ...] = ()
    """The lags at which it reads pieces and timestamps. A carried lag leases a step, but reads neither."""
    transcript_bytes: int = 0
    """In a job's first analysis: what two workers keep of a large transcript, beside the program's tables."""
    sum_programs: dict[str, bytes] = {}
    """By digest: the programs and constants of the sums that its reads name."""
    unsummed: dict[str, list[str]] = {}
    """By array: why no rank is asked to make some reductions of it."""
    remark: str = ""
    """What the `reason` of each of its values has to say."""

    @property
    def executors(self) -> int:
        """How many it may have on one worker. A concurrent `apply` has a second, to make the calls."""
        return 1 + (self.concurrent > 1)

    @property
    def reads_elements(self) -> bool:
        """Whether it needs more of the ranks than their summaries."""
        return not all(read.is_tiny for read in self.reads.forms)

    @property
    def reads_particles(self) -> bool:
        """Particles may be on any rank, so all ranks are asked for them if one is."""
        return any(read.column for read in self.reads.get(0, ()))


class JobSpec(Struct, frozen=True):
    name: str
    run: Leg
    deadline_s: float | None
    analyses: list[AnalysisSpec]
    read_bytes: int
    """The bytes that ranks send on one step for all the analyses, while no other job runs."""
    order: list[str] = []
    """The analyses' names as they were submitted, if some share a pipeline."""
    marks: dict[str, tuple[str, ...]] = {}
    """For a recorded recipe, by analysis: as `Signature.marks`, for its `definition`."""
    transcript: bytes = b""
    """What the later legs of its run are built from. Only the job of the first leg has it."""
    transcript_tables: dict[int, bytes] = {}
    """The large arrays that the transcript names. `fragments.split` takes them out of the document."""
    transcript_fragments: tuple[int, ...] = ()
    """For a large transcript: the fragments of the first analysis that hold it, and then its tables."""

    def by_name(self) -> dict[str, AnalysisSpec]:
        """Each analysis' pipeline, with the analysis' own name and labels."""
        found = {pipeline.name: pipeline for pipeline in self.analyses} | {
            sharer.name: replace(pipeline, **asdict(sharer))
            for pipeline in self.analyses
            for sharer in pipeline.sharers
        }
        return {name: found[name] for name in self.order or found}


class Part(Struct, frozen=True, array_like=True, gc=False, omit_defaults=True):
    """A contiguous stretch of a piece. A piece's parts cover every job's reads."""

    array: str
    box: Box
    offset: int
    order: Literal["C", "F"]
    narrowed: str = ""
    summary: Reduced | None = None
    lists: Digests = ()
    column: ColumnRead | None = None
    """These four are as in `Read`."""
    rows: int = 0
    """How many values the column has on this step."""
    failure: str = ""
    """The limit that has kept the column's values on the rank, if one has."""
    tally: RowTally | None = None
    """The rank's share in the particles' global shape, if they have one."""
