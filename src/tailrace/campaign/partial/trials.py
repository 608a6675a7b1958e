"""Finds out whether the chunks that an earlier partial state kept hold all that an analysis needs now.

A job carries whole chunks, so its own say little about the elements that it needs. But an analysis gives the
same values on any chunks. So the recipe is compiled once more, with its scans cut where the earlier state
was. If it then carries no chunk that this state lacks, it reads no blank under any decomposition. How the
scans are cut only decides whether that can be shown, and never makes it wrongly true.

A function that mixes the elements of its block is the exception. In that trial it is made to depend on all
that it would be mixed with in the present blocks.
"""

from collections.abc import Callable, Hashable, Iterable, Mapping, Sequence
from contextlib import suppress
from functools import cached_property
from math import inf
from typing import TypeAlias

from msgspec.structs import replace

from tailrace.campaign.partial import kept_chunks
from tailrace.graph.dask import block_calls, scans
from tailrace.graph.dask.block_calls import BlockCall
from tailrace.graph.dask.scans import Grids
from tailrace.graph.dask.tracing import Traced
from tailrace.graph.ir.expressions import Expression, Field
from tailrace.graph.ir.subexpressions import fields_behind
from tailrace.protocol.control.jobs import AnalysisSpec, StateMap
from tailrace.protocol.state.snapshots import ANY_BLOCKS, UNKNOWN_CHUNKS, Signature, Snapshot

Tracer: TypeAlias = Callable[[], Mapping[str, list[Expression]]]
"""It runs the recipe on the present blocks, and gives each analysis' expressions."""
Compiler: TypeAlias = Callable[[str], AnalysisSpec]
"""It compiles the analysis of that name, from one run of the recipe on a single block."""
Mixing: TypeAlias = Sequence[BlockCall | None]
"""Each of the recipe's calls of `map_blocks`, or None unless it is one analysis' and mixes elements."""


class Trials:
    """Those of one recipe in one run."""

    def __init__(
        self, earlier: Sequence[Snapshot], trace: Tracer, trace_undivided: Callable[[], Compiler]
    ) -> None:
        self._earlier, self._trace, self._trace_undivided = earlier, trace, trace_undivided

    def judged(self, pipeline: AnalysisSpec) -> AnalysisSpec:
        """The pipeline, whose signature says what the trials have shown of its earlier states."""
        states = pipeline.states
        if (now := states.signature) is None:
            return pipeline
        own = [each.signature for each in self._earlier if each.analysis == pipeline.name]
        own = [old for old in own if old.scans in ("", now.scans) and old.grid == now.grid]
        partial = [old for old in own if not old.has_chunks_for(now)]
        has_moved = any(old.blocks != now.blocks or old.blocks == ANY_BLOCKS for old in own)
        with suppress(Exception):  # The recipe may fail on a second run, and then nothing is shown.
            if states.lags_feed_scans and (partial or has_moved):
                states = self._with_lags_tried(states, _after_lags(self._fields(pipeline)))
            mixing = self._mixing(self._fields(pipeline)) if partial else []
            doubted = [old for old in partial if any(mixing) or not now.is_sure_to_need_the_same_as(old)]
            for kept in _known_chunks(doubted):
                if needed := self._part_needed(pipeline, kept, mixing):
                    now = replace(now, held_in=(*now.held_in, (kept, needed)))
                elif any(mixing) and self._lacks_for_mixing(pipeline, kept, mixing):
                    now = replace(now, lacking_in=(*now.lacking_in, kept))
        return replace(pipeline, states=replace(states, signature=now))

    @cached_property
    def _traced(self) -> tuple[Mapping[str, list[Expression]], list[BlockCall]]:
        with block_calls.watched() as calls:
            return self._trace(), calls

    def _fields(self, pipeline: AnalysisSpec) -> list[Field]:
        return fields_behind(self._traced[0][pipeline.name])

    def _mixing(self, fields: Sequence[Field]) -> Mixing:
        if not (calls := self._traced[1]):
            return []
        names = _names(fields)
        return [call if call.name in names and call.spreads else None for call in calls]

    def _with_lags_tried(self, states: StateMap, fields: Sequence[Field]) -> StateMap:
        if any(self._mixing(fields)):
            return replace(states, lags_meet="mixing")
        own = {name for x in fields if isinstance(x, Traced) for name in x.trace.analysts_names}
        cleared = {call.name for call in self._traced[1] if call.name in own and call.spreads == {}}
        return replace(states, lags_meet="known code") if own <= cleared else states

    def _part_needed(self, pipeline: AnalysisSpec, kept: str, mixing: Mixing) -> str:
        """The part of what was kept that the analysis needs. It is empty unless that is shown to be all."""

        def shown_by(compiler: Compiler | None) -> str:
            if (other := _tried(compiler, pipeline.name)) and _outline(other) == _outline(pipeline):
                needed = kept_chunks.describe(other.states)
                return needed if kept_chunks.holds(kept, needed) else ""
            return ""

        at_once = "" if any(mixing) else shown_by(self._cut_for_all)
        return at_once or shown_by(self._cut(_grids(pipeline, kept, mixing), mixing))

    def _lacks_for_mixing(self, pipeline: AnalysisSpec, kept: str, mixing: Mixing) -> bool:
        """Whether the functions that mix elements make it need more than it otherwise would."""
        grids = _grids(pipeline, kept, mixing)
        plain, mixed = (_tried(self._cut(grids, each), pipeline.name) for each in ((), mixing))
        if not (plain and mixed):
            return False
        return not kept_chunks.holds(kept_chunks.describe(plain.states), kept_chunks.describe(mixed.states))

    @cached_property
    def _cut_for_all(self) -> Compiler | None:
        """One run that serves most analyses, so that a recipe with many need not run once for each."""
        return self._cut(kept_chunks.grids(_known_chunks(each.signature for each in self._earlier), ()), ())

    def _cut(self, grids: Grids, mixing: Mixing) -> Compiler | None:
        with suppress(Exception), scans.cut_into(grids), block_calls.watched(mixing):
            return self._trace_undivided()
        return None  # The recipe need not work on such chunks.


def _names(fields: Sequence[Field]) -> set[Hashable]:
    return {name for field in fields if isinstance(field, Traced) for name in field.trace.names}


def _tried(compiler: Compiler | None, name: str) -> AnalysisSpec | None:
    with suppress(Exception):
        return compiler(name) if compiler else None
    return None


def _known_chunks(signatures: Iterable[Signature]) -> list[str]:
    return sorted({each for signature in signatures for each in signature.kept} - {UNKNOWN_CHUNKS})


def _grids(pipeline: AnalysisSpec, kept: str, mixing: Mixing) -> Grids:
    """For a function that mixes, they are also cut as the present blocks are, and as deep as it reaches."""
    depths = {n for call in mixing if call for each in (call.spreads or {}).values() for n in each[:2]}
    present = [kept_chunks.describe(pipeline.states)] * any(mixing)
    return kept_chunks.grids([kept, *present], [int(n) for n in depths if n < inf])


def _after_lags(fields: Sequence[Field]) -> list[Field]:
    """Those that are computed from earlier steps, and that a scan takes in or puts out."""
    scanned = [field.view() for field in fields if isinstance(field, scans.Scanned)]
    return [field for field in fields_behind(scanned) if field.warmup.first or field.warmup.windowed]


def _outline(pipeline: AnalysisSpec) -> tuple[object, ...]:
    """What stays the same unless the recipe looks at its chunks."""
    return pipeline.definition, pipeline.states.arrays, pipeline.result_bytes
