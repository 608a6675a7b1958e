"""Submits recipes to the workers' own compiler and the scheduler's own registry, with no network between."""

import resource
import sys
from collections.abc import Mapping, Sequence
from contextlib import ExitStack
from multiprocessing.connection import Connection
from typing import NamedTuple, cast

from msgspec.structs import replace

from tailrace.campaign.helper_tasks import HelperTask
from tailrace.campaign.identity.digests import RECURSION_LIMIT
from tailrace.protocol.control import memory
from tailrace.protocol.control.job_records import recipe_document
from tailrace.protocol.control.placement import Member, Placement
from tailrace.protocol.state.snapshots import Segment
from tailrace.protocol.wire import documents
from tailrace.protocol.wire.campaign_messages import Compile, Compiled, Propose
from tailrace.protocol.wire.documents import Run
from tailrace.protocol.wire.messages import Fetch, Fetched
from tailrace.scheduler.jobs.registry import JobRegistry
from tailrace.scheduler.jobs.supervisor import Supervisor
from tailrace.worker.execution import executors, starting

AMPLE_BYTES = 10**15
MOST_HELPERS = 5
"""So many recipes are compiled at once. A plan is often made on a login node, which others share."""


class Cluster(NamedTuple):
    """Equal workers, which are spread evenly over the machines, as those are over the racks."""

    workers: int
    machines: int
    memory_limit_bytes: int | None = None
    """None stands for more than any job needs."""
    racks: int = 1

    def members(self) -> list[Member]:
        limit = self.memory_limit_bytes or AMPLE_BYTES
        machines = (worker % self.machines for worker in range(self.workers))
        return [
            Member(
                str(worker),
                "",
                str(machine),
                limit,
                limit,
                stand_in="imagined",
                rack=str(machine % self.racks),
            )
            for worker, machine in enumerate(machines)
        ]

    def checkpoint_room(self) -> int:
        return memory.checkpoint_room([self.memory_limit_bytes or AMPLE_BYTES] * self.workers)


class CompiledRecipe(NamedTuple):
    """The two messages that the scheduler gets about a recipe, each with its payload."""

    request: Propose
    recipe: bytes
    compiled: Compiled
    job: bytes
    compiling_bytes: int = 0
    """By how much the process that compiled it has grown at most."""


class Rehearsal(NamedTuple):
    registry: JobRegistry
    placement: Placement
    refusal: str
    """Why the first job to be refused was refused, in the words of `submit`."""


def compile_recipes(
    requests: Sequence[Propose], recipes: Sequence[bytes], run: Run, cluster: Cluster, runs: list[Segment]
) -> list[CompiledRecipe]:
    """It uses processes like a worker's helpers, since only there are a recipe's reads observed.

    `runs` are those that a recipe which resumes has beside its list of states.
    """
    executors.prepare(__name__)
    packed_run, room_bytes = documents.pack(run), cluster.checkpoint_room()
    compiled: list[CompiledRecipe] = []

    def start(request: Propose, recipe: bytes, ending: ExitStack) -> Connection:
        campaign = request.campaign
        order = Compile(
            campaign,
            request.name,
            run.id,
            None,
            request.resume,
            room_bytes,
            campaign,
            adopt=request.adopt,
            runs=runs if request.resume else [],
        )
        known = {recipe_document(campaign): recipe, str(run.id): packed_run}
        ours, theirs = starting.context.Pipe(duplex=False)
        with theirs:
            starting.start(helper := starting.context.Process(target=_help, args=(order, known, theirs)))
        ending.callback(helper.kill)
        return ours

    def outcome(request: Propose, helper: Connection) -> tuple[Compiled, bytes, int]:
        try:
            return cast(tuple[Compiled, bytes, int], helper.recv())
        except EOFError:
            return Compiled(request.campaign, run.id, error="compiling the recipe ended its process"), b"", 0

    while batch := [*zip(requests, recipes, strict=True)][len(compiled) :][:MOST_HELPERS]:
        with ExitStack() as ending:
            started = [(request, recipe, start(request, recipe, ending)) for request, recipe in batch]
            for request, recipe, helper in started:
                compiled.append(CompiledRecipe(request, recipe, *outcome(request, helper)))
    return compiled


def _help(order: Compile, known: Mapping[str, bytes], parent: Connection) -> None:
    sys.setrecursionlimit(RECURSION_LIMIT)
    task, before_bytes = HelperTask(), _peak_bytes()
    *_, (message, payload) = task.receive(order, b"")
    while isinstance(message, Fetch):
        *_, (message, payload) = task.receive(Fetched(message.name), known[message.name])
    parent.send((message, payload, _peak_bytes() - before_bytes))


def _peak_bytes() -> int:
    return 1024 * resource.getrusage(resource.RUSAGE_SELF).ru_maxrss


def rehearse(recipes: Sequence[CompiledRecipe], run: Run, cluster: Cluster) -> Rehearsal:
    """Submits the recipes in turn to a new cluster, on which the run has just formed."""
    registry = JobRegistry()
    supervisor = Supervisor(registry)
    registry.open(run)
    placement = registry.place(Placement(), 1, (cluster.members(), []), {}, set())
    for request, recipe, compiled, job, _ in recipes:
        if not (reason := supervisor.propose(request, recipe, placement)):
            compiled = replace(compiled, directory=request.resume)  # As a worker does for its helper.
            supervisor.note_compiled(compiled, job, placement.members[0].id, placement.epoch)
            supervisor.serve(placement, ticks=0)
            reason = registry.table.versions[request.campaign].spans[-1].refusal
        if reason:
            return Rehearsal(registry, placement, f"job {request.name!r} would be refused: {reason}")
    return Rehearsal(registry, placement, "")
