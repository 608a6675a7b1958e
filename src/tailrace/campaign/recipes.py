"""Compiling a recipe for one run, with a signature for each analysis that has state."""

from collections.abc import Callable, Mapping
from typing import TypeAlias

from msgspec.structs import replace

from tailrace.campaign.definitions import Digests
from tailrace.executor import nested
from tailrace.graph import Analysis, VirtualArray, compile_job, scans, source, twins
from tailrace.graph.expressions import Expression
from tailrace.graph.fields import Source
from tailrace.protocol.arrays import Layout, check_name
from tailrace.protocol.documents import Run
from tailrace.protocol.jobs import AnalysisSpec, JobSpec, Signature
from tailrace.protocol.snapshots import KEPT_CHECKPOINTS

Recipe: TypeAlias = Callable[[Mapping[str, VirtualArray]], Mapping[str, Analysis]]

ALL_VERSIONS = 2 * KEPT_CHECKPOINTS + 1
"""The most that a campaign retains of a state: its checkpoints, and those and the end of a superseded run."""
COPIES = 2


class _Arrays(dict[str, VirtualArray]):
    def __missing__(self, name: str) -> VirtualArray:
        raise KeyError(f"the simulation has no array {name!r}; it has {list(self)}")


def compile_recipe(recipe: Recipe, name: str, run: Run, deadline_s: float | None, room_bytes: int) -> JobSpec:
    """`room_bytes` is the memory for checkpoints. States that are too large for it keep only the latest."""
    analyses = recipe(_Arrays({array: source(run.id, layout) for array, layout in run.layouts.items()}))
    job = compile_job(name, analyses, deadline_s)
    for analysis in job.by_name():
        check_name(analysis, "an analysis' name")
    stateful = [analysis for analysis in job.analyses if analysis.states.slots]
    if not stateful:
        return job
    state_bytes = sum(sum(analysis.state_bytes.values()) for analysis in stateful)
    versions = ALL_VERSIONS if COPIES * ALL_VERSIONS * state_bytes <= room_bytes else 1
    undivided, digests = {**analyses, **_as_on_one_rank(recipe, run)}, Digests()

    def signed(analysis: AnalysisSpec) -> AnalysisSpec:
        signature = _signature(undivided[analysis.name], analysis, digests)
        return replace(analysis, states=replace(analysis.states, signature=signature), snapshots=versions)

    return replace(job, analyses=[signed(each) if each.states.slots else each for each in job.analyses])


def _as_on_one_rank(recipe: Recipe, run: Run) -> Mapping[str, Analysis]:
    """The analyses with no trace of the decomposition. A recipe that insists on its chunks has none such."""

    def undivided(layout: Layout) -> Layout:
        return replace(layout, blocks={0: tuple((0, length, 1) for length in layout.shape)}, more_blocks={})

    try:
        return recipe(_Arrays({name: source(run.id, undivided(each)) for name, each in run.layouts.items()}))
    except Exception:
        return {}


def _signature(written: Analysis, analysis: AnalysisSpec, digests: Digests) -> Signature:
    array = written if isinstance(written, VirtualArray) else written.array
    found = scans.scans_behind(nested.split(array.step, Expression)[1])
    fields = twins.fields_behind([x for scan in found for x in scan.arguments])
    layouts = sorted((each.layout for each in fields if isinstance(each, Source)), key=lambda each: each.name)
    steps, states = (analysis.steps.start, analysis.steps.stride), analysis.states
    return Signature(
        scans=digests.of([steps, [(scan.definition, scan.arguments) for scan in found]]),
        whole=digests.of(array),
        is_complete=states.is_complete,
        grid=", ".join(dict.fromkeys(f"{each.name} of {_kind(each)}" for each in layouts)),
        shapes=", ".join(states.arrays.values()),
    )


def _kind(layout: Layout) -> str:
    return scans.describe(layout.shape, layout.dtype)
