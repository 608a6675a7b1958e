"""Which states depend on the decomposition, although their shapes are as they were.

Such a state has another shape on a single block, or cannot be made on one at all.
"""

from collections.abc import Mapping, Set
from contextlib import suppress

from msgspec.structs import replace

from tailrace.campaign.identity.recognition import Recognition
from tailrace.campaign.identity.shadows import Shadows
from tailrace.graph import Analysis
from tailrace.graph.api.reactions import as_reaction
from tailrace.graph.api.sources import sources
from tailrace.graph.blockwise import scans
from tailrace.graph.compile.states import map_state
from tailrace.graph.ir.expressions import Expression
from tailrace.graph.templates.tasks import Graph
from tailrace.protocol.arrays.decomposition import Decomposition
from tailrace.protocol.wire.documents import Run


def state_shapes(expressions: list[Expression]) -> str:
    return ", ".join(map_state(Graph(1, 0), expressions).arrays.values())


def by_block(names: Set[str], recognition: Recognition, run: Run) -> set[str]:
    """Those of the named analyses whose states are not shown to be the same on any blocks."""
    with suppress(
        Exception, SystemExit
    ):  # A recipe may refuse a single block. Each call is then tried alone.
        here, undivided = (recognition.traced_for(variant).analyses for variant in (run, _undivided(run)))
        return {name for name in names if not _have_same_shapes(here[name], undivided[name])}
    shadows = Shadows(*(sources(run.id, variant.layouts) for variant in (run, _undivided(run))))
    analyses: Mapping[str, Analysis] = {}
    with suppress(Exception, SystemExit):  # If it cannot even run a second time, no state is shown to fit.
        analyses = shadows.run(recognition.submitted)
    alike = (array for array in shadows.with_state if _have_same_shapes(array, shadows.of(array)))
    on_any_blocks = set[scans.Scan]().union(*map(_scans_behind, alike))
    return {name for name in names if name not in analyses or _scans_behind(analyses[name]) - on_any_blocks}


def _scans_behind(analysis: Analysis) -> set[scans.Scan]:
    return set(scans.scans_behind(as_reaction(analysis).expressions))


def _have_same_shapes(here: Analysis, undivided: Analysis | None) -> bool:
    if undivided is None:
        return False
    return state_shapes(as_reaction(here).expressions) == state_shapes(as_reaction(undivided).expressions)


def _undivided(run: Run) -> Run:
    layouts = {
        name: replace(layout, blocks=Decomposition.of([(0, tuple((0, n, 1) for n in layout.shape))]))
        for name, layout in run.layouts.items()
    }
    return replace(run, layouts=layouts)
