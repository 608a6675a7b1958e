"""Writes down which steps each recipe, dict or stream owes in the present leg. See `protocol/control/chains`.

The span of the present leg follows from the job table and the run state, and is worked out anew at each turn.
It is final once the next leg or run has opened. One install brings both, so a new scheduler finds both.
"""

from msgspec.structs import replace

from tailrace.protocol.control.placement import Attempt, Campaign, JobEntry, Span
from tailrace.protocol.state import legs
from tailrace.scheduler.jobs.registry import JobRegistry

EXACT_SPANS = 48
"""Before the last so many, the spans of one run are merged, unless the cluster still has their programs."""
MOST_SPANS = 256


def note(registry: JobRegistry, *, is_leg_end: bool = False) -> None:
    """With `is_leg_end`, the run state has ended although the run goes on."""
    if (run := registry.run) is None:
        return
    for campaign in list(registry.table.campaigns.values()):
        spans = campaign.spans
        attempt = next((attempt for attempt in campaign.attempts[-1:] if attempt.run == run.id), None)
        if not spans or spans[-1].run != run.id:
            if not (attempt or (registry.open_run and campaign.awaits(run.id))):
                continue
            spans = [
                *_merged(spans, registry),
                Span(spans[-1].number + 1 if spans else 0, run.id, run.first_step),
            ]
        span = _present(registry, campaign, spans[-1], attempt, is_leg_end)
        if (spans := [*spans[:-1], span]) != campaign.spans:
            registry.table.put_campaign(replace(campaign, spans=spans))


def _present(
    registry: JobRegistry, campaign: Campaign, span: Span, attempt: Attempt | None, is_leg_end: bool
) -> Span:
    run, run_state = registry.run, registry.admission.run_state
    assert run
    if span.is_closed and attempt and not attempt.error and attempt.job not in registry.jobs:
        return span  # Its program was over long ago, and is forgotten.
    program = _program(registry, campaign, attempt)
    span = replace(
        span,
        job=program.id if program else 0,
        refusal=attempt.error if attempt else "",
        left_out=_left_out(registry, campaign, span, program) if program else (),
    )
    is_retired = not (campaign.is_living or campaign.state == "finished")
    if span.is_closed and is_retired:
        return span
    if run_state.has_ended:
        span = replace(span, end=run_state.end, ending=None if is_leg_end else run_state.schedule.aborted)
    elif is_retired and (program is None or program.is_over):
        span = replace(span, end=run_state.schedule.reached, ending="")
    else:
        return span
    if program is None:
        end = min([span.end, *_taken_over_at(registry, campaign)])
        owes_nothing = campaign.joined == run.id or run.is_sequel or _is_served_for(registry, campaign)
        return replace(span, first=end if owes_nothing else min(span.first, end), end=end)
    end = min(span.end, max(map(run_state.end_of, program.pipelines))) if is_retired else span.end
    first = max(run.first_step, min(run_state.first_of(pipeline) or 0 for pipeline in program.pipelines))
    ran_from = tuple(
        (name, step)
        for pipeline in program.pipelines
        for name in pipeline.sharers or [pipeline.name]
        if name in span.left_out and not pipeline.left_out
        for step in pipeline.steps.between(first, end)[:1]
    )
    return replace(span, first=min(first, end), end=end, ran_from=ran_from)


def _left_out(registry: JobRegistry, campaign: Campaign, span: Span, program: JobEntry) -> tuple[str, ...]:
    """The analyses that have had a state earlier in the run, or were to have one, and have none here."""
    names = {*span.left_out, *(pipeline.name for pipeline in program.pipelines if pipeline.left_out)}
    for before in [earlier for earlier in campaign.earlier_legs(span.run) if earlier.job][-1:]:
        pipelines = registry.jobs[before.job].pipelines if before.job in registry.jobs else []
        names.update(before.left_out, (pipeline.name for pipeline in pipelines if pipeline.past))
    return tuple(sorted(names - {pipeline.name for pipeline in program.pipelines if pipeline.past}))


def _program(registry: JobRegistry, campaign: Campaign, attempt: Attempt | None) -> JobEntry | None:
    """One that a replacement has cancelled before it started gives no result, so it does not count."""
    job = registry.jobs.get(attempt.job) if attempt else None
    is_void = job and job.is_over and not job.has_served and campaign.state == "replaced"
    return None if is_void else job


def _is_served_for(registry: JobRegistry, campaign: Campaign) -> bool:
    """Whether the job that it replaces has a program in the present leg, and so gives that leg's results."""
    assert registry.run
    replaced = (old for old in registry.table.campaigns.values() if old.state == "replaced")
    spans = (span for old in replaced if old.name == campaign.name for span in old.spans[-1:])
    return campaign.is_active and any(span.job and span.run == registry.run.id for span in spans)


def _taken_over_at(registry: JobRegistry, campaign: Campaign) -> list[int]:
    """The step from which the job's replacement owes the present leg's results, if that is known."""
    run, run_state = registry.run, registry.admission.run_state
    assert run
    if campaign.state != "replaced":
        return []
    if (heir := registry.table.active_campaign(campaign.name)) and heir.joined != run.id:
        return [run.first_step]
    firsts = (run_state.first_of(job.pipelines[0]) for job in registry.running(campaign.name))
    return [first for first in firsts if first is not None]


def _merged(spans: list[Span], registry: JobRegistry) -> list[Span]:
    """A merged span names a forgotten program if any of its parts did, so that readers miss all its steps."""
    older: list[Span] = []
    for span in spans[:-EXACT_SPANS]:
        last = older[-1] if older else None
        if last and legs.is_same_run(last.run, span.run) and not registry.jobs.keys() & {last.job, span.job}:
            older[-1] = _joined(last, span)
        else:
            older.append(span)
    spans = [*older, *spans[-EXACT_SPANS:]]
    return [span for span in spans[:-MOST_SPANS] if span.job in registry.jobs] + spans[-MOST_SPANS:]


def _joined(earlier: Span, later: Span) -> Span:
    """A state is carried over the whole of a span, so only an analysis that sat out both is left out."""
    served = [span for span in (later, earlier) if span.job] or [later]
    left_out = tuple(name for name in served[0].left_out if name in served[-1].left_out)
    first_runs = dict(later.ran_from) | dict(earlier.ran_from)
    ran_from = tuple((name, step) for name, step in first_runs.items() if name in left_out)
    return replace(later, first=earlier.first, job=served[0].job, left_out=left_out, ran_from=ran_from)
