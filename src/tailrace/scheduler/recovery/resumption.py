"""What the workers' reports on a sealed epoch add up to. These functions change nothing."""

from collections import Counter
from collections.abc import Mapping, Set
from fractions import Fraction
from operator import attrgetter

from msgspec.structs import replace

from tailrace.protocol.control.placement import FORFEIT, Head, Pipeline, Placement
from tailrace.protocol.control.run_state import Ledger
from tailrace.protocol.wire.messages import Report

_step = attrgetter("step")


def age(placement: Placement, ledger: Ledger) -> tuple[bool, int, int, int]:
    """Returns a sort key by which newer placements and ledgers come later."""
    return bool(placement.run), placement.epoch, placement.revision, ledger.notice.serial


def newest(reports: Mapping[str, Report]) -> tuple[str, Placement, Ledger]:
    """The latest placement, a worker that has its documents, and the latest ledger of its epoch.

    Changes of the jobs and ledgers travel by different paths, so the two may come from different workers.
    """
    worker = max(reports, key=lambda name: age(reports[name].placement, reports[name].ledger))
    placement = reports[worker].placement
    ledgers = (report.ledger for report in reports.values() if report.placement.epoch == placement.epoch)
    return worker, placement, max(ledgers, key=lambda ledger: ledger.notice.serial)


def is_majority(placement: Placement, workers: Set[str]) -> bool:
    """Whether these workers are more than half of the placement's.

    Each machine counts as one, split evenly among its workers, so the loss of one machine is never a majority
    unless it is the only one. No scheduler goes on while a majority is silent. A majority that still has a
    placement therefore proves that there is no later one.
    """
    sizes = Counter(member.machine for member in placement.members)
    here = Counter(member.machine for member in placement.members if member.id in workers)
    return 2 * sum(Fraction(count, sizes[machine]) for machine, count in here.items()) > len(sizes)


def may_miss_results(placement: Placement, reported: Set[str]) -> bool:
    """Whether both coordinators of some pipeline are missing, so that nobody knows what it has published."""
    pipelines = [pipeline for job in placement.jobs if not job.is_over for pipeline in job.pipelines]
    return any(
        all(placement.members[each].id not in reported for each in pipeline.coordinators)
        for pipeline in pipelines
    )


def resumed(
    pipeline: Pipeline,
    before: Placement,
    reports: Mapping[str, Report],
    ledger: Ledger,
    verdicts_unknown: bool,
) -> Pipeline:
    """Resumes after the last record that every surviving coordinator holds, as an analyst may have seen it.

    A record that one of them lacks was never visible. Building on it would rest on a single copy.
    """
    ledger, track = ledger.seen_by(pipeline), ledger.tracks.get(pipeline.id)
    if pipeline.span:
        return pipeline
    committed = max(pipeline.resume, track.head if track else Head(), key=_step)
    held = [
        report.heads.get(pipeline.id, Head()) if report.placement.epoch == before.epoch else Head()
        for coordinator in pipeline.coordinators
        if (report := reports.get(before.members[coordinator].id))
    ]
    resume = max(committed, min(held, key=_step, default=committed), key=_step)
    if held and not verdicts_unknown:
        return replace(pipeline, resume=resume)
    if track is None:
        return pipeline
    forfeited = 1 + max([ledger.notice.reached, *ledger.notice.offers, *ledger.notice.admitted])
    return replace(pipeline, resume=replace(resume, base=FORFEIT), forfeited=forfeited)
