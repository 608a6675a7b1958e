"""Works out what each rank has to send, from the tasks that read its pieces.

NumPy settles the usual ranks, whose reads fill one box. The others are worked out one by one.
"""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from tailrace.executor.program import PIECE
from tailrace.executor.templates import Varying
from tailrace.graph.templates.groups import Tasks
from tailrace.graph.templates.regions import as_table
from tailrace.graph.templates.tasks import Graph
from tailrace.graph.templates.template import Template
from tailrace.protocol.arrays import boxes
from tailrace.protocol.arrays.boxes import Box
from tailrace.protocol.arrays.integers import Integers, hash_rows, number_rows
from tailrace.protocol.arrays.summaries import SummarySpec
from tailrace.protocol.control.by_partition import UNUSED_SPAN, BoxTable
from tailrace.protocol.control.jobs import FOREVER, Read, Reads
from tailrace.protocol.wire import documents, pushdown


def reads_of(graph: Graph, is_needed: Integers) -> Reads:
    """A summary is left to the worker if the pipeline waits for its elements anyway."""
    if not (pieces := graph.having(is_needed, PIECE)):
        return Reads.of({})
    plain: dict[str, list[Template]] = defaultdict(list)
    for template in pieces:
        array, _, _, *form, _ = template.details
        if not any(form):
            plain[array].append(template)
    covered = (_inside_others(graph, own, is_needed) for own in plain.values() if len(own) > 1)
    is_asked = is_needed & ~graph.mask(*covered)
    table = _asked(graph, graph.having(is_asked, PIECE), is_asked)
    if np.bincount(table.partitions).max() == 1:
        return Reads.of_table(table)
    table = table.take(number_rows(table.columns(), len(table.partitions))[0])
    table = _without_needless_summaries(_filled_boxes(table))
    is_unsettled = np.isin(table.partitions, _unsettled_ranks(table))
    by_rank = Reads.of_table(table.take(is_unsettled)).items()
    joined = BoxTable.of([(rank, read) for rank, reads in by_rank for read in _joined(reads)])
    return Reads.of_table(BoxTable.end_to_end([table.take(~is_unsettled), joined]))


def _are_summaries(table: BoxTable[Read]) -> Integers:
    return table.by_form(lambda form: bool(form.summary))


def _inside_others(graph: Graph, pieces: Sequence[Template], is_needed: Integers) -> Tasks:
    """The tasks whose rank has one read around all others, as a stencil has its block around the halos.

    The templates must read the plain elements of one array. This saves making a table of all their boxes.
    """
    _, dtype, box, *_ = pieces[0].details
    tasks = np.concatenate([template.tasks[is_needed[template.rows]] for template in pieces])
    ranks = graph.homes.partitions[tasks]
    lows, highs = (np.full((len(box), ranks.max() + 1), bound) for bound in (FOREVER, 0))
    for template in pieces:
        rows = is_needed[template.rows].nonzero()[0]
        own_ranks = graph.homes.partitions[template.rows][rows]
        for axis, low, high in zip(template.details[2], lows, highs, strict=True):
            starts, stops = axis.values.rows.T[:2].take(axis.codes[rows], axis=1)
            np.minimum.at(low, own_ranks, starts)
            np.maximum.at(high, own_ranks, stops)
    is_hull = graph.homes.nbytes[tasks] == (highs - lows).prod(axis=0)[ranks] * np.dtype(dtype).itemsize
    hulls = np.full(lows.shape[1], -1)
    hulls[ranks[is_hull]] = tasks[is_hull]
    return np.compress(((around := hulls[ranks]) >= 0) & (around != tasks), tasks)


def _asked(graph: Graph, pieces: Sequence[Template], is_needed: Integers) -> BoxTable[Read]:
    tables: list[BoxTable[Read]] = []
    for template in pieces:
        array, _, box, narrowed, summary, lists, column, _ = template.details
        ranks, unused = graph.homes.partitions[template.rows], (UNUSED_SPAN,) * len(box)
        lists = lists or Varying.repeated((), len(ranks))
        summary = SummarySpec(*summary) if type(summary) is tuple else summary
        forms = [Read(array, unused, narrowed, summary, digests, column) for digests in lists.values]
        table = BoxTable(forms, ranks, lists.codes, as_table(box, len(ranks))).take(is_needed[template.rows])
        if not (tables and table.equals(tables[-1])):  # A lag reads the same again.
            tables.append(table)
    return BoxTable.end_to_end(tables)


def _filled_boxes(table: BoxTable[Read]) -> BoxTable[Read]:
    """Puts one read in the place of a rank's elements of one form, wherever they plainly fill a box.

    They do if one of them is the box, or if they tile it.
    """
    firsts, groups = number_rows([table.partitions, table.form_numbers], len(table.partitions))
    if len(firsts) == len(groups):
        return table
    hulls, is_hull = table.spans.take(firsts, axis=2), np.ones(len(groups), bool)
    is_alone = np.bincount(groups) == 1
    for (low, high, stride), (starts, stops, strides) in zip(hulls, table.spans, strict=True):
        np.minimum.at(low, groups, starts)
        np.maximum.at(high, groups, stops)
        stride[~is_alone] = 1
        is_hull &= (starts == low[groups]) & (stops == high[groups]) & (strides == 1)
    is_filled = is_alone | (np.bincount(groups, is_hull) > 0)
    if not is_filled.all():
        is_dense = np.bincount(groups, (table.spans[:, 2] > 1).any(axis=0)) == 0
        left_over = _weights(hulls)
        np.subtract.at(left_over, groups, _weights(table.spans))
        is_filled |= is_dense & (left_over == 0)
    is_one = is_filled & ~is_alone & table.by_form(documents.may_join)[firsts]
    grown = (is_one & ~is_hull[firsts]).nonzero()[0]
    table.spans[..., firsts[grown]] = hulls[..., grown]
    is_kept = ~is_one[groups]
    is_kept[firsts] = True
    return table.take(is_kept)


def _weights(spans: Integers) -> Integers:
    """Each dense box's total, modulo 2**64, of a pseudo-random weight for each element.

    Boxes whose totals add up to that of another box therefore cover it once. A coincidence is far too rare to
    happen, and would only make a rank send the elements between its reads too.
    """
    totals = np.ones(count := spans.shape[-1], np.uint64)
    for axis, (starts, stops, _) in enumerate(spans):
        # The weights along an axis are the steps from one index's hash to the next one's.
        low, high = (hash_rows([np.full(count, axis), ends, ends], count) for ends in (starts, stops))
        totals *= high - low
    return totals


def _without_needless_summaries(table: BoxTable[Read]) -> BoxTable[Read]:
    """Drops the summaries of those boxes whose elements are read too."""
    is_summary, is_tiny = _are_summaries(table), table.by_form(lambda form: form.is_tiny)
    if is_summary.all() or not is_tiny.any():
        return table
    plain = Varying.of(replace(form, summary=None) for form in table.forms).codes[table.form_numbers]
    _, groups = number_rows([table.partitions, plain, *table.spans.reshape(-1, len(plain))], len(plain))
    return table.take(~is_tiny | (np.bincount(groups, ~is_summary) == 0)[groups])


def _unsettled_ranks(table: BoxTable[Read]) -> Integers:
    """The ranks that have elements of some array beside more of them, or beside a summary."""
    table = table.take(table.by_form(lambda form: form.is_tiny or not form.summary))
    arrays = Varying.of((form.array, form.column) for form in table.forms).codes[table.form_numbers]
    firsts, groups = number_rows([table.partitions, arrays], len(arrays))
    has_elements = np.bincount(groups, ~_are_summaries(table)) > 0
    return np.unique(table.partitions[firsts[has_elements & (np.bincount(groups) > 1)]])


def _joined(reads: Sequence[Read]) -> list[Read]:
    """The same elements and summaries of one rank, each once."""
    summaries = dict.fromkeys(read for read in reads if read.summary)
    forms = documents.by_form(read for read in reads if not read.summary)
    elements = [
        form.read(box)
        for form, found in sorted(forms.items())
        for box in (_union(found) if documents.may_join(form) else sorted(found))
    ]
    sent = documents.ReadIndex(elements)
    return elements + [read for read in summaries if pushdown.in_place_of(read, sent) is read]


def _union(read: set[Box]) -> list[Box]:
    """One box if the reads fill one, so that each of them is a view of one part."""
    if len(read) == 1:
        return list(read)
    if (hull := boxes.hull(read)) in read:
        return [hull]
    union = boxes.disjoint(boxes.coalesce(read))
    return [hull] if sum(map(boxes.size, union)) == boxes.size(hull) else union
