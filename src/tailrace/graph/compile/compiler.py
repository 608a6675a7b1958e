"""Turns virtual arrays into a job: each partition's tasks, and the elements that they read."""

import sys
from collections.abc import Iterator, Mapping, Sequence, Set
from contextlib import contextmanager
from dataclasses import replace
from threading import Lock
from typing import TYPE_CHECKING

import numpy as np

from tailrace.executor import nested, outcomes, program
from tailrace.executor.kernels import ranges
from tailrace.executor.program import ALWAYS, CALL, PIECE, PUBLISH, STEPS, TIMESTAMP
from tailrace.graph.api import fallbacks
from tailrace.graph.api.array import VirtualArray
from tailrace.graph.api.reactions import Analysis, Reaction, Streaming, as_reaction, failing
from tailrace.graph.blockwise.applied_scans import AppliedScan
from tailrace.graph.compile import narrow_windows, narrowing, overwriting, resumable, sharing
from tailrace.graph.compile.capture_tasks import Sharding
from tailrace.graph.compile.footprint import footprint_of
from tailrace.graph.compile.paging import write_program
from tailrace.graph.compile.placing import end_trees_at_coordinator, place_the_rest
from tailrace.graph.compile.reading import reads_of
from tailrace.graph.compile.stale_coordinates import fixed_axes
from tailrace.graph.compile.states import map_state, restored_sizes, save_state, state_sizes
from tailrace.graph.compile.traffic import bytes_read
from tailrace.graph.ir import history
from tailrace.graph.ir.expressions import Expression, Field, Selection
from tailrace.graph.ir.fields import MOST_STAGES
from tailrace.graph.ir.gather import Applied
from tailrace.graph.ir.lowering import gather
from tailrace.graph.ir.moving_windows import sources_behind
from tailrace.graph.ir.precision import widen_range
from tailrace.graph.ir.subexpressions import fields_behind
from tailrace.graph.ir.warmup import together
from tailrace.graph.rules.extremes import is_made_of_rounded
from tailrace.graph.rules.timeline import one_run
from tailrace.graph.templates.draws import Draws
from tailrace.graph.templates.groups import Groups, Tasks
from tailrace.graph.templates.homes import ANYWHERE
from tailrace.graph.templates.regions import Regions
from tailrace.graph.templates.tasks import Graph, without_collecting
from tailrace.graph.templates.uses import uses_of
from tailrace.protocol.arrays.declaration import faults_of, not_served
from tailrace.protocol.arrays.integers import Integers
from tailrace.protocol.control.by_partition import NO_AMOUNTS, Amounts
from tailrace.protocol.control.jobs import COORDINATOR, MAX_RESULT_BYTES, AnalysisSpec, JobSpec, Sharer
from tailrace.protocol.wire import documents

if TYPE_CHECKING:
    from tailrace.graph.dask.tracing import Trace

OLD_BLOCKS = "its values for each block are those of the blocks from before the ranks redistributed"
FRAMES_A_STAGE = 24
_RECURSION_LOCK = Lock()


def compile_job(
    name: str,
    analyses: Mapping[str, Analysis],
    deadline_s: float | None,
    share: bool = True,
    is_recipe: bool = False,
    is_dict: bool = False,
) -> JobSpec:
    """Compiles named analyses into a job. Without `share`, each analysis has a pipeline of its own.

    A recipe's lags and windows go with a checkpoint, as state, if they are small or feed a scan.
    Those of a submitted dict go on to its run's next leg in the same way, but are never saved.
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
    reactions = {label: as_reaction(x) for label, x in analyses.items()}
    run = one_run([reaction.array.timeline for reaction in reactions.values()])
    expressions = [x for reaction in reactions.values() for x in reaction.expressions]
    with fallbacks.settled(expressions):
        layouts = {x.layout.name: x.layout for x in sources_behind(expressions)}
        if faults_of(layouts):
            reactions = {label: _unless_faulty(reaction) for label, reaction in reactions.items()}
        if goes_on := is_recipe or is_dict:
            reactions = {label: _with_carried_trigger(reaction) for label, reaction in reactions.items()}
        resumed = {n for n, x in reactions.items() if goes_on and resumable.has_past_to_keep(x.expressions)}
        specs = [
            _compile({n: reactions[n] for n in names}, is_recipe, names[0] in resumed, Draws())
            for names in (_pipelines(reactions, resumed) if share else [[n] for n in reactions])
        ]
    order = list(analyses) if len(specs) < len(analyses) else []
    return JobSpec(name, run, deadline_s, specs, bytes_read(specs, layouts), order)


def _pipelines(reactions: Mapping[str, Reaction], alone: Set[str]) -> list[list[str]]:
    """As `sharing.pipelines`. A pipeline's `remark` has to be true of all its analyses."""
    by_remark: dict[str, dict[str, Reaction]] = {}
    for name, reaction in reactions.items():
        by_remark.setdefault(_remark(reaction.expressions), {})[name] = reaction
    groups = [names for alike in by_remark.values() for names in sharing.pipelines(alike, alone)]
    places = {name: place for place, name in enumerate(reactions)}
    return sorted(groups, key=lambda names: places[names[0]]) if len(by_remark) > 1 else groups


def _remark(expressions: Sequence[Expression]) -> str:
    """As `AnalysisSpec.remark`."""
    by_block = [x.view() for x in fields_behind(expressions) if (trace := _trace_of(x)) and trace.is_by_block]
    traces = filter(None, map(_trace_of, fields_behind(by_block)))
    return OLD_BLOCKS if any(trace.has_old_chunks for trace in traces) else ""


def _trace_of(field: Field) -> "Trace | None":
    return getattr(field, "trace", None)


def _unless_faulty(reaction: Reaction) -> Reaction:
    """An analysis of an array that is not served fails on each step. A stream has no such result."""
    for layout in (source.layout for source in sources_behind(reaction.expressions) if source.layout.fault):
        if isinstance(reaction, Streaming) or reaction.array.static:
            raise ValueError(not_served(layout.name, layout.fault))
        return Reaction(failing(reaction.array.timeline, not_served(layout.name, layout.fault)))
    return reaction


def _with_carried_trigger(reaction: Reaction) -> Reaction:
    """A coordinator knows only its own run's steps, so it would capture again at each restart."""
    if not reaction.capturing:
        return reaction
    return replace(
        reaction, array=reaction.array.altered(step=history.Onset(reaction.array.expression).view())
    )


@without_collecting()
def _compile(
    analyses: Mapping[str, Reaction], is_recipe: bool, is_resumable: bool, draws: Draws
) -> AnalysisSpec:
    """Compiles one pipeline."""
    (name, reaction), is_shared = next(iter(analyses.items())), len(analyses) > 1
    array, arrays = reaction.array, {label: analysis.array for label, analysis in analyses.items()}
    expressions = [x for analysis in analyses.values() for x in analysis.expressions]
    steps, warmup = array.timeline.steps, together(x.warmup for x in expressions)
    graph = Graph(steps.stride, max((x.read_bytes for x in expressions), default=0))
    graph.draws, draws.has_grown = draws, False
    if is_resumable:
        resumable.make_resumable(graph, expressions)
        graph.is_saved = is_recipe
    graph.leased_lag = history.longest_leased_lag(graph, expressions)
    graph.narrowed = narrowing.narrowed_arrays(expressions)
    with _room_to_recurse():
        graph.substitutes = sharing.substitutes(expressions) | narrow_windows.substitutes(graph, expressions)
        result = _bundle(graph, arrays) if is_shared else _result(graph, name, array)
        sharding = Sharding(graph, reaction) if reaction.kept else None
        gates = [] if is_shared else history.gates(graph, warmup)
        saved = graph.waiting_for(save_state(graph))
    if draws.has_grown:
        return _compile(analyses, is_recipe, is_resumable, draws)
    end_trees_at_coordinator(graph)
    shard_plan, shards_made = sharding.finish() if sharding else (None, saved[:0])
    inputs = Groups.of_all(np.concatenate([result, *gates, saved, shards_made]))
    publish = graph.add(PUBLISH, (reaction.acts, len(shards_made)), [inputs], 0, COORDINATOR)
    place_the_rest(graph, is_needed := graph.behind(graph.mask(publish)))
    overwriting.copy_shared_arguments(graph, uses := uses_of(graph, is_needed))
    depth = max(_lags_of(graph, is_needed, PIECE, TIMESTAMP, STEPS), default=0)
    state_bytes, renewed_bytes = state_sizes(graph)
    states = resumable.with_blocks(map_state(graph, expressions), expressions)
    if is_recipe and state_bytes:
        states = resumable.with_observed_tasks(states, graph)
    reads = reads_of(graph, is_needed)
    listed = sorted(documents.lists_of(reads.forms))
    applied = [x for x in fields_behind(expressions) if isinstance(x, Applied | AppliedScan)]
    traces = map(_trace_of, fields_behind(expressions))
    footprint = footprint_of(graph, is_needed, uses)
    return AnalysisSpec(
        name,
        steps,
        depth,
        reads,
        _count_tasks(graph, is_needed),
        state_bytes,
        footprint.scratch_bytes,
        write_program(graph, is_needed, uses, is_shared, name),
        warmup.stretch,
        array.published_labels(),
        _origin(array),
        [
            Sharer(label, x.published_labels(), _origin(x), x.dtype.hasobject)
            for label, x in arrays.items()
            if is_shared
        ],
        steers=reaction.steers,
        shards=shard_plan,
        states=resumable.with_history(states, graph, is_needed, expressions),
        renewed_bytes=renewed_bytes,
        restored_bytes=restored_sizes(graph) if renewed_bytes else NO_AMOUNTS,
        result_bytes=min(MAX_RESULT_BYTES, sum(map(_result_bytes, arrays.values()))),
        concurrent=max((x.concurrent for x in applied if isinstance(x, Applied)), default=1),
        index_lists={digest: graph.index_lists[digest] for digest in listed},
        fixed_axes=fixed_axes(analyses.values()),
        sent_bytes=footprint.sent_bytes,
        received_bytes=footprint.received_bytes,
        working_bytes=footprint.working_bytes,
        has_objects=array.dtype.hasobject,
        runs_own_code=bool(applied) or any(trace and trace.has_foreign_calls for trace in traces),
        piece_lags=_lags_of(graph, is_needed, PIECE),
        time_lags=_lags_of(graph, is_needed, TIMESTAMP),
        sum_programs={key: graph.sum_programs[key] for key in sorted(documents.programs_of(reads.forms))},
        unsummed={array: list(reasons) for array, reasons in graph.unsummed.items()},
        remark=_remark(expressions),
    )


def _lags_of(graph: Graph, is_needed: Integers, *kinds: int) -> tuple[int, ...]:
    """The lags above 0 that the needed tasks of these kinds have."""
    return tuple(sorted({template.details[-1] for template in graph.having(is_needed, *kinds)} - {None, 0}))


def _count_tasks(graph: Graph, is_needed: Integers) -> Amounts:
    counts = np.bincount(graph.homes.partitions[: len(graph)][is_needed] - ANYWHERE)[COORDINATOR - ANYWHERE :]
    return Amounts.totals(counts.nonzero()[0] + COORDINATOR, counts[counts > 0])


def _result_bytes(array: VirtualArray) -> int:
    return sum(x.nbytes for x in nested.split(array.step, Expression)[1])


def _result(graph: Graph, name: str, array: VirtualArray) -> Tasks:
    skeleton, expressions = nested.split(array.step, Expression)
    if (nbytes := _result_bytes(array)) > MAX_RESULT_BYTES:
        raise ValueError(f"analysis {name!r}: {program.too_large(nbytes)}")
    values = [_whole(graph, x) for x in expressions]
    return graph.add(CALL, (nested.fill, skeleton), values, 0, COORDINATOR)


def _whole(graph: Graph, x: Expression) -> Tasks:
    """The task for one array of a result."""
    region = Regions.whole(x.shape)
    if not is_made_of_rounded(x):
        return gather(graph, _published(x), region, 0, COORDINATOR)
    wide = gather(graph, widen_range(x), region, 0, COORDINATOR)
    return graph.add(CALL, (ranges.narrowed_if_in_range, x.dtype), [wide], x.nbytes, COORDINATOR)


def _bundle(graph: Graph, arrays: Mapping[str, VirtualArray]) -> Tasks:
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
