"""Turns a submitted dict or a stream into a recipe for the rest of its run, when its ranks redistribute.

The recipe is the job's transcript, and has the job's id. Until then the job is like any other.
"""

from msgspec.structs import replace

from tailrace.protocol.control import endings
from tailrace.protocol.control.jobs import AnalysisSpec
from tailrace.protocol.control.placement import Attempt, Campaign, JobEntry, Pipeline
from tailrace.protocol.restarts.dicts import signature_of
from tailrace.protocol.restarts.segments import new_segment
from tailrace.protocol.state import legs
from tailrace.protocol.state.snapshots import History, RestoreSource
from tailrace.scheduler.jobs.registry import JobRegistry
from tailrace.scheduler.jobs.replacements import has_been_cut_short, undo


def hand_over(registry: JobRegistry) -> None:
    """At the end of a leg, decides how each dict and stream goes on, whether or not it has started."""
    end = registry.admission.run_state.schedule.reached
    for job in registry.own_jobs():
        if job.campaign or job.is_peek or job.id not in registry.specs or not job.asks_from(end):
            continue
        namesakes = registry.running(job.name)
        replacements = namesakes[[other.id for other in namesakes].index(job.id) + 1 :]
        if any(map(registry.has_started, replacements)) or has_been_cut_short(registry, job):
            continue
        recipe = registry.table.active_campaign(job.name)
        # Only a job that has started is known to have all of its fragments on two workers.
        spec = registry.specs[job.id]
        if spec.transcript or (spec.transcript_fragments and registry.has_started(job)):
            _make_recipe(registry, job, is_being_replaced=bool(replacements or recipe))
            if recipe and any(attempt.run == job.run and attempt.error for attempt in recipe.attempts):
                undo(registry, job.name, recipe.id)
        else:
            registry.leave_behind(job, endings.LEFT_BEHIND)


def _make_recipe(registry: JobRegistry, job: JobEntry, is_being_replaced: bool) -> None:
    """One that is being replaced returns if its replacement is refused."""
    run, spec = registry.run, registry.specs[job.id]
    assert run
    segment = new_segment(run, run.first_step)
    campaign = Campaign(
        job.id,
        job.name,
        job.priority,
        spec.deadline_s,
        saved="",
        cluster=job.id,
        joined=run.id,
        state="replaced" if is_being_replaced else "active",
        may_return=is_being_replaced,
        attempts=[Attempt(run.id, job.id)],
        history=History([replace(segment, unserved=False)]),
        first_run=run.id,
        is_dict=True,
        transcript=registry.keep_transcript(job.id),
    )
    registry.table.put_campaign(campaign)
    pipelines = list(map(_with_past, job.pipelines, spec.analyses))
    holders = tuple(pipeline.id for pipeline in pipelines)
    registry.table.put(replace(job, campaign=job.id, pipelines=pipelines, state_holders=holders))


def is_unread(registry: JobRegistry, campaign: Campaign) -> bool:
    """Whether it is a stream whose readers have yet to finish an earlier leg, which has all of its memory."""
    earlier = (job for job in registry.jobs.values() if registry.run and job.run != registry.run.id)
    return campaign.is_dict and any(
        job.campaign == campaign.id and job.is_stream and not job.is_recorded for job in earlier
    )


def finish_recipes(registry: JobRegistry, leg: str) -> None:
    """Retires the transcripts that will get no further step, which frees their names and their states."""
    for campaign in [c for c in registry.table.campaigns.values() if c.is_dict and c.is_active]:
        latest = registry.jobs.get(campaign.attempts[-1].job) if campaign.attempts else None
        has_had_all_steps = latest is not None and latest.run == leg and latest.is_over
        if registry.ended or has_had_all_steps or not legs.is_same_run(campaign.first_run, leg):
            registry.table.retire_campaign(campaign.name, "finished")


def _with_past(pipeline: Pipeline, analysis: AnalysisSpec) -> Pipeline:
    if not (analysis.states.slots or analysis.states.history):
        return pipeline
    signature = signature_of(analysis.states)
    past = RestoreSource(signature, pipeline.id, checkpoints=1, note="")
    return replace(pipeline, past=past, checkpoint_places=past.checkpoints)
