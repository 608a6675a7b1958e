"""What a plan says, as data and as text."""

import os
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

import numpy as np
from msgspec import Struct
from msgspec.structs import replace
from rich.filesize import decimal

from tailrace.campaign import submitted
from tailrace.campaign.files import read_history, why_damaged
from tailrace.cli.json_lines import print_json
from tailrace.cli.plan.rehearsal import Cluster, CompiledRecipe, compile_recipes, rehearse
from tailrace.cli.plan.sizing import least_limit, with_room_to_compile
from tailrace.cli.recipe_file import check_guarded, load_recipes
from tailrace.cli.text import say
from tailrace.client.recipes.job import state_names
from tailrace.errors import JobRefused
from tailrace.graph.compile.contract import HEADINGS, ArrayReading, aligned, readings
from tailrace.graph.compile.traffic import ReadingPipeline, TileTraffic
from tailrace.graph.templates.tasks import without_collecting
from tailrace.protocol import paths
from tailrace.protocol.arrays.particles import GRANTED_ROWS
from tailrace.protocol.state.snapshots import RestoreSource, Segment
from tailrace.protocol.wire.campaign_messages import Propose
from tailrace.protocol.wire.documents import Run
from tailrace.recording import manifest
from tailrace.recording.manifest import STATES


class AnalysisPlan(Struct):
    job: str
    name: str
    arrays: dict[str, ArrayReading]
    """Analyses that share a pipeline have the same."""
    state_bytes: int
    resumed: str
    """Where its state would come from, as in the status. It is empty if the analysis carries none."""


class Needs(Struct):
    """The figures are those of a step that every analysis asks for, and of the busiest rank or worker."""

    step_bytes: int
    rank_step_bytes: int
    worker_step_bytes: int
    worker_step_bytes_after_loss: int
    loss: str
    """What the worst single loss takes away: a `worker`, a `machine` or a `rack`."""
    memory_limit_bytes: int


class Plan(Struct):
    """This is what `--json` prints."""

    ranks: int
    first_step: int
    workers: int
    machines: int
    racks: int
    period_s: float | None
    refusal: str
    analyses: list[AnalysisPlan] = []
    needs: Needs | None = None
    """None if no memory limit would help."""
    steps_of_room: int | None = None
    """How many steps the given memory limit has room for, if the jobs are taken."""


def make_plan(
    files: Sequence[Path],
    run: Run,
    cluster: Cluster,
    period_s: float | None,
    kept: Path | None,
    adopt: dict[str, str],
) -> Plan:
    with _output_to_stderr():
        recipes = _compile_files(files, run, cluster, kept, adopt)
    return _plan_for(recipes, run, cluster, period_s)


@contextmanager
def _output_to_stderr() -> Iterator[None]:
    """What a recipe prints, in whatever process, must not get into the plan."""
    output = os.dup(1)
    os.dup2(2, 1)
    try:
        yield
    finally:
        os.dup2(output, 1)
        os.close(output)


def _compile_files(
    files: Sequence[Path], run: Run, cluster: Cluster, kept: Path | None, adopt: dict[str, str]
) -> list[CompiledRecipe]:
    if kept:
        check_guarded(kept.expanduser().resolve())
    saved = paths.text_of((kept.expanduser() / STATES).resolve()) if kept else ""
    requests = [Propose(1, files[0].stem, resume=saved, adopt=state_names(adopt))]
    requests += [Propose(number, file.stem) for number, file in enumerate(files[1:], 2)]
    recipes = [submitted.pack(file.recipe) for file in load_recipes(files, kept)]
    runs = _with_recorded_runs(kept.expanduser()) if kept else []
    first, *others = compile_recipes(requests, recipes, run, cluster, runs)
    history = replace(first.compiled.saved, segments=runs or first.compiled.saved.segments)
    return [first._replace(compiled=replace(first.compiled, saved=history)), *others]


def _with_recorded_runs(kept: Path) -> list[Segment]:
    """The runs in the list of states, and those that `tailrace submit` would enter there."""
    try:
        return manifest.with_lost_rollbacks(
            read_history(kept / STATES).segments, manifest.read(kept).runs, {}
        )
    except (OSError, ValueError):
        # The next recorder makes the manifest again, and the compiler reports a list that cannot be read.
        return []


def _fate(past: RestoreSource) -> str:
    """Where an analysis' state would come from. Only the files show whether a listed state can be read."""
    folder = past.origin.folder if past.origin else ""
    damage = why_damaged(paths.path_of(folder)) if folder else ""
    return f"starts afresh, since its state cannot be read: {damage}" if damage else past.note


@without_collecting()
def _plan_for(recipes: Sequence[CompiledRecipe], run: Run, cluster: Cluster, period_s: float | None) -> Plan:
    registry, placement, refusal = rehearse(recipes, run, cluster)
    plan = Plan(run.size, run.first_step, cluster.workers, cluster.machines, cluster.racks, period_s, refusal)
    if refusal and cluster.memory_limit_bytes:  # The rest of the plan then says what would be enough.
        registry, placement, refusal = rehearse(recipes, run, cluster._replace(memory_limit_bytes=None))
    if refusal:
        plan.refusal = refusal
        return plan
    placement, budget = registry.preview(placement)
    assert budget.reservations
    demand, loads = budget.reservations.demand, budget.reservations.loads
    readers = {
        claim.pipeline: ReadingPipeline(claim.pipeline, claim.priority, claim.spec) for claim in demand.claims
    }
    traffic = TileTraffic(list(readers.values()), run.layouts)
    for job in registry.jobs.values():
        arrays = {pipeline.id: readings(traffic, [readers[pipeline.id]]) for pipeline in job.pipelines}
        for name, pipeline in job.by_name().items():
            state_bytes = readers[pipeline.id].spec.state_bytes.total
            resumed = _fate(pipeline.past) if pipeline.past else ""
            plan.analyses.append(AnalysisPlan(job.name, name, arrays[pipeline.id], state_bytes, resumed))
    by_rank = np.pad(sent := traffic.bytes_by_rank(), (0, run.size - len(sent)))
    now, after_loss = loads.of_ranks(by_rank, copies=1).max(axis=1).tolist()
    limit_bytes = least_limit(cluster, placement, demand, [len(recipe.recipe) for recipe in recipes])
    limit_bytes = with_room_to_compile(limit_bytes, max(recipe.compiling_bytes for recipe in recipes))
    plan.needs = Needs(int(by_rank.sum()), int(by_rank.max()), now, after_loss, loads.loss, limit_bytes)
    plan.steps_of_room = budget.credits if cluster.memory_limit_bytes and not plan.refusal else None
    return plan


def show(plan: Plan, as_json: bool) -> None:
    """Raises JobRefused at the end, if that is what the plan comes to."""
    if as_json:
        print_json(plan)
    elif plan.needs:
        for line in (*_contracts(plan), "", *_needs(plan, plan.needs), *_states(plan)):
            say(line)
    if plan.refusal:
        raise JobRefused(plan.refusal)


def _contracts(plan: Plan) -> list[str]:
    rows = [
        (analysis.job, analysis.name, array, *reading.cells())
        for analysis in plan.analyses
        for array, reading in analysis.arrays.items()
    ]
    reasons = [
        f"{analysis.job}, {analysis.name}, {array}: {reason}"
        for analysis in plan.analyses
        for array, reading in analysis.arrays.items()
        for reason in reading.why
    ]
    return [*aligned([("job", "analysis", *HEADINGS), *rows]), *reasons]


def _needs(plan: Plan, needs: Needs) -> list[str]:
    def flow(size_bytes: int) -> str:
        rate = f", or {decimal(round(size_bytes / plan.period_s))}/s" if plan.period_s else ""
        return f"{decimal(size_bytes)} a step{rate}"

    megabytes = needs.memory_limit_bytes // 10**6
    limit = f"{megabytes}MB" if megabytes < 1000 else f"{megabytes / 1000:.10g}GB"
    racks = f" --racks {plan.racks}" if plan.racks > 1 else ""
    rows = [
        ("All ranks send up to", flow(needs.step_bytes)),
        ("One rank sends up to", flow(needs.rank_step_bytes)),
        ("A worker receives up to", flow(needs.worker_step_bytes)),
        (f"After a {needs.loss} is lost", flow(needs.worker_step_bytes_after_loss)),
        (
            "A worker needs",
            f"--memory-limit {limit}, with --workers {plan.workers} --machines {plan.machines}{racks}",
        ),
    ]
    if any(reading.row_bytes for analysis in plan.analyses for reading in analysis.arrays.values()):
        rows.insert(
            0, ("If each rank sends", f"{GRANTED_ROWS:,} particles (a plan cannot know their number)")
        )
    if plan.steps_of_room:
        rows.append(("The given limit holds", f"{plan.steps_of_room} steps, beside lags and states"))
    return aligned(rows)


def _states(plan: Plan) -> Iterator[str]:
    if stateful := [analysis for analysis in plan.analyses if analysis.resumed]:
        yield from ("", f"In a run from step {plan.first_step}:")
    for analysis in stateful:
        yield f"{analysis.name} of job {analysis.job} ({decimal(analysis.state_bytes)}) {analysis.resumed}"
