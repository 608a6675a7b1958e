"""Finds out whether the chunks that an earlier partial state kept hold all that an analysis needs now.

A job carries whole chunks, so its own say little about the elements that it needs. But an analysis gives the
same values on any chunks. So the recipe is compiled once more, with its scans cut where the earlier state
was. If it then carries no chunk that this state lacks, it reads no blank under any decomposition. How the
scans are cut only decides whether that can be shown, and never makes it wrongly true.

A function of `map_blocks` that mixes the elements of its block is the exception (bug 2001). So no trial
speaks for an edited analysis whose state reaches such a function of the analyst's.
"""

from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from functools import cached_property
from typing import TypeAlias

from msgspec.structs import replace

from tailrace.campaign.partial import kept_chunks
from tailrace.graph.dask import scans
from tailrace.graph.dask.scans import Grids
from tailrace.protocol.control.jobs import AnalysisSpec
from tailrace.protocol.state.snapshots import UNKNOWN_CHUNKS, Signature, Snapshot

Compiler: TypeAlias = Callable[[str], AnalysisSpec]
"""It compiles the analysis of that name, from one run of the recipe on a single block."""


class Trials:
    """Those of one recipe in one run."""

    def __init__(self, earlier: Sequence[Snapshot], trace_undivided: Callable[[], Compiler]) -> None:
        self._earlier, self._trace_undivided = earlier, trace_undivided

    def judged(self, pipeline: AnalysisSpec) -> AnalysisSpec:
        """The pipeline, whose signature says what the trials have shown of its earlier states."""
        states = pipeline.states
        if (now := states.signature) is None:
            return pipeline
        own = [each.signature for each in self._earlier if each.analysis == pipeline.name]
        own = [old for old in own if old.scans in ("", now.scans) and old.grid == now.grid]
        partial = [old for old in own if not old.has_chunks_for(now)]
        if states.may_be_mixed:
            partial = [old for old in partial if not old.whole or now.is_unchanged_since(old)]
        with suppress(Exception):  # The recipe may fail on a second run, and then nothing is shown.
            for kept in _known_chunks(old for old in partial if not now.is_sure_to_need_the_same_as(old)):
                if needed := self._part_needed(pipeline, kept):
                    now = replace(now, held_in=(*now.held_in, (kept, needed)))
        return replace(pipeline, states=replace(states, signature=now))

    def _part_needed(self, pipeline: AnalysisSpec, kept: str) -> str:
        """The part of what was kept that the analysis needs. It is empty unless that is shown to be all."""

        def shown_by(compiler: Compiler | None) -> str:
            if (other := _tried(compiler, pipeline.name)) and _outline(other) == _outline(pipeline):
                needed = kept_chunks.describe(other.states)
                return needed if kept_chunks.holds(kept, needed) else ""
            return ""

        return shown_by(self._cut_for_all) or shown_by(self._cut(kept_chunks.grids([kept])))

    @cached_property
    def _cut_for_all(self) -> Compiler | None:
        """One run that serves most analyses, so that a recipe with many need not run once for each."""
        return self._cut(kept_chunks.grids(_known_chunks(each.signature for each in self._earlier)))

    def _cut(self, grids: Grids) -> Compiler | None:
        with suppress(Exception), scans.cut_into(grids):
            return self._trace_undivided()
        return None  # The recipe need not work on such chunks.


def _tried(compiler: Compiler | None, name: str) -> AnalysisSpec | None:
    with suppress(Exception):
        return compiler(name) if compiler else None
    return None


def _known_chunks(signatures: Iterable[Signature]) -> list[str]:
    return sorted({each for signature in signatures for each in signature.kept} - {UNKNOWN_CHUNKS})


def _outline(pipeline: AnalysisSpec) -> tuple[object, ...]:
    """What stays the same unless the recipe looks at its chunks."""
    return pipeline.definition, pipeline.states.arrays, pipeline.result_bytes
