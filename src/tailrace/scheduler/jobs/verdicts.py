"""Whether a compiled job starts, waits or is refused. Nothing here changes anything.

Every program passes through `decide`, whether an analyst or a worker has compiled it.
"""

from collections.abc import Iterator, Sequence
from itertools import chain
from typing import NamedTuple, TypeAlias

from msgspec.structs import replace

from tailrace.protocol.control import memory
from tailrace.protocol.control.job_records import JobVersion
from tailrace.protocol.control.jobs import AnalysisSpec, JobSpec
from tailrace.protocol.control.placement import Placement
from tailrace.protocol.restarts import adoption
from tailrace.protocol.state import snapshots
from tailrace.protocol.state.snapshots import Snapshot
from tailrace.protocol.state_machine import Payload
from tailrace.protocol.wire import documents
from tailrace.protocol.wire.campaign_messages import Compiled
from tailrace.protocol.wire.messages import Submit
from tailrace.scheduler.jobs import submission, validation
from tailrace.scheduler.jobs.borders import dicts, leaving_out, tenants
from tailrace.scheduler.jobs.histories import Entrance, Histories
from tailrace.scheduler.jobs.registry import JobRegistry

OUTDATED = "these ranks come from an earlier run, and the simulation has been restarted since. Stop them."
OLDER_DIRECTORY = (
    "{} has been exchanged for a copy from before a rollback. Run `tailrace submit --keep` again."
)
NO_DIRECTORY = (
    "the workers find no saved states in {}. Put that directory where they can reach it, "
    "or submit the recipe with its new path."
)


class FromWorker(NamedTuple):
    """What else is known of a program that a worker has compiled from a recipe or a transcript."""

    version: JobVersion
    compiled: Compiled
    may_wait: bool
    """False once the run has waited too long for its jobs. Then none waits for another."""
    on_their_way: Sequence[JobVersion]
    """The jobs that are still being compiled, and that `is_on_its_way` holds for."""


class ToStart(NamedTuple):
    plan: submission.ProgramPlan
    entrance: Entrance | None = None
    """None for an analyst's program, which has no past."""
    adopted: dict[str, Snapshot] = {}


class ToWait(NamedTuple):
    reason: str


class ToRefuse(NamedTuple):
    reason: str
    entrance: Entrance | None = None
    lacks_room: bool = False
    """Whether it may fit once workers have joined, or other jobs have ended."""


JobVerdict: TypeAlias = ToStart | ToWait | ToRefuse


def decide(
    registry: JobRegistry,
    placement: Placement,
    request: Submit,
    packed: Payload,
    from_worker: FromWorker | None = None,
) -> JobVerdict:
    """`packed` is the program's document. An analyst's program never waits here, since its `submit` would."""
    version, entrance, adopted = None, None, {}
    if from_worker:
        if reason := _why_wait(registry, placement, from_worker):
            return ToWait(reason)
        version = from_worker.version
        entrance = Histories(registry).entrance(version, from_worker.compiled.saved)
        if _has_older_directory(registry, from_worker):
            return ToRefuse(OLDER_DIRECTORY.format(version.saved), entrance)
        if reason := OUTDATED if entrance.is_outdated else from_worker.compiled.error:
            return ToRefuse(reason, entrance)
    if isinstance(spec := validation.open_job(packed, registry.open_run), str):
        return ToRefuse(spec, entrance)
    if from_worker and entrance:
        if _lacks_directory(registry, from_worker, spec, entrance):
            return ToRefuse(NO_DIRECTORY.format(from_worker.version.saved), entrance)
        try:
            adopted = _adopted(registry, from_worker, spec, entrance)
        except ValueError as cause:
            return ToRefuse(str(cause), entrance)
    refusal = ""
    for offered, left_out in _ever_smaller(registry, placement, spec, version):
        plan = submission.plan(registry, request, offered, placement, version)
        if not isinstance(plan, str):
            document = packed if offered is spec else documents.pack(offered)
            plan = plan._replace(packed=document, left_out=leaving_out.reasons(left_out, refusal))
            return ToStart(plan, entrance, adopted)
        refusal = refusal or plan  # The first refusal names the limit that the whole job needs.
    return ToRefuse(refusal, entrance, lacks_room=True)


def is_on_its_way(registry: JobRegistry, version: JobVersion) -> bool:
    """Whether the job waits only for the cluster, to compile it, load it or bring back its states.

    That takes longer in a large or busy run, but it ends. Compiling a recipe without a past may not,
    and nor may the wait for a backlog, or for memory that an earlier job holds.
    A redistribution should cost no step, so there the backlog is waited for, unless it hangs.
    So are a stream's readers, unless they are a whole leg behind.
    """
    assert registry.run
    leg, record = registry.run.id, registry.table.record(version.name)
    segments = record.history(version).segments
    if dicts.is_unread(registry, version):
        return not any(segment.unserved for segment in segments[-2:-1])
    if record.awaits(version, leg):
        has_past = version.saved or any(not segment.unserved for segment in segments)
        return bool(has_past) and (leg.is_later or not Histories(registry).is_catching_up(version))
    return any(
        not (registry.has_started(job) or job.id in registry.admission.ledger.waiting)
        for job in registry.running(version.name)
    )


def _why_wait(registry: JobRegistry, placement: Placement, job: FromWorker) -> str:
    assert registry.run
    leg, version, histories = registry.run.id, job.version, Histories(registry)
    if histories.first_step() is None:
        return "the ranks have yet to say at which step they are"
    if histories.is_catching_up(version):
        return "its earlier program is still making a state that it may need"
    if dicts.is_unread(registry, version):
        return "its readers have yet to finish the leg before"
    if not job.may_wait:
        return ""
    if tenants.are_unsettled(registry, version, leg):
        return "its earlier program may have to give up its room for captures"
    if version.recorded and version.is_kept and not leg.is_later and histories.lacks_place(version):
        return "its recorder has yet to save the states whose places it needs"
    serving = registry.table.record(version.name).serving
    # A version that has joined the run owes none of its steps, so it cannot stand in for one that does.
    goes_first = serving and (serving.goes_on_in(leg) or version.joined == leg != serving.joined)
    if serving and goes_first and serving.id != version.id and is_on_its_way(registry, serving):
        return "the version that it is to take over from has yet to start in this leg"
    could_oust = _could_oust(registry, placement, job)
    return "it could take the place of a job that goes before it" if could_oust else ""


def _could_oust(registry: JobRegistry, placement: Placement, job: FromWorker) -> bool:
    """A job that is still compiling keeps only the memory that its old blocks took, and no time of a rank's.

    A job that waits is loaded later, so one that has run waits only where time or memory may be lacking.
    """
    own = job.version
    awaited = [
        other for other in job.on_their_way if other.priority >= own.priority and other.name != own.name
    ]
    if not own.had_a_program and any(other.had_a_program for other in awaited):
        return True
    is_below = any(other.priority > own.priority for other in awaited)
    return is_below and not (registry.has_time_to_copy_all() and _all_fit_on_one_worker(registry, placement))


def _all_fit_on_one_worker(registry: JobRegistry, placement: Placement) -> bool:
    """Whether the smallest worker could hold all that the jobs have reserved, however uneven the blocks."""
    shares = memory.divide(min(member.memory_limit_bytes or 0 for member in placement.members))
    reserved = [record.reserved for record in registry.table.records.values() if record.serving]
    task_bytes = sum(len(placement.members) * own.task_bytes + own.working_bytes for own in reserved)
    room_bytes = min(shares.data_bytes, shares.common_bytes - shares.task_bytes)
    data_bytes = sum(own.data_bytes + own.particle_bytes for own in reserved)
    return task_bytes <= shares.task_bytes and data_bytes <= room_bytes


def _has_older_directory(registry: JobRegistry, job: FromWorker) -> bool:
    """Whether the job still has runs that its recorder's directory was restored to undo."""
    assert registry.run
    version, runs = job.version, [segment.run for segment in job.compiled.saved.segments]
    is_restart = version.is_kept and not (
        version.goes_on_in(registry.run.id) or registry.running(version.name)
    )
    # The recorder may have saved a run since the worker read the directory.
    as_read = replace(version, saved_run=version.saved_before)
    return is_restart and as_read.is_older_copy(registry.table.history(version), runs)


def _lacks_directory(registry: JobRegistry, job: FromWorker, spec: JobSpec, entrance: Entrance) -> bool:
    """Whether its states would lack steps only because a directory that had runs is not to be found."""
    version = job.version
    if job.compiled.saved.segments:
        return False
    with_state = [own for own in spec.analyses if own.states.signature and own.states.signature.shapes]
    if all(segment.unserved for segment in registry.table.history(version).segments):
        return bool(version.resumed_run and with_state)
    is_restart = not (version.goes_on_in(spec.run) or registry.running(version.name))
    has_runs = version.is_kept and bool(version.saved_run)
    return is_restart and has_runs and any(_has_gone_back(own, entrance) for own in with_state)


def _has_gone_back(analysis: AnalysisSpec, entrance: Entrance) -> bool:
    """Whether the analysis has been past the restart's step, and the workers have no state for that."""
    history, first_step = entrance.history, entrance.first_step
    reached = max((state.step for state in snapshots.usable(history, analysis.name)), default=0)
    has_passed = any(
        own.analysis == analysis.name and own.state_version >= first_step for own in history.snapshots
    )
    return has_passed and bool(analysis.steps.between(reached, first_step))


def _adopted(
    registry: JobRegistry, job: FromWorker, spec: JobSpec, entrance: Entrance
) -> dict[str, Snapshot]:
    """The states that its analyses adopt. It raises a ValueError if one of those is not to be had."""
    version, earlier = job.version, job.version.earlier_legs(spec.run)
    start = (
        registry.admission.run_state.schedule.reached if version.joined == spec.run else entrance.first_step
    )
    # A leg is no restart, so only the step at which the job began in the whole run counts.
    start = min([start, *(span.first for span in earlier)])
    wanted = {} if any(span.job and span.first < span.end for span in earlier) else version.adopt
    return adoption.due(wanted, spec, entrance.history, job.compiled.to_adopt, start)


def _ever_smaller(
    registry: JobRegistry, placement: Placement, spec: JobSpec, version: JobVersion | None
) -> Iterator[tuple[JobSpec, list[str]]]:
    """The job, and then what it may make do with, each with the analyses that are left out.

    Any job may keep the states of only its latest checkpoint. One that has run in an earlier leg may also go
    on without its largest analyses, unless a lost worker is only silent, and may return by itself.
    Only a job that was refused whole is tried again then.
    """
    assert registry.run
    may_return = any(member.name in placement.departed for member in placement.absent)
    may_shrink = version and version.goes_on_in(spec.run) and not may_return
    for left_out in chain([[]], leaving_out.larger_parts(registry.run, spec) if may_shrink else ()):
        yield (rest := leaving_out.without(spec, left_out)), left_out
        if any(analysis.snapshots > 1 for analysis in rest.analyses):
            analyses = [replace(analysis, snapshots=min(1, analysis.snapshots)) for analysis in rest.analyses]
            yield replace(rest, analyses=analyses), left_out
