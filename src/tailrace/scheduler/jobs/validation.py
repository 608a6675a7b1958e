"""Checking a submitted job against the run, so that no document can upset the scheduler or a store."""

import zlib
from collections import defaultdict
from collections.abc import Iterable

import msgspec
import numpy as np

from tailrace.protocol.arrays import boxes, index_lists, sums
from tailrace.protocol.arrays.declaration import Layout
from tailrace.protocol.arrays.integers import rows_by_number
from tailrace.protocol.arrays.summaries import LEVELS, NARROWER, SUMMARISED, SummarySpec
from tailrace.protocol.control import memory
from tailrace.protocol.control.by_partition import BoxTable
from tailrace.protocol.control.jobs import COORDINATOR, FOREVER, MAX_RESULT_BYTES, AnalysisSpec, JobSpec, Read
from tailrace.protocol.control.placement import Member
from tailrace.protocol.state.captures import MAX_STEPS
from tailrace.protocol.state_machine import Payload
from tailrace.protocol.wire import documents
from tailrace.protocol.wire.documents import Run

MAX_ANALYSES = 1024
MAX_FRAGMENTS = 1 << 17
MAX_FIGURE = 1 << 60
MAX_LISTED = 1 << 24
"""The most indices in all jobs' lists for one rank. They fill half of the one message that brings them."""
MAX_VERSIONS = 1 << 8
"""A state's size is multiplied by the number of its versions, and must still fit in a message."""
SMALL_RECIPE_BYTES = 1 << 20
"""A recipe of up to this size is always taken."""


def open_job(packed: Payload, run: Run | None) -> JobSpec | str:
    """The job, or why it cannot be one of this run's."""
    try:
        spec = documents.unpack(packed, JobSpec)
    except (zlib.error, msgspec.DecodeError, UnicodeDecodeError) as error:
        return f"its document cannot be read: {error}"
    if run is None or spec.run != run.id:
        return "its arrays belong to a run that has ended. Get them again with client.array()."
    names = [
        name for pipeline in spec.analyses for name in [x.name for x in pipeline.sharers] or [pipeline.name]
    ]
    if spec.order and sorted(spec.order) != sorted(names):
        return "its document lists other analyses than it has."
    if not 0 < len(names) <= MAX_ANALYSES:
        return f"it has {len(names):,} analyses, and a job takes from 1 to {MAX_ANALYSES:,}."
    count = manifest.count if (manifest := spec.analyses[0].manifest) else 0
    if spec.transcript_tables or not all(0 <= number < count for number in spec.transcript_fragments):
        return "its document lacks a part of its transcript."
    if not 0 <= spec.read_bytes < MAX_FIGURE or not _all_fit(spec.analyses, run):
        return "its document does not fit the run's arrays."
    return spec


def why_recipe_too_large(size_bytes: int, others_bytes: int, workers: Iterable[Member]) -> str:
    """Why the workers cannot keep a recipe beside the others. Empty if they can.

    Every worker keeps every recipe, and compiling one takes several copies. So the recipes get only as much
    room as the results do.
    """
    room_bytes = min((memory.divide(worker.memory_limit_bytes).result_bytes for worker in workers), default=0)
    most_bytes = max(SMALL_RECIPE_BYTES, room_bytes - others_bytes)
    if size_bytes <= most_bytes:
        return ""
    return (
        f"the recipe and its variables take {size_bytes / 2**20:,.1f} MiB, and the workers have room for "
        f"{most_bytes / 2**20:,.1f} MiB: load a large constant inside the recipe, or keep it in a module "
        "that you pass to tailrace.import_on_workers."
    )


def why_too_many_listed(jobs: Iterable[JobSpec]) -> str:
    """Why some rank could not be sent the lists of all these jobs. Empty if each can."""
    sizes: defaultdict[int, dict[str, int]] = defaultdict(dict)
    for analysis in (analysis for job in jobs for analysis in job.analyses if analysis.index_lists):
        for rank, reads in analysis.reads.items():
            sizes[rank] |= {digest: len(analysis.index_lists[digest]) for digest in documents.lists_of(reads)}
    listed = max((sum(own.values()) for own in sizes.values()), default=0) // index_lists.DTYPE.itemsize
    if listed <= MAX_LISTED:
        return ""
    return (
        f"its lists and those of the running jobs would pick {listed:,} indices of one rank, and "
        f"{MAX_LISTED:,} is the most: take a slice, and mask that with np.where."
    )


def _all_fit(analyses: list[AnalysisSpec], run: Run) -> bool:
    try:
        reading = {(analysis.reads, *analysis.index_lists): analysis for analysis in analyses}
        return all(_fits(analysis, run) for analysis in analyses) and all(
            _can_read(analysis.reads.table(), analysis.index_lists, run) for analysis in reading.values()
        )
    except (zlib.error, ValueError, TypeError, LookupError, ArithmeticError):
        return False  # One of their packed tables is damaged.


def _fits(analysis: AnalysisSpec, run: Run) -> bool:
    steps, program = analysis.steps, analysis.program
    figures = [steps.start, steps.stride - 1, analysis.depth, analysis.stretch - 1, program.width - 1]
    figures += [analysis.snapshots, analysis.concurrent - 1, documents.MOST_CONCURRENT - analysis.concurrent]
    partitions = list(analysis.loan.partitions if analysis.loan else ())
    values = analysis.scratch_bytes, analysis.sent_bytes, analysis.received_bytes, analysis.restored_bytes
    figures.append(analysis.transcript_bytes)
    figures += [analysis.working_bytes, *(lag - 1 for lag in (*analysis.piece_lags, *analysis.time_lags))]
    for table in analysis.partitions, analysis.state_bytes, analysis.renewed_bytes, *values:
        own, amounts = table.columns()
        partitions += [own.min(initial=0), own.max(initial=0)]
        figures += [amounts.min(initial=0), amounts.max(initial=0)]
    if shards := analysis.shards:
        figures += [
            shards.before,
            shards.after,
            MAX_STEPS - shards.length,
            len(shards.size_bytes) - 1,
        ]
        figures += [size_bytes - 1 for size_bytes in shards.size_bytes.values()]
        partitions += shards.size_bytes
    if manifest := analysis.manifest:
        figures += [manifest.nbytes, MAX_FRAGMENTS - manifest.count, manifest.count]
        figures.append(manifest.table_bytes)
        figures += [min(n, manifest.count - 1 - n) for numbers in manifest.needs.values() for n in numbers]
    return (
        all(0 <= figure < MAX_FIGURE for figure in figures)
        and 0 <= steps.stop <= FOREVER
        and analysis.snapshots < MAX_VERSIONS
        and 0 <= analysis.result_bytes <= MAX_RESULT_BYTES
        and all(COORDINATOR <= partition < run.size for partition in partitions)
        and program.pages.keys() == program.uses.keys()
        and program.shared.keys() >= {number for numbers in program.uses.values() for number in numbers}
        and all(_is_index_list(digest, packed) for digest, packed in analysis.index_lists.items())
        and documents.programs_of(analysis.reads.forms) == {*map(sums.digest, analysis.sum_programs.values())}
        and all(digest == sums.digest(packed) for digest, packed in analysis.sum_programs.items())
    )


def _can_read(table: BoxTable[Read], lists: index_lists.Table, run: Run) -> bool:
    """One read of each form is checked in full. It stands for all that lie in a rank's first block."""
    doubtful, by_form = [np.zeros(0, int)], dict(rows_by_number(table.form_numbers))
    if [*by_form] != [*range(len(table.forms))] or table.partitions.min(initial=0) < 0:
        return False
    for form, (number, rows) in zip(table.forms, by_form.items(), strict=True):
        layout, own = run.layouts.get(form.array), table.take(table.form_numbers == number)
        if layout is None or layout.fault or not len(layout.shape) == len(form.box) <= len(table.spans):
            return False
        blocks = layout.blocks
        firsts = blocks.ranks.searchsorted(own.partitions).clip(max=len(blocks) - 1)
        starts, stops, strides = own.spans[: len(form.box)].transpose(1, 0, 2)
        is_inside = (blocks.starts.T.take(firsts, axis=1) <= starts) & (
            stops <= blocks.stops.T.take(firsts, axis=1)
        )
        is_inside &= (starts < stops) & (strides > 0) & (strides < MAX_FIGURE)
        is_plain = is_inside.all(axis=0) & (blocks.ranks[firsts] == own.partitions) & (not form.lists)
        doubtful += [rows[:1], rows[~is_plain]]
    return all(
        _is_inside(read, run.layouts[read.array], rank)
        and _can_pick(read, lists, run.layouts[read.array], rank)
        and _can_reduce(read, run.layouts[read.array], rank)
        and _can_sum(read, run, rank)
        and _has_columns(read, run.layouts[read.array])
        for rank, read in table.take(np.concatenate(doubtful)).placed()
    )


def _is_inside(read: Read, layout: Layout, rank: int) -> bool:
    """Whether the rank holds all of the read, which may span several of its blocks."""
    if not _lies_in(read.box, boxes.dense([0] * len(layout.shape), layout.shape)):
        return False
    held = boxes.within(layout.blocks.boxes_meeting(rank, read.box), read.box)
    return sum(map(boxes.size, held)) == boxes.size(read.box)


def _is_index_list(digest: str, packed: bytes) -> bool:
    if len(packed) % index_lists.DTYPE.itemsize or index_lists.digest(packed) != digest:
        return False
    indices = index_lists.unpack(packed)
    return bool(indices.size and np.all(indices[1:] > indices[:-1]))


def _can_pick(read: Read, lists: index_lists.Table, layout: Layout, rank: int) -> bool:
    """Whether the read's lists, if it has any, match its box, and lie whole in each block that it meets."""
    if not read.lists:
        return True
    if read.summary or len(read.lists) != len(read.box) or not documents.lists_of([read]) <= lists.keys():
        return False
    met = layout.blocks.boxes_meeting(rank, read.box)
    listed = {axis: index_lists.unpack(lists[digest]) for axis, digest in enumerate(read.lists) if digest}
    return all(
        read.box[axis] == (indices[0], indices[0] + len(indices), 1)
        and all(block[axis][0] <= indices[0] and indices[-1] < block[axis][1] for block in met)
        for axis, indices in listed.items()
    )


def _can_reduce(read: Read, layout: Layout, rank: int) -> bool:
    """Whether a rank has the loops for the read's reductions, if it has any."""
    if read.narrowed and (layout.static or read.narrowed not in NARROWER.get(layout.dtype, ())):
        return False
    return read.summary is None or (
        not layout.static
        and _lies_in_a_block(read.box, layout, rank)
        and (
            not isinstance(read.summary, SummarySpec)
            or ((read.narrowed or layout.dtype) in SUMMARISED and len(read.summary.levels) == LEVELS.size)
        )
    )


def _can_sum(read: Read, run: Run, rank: int) -> bool:
    """Whether the rank has all the operands of the read's sum, if it has one."""
    if not isinstance(spec := read.summary, sums.SumSpec):
        return True
    lead = spec.operands[spec.lead]
    return (
        (lead.array, lead.box(spec.part(read.box)), lead.is_changing) == (read.array, read.box, True)
        and all(
            0 <= figure < MAX_FIGURE
            for figure in (spec.work_percent, spec.start_percent, spec.size_bytes(read.box) - 1)
        )
        and all(
            (layout := run.layouts[x.array]).static != x.is_changing
            and x.item_bytes == np.dtype(layout.dtype).itemsize
            and _lies_in_a_block(box, layout, rank)
            and _can_reduce(Read(x.array, box, x.narrowed), layout, rank)
            for x, box in spec.arrays(read.box)
        )
    )


def _lies_in_a_block(box: boxes.Box, layout: Layout, rank: int) -> bool:
    return any(_lies_in(box, block) for block in layout.blocks.boxes_meeting(rank, box))


def _has_columns(read: Read, layout: Layout) -> bool:
    """Whether particles are read by their declared columns, and any other array is not."""
    if (column := read.column) is None or not layout.columns:
        return column is None and not layout.columns
    dtypes = {declared.name: declared.dtype for declared in layout.columns}
    return (
        read == Read(read.array, read.box, column=column)
        and (dtypes | {"": "V0"}).get(column.name) == column.dtype
        and all(test.column in dtypes and test.has_number for test in column.where)
    )


def _lies_in(box: boxes.Box, outer: boxes.Box) -> bool:
    return len(outer) == len(box) and all(
        low <= start < stop <= high and 0 < stride < MAX_FIGURE
        for (start, stop, stride), (low, high, _) in zip(box, outer, strict=True)
    )
