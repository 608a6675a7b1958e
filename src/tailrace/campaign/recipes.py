"""Compiling a recipe for one run, with a signature for each analysis that has state."""

import pickle
from collections.abc import Callable, Mapping
from contextlib import suppress
from typing import TypeAlias

from msgspec.structs import replace

from tailrace.campaign.definitions import Definition, Definitions
from tailrace.campaign.digests import Digests, digest, texts_behind
from tailrace.executor import bytecode
from tailrace.graph import Analysis, VirtualArray, compile_job, source
from tailrace.graph.api import fallbacks
from tailrace.graph.api.reactions import Reaction
from tailrace.graph.dask import scans
from tailrace.graph.ir import subexpressions
from tailrace.graph.ir.expressions import Expression
from tailrace.graph.ir.fields import Source
from tailrace.graph.ir.tasks import Graph
from tailrace.graph.rules import foreign
from tailrace.protocol.arrays.declaration import check_name
from tailrace.protocol.control.jobs import FOREVER, AnalysisSpec, JobSpec
from tailrace.protocol.state.public_calls import observed_by
from tailrace.protocol.state.snapshots import KEPT_CHECKPOINTS, Signature, Snapshot
from tailrace.protocol.state_machine import Payload
from tailrace.protocol.wire.campaign_messages import Compile
from tailrace.protocol.wire.documents import Run

Recipe: TypeAlias = Callable[[Mapping[str, VirtualArray]], Mapping[str, Analysis]]

ALL_VERSIONS = 2 * KEPT_CHECKPOINTS + 1
"""The most that a campaign retains of a state: its checkpoints, and those and the end of a superseded run."""
COPIES = 2


class _Arrays(dict[str, VirtualArray]):
    def __missing__(self, name: str) -> VirtualArray:
        raise KeyError(f"the simulation has no array {name!r}; it has {list(self)}")


def pack(recipe: Recipe) -> bytes:
    """The recipe as it travels to the workers, with the digests of its source texts."""
    pickled = foreign.sent(bytecode.dumps, recipe, "the recipe")
    return bytecode.dumps((pickled, texts_behind(recipe)))


def compile_recipe(packed: Payload, run: Run, order: Compile) -> JobSpec:
    """States that are too large for the order's room keep only their latest checkpoint in memory."""
    pickled, texts = pickle.loads(packed)
    definitions = Definitions(texts, order.cluster, order.campaign)
    arrays = _Arrays({name: source(run.id, layout) for name, layout in run.layouts.items()})
    for name, array in arrays.items():
        definitions.add_source(array, run.layouts[name])
    with observed_by(definitions):
        analyses = pickle.loads(pickled)(arrays)
    job = _compile_signed(analyses, definitions, order)
    # An analysis that chooses its own method keeps the one that made its earlier state.
    earlier = _likeliest_states(order.earlier, run)
    forced = [
        x
        for pipeline in job.analyses
        if _needs_fallback(pipeline, own := _expressions(analyses[pipeline.name]), earlier.get(pipeline.name))
        for x in own
    ]
    if not forced:
        return job
    with fallbacks.settled(forced, forced):
        return _compile_signed(analyses, definitions, order)


def _likeliest_states(states: list[Snapshot], run: Run) -> dict[str, Signature]:
    """By analysis: the state that it will probably go on from, which the scheduler decides only later.

    That is the run's own, or else the latest for the run's first step, or else the latest from before that.
    """
    first_step = FOREVER if run.is_sequel else run.first_step
    usable = [each for each in states if each.run == run.id or each.state_version < first_step]
    usable.sort(key=lambda each: (each.run == run.id, each.is_exact_for(first_step)))
    return {each.analysis: each.signature for each in usable}


def _expressions(analysis: Analysis) -> list[Expression]:
    return (analysis if isinstance(analysis, Reaction) else Reaction(analysis)).expressions


def _needs_fallback(pipeline: AnalysisSpec, expressions: list[Expression], old: Signature | None) -> bool:
    """Whether the earlier state is of the same analysis, and fits it only if it falls back."""
    new = pipeline.states.signature
    if not (old and new) or old.shapes == new.shapes or old.scans not in ("", new.scans):
        return False
    with suppress(ValueError), fallbacks.settled(expressions, expressions):  # It may refuse to.
        return ", ".join(scans.map_state(Graph(1, 0), expressions).arrays.values()) == old.shapes
    return False


def _compile_signed(analyses: Mapping[str, Analysis], definitions: Definitions, order: Compile) -> JobSpec:
    job = compile_job(order.name, analyses, order.deadline_s, is_recipe=True)
    for name in job.by_name():
        check_name(name, "an analysis' name")
    stateful = {each.name for each in job.analyses if each.states.slots or each.states.history}
    state_bytes = sum(sum(each.state_bytes.values()) for each in job.analyses if each.name in stateful)
    versions = ALL_VERSIONS if COPIES * ALL_VERSIONS * state_bytes <= order.room_bytes else 1

    def signed(pipeline: AnalysisSpec) -> AnalysisSpec:
        definition = definitions.of(analyses[pipeline.name])
        sharers = [
            replace(each, definition=definitions.of(analyses[each.name]).exact) for each in pipeline.sharers
        ]
        pipeline = replace(pipeline, definition=definition.exact, sharers=sharers)
        if pipeline.name not in stateful:
            return pipeline
        signature = _signature(analyses[pipeline.name], pipeline, definition)
        return replace(pipeline, states=replace(pipeline.states, signature=signature), snapshots=versions)

    return replace(job, analyses=[*map(signed, job.analyses)])


def _signature(written: Analysis, analysis: AnalysisSpec, whole: Definition) -> Signature:
    states, inputs = analysis.states, _expressions(written)
    # Without a scan, all that an analysis does decides what its lags and windows hold.
    own = [whole.states[number] for number in sorted(whole.states)] if states.slots else [whole]
    if states.slots:
        inputs = [x for scan in scans.scans_behind(inputs) for x in scan.arguments]
    layouts = [each.layout for each in subexpressions.fields_behind(inputs) if isinstance(each, Source)]
    # The steps of an analysis are also those of its scans, and can be narrowed after them.
    steps = analysis.steps.start, analysis.steps.stride
    return Signature(
        scans=digest(
            *(each.declared for each in own), None if all(each.is_versioned for each in own) else steps
        ),
        grid=", ".join(sorted({scans.describe(each.shape, each.dtype) for each in layouts})),
        shapes=", ".join(states.arrays.values()),
        labels=digest(*sorted({Digests({}).of(each.labels) for each in layouts})),
        whole=whole.exact,
        coverage=states.coverage,
        doubt=next((each.doubt for each in own if each.doubt), ""),
        optional=states.optional,
    )
