"""Carries a dict or a stream over to the next leg, whose program a worker compiles from its transcript."""

from msgspec.structs import replace

from tailrace.protocol.control import endings
from tailrace.protocol.control.job_records import JobVersion
from tailrace.protocol.control.jobs import AnalysisSpec
from tailrace.protocol.control.placement import Pipeline
from tailrace.protocol.restarts.dicts import signature_of
from tailrace.protocol.restarts.segments import new_segment
from tailrace.protocol.state.snapshots import History, RestoreSource
from tailrace.scheduler.jobs.registry import JobRegistry


def hand_over(registry: JobRegistry) -> None:
    """At the end of a leg, keeps the transcript and the states of each dict that was submitted in it."""
    run, table, end = registry.run, registry.table, registry.admission.run_state.schedule.reached
    assert run
    for job in registry.own_jobs():
        version, spec = table.versions[job.version], registry.specs.get(job.id)
        if version.ending or not (version.is_one_program and job.asks_from(end)) or job.is_peek:
            continue
        if spec is None:
            if job.state == "running":
                registry.leave_behind(job, endings.SET_ASIDE)
            continue
        # Only a job that has started is known to have all of its fragments on two workers.
        if spec.transcript or (spec.transcript_fragments and registry.has_started(job)):
            table.put_version(replace(version, transcript=registry.keep_transcript(job.id)))
            table.put_history(version, History([replace(new_segment(run, run.first_step), unserved=False)]))
            pipelines = list(map(_with_past, job.pipelines, spec.analyses))
            table.put(replace(job, pipelines=pipelines, state_holders=tuple(n.id for n in pipelines)))
        else:
            registry.leave_behind(job, endings.LEFT_BEHIND)


def is_unread(registry: JobRegistry, version: JobVersion) -> bool:
    """Whether it is a stream whose readers have yet to finish an earlier leg, which has all of its memory."""
    programs = registry.table.programs(version.name) if version.is_dict else []
    earlier = (job for job in programs if registry.run and job.run != registry.run.id)
    return any(job.version == version.id and job.is_stream and not job.is_recorded for job in earlier)


def is_finished(registry: JobRegistry, version: JobVersion) -> bool:
    """Whether it is a dict that will get no further step."""
    if not (version.is_dict and registry.run):
        return False
    leg, span = registry.run.id, version.span_in(registry.run.id)
    if program := registry.jobs.get(span.job) if span else None:
        return program.is_over or (registry.ended and registry.has_started(program))
    return registry.ended or not (version.transcript and version.transcript.leg.is_same_run(leg))


def _with_past(pipeline: Pipeline, analysis: AnalysisSpec) -> Pipeline:
    if not (analysis.states.slots or analysis.states.history):
        return pipeline
    signature = signature_of(analysis.states)
    past = RestoreSource(signature, pipeline.id, checkpoints=1, note="")
    return replace(pipeline, past=past, checkpoint_places=past.checkpoints)
