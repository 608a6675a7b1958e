"""Putting a status together from the workers' answers."""

import asyncio
from collections import Counter
from contextlib import suppress
from typing import Literal

from msgspec.structs import replace

from tailrace.client.directory import Directory
from tailrace.errors import ClusterError
from tailrace.protocol.control.jobs import FOREVER
from tailrace.protocol.control.placement import Campaign, JobEntry, Member, Placement
from tailrace.protocol.control.run_state import Ledger
from tailrace.protocol.control.status import (
    AnalysisStatus,
    ArrayStatus,
    JobStatus,
    RunStatus,
    Silence,
    Status,
    WorkerStatus,
)
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire.documents import Run


class Survey:
    def __init__(self, directory: Directory) -> None:
        self._directory = directory

    async def status(self) -> Status:
        placement, waiting_for, absent = self._directory.placement, "", []
        vitals = await self._probe(placement)
        if not _tells_all(placement, vitals):
            try:
                overview = await self._directory.describe_once()
                waiting_for, absent = overview.waiting_for, overview.absent
            except ClusterError as error:
                if not any(vitals):
                    raise
                waiting_for = f"the scheduler: {error}"
            if self._directory.placement is not placement:
                placement = self._directory.placement
                vitals = await self._probe(placement)
        current = [each for each in vitals if each and each.ledger.notice.epoch == placement.epoch]
        ledger = max((each.ledger for each in current), key=lambda each: each.notice.serial, default=Ledger())
        stall_s = max((each.stall_s for each in current), default=0.0)
        run = _run(await self._directory.run(placement.run), ledger, stall_s) if placement.run else None
        bottleneck = ledger.bottleneck if placement.fed() else ""
        degradation = _degradation(placement, ledger)
        state: Literal["healthy", "overloaded", "degraded", "recovering"] = "healthy"
        if not _is_current(placement, vitals) or not (ledger.complete or run is None or not absent):
            state = "recovering"
        elif degradation:
            state = "degraded"
        elif bottleneck:
            state = "overloaded"
        jobs = [
            _campaign(each, placement, ledger) if isinstance(each, Campaign) else _job(each, ledger)
            for each in placement.listed()
        ]
        workers = _workers(placement, vitals)
        silent = _silent(absent, workers, current)
        return Status(
            state, placement.epoch, waiting_for, run, jobs, workers, bottleneck, silent, degradation
        )

    async def _probe(self, placement: Placement) -> list[m.Vitals | None]:
        async def probe(member: Member) -> m.Vitals | None:
            with suppress(ClusterError):
                return (await self._directory.caller.ask(member.address, m.Probe(), m.Vitals))[0]
            return None

        return await asyncio.gather(*map(probe, placement.members + placement.benched))


def _is_current(placement: Placement, vitals: list[m.Vitals | None]) -> bool:
    """Whether every worker runs the placement's epoch, and is in touch with a scheduler."""
    serving = vitals[: len(placement.members)]
    return bool(serving) and all(
        each and each.running and each.version[0] == placement.epoch and not each.adrift for each in serving
    )


def _degradation(placement: Placement, ledger: Ledger) -> str:
    if any(worker == standby for worker, standby in enumerate(placement.standbys)):
        return "one worker is left, so state and results have one copy"
    if placement.fed() and not ledger.is_covered:
        return "cover for a lost worker is gone: the jobs would not fit in the memory of one worker fewer"
    return ""


def _tells_all(placement: Placement, vitals: list[m.Vitals | None]) -> bool:
    """Whether the scheduler would have nothing to add."""
    same = all(each and each.version == placement.version and each.ledger.end == FOREVER for each in vitals)
    return bool(placement.running()) and same and _is_current(placement, vitals) and not placement.absent


def _silent(absent: list[Silence], workers: list[WorkerStatus], vitals: list[m.Vitals]) -> list[Silence]:
    """Lists the silent workers and ranks.

    That includes a worker which has just failed to answer this client, and is not yet among the scheduler's
    `absent`.
    """
    unreachable = {each.name for each in workers if each.state == "unreachable"} - {a.name for a in absent}
    ranks = {rank: seconds for each in vitals for rank, seconds in each.silent_ranks.items()}
    return [
        *absent,
        *(Silence("worker", name, 0.0) for name in sorted(unreachable)),
        *(Silence("rank", str(rank), ranks[rank]) for rank in sorted(ranks)),
    ]


def _run(run: Run, ledger: Ledger, stall_s: float) -> RunStatus:
    arrays = [ArrayStatus(layout.name, layout.shape, layout.dtype) for layout in run.layouts.values()]
    notice = ledger.notice
    state: Literal["running", "ended", "aborted"] = "running" if ledger.end == FOREVER else "ended"
    if notice.aborted:
        state = "aborted"
    return RunStatus(
        run.id,
        state,
        run.size,
        arrays,
        notice.reached,
        ledger.accepted,
        ledger.skipped,
        stall_s,
        notice.aborted,
        run.first_step,
        run.started,
    )


def _job(job: JobEntry, ledger: Ledger) -> JobStatus:
    analyses, first = [], None
    for pipeline in job.by_name().values():
        track = ledger.tracks.get(pipeline.id)
        first = pipeline.span[0] if pipeline.span else track.first if track else None
        head = track.head if track and not pipeline.span else pipeline.resume
        suspended, resumed = bool(track and track.suspended), pipeline.past.note if pipeline.past else ""
        analyses.append(AnalysisStatus(pipeline.name, pipeline.steps, head.step, suspended, resumed))
    state: Literal["starting", "running", "finished", "cancelled"] = (
        "cancelled" if job.state == "cancelling" else "starting" if first is None else job.state
    )
    figures = (job.contract_bytes, job.contract_share)
    return JobStatus(job.name, job.run, state, first, *figures, analyses, job.priority, job.id)


def _campaign(campaign: Campaign, placement: Placement, ledger: Ledger) -> JobStatus:
    """Returns the status of the campaign's latest job, under the campaign's own id."""
    status = JobStatus(campaign.name, "", "waiting", None, 0, 0.0, [], campaign.priority, campaign.id)
    for attempt in campaign.attempts[-1:]:
        if attempt.error:
            status = replace(status, run=attempt.run, state="refused", reason=attempt.error)
        for job in (each for each in placement.jobs if each.id == attempt.job):
            status = replace(_job(job, ledger), id=campaign.id)
    if campaign.state != "standing":
        return (
            status
            if status.state in ("running", "finished")
            else replace(status, state="cancelled", reason="")
        )
    if campaign.awaits(placement.run) and placement.run and ledger.end == FOREVER:
        return replace(status, state="starting", reason="")
    return replace(status, state="waiting") if status.state in ("finished", "cancelled") else status


def _workers(placement: Placement, vitals: list[m.Vitals | None]) -> list[WorkerStatus]:
    ranks, found = Counter(placement.primaries), []
    for place, (member, own) in enumerate(zip(placement.members + placement.benched, vitals, strict=True)):
        found.append(
            WorkerStatus(
                name=member.name,
                address=member.address,
                machine=member.machine,
                state="unreachable"
                if not own
                else "serving"
                if place < len(placement.members)
                else "benched",
                ranks=ranks[place],
                memory_bytes=own.memory_bytes if own else 0,
                memory_limit_bytes=member.memory_limit_bytes or 0,
                received_bytes=own.received_bytes if own else 0,
                cpu_s=own.cpu_s if own else 0.0,
            )
        )
    return found
