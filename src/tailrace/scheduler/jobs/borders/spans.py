"""Writes down which steps each version of a job owes in the present leg.

The span of the present leg follows from the job table and the run state, and is worked out at each review.
It is final once the next leg or run has opened. One install brings both, so a new scheduler finds both.
"""

from typing import Any

from msgspec.structs import replace

from tailrace.protocol.control.endings import NO_REASON
from tailrace.protocol.control.job_records import JobRecord, JobVersion, Span
from tailrace.protocol.control.placement import JobEntry
from tailrace.protocol.state.legs import Leg
from tailrace.scheduler.jobs.registry import JobRegistry

EXACT_SPANS = 48
"""Before the last so many, the spans of one run are merged, unless the cluster still has their programs."""
MOST_SPANS = 256


def note(registry: JobRegistry, name: str, *, is_leg_end: bool = False) -> None:
    """With `is_leg_end`, the run state has ended although the run goes on."""
    if (run := registry.run) is None:
        return
    for version in registry.table.record(name).versions:
        record, spans = registry.table.record(name), version.spans
        if not version.span_in(run.id):
            if not (registry.open_run and record.awaits(version, run.id)):
                continue
            number = spans[-1].number + 1 if spans else 0
            spans = [*_merged(spans, registry), Span(number, run.id, run.first_step)]
        if (span := _present(registry, record, version, spans[-1], is_leg_end)) not in version.spans[-1:]:
            registry.table.put_version(replace(version, spans=[*spans[:-1], span]))


def with_last(version: JobVersion, **changes: Any) -> JobVersion:
    return replace(version, spans=[*version.spans[:-1], replace(version.spans[-1], **changes)])


def _present(
    registry: JobRegistry, record: JobRecord, version: JobVersion, span: Span, is_leg_end: bool
) -> Span:
    run, run_state, program = registry.run, registry.admission.run_state, registry.jobs.get(span.job)
    assert run
    if span.is_closed and span.job and program is None:
        return span  # Its program was over long ago, and is forgotten.
    if program and _is_void(registry, record, version, program):
        span, program = replace(span, job=0), None
    span = replace(span, left_out=_left_out(registry, version, span, program) if program else ())
    if span.is_closed and version.is_stopped:
        return span
    if run_state.has_ended:
        span = replace(span, end=run_state.end, ending=None if is_leg_end else run_state.schedule.aborted)
    elif version.is_stopped and (program is None or program.is_over):
        span = replace(span, end=run_state.schedule.reached, ending=NO_REASON)
    else:
        return span
    if program is None:
        end = min([span.end, *_taken_over_at(registry, record, version)])
        owes_nothing = version.joined == run.id or _is_served_for(record, version, run.id)
        first = registry.first_owed(end) if run.is_sequel else min(span.first, end)
        return replace(span, first=end if owes_nothing else first, end=end)
    end = min(span.end, max(map(run_state.end_of, program.pipelines))) if version.is_stopped else span.end
    first = max(run.first_step, min(run_state.first_of(pipeline) or 0 for pipeline in program.pipelines))
    ran_from = tuple(
        (name, step)
        for pipeline in program.pipelines
        for name in pipeline.analyses
        if name in span.left_out and not pipeline.left_out
        for step in pipeline.steps.between(first, end)[:1]
    )
    return replace(span, first=min(first, end), end=end, ran_from=ran_from)


def _left_out(registry: JobRegistry, version: JobVersion, span: Span, program: JobEntry) -> tuple[str, ...]:
    """The analyses that have had a state earlier in the run, or were to have one, and have none here."""
    names = {*span.left_out, *(pipeline.name for pipeline in program.pipelines if pipeline.left_out)}
    for before in [earlier for earlier in version.earlier_legs(span.run) if earlier.job][-1:]:
        pipelines = registry.jobs[before.job].pipelines if before.job in registry.jobs else []
        names.update(before.left_out, (pipeline.name for pipeline in pipelines if pipeline.past))
    return tuple(sorted(names - {pipeline.name for pipeline in program.pipelines if pipeline.past}))


def _is_void(registry: JobRegistry, record: JobRecord, version: JobVersion, program: JobEntry) -> bool:
    """A program that a replacement has cancelled before it started gives no result, so it does not count."""
    has_begun = program.has_served if program.is_over else registry.has_started(program)
    return (
        program.state != "running"
        and not (has_begun or version.is_one_program)
        and record.is_replaced(version)
    )


def _is_served_for(record: JobRecord, version: JobVersion, leg: Leg) -> bool:
    """Whether a version that it replaces has a program in the leg, and so gives that leg's results."""
    spans = (old.span_in(leg) for old in record.versions if record.is_replaced(old))
    return record.is_latest(version) and any(span and span.job for span in spans)


def _taken_over_at(registry: JobRegistry, record: JobRecord, version: JobVersion) -> list[int]:
    """The step from which the version's replacement owes the present leg's results, if that is known."""
    run, run_state = registry.run, registry.admission.run_state
    assert run
    if not record.is_replaced(version):
        return []
    if record.latest and record.latest.joined != run.id:
        return [run.first_step]
    firsts = (run_state.first_of(job.pipelines[0]) for job in registry.running(record.name))
    return [first for first in firsts if first is not None]


def _merged(spans: list[Span], registry: JobRegistry) -> list[Span]:
    """A merged span names a forgotten program if any of its parts did, so that readers miss all its steps."""
    older: list[Span] = []
    for span in spans[:-EXACT_SPANS]:
        last = older[-1] if older else None
        if last and last.run.is_same_run(span.run) and not registry.jobs.keys() & {last.job, span.job}:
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
