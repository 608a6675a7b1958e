"""Which states depend on the decomposition, although their shapes are as they were.

Such a state has another shape on a single block, or cannot be made on one at all.
Or it takes in the values of single blocks, which `block_values` finds.
"""

from collections.abc import Mapping, Set
from contextlib import suppress
from itertools import product
from typing import NamedTuple

from msgspec.structs import replace

from tailrace.campaign.identity.block_values import BlockValues
from tailrace.campaign.identity.definitions import LOOKING_BACK, WITH_STATE
from tailrace.campaign.identity.recognition import Recognition
from tailrace.campaign.identity.shadows import Shadows
from tailrace.campaign.identity.tracing import RecipeTrace
from tailrace.graph import Analysis
from tailrace.graph.api.reactions import as_reaction
from tailrace.graph.api.sources import sources
from tailrace.graph.blockwise import scans
from tailrace.graph.compile.states import map_state
from tailrace.graph.ir.expressions import Expression
from tailrace.graph.templates.tasks import Graph
from tailrace.protocol.arrays.declaration import Layout
from tailrace.protocol.arrays.decomposition import Decomposition
from tailrace.protocol.state.snapshots import Signature
from tailrace.protocol.wire.campaign_messages import Compile
from tailrace.protocol.wire.documents import Run


def state_shapes(expressions: list[Expression]) -> str:
    return ", ".join(map_state(Graph(1, 0), expressions).arrays.values())


class ByBlock(NamedTuple):
    """Which parts of an analysis' state are not shown to be the same on any blocks."""

    scans: bool = False
    lags: bool = False

    @classmethod
    def of(cls, signature: Signature) -> "ByBlock":
        return cls(signature.is_by_block, signature.has_lags_by_block)

    def added_to(self, signature: Signature) -> Signature:
        known = self.of(signature)
        return replace(
            signature, is_by_block=known.scans or self.scans, has_lags_by_block=known.lags or self.lags
        )


def with_findings(order: Compile, found: Mapping[str, ByBlock]) -> Compile:
    """Notes in the order's states what has been found of their analyses."""
    earlier = [
        replace(x, signature=found.get(x.analysis, ByBlock()).added_to(x.signature)) for x in order.earlier
    ]
    return replace(order, earlier=earlier)


def may_have_block_values(names: Set[str], trace: RecipeTrace) -> set[str]:
    """The analyses that have to be judged on their own blocks, which a restart no longer knows."""
    if not trace.definitions.may_show_blocks:
        return set()
    values, with_past = BlockValues(trace.definitions.calls(), {}), {*WITH_STATE, *LOOKING_BACK}
    return {
        name
        for name in names
        if values.may_have_block_values(values.inputs_of(with_past, trace.analyses[name]))
    }


def by_block(names: Set[str], recognition: Recognition, run: Run) -> dict[str, ByBlock]:
    """Judges each of the named analyses."""
    # A recipe may refuse a single block. Each call is then tried alone.
    with suppress(Exception, SystemExit):
        return _by_traces(names, recognition.traced_for(run), recognition.traced_for(_undivided(run)))
    shadows = Shadows(*(sources(run.id, variant.layouts) for variant in (run, _undivided(run))))
    analyses: Mapping[str, Analysis] = {}
    with suppress(Exception, SystemExit):  # If it cannot even run a second time, no state is shown to fit.
        analyses = shadows.run(recognition.submitted)
    alike = (array for array in shadows.with_state if _have_same_shapes(array, shadows.of(array)))
    on_any_blocks, values = set[scans.ScanCall]().union(*map(_scans_behind, alike)), shadows.as_block_values()
    return {
        name: _judged(analyses[name], values, _scans_behind(analyses[name]) <= on_any_blocks)
        if name in analyses
        else ByBlock(scans=True, lags=True)
        for name in names
    }


def by_block_on_halves(names: Set[str], recognition: Recognition, run: Run) -> dict[str, ByBlock]:
    """For a run on a single block, which shows nothing: what is by block however an earlier run was divided.

    That run has divided some axis, but none whose halves the recipe refuses.
    """
    grids = [layout for layout in run.layouts.values() if not layout.columns]
    if any(len(layout.blocks) > 1 for layout in grids):
        return {}
    by_axis = []
    for axis in sorted({axis for layout in grids for axis, n in enumerate(layout.shape) if n > 1}):
        with suppress(Exception, SystemExit):
            halved = recognition.traced_for(_undivided(run, halved=axis))
            by_axis.append(_by_traces(names, halved, recognition.traced_for(run), compares_states=False))
    return {
        name: ByBlock(all(found[name].scans for found in by_axis), all(found[name].lags for found in by_axis))
        for name in (names if by_axis else ())
    }


def _by_traces(
    names: Set[str], here: RecipeTrace, undivided: RecipeTrace, compares_states: bool = True
) -> dict[str, ByBlock]:
    calls, other_calls, found = here.definitions.calls(), undivided.definitions.calls(), {}
    for name in names:
        own, other = here.analyses[name], undivided.analyses[name]
        values = BlockValues.of_two_builds(own, calls, other, other_calls)
        found[name] = _judged(own, values, not compares_states or _have_same_shapes(own, other))
    return found


def _judged(analysis: Analysis, values: BlockValues, has_same_shapes: bool) -> ByBlock:
    scanned, lagged = (values.inputs_of(names, analysis) for names in (WITH_STATE, LOOKING_BACK))
    return ByBlock(not has_same_shapes or values.has_block_values(scanned), values.has_block_values(lagged))


def _scans_behind(analysis: Analysis) -> set[scans.ScanCall]:
    return set(scans.scans_behind(as_reaction(analysis).expressions))


def _have_same_shapes(here: Analysis, undivided: Analysis | None) -> bool:
    if undivided is None:
        return False
    return state_shapes(as_reaction(here).expressions) == state_shapes(as_reaction(undivided).expressions)


def _undivided(run: Run, halved: int | None = None) -> Run:
    """The run on a single block, or on two that meet in the middle of the `halved` axis."""

    def blocks_of(layout: Layout) -> Decomposition:
        spans = [
            [(0, n // 2, 1), (n // 2, n, 1)]
            if axis == halved and n > 1 and not layout.columns
            else [(0, n, 1)]
            for axis, n in enumerate(layout.shape)
        ]
        return Decomposition.of([(0, box) for box in product(*spans)])

    layouts = {name: replace(layout, blocks=blocks_of(layout)) for name, layout in run.layouts.items()}
    return replace(run, layouts=layouts)
