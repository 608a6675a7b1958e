"""Putting a status together from the workers' answers."""

import asyncio
from collections import Counter
from contextlib import suppress
from typing import Literal

from tailrace.client.directory import Directory
from tailrace.errors import ClusterError
from tailrace.protocol import messages as m
from tailrace.protocol.documents import Run
from tailrace.protocol.jobs import FOREVER
from tailrace.protocol.ledger import Ledger
from tailrace.protocol.placement import JobEntry, Member, Placement
from tailrace.protocol.status import AnalysisStatus, ArrayStatus, JobStatus, RunStatus, Status, WorkerStatus


class Survey:
    def __init__(self, directory: Directory) -> None:
        self._directory = directory

    async def status(self) -> Status:
        placement, waiting_for = self._directory.placement, ""
        vitals = await self._probe(placement)
        if not (placement.running() and _is_current(placement, vitals)):
            try:
                waiting_for = (await self._directory.describe_once()).waiting_for
            except ClusterError as error:
                if not any(vitals):
                    raise
                waiting_for = f"the scheduler: {error}"
            if self._directory.placement is not placement:
                placement = self._directory.placement
                vitals = await self._probe(placement)
        current = [each for each in vitals if each and each.ledger.notice.epoch == placement.epoch]
        ledger = max((each.ledger for each in current), key=lambda each: each.notice.serial, default=Ledger())
        state: Literal["healthy", "degraded", "recovering"] = "recovering"
        if _is_current(placement, vitals):
            state = "healthy" if len(placement.members) > 1 else "degraded"
        stall_s = max((each.stall_s for each in current), default=0.0)
        run = _run(await self._directory.run(placement.run), ledger, stall_s) if placement.run else None
        jobs = [_job(job, ledger) for job in placement.jobs]
        return Status(state, placement.epoch, waiting_for, run, jobs, _workers(placement, vitals))

    async def _probe(self, placement: Placement) -> list[m.Vitals | None]:
        async def probe(member: Member) -> m.Vitals | None:
            with suppress(ClusterError):
                return (await self._directory.caller.ask(member.address, m.Probe(), m.Vitals))[0]
            return None

        return await asyncio.gather(*map(probe, placement.members + placement.benched))


def _is_current(placement: Placement, vitals: list[m.Vitals | None]) -> bool:
    serving = vitals[: len(placement.members)]
    return bool(serving) and all(
        v and v.running and v.ledger.notice.epoch == placement.epoch for v in serving
    )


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
    )


def _job(job: JobEntry, ledger: Ledger) -> JobStatus:
    analyses, first = [], None
    for lane in job.lanes:
        track = ledger.tracks.get(lane.id)
        first = lane.span[0] if lane.span else track.first if track else None
        analyses.append(AnalysisStatus(lane.name, lane.steps, (track.head if track else lane.resume).step))
    state: Literal["starting", "running", "finished", "cancelled"] = (
        "starting" if first is None else job.state
    )
    return JobStatus(job.name, job.run, state, first, job.contract_bytes, job.contract_share, analyses)


def _workers(placement: Placement, vitals: list[m.Vitals | None]) -> list[WorkerStatus]:
    ranks, found = Counter(placement.primaries), []
    for place, (member, own) in enumerate(zip(placement.members + placement.benched, vitals, strict=True)):
        found.append(
            WorkerStatus(
                name=f"{member.machine}:{member.address.rpartition(':')[2]}",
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
