"""Which of the reductions that the pipelines ask of a rank it really makes.

A pipeline's program runs on whatever comes: the summary, the sum, the narrowed elements or the filtered rows
that it asked for, or else the plain elements, which the worker then reduces. So the choice can follow the
other jobs, and never changes a result. The rank and the scheduler's plan of memory both make it here.
Packed elements are always sent as asked.
"""

from collections import Counter
from collections.abc import Container, Iterable, Mapping, Sequence
from itertools import groupby
from operator import attrgetter
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from tailrace.protocol.arrays import boxes
from tailrace.protocol.arrays.boxes import Box
from tailrace.protocol.arrays.declaration import Layout
from tailrace.protocol.arrays.particles import ColumnRead, ColumnSpec
from tailrace.protocol.arrays.summaries import PACKED
from tailrace.protocol.control.jobs import AnalysisSpec, Read, Reads
from tailrace.protocol.wire import documents, sum_costs
from tailrace.protocol.wire.sum_costs import Verdict

MOST_PASSES = 3
"""The different summaries of an array cover no more than this many times a rank's elements of it."""
MOST_FILTERS = 4
"""A pipeline with more different filters than this for one kind of particle is sent whole columns."""


class RankHolding(NamedTuple):
    """What one rank holds of an array."""

    dtype: str
    blocks: list[Box]
    columns: tuple[ColumnSpec, ...] = ()


class PipelineReads(NamedTuple):
    """What one pipeline asks of one rank."""

    pipeline: int
    priority: int
    reads: list[Read]


def choose(
    requests: Sequence[PipelineReads],
    held: Mapping[str, RankHolding],
    lent: Container[str],
    judged: Sequence[PipelineReads] = (),
) -> dict[int, list[Read]]:
    """By pipeline: what the rank sends for it.

    The `lent` arrays are computed straight into the rank's buffers. Nothing passes over those anyway, so a
    summary is left to the workers if its elements go there for a pipeline of its own priority or a higher
    one. `judged` may hold these requests and further ones, which then decide together which sums are made.
    """
    ordered = sorted(requests, key=_urgency)
    if verdicts := _judge_sums(judged or ordered):
        ordered = [own._replace(reads=_as_judged(own.reads, verdicts[own.priority])) for own in ordered]
    asked = dict.fromkeys(read for request in ordered for read in request.reads)
    sent = dict(zip(asked, _within_passes(asked, held), strict=True))
    widened = _not_worth_narrowing(sent.values(), held)
    for read, form in sent.items():
        if form.array in widened and not form.summary and form.narrowed != PACKED:
            sent[read] = documents.plain(form)
    chosen = {}
    anyway: set[Read] = set()
    for _, level in groupby(ordered, attrgetter("priority")):
        pipelines = list(level)
        anyway.update(
            sent[read] for pipeline in pipelines for read in pipeline.reads if not sent[read].summary
        )
        leaving = documents.ReadIndex(anyway if lent else ())
        for pipeline, _, reads in pipelines:
            forms = [in_place_of(sent[read], leaving) if read.array in lent else sent[read] for read in reads]
            forms = _with_useful_filters(forms, held)
            chosen[pipeline] = reads if forms == reads else documents.union(forms)
    return chosen


def in_place_of(read: Read, others: documents.ReadIndex) -> Read:
    """For a summary whose elements the other reads have: those elements. Otherwise `read`."""
    for narrowed in dict.fromkeys((read.narrowed, "")) if read.is_tiny else ():
        if others.covers(elements := Read(read.array, read.box, narrowed)):
            return elements
    return read


def distinct(reads: Iterable[Read]) -> list[Read]:
    """Each element once, with a summary only where its elements stay on the rank. Sizes are counted by it."""
    found = list(dict.fromkeys(reads))
    elements = documents.ReadIndex(read for read in found if not read.summary)
    counted = [read for read in found if in_place_of(read, elements) is read]
    return documents.union(
        read for read in counted if not (read.narrowed and elements.covers(documents.plain(read)))
    )


def planned(
    pipelines: Iterable[tuple[int, int, AnalysisSpec]],
    layouts: Mapping[str, Layout],
    rank: int,
    *,
    all_lent: bool = True,
) -> dict[int, list[Read]]:
    """Takes each pipeline, its priority and its spec. Returns by pipeline what the rank sends on a step.

    It sends the most if all arrays are lent.
    """
    requests, held = _requests_to(rank, pipelines, layouts)
    if not held:
        return {pipeline: reads for pipeline, _, reads in requests}
    return choose(requests, held, held if all_lent else ())


def verdicts_on_sums(
    pipelines: Iterable[tuple[int, int, AnalysisSpec]], layouts: Mapping[str, Layout], rank: int
) -> dict[int, dict[Read, Verdict]]:
    """Takes the same as `planned`. Returns by priority why the rank makes each sum, or does not."""
    return _judge_sums(_requests_to(rank, pipelines, layouts)[0])


def _requests_to(
    rank: int, pipelines: Iterable[tuple[int, int, AnalysisSpec]], layouts: Mapping[str, Layout]
) -> tuple[list[PipelineReads], dict[str, RankHolding]]:
    """Also returns what the rank holds of the arrays that it is asked to reduce."""
    requests = [
        PipelineReads(
            n, priority, [read for read in spec.reads.get(rank, ()) if not layouts[read.array].static]
        )
        for n, priority, spec in pipelines
    ]
    asked = (read for request in requests for read in request.reads)
    reduced = {read.array for read in asked if read.summary or read.narrowed or read.column}
    return requests, {
        name: RankHolding(layouts[name].dtype, layouts[name].boxes_of(rank), layouts[name].columns)
        for name in reduced
    }


def _urgency(request: PipelineReads) -> tuple[int, int]:
    return -request.priority, request.pipeline


def _judge_sums(requests: Sequence[PipelineReads]) -> dict[int, dict[Read, Verdict]]:
    """By priority. Each is judged with the higher ones alone, so that no lower job can take its sums away."""
    if not documents.programs_of(read for request in requests for read in request.reads):
        return {}
    return {
        priority: sum_costs.judge(
            dict.fromkeys(read for own in requests if own.priority >= priority for read in own.reads)
        )
        for priority in {request.priority for request in requests}
    }


def _as_judged(reads: list[Read], verdicts: Mapping[Read, Verdict]) -> list[Read]:
    """One pipeline's reads, with the elements of all operands in place of each sum that is not made."""
    kept = [read for read in reads if read.is_tiny or not read.summary]
    made = [read for read in reads if read in verdicts and verdicts[read].is_made]
    left = [read for read in reads if read in verdicts and not verdicts[read].is_made]
    elements = [own for read in left for own in sum_costs.elements_for(read)]
    return (documents.union([*kept, *elements]) if elements else kept) + made


def unreduced(spec: AnalysisSpec) -> AnalysisSpec:
    """The same pipeline, with every reduction but packing left to the workers."""
    plain = {
        rank: documents.union(read if read.narrowed == PACKED else documents.plain(read) for read in reads)
        for rank, reads in spec.reads.items()
        if any(read.summary or read.narrowed for read in reads)
    }
    return replace(spec, reads=Reads.of(spec.reads.unpacked() | plain)) if plain else spec


def _within_passes(reads: Iterable[Read], held: Mapping[str, RankHolding]) -> list[Read]:
    """The same reads, but with elements in place of the summaries that come after `MOST_PASSES`."""
    room = {array: MOST_PASSES * sum(map(boxes.size, holding.blocks)) for array, holding in held.items()}
    forms = []
    for read in reads:
        if read.is_tiny:
            room[read.array] -= boxes.size(read.box)
        forms.append(replace(read, summary=None) if read.is_tiny and room[read.array] < 0 else read)
    return forms


def _with_useful_filters(reads: list[Read], held: Mapping[str, RankHolding]) -> list[Read]:
    """One pipeline's reads, with whole columns in place of the filters that would only slow `put` down.

    Those are the filters whose columns the pipeline gets anyway, or all of them if there are too many.
    """
    filters = {(read.array, read.column.where) for read in reads if read.column and read.column.where}
    if not filters:
        return reads
    counts, forms = Counter(array for array, _ in filters), []
    for read in reads:
        whole = whole_columns(read, held[read.array].columns) if read.array in counts else [read]
        forms += whole if counts[read.array] > MOST_FILTERS or set(whole).issubset(reads) else [read]
    return forms


def whole_columns(read: Read, declared: Iterable[ColumnSpec]) -> list[Read]:
    """The unfiltered reads from which a worker can make this read of particles."""
    if not (read.column and read.column.where):
        return [read]
    names = {read.column.name, *(test.column for test in read.column.where)}
    return [replace(read, column=ColumnRead(c.name, c.dtype)) for c in declared if c.name in names]


def _not_worth_narrowing(reads: Iterable[Read], held: Mapping[str, RankHolding]) -> set[str]:
    """The arrays whose narrowed and plain elements together would be no smaller than the plain ones alone."""
    elements = [read for read in reads if not (read.summary or read.lists or read.narrowed == PACKED)]
    widened = set()
    for array in {read.array for read in elements if read.narrowed}:
        (dtype, blocks, _), own = held[array], [read for read in elements if read.array == array]
        apart_bytes = sum(
            documents.most_elements({read.box for read in own if read.narrowed == narrowed}, blocks)
            * np.dtype(narrowed or dtype).itemsize
            for narrowed in {read.narrowed for read in own}
        )
        if (
            apart_bytes
            >= documents.most_elements({read.box for read in own}, blocks) * np.dtype(dtype).itemsize
        ):
            widened.add(array)
    return widened
