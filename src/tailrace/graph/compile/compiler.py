"""Turns virtual arrays into a job: each partition's tasks, and the elements that they read."""

import sys
from collections import defaultdict
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from dataclasses import replace
from threading import Lock

from tailrace.executor import nested, outcomes, program
from tailrace.executor.kernels import elementwise, ranges
from tailrace.executor.program import ALWAYS, CALL, PIECE, PUBLISH, RECALL, SAVE, STEPS, TIMESTAMP, Record
from tailrace.graph.api import fallbacks
from tailrace.graph.api.array import VirtualArray
from tailrace.graph.api.reactions import Analysis, Reaction
from tailrace.graph.compile import narrow_windows, narrowing, overwriting, resumable, sharing, turnover
from tailrace.graph.compile.capture_tasks import Sharding
from tailrace.graph.compile.traffic import bytes_read
from tailrace.graph.dask import scans
from tailrace.graph.ir import history
from tailrace.graph.ir.draws import Draws
from tailrace.graph.ir.expressions import Expression, Selection
from tailrace.graph.ir.fields import JOIN_BYTES, MOST_STAGES, Source
from tailrace.graph.ir.gather import Applied
from tailrace.graph.ir.lowering import gather
from tailrace.graph.ir.precision import widen_range
from tailrace.graph.ir.subexpressions import fields_behind
from tailrace.graph.ir.tasks import ANYWHERE, Graph, Task, without_collecting
from tailrace.graph.ir.warmup import together
from tailrace.graph.rules.extremes import is_made_of_rounded
from tailrace.graph.rules.timeline import one_run
from tailrace.protocol.arrays import boxes
from tailrace.protocol.arrays.boxes import Box
from tailrace.protocol.arrays.summaries import SummarySpec
from tailrace.protocol.control.jobs import COORDINATOR, MAX_RESULT_BYTES, AnalysisSpec, JobSpec, Read, Sharer
from tailrace.protocol.wire import documents, pushdown

FRAMES_A_STAGE = 12
_RECURSION_LOCK = Lock()


def compile_job(
    name: str,
    analyses: Mapping[str, Analysis],
    deadline_s: float | None,
    share: bool = True,
    is_recipe: bool = False,
) -> JobSpec:
    """Compiles named analyses into a job. Without `share`, each analysis has a pipeline of its own.

    A recipe's lags and windows go with a checkpoint, as state, if they are small or feed a scan.
    """
    if not isinstance(analyses, Mapping) or not analyses:
        raise TypeError('a job needs a dict of named analyses, such as {"peak": x.max(axis=(1, 2))}')
    for label, array in analyses.items():
        if not isinstance(label, str):
            raise TypeError(f"the name of an analysis must be a string, not {label!r}")
        if not isinstance(array, VirtualArray | Reaction):
            raise TypeError(
                f"analysis {label!r} is a {type(array).__name__}, not a virtual array: "
                "build it from client.array(name), and submit several values under several names"
            )
    reactions = {label: x if isinstance(x, Reaction) else Reaction(x) for label, x in analyses.items()}
    run = one_run([reaction.array.timeline for reaction in reactions.values()])
    expressions = [x for reaction in reactions.values() for x in reaction.expressions]
    with fallbacks.settled(expressions):
        layouts = {x.layout.name: x.layout for x in fields_behind(expressions) if isinstance(x, Source)}
        resumed = {n for n, x in reactions.items() if is_recipe and resumable.has_past_to_keep(x.expressions)}
        pipelines = sharing.pipelines(reactions, alone=resumed) if share else [[label] for label in reactions]
        specs = [
            _compile({n: reactions[n] for n in names}, is_recipe, names[0] in resumed, Draws())
            for names in pipelines
        ]
    order = list(analyses) if len(specs) < len(analyses) else []
    return JobSpec(name, run, deadline_s, specs, bytes_read(specs, layouts), order)


@without_collecting()
def _compile(
    analyses: Mapping[str, Reaction], is_recipe: bool, is_resumable: bool, draws: Draws
) -> AnalysisSpec:
    """Compiles one pipeline."""
    (name, reaction), is_shared = next(iter(analyses.items())), len(analyses) > 1
    array, arrays = reaction.array, {label: each.array for label, each in analyses.items()}
    expressions = [x for each in analyses.values() for x in each.expressions]
    steps, warmup = array.timeline.steps, together(x.warmup for x in expressions)
    graph = Graph(steps.stride, max((x.read_bytes for x in expressions), default=0))
    graph.draws, draws.has_grown = draws, False
    if is_resumable:
        resumable.make_resumable(graph, expressions)
    graph.leased_lag = history.longest_leased_lag(graph, expressions)
    graph.narrowed = narrowing.narrowed_arrays(expressions)
    with _room_to_recurse():
        graph.substitutes = sharing.substitutes(expressions) | narrow_windows.substitutes(graph, expressions)
        result = _bundle(graph, arrays) if is_shared else _result(graph, name, array)
        sharding = reaction.capturing and Sharding(graph, reaction.capturing)
        gates = [] if is_shared else history.gates(graph, warmup)
        saved = graph.narrow(elementwise.nothing, _save_state(graph), 0)
    if draws.has_grown:
        return _compile(analyses, is_recipe, is_resumable, draws)
    graph.end_trees_at_coordinator()
    shard_plan, shards_made = sharding.finish() if sharding else (None, [])
    tasks = graph.needed_by(
        graph.add(
            PUBLISH, (reaction.acts, len(shards_made)), [result, *gates, *saved, *shards_made], 0, COORDINATOR
        )
    )
    overwriting.copy_shared_arguments(graph, tasks)
    records = _records(tasks, is_shared)
    pickled = program.dump(records, f"analysis {name!r}")
    depth = max(
        (task.details[-1] or 0 for task in tasks if task.kind in (PIECE, TIMESTAMP, STEPS)), default=0
    )
    state_bytes, renewed_bytes = turnover.state_sizes(tasks)
    states = resumable.with_blocks(scans.map_state(graph, expressions), expressions)
    if is_recipe and state_bytes:
        states = resumable.with_observed_tasks(states, graph, tasks)
    reads = _reads(tasks)
    listed = sorted(documents.lists_of(read for own in reads.values() for read in own))
    return AnalysisSpec(
        name,
        steps,
        depth,
        reads,
        sorted(records),
        state_bytes,
        _scratch(tasks),
        pickled,
        warmup.stretch,
        array.published_labels(),
        _origin(array),
        [Sharer(label, x.published_labels(), _origin(x)) for label, x in arrays.items() if is_shared],
        steers=reaction.steers,
        shards=shard_plan,
        states=resumable.with_history(states, graph, tasks, expressions) if is_resumable else states,
        renewed_bytes=renewed_bytes,
        result_bytes=min(MAX_RESULT_BYTES, sum(map(_result_bytes, arrays.values()))),
        concurrent=max(
            (x.concurrent for x in fields_behind(expressions) if isinstance(x, Applied)), default=1
        ),
        index_lists={digest: graph.index_lists[digest] for digest in listed},
    )


def _result_bytes(array: VirtualArray) -> int:
    return sum(x.nbytes for x in nested.split(array.step, Expression)[1])


def _result(graph: Graph, name: str, array: VirtualArray) -> Task:
    skeleton, expressions = nested.split(array.step, Expression)
    if (nbytes := _result_bytes(array)) > MAX_RESULT_BYTES:
        raise ValueError(f"analysis {name!r}: {program.too_large(nbytes)}")
    values = [_whole(graph, x) for x in expressions]
    return graph.add(CALL, (nested.fill, skeleton), values, 0, COORDINATOR)


def _whole(graph: Graph, x: Expression) -> Task:
    """The task for one array of a result."""
    region = tuple(map(range, x.shape))
    if not is_made_of_rounded(x):
        return gather(graph, _published(x), region, 0, COORDINATOR)
    wide = gather(graph, widen_range(x), region, 0, COORDINATOR)
    return graph.add(CALL, (ranges.narrowed_if_in_range, x.dtype), [wide], x.nbytes, COORDINATOR)


def _bundle(graph: Graph, arrays: Mapping[str, VirtualArray]) -> Task:
    """The task that gives the outcomes of several analyses, each of which waits for its own gates."""
    pickled = []
    for name, array in arrays.items():
        warmup = together(x.warmup for x in nested.split(array.step, Expression)[1])
        inputs = [_result(graph, name, array), *history.gates(graph, warmup)]
        pickled.append(graph.add(CALL, (outcomes.pickled_after,), inputs, 0, COORDINATOR))
    return graph.add(ALWAYS, (outcomes.bundle,), pickled, 0, COORDINATOR)


def _origin(array: VirtualArray) -> tuple[tuple[int, int, int, int] | None, ...]:
    """As in `ResultSchema`. No range gives the indices along an axis that has been rolled."""
    if (origin := array.origin) is None:
        return ()
    return tuple(
        None
        if place is None or place.axis in origin.rolled
        else (place.axis, place.indices.start, place.indices.stop, place.indices.step)
        for place in origin.places
    )


@contextmanager
def _room_to_recurse() -> Iterator[None]:
    """Raises the recursion limit, because each field asks the one before it for its tasks.

    That is safe, since such calls use none of the C stack.
    """
    with _RECURSION_LOCK:
        limit = sys.getrecursionlimit()
        sys.setrecursionlimit(limit + MOST_STAGES * FRAMES_A_STAGE)
        try:
            yield
        finally:
            sys.setrecursionlimit(limit)


def _published(x: Expression) -> Expression:
    """Returns the expression to compute for a value that goes straight to the analyst.

    A lagged view keeps its field, because other expressions may share that field's carried values.
    """
    if isinstance(x, Selection) and x.plain and not x.lag:
        return replace(x, field=x.field.published())
    return x


def _partition(task: Task) -> int:
    assert task.partition is not None
    return task.partition


def _save_state(graph: Graph) -> list[Task]:
    # An update can recall further slots, which then join the list that is being walked.
    updates = [slot.find_update() for slot in graph.slots]
    graph.place_state(updates)
    numbers = defaultdict(list)
    for number, slot in enumerate(graph.slots):
        numbers[_partition(slot.recall)].append(number)
    saves = []
    for partition, held in sorted(numbers.items()):
        gates = dict.fromkeys(gate for n in held for gate in graph.slots[n].gates)
        positions = {gate: position for position, gate in enumerate(gates, len(held))}
        details = tuple((n, tuple(positions[gate] for gate in graph.slots[n].gates)) for n in held)
        saves.append(graph.add(SAVE, details, [*(updates[n] for n in held), *gates], 0, partition))
    return saves


def _records(tasks: list[Task], is_shared: bool) -> dict[int, list[Record]]:
    targets: dict[Task, set[int]] = defaultdict(set)
    for task in tasks:
        for source in task.inputs:
            if source.partition != task.partition:
                targets[source].add(_partition(task))
    records: dict[int, list[Record]] = defaultdict(list)
    for task in tasks:
        others = tuple(targets[task]) if task in targets else ()
        partitions, others = (others, ()) if task.partition == ANYWHERE else ((_partition(task),), others)
        inputs = tuple([source.number for source in task.inputs])
        details = (outcomes.attempt, *task.details) if is_shared and task.kind == CALL else task.details
        record = (task.number, task.kind, details, inputs, others, task.nbytes or 0)
        for partition in partitions:
            records[partition].append(record)
    return records


def _reads(tasks: list[Task]) -> dict[int, list[Read]]:
    """By rank. A summary is left to the worker if the pipeline waits for its elements anyway."""
    asked: dict[int, list[Read]] = defaultdict(list)
    for task in tasks:
        if task.kind == PIECE:
            array, _, box, narrowed, summary, lists, column, _ = task.details
            asked[_partition(task)].append(
                Read(array, box, narrowed, summary and SummarySpec(*summary), lists, column)
            )
    reads = {}
    for rank, own in sorted(asked.items()):
        summaries = dict.fromkeys(read for read in own if read.summary)
        forms = documents.by_form(read for read in own if not read.summary)
        elements = [form.read(box) for form, found in sorted(forms.items()) for box in _union(found)]
        reads[rank] = elements + [read for read in summaries if pushdown.in_place_of(read, elements) is read]
    return reads


def _union(read: set[Box]) -> list[Box]:
    """One box if the reads fill one, so that each of them is a view of one part."""
    if len(read) == 1:
        return list(read)
    if (hull := boxes.hull(read)) in read:
        return [hull]
    union = boxes.disjoint(boxes.coalesce(read))
    return [hull] if sum(map(boxes.size, union)) == boxes.size(hull) else union


def _scratch(tasks: list[Task]) -> dict[int, int]:
    """Estimates, by partition, the memory of the intermediate values that wait during a step.

    A value waits if it is combined with one that takes more exchanges between partitions to make. The rest
    are used at once.

    A join is held beside the chunks that it is made of, so a large one needs room for twice its size.
    """
    exchanges: dict[Task, int] = {}
    waiting: set[tuple[int, Task]] = set()
    for task in tasks:
        if task.kind == CALL and len(task.inputs) == 1 and task.inputs[0].partition == task.partition:
            exchanges[task] = exchanges[task.inputs[0]]
            continue
        sources = [source for source in task.inputs if source.partition != ANYWHERE]
        latest = exchanges[task] = max(
            [exchanges[source] + (source.partition != task.partition) for source in sources],
            default=task.kind == RECALL,
        )
        for source in sources:
            if source.partition != task.partition:
                waiting.add((_partition(task), source))
            elif exchanges[source] < latest and (owner := _owner(source)).kind == CALL:
                waiting.add((_partition(task), owner))
    scratch: dict[int, int] = defaultdict(int)
    for partition, source in waiting:
        scratch[partition] += source.nbytes or 0
    for task in tasks:
        if (
            task.kind == CALL
            and task.details[0] is elementwise.join
            and (nbytes := task.nbytes or 0) > JOIN_BYTES
        ):
            scratch[_partition(task)] = max(scratch[_partition(task)], 2 * nbytes)
    return dict(sorted(scratch.items()))


def _owner(task: Task) -> Task:
    """The task whose memory holds the value."""
    return _owner(task.inputs[0]) if task.kind == CALL and task.details[0] is elementwise.pick else task
