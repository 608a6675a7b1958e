"""Putting a status together from the workers' answers."""

import asyncio
import time
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from math import ceil
from typing import Literal

from msgspec.structs import replace

from tailrace.client.directory import Directory
from tailrace.client.feed import listings
from tailrace.client.feed.listings import Listing
from tailrace.client.status.diagnosis import Measurements, steps_behind
from tailrace.errors import ClusterError
from tailrace.protocol.control.failure_groups import failure_groups, with_both_copies, worst_loss
from tailrace.protocol.control.job_records import DORMANT
from tailrace.protocol.control.placement import JobEntry, Pipeline, Placement
from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.control.status import (
    AnalysisStatus,
    ArrayStatus,
    JobStatus,
    RunStatus,
    Silence,
    Status,
    WorkerStatus,
)
from tailrace.protocol.state.legs import NO_LEG
from tailrace.protocol.state_machine import TICK_S
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire.documents import Run

MOST_GROUPS = 64
"""A client asks no more workers than this. In a larger cluster, each of them answers for a group."""


class Survey:
    def __init__(self, directory: Directory) -> None:
        self._directory = directory
        self._last_seen = NO_LEG, RunState()
        """A run and its latest state, which stands in while no worker of the present epoch answers."""

    async def status(self) -> Status:
        """A cluster in which nobody answers gets the client's timeout to come back."""
        deadline = time.monotonic() + self._directory.timeout_s
        while True:
            try:
                return await self.status_now()
            except ClusterError:
                if time.monotonic() >= deadline:
                    raise
            await asyncio.sleep(TICK_S)

    async def status_now(self) -> Status:
        placement, waiting_for, absent = self._directory.placement, "", None
        stats = await self._probe(placement)
        if not _tells_all(placement, stats):
            try:
                overview = await self._directory.describe_once(with_run_state=not any(stats))
                if overview.run_state:
                    self._last_seen = self._directory.placement.run, overview.run_state
                waiting_for, absent = overview.waiting_for, overview.absent
            except ClusterError as error:
                if not any(stats):
                    raise
                waiting_for = f"the scheduler: {error}"
            if self._directory.placement is not placement:
                placement = self._directory.placement
                stats = await self._probe(placement)
        if absent is not None:
            placement = _without_the_dead(placement, absent)
        current = [report for report in stats if report and report.version[0] == placement.epoch]
        if run_states := [state for state in _run_states(current) if state.schedule.epoch == placement.epoch]:
            self._last_seen = placement.run, max(run_states, key=lambda run_state: run_state.schedule.serial)
        run_state = self._last_seen[1] if self._last_seen[0] == placement.run else RunState()
        stall_s = max((report.stall_s for report in current), default=0.0)
        measured, run = Measurements(placement, stats), None
        if placement.run:
            run = _run(await self._directory.run(placement.run), run_state, stall_s, measured.period_s)
        diagnosis = measured.diagnose(run_state)
        bottleneck = run_state.bottleneck if placement.fed() else ""
        bottleneck = bottleneck or (diagnosis.finding if diagnosis else "")
        submitted = listings.submitted(placement, with_peeks=True)
        jobs = [_submitted(listing, run_state, measured) for listing in submitted]
        workers = _workers(placement, stats)
        silent = _silent(absent or [], workers, current)
        return Status(
            state_of(placement, stats, run_state, bottleneck),
            placement.epoch,
            waiting_for,
            run,
            jobs,
            workers,
            bottleneck,
            silent,
            degradation_of(placement, run_state),
            placement.departed,
            diagnosis,
            sorted({name for report in stats if report for name in report.waiting_simulations}),
        )

    async def _probe(self, placement: Placement) -> list[m.WorkerStats | None]:
        addresses = [member.address for member in placement.members + placement.benched]
        size = ceil(len(addresses) / MOST_GROUPS) or 1
        groups = (addresses[first : first + size] for first in range(0, len(addresses), size))
        return [
            stats for answers in await asyncio.gather(*map(self._probe_group, groups)) for stats in answers
        ]

    async def _probe_group(self, addresses: list[str]) -> list[m.WorkerStats | None]:
        """Asks the first for all. A worker is unreachable only if it does not answer this client either."""
        answers: dict[str, m.WorkerStats] = {}

        async def probe(address: str) -> None:
            with suppress(ClusterError):
                answers[address] = await self._directory.probe(address)

        if len(addresses) > 1:
            with suppress(ClusterError):
                group, _ = await self._directory.caller.ask(
                    addresses[0], m.ProbeGroup(addresses), m.GroupStats
                )
                answers |= group.answers
        await asyncio.gather(*(probe(address) for address in addresses if address not in answers))
        return [answers.get(address) for address in addresses]


def _run_states(stats: Sequence[m.WorkerStats | None]) -> list[RunState]:
    return [report.run_state for report in stats if report and report.run_state]


def _without_the_dead(placement: Placement, silent: list[Silence]) -> Placement:
    """A placement lists those that were silent when it was made. The scheduler knows which still are."""
    names = {process.name for process in silent}
    return replace(placement, absent=[worker for worker in placement.absent if worker.name in names])


def _is_current(placement: Placement, stats: list[m.WorkerStats | None]) -> bool:
    """Whether every worker runs the placement's epoch, and is in touch with a scheduler."""
    serving = stats[: len(placement.members)]
    return bool(serving) and all(
        report and report.running and report.version[0] == placement.epoch and not report.stale
        for report in serving
    )


def state_of(
    placement: Placement, stats: list[m.WorkerStats | None], run_state: RunState, bottleneck: str = ""
) -> Literal["healthy", "overloaded", "degraded", "recovering"]:
    if not _is_current(placement, stats) or (placement.run and not run_state.complete):
        return "recovering"
    if degradation_of(placement, run_state):
        return "degraded"
    return "overloaded" if bottleneck else "healthy"


def degradation_of(placement: Placement, run_state: RunState) -> str:
    """Why the loss of one worker, or of one of several machines or racks, would not be survived, if so."""
    if any(worker == standby for worker, standby in enumerate(placement.standbys)):
        if len(placement.members) > 1:
            return "state and results have one copy, because the other workers have too little memory"
        return "one worker is left, so state and results have one copy"
    if reason := _why_in_one_group(placement) or _why_racks_are_ignored(placement):
        return reason
    if placement.fed() and not run_state.is_covered:
        loss = worst_loss(failure_groups(placement.members))
        return f"cover for a lost {loss} is gone: the jobs would not fit in the memory of one {loss} fewer"
    return ""


def _why_in_one_group(placement: Placement) -> str:
    """What keeps the second copies from another failure group. Empty if they are there, or there is none."""
    for others, reason in (
        ([], "have too little memory"),
        (placement.benched, "are benched"),
        (placement.absent, "are silent"),
    ):
        groups = failure_groups([*placement.members, *others])
        if (shared := with_both_copies(groups, placement.standbys)) and shared != set(groups):
            kind = min(shared).kind
            where = "in one rack" if kind == "rack" else "on one machine"
            return f"both copies of some data lie {where}, because the other {kind}s' workers {reason}"
    return ""


def _why_racks_are_ignored(placement: Placement) -> str:
    """If all racks share machines, the copies are only kept on different machines."""
    members, racks = placement.members, dict[str, str]()
    if any("" != members[w].rack == members[standby].rack for w, standby in enumerate(placement.standbys)):
        for member in members:
            if member.rack and (known := racks.setdefault(member.machine, member.rack)) != member.rack:
                return (
                    f"both copies of some data lie in one rack, because the workers of {member.machine} name "
                    f"two racks, {known} and {member.rack}"
                )
    return ""


def _tells_all(placement: Placement, stats: list[m.WorkerStats | None]) -> bool:
    """Whether the scheduler would have nothing to add."""
    same = all(report and report.version == placement.version for report in stats)
    is_complete = any(run_state.complete for run_state in _run_states(stats))
    has_ended = any(run_state.has_ended for run_state in _run_states(stats))
    is_steady = same and is_complete and not has_ended and _is_current(placement, stats)
    return bool(placement.running()) and is_steady and not placement.absent


def _silent(absent: list[Silence], workers: list[WorkerStatus], stats: list[m.WorkerStats]) -> list[Silence]:
    """Lists the silent workers and ranks.

    That includes a worker which has just failed to answer this client, and is not yet among the scheduler's
    `absent`.
    """
    unreachable = {worker.name for worker in workers if worker.state == "unreachable"} - {
        a.name for a in absent
    }
    ranks = {rank: seconds for report in stats for rank, seconds in report.silent_ranks.items()}
    return [
        *absent,
        *(Silence("worker", name, 0.0) for name in sorted(unreachable)),
        *(Silence("rank", str(rank), ranks[rank]) for rank in sorted(ranks)),
    ]


def _run(run: Run, run_state: RunState, stall_s: float, period_s: float) -> RunStatus:
    arrays = [
        ArrayStatus(layout.name, (), "particles")
        if layout.columns
        else ArrayStatus(layout.name, layout.shape, layout.dtype)
        for layout in run.layouts.values()
    ]
    schedule, earlier = run_state.schedule, run.counts_before
    state: Literal["running", "ended", "aborted"] = "ended" if run_state.has_ended else "running"
    if schedule.aborted:
        state = "aborted"
    return RunStatus(
        str(run.id),
        state,
        run.size,
        arrays,
        max(schedule.reached, run.first_step),
        earlier.accepted + run_state.accepted,
        max(0, earlier.skipped + run_state.skipped),
        stall_s,
        str(schedule.aborted),
        earlier.first_step,
        run.started,
        period_s,
        run.simulation,
        is_unconfirmed=schedule.aborted.ending == "unconfirmed",
        faults=run.faults or {},
    )


def _analysis(pipeline: Pipeline, run_state: RunState, measured: Measurements) -> AnalysisStatus:
    cursor, (workers, executors) = run_state.cursors.get(pipeline.id), measured.rows_of(pipeline)
    step_s = float(executors["step_s"].max(initial=0))
    return AnalysisStatus(
        pipeline.name,
        pipeline.steps,
        committed=run_state.watermark_of(pipeline).step,
        suspended=bool(cursor and cursor.suspended),
        resumed=pipeline.past.note if pipeline.past else "",
        behind=steps_behind(pipeline, run_state),
        step_s=step_s,
        slowest_worker=workers[executors["step_s"].argmax()] if step_s else "",
        step_cpu_s=float(executors["cpu_s"].sum()),
        step_bytes=int(executors["step_bytes"].sum()),
        memory_bytes=int(executors["memory_bytes"].sum()),
    )


def _job(job: JobEntry, run_state: RunState, measured: Measurements) -> JobStatus:
    analyses, first = [], None
    for pipeline in job.by_name().values():
        first = run_state.first_of(pipeline)
        analyses.append(_analysis(pipeline, run_state, measured))
    state: Literal["starting", "running", "finished", "cancelled"] = (
        "cancelled" if job.state == "cancelling" else "starting" if first is None else job.state
    )
    figures = (job.contract_bytes, job.contract_share)
    return JobStatus(job.name, str(job.run), state, first, *figures, analyses, job.priority, job.id)


def _submitted(listing: Listing, run_state: RunState, measured: Measurements) -> JobStatus:
    """Returns the status of the job's latest program, under the job's own id."""
    status = JobStatus(listing.name, "", "waiting", None, 0, 0.0, [], listing.priority, listing.id)
    if program := listing.last_compiled:
        status = replace(_job(program, run_state, measured), id=listing.id)
    elif refusal := next(reversed(listing.compiled_runs.values()), None):
        status = replace(status, run=str(refusal.run), state="refused", reason=refusal.reason)
    if listing.is_one_program:
        return status
    if not listing.is_active:
        is_refusal_news = status.reason and listing.is_replaced and not listing.has_successor
        stands = status.state in ("running", "finished") or is_refusal_news
        return status if stands else replace(status, state="cancelled", reason="")
    if listing.is_dormant:
        return replace(status, reason=DORMANT)
    if listing.awaits_present_run and not run_state.has_ended:
        return replace(status, state="starting", reason="")
    return replace(status, state="waiting") if status.state in ("finished", "cancelled") else status


def _workers(placement: Placement, stats: list[m.WorkerStats | None]) -> list[WorkerStatus]:
    ranks, found = Counter(placement.primaries), []
    for place, (member, own) in enumerate(zip(placement.members + placement.benched, stats, strict=True)):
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
                damaged_frames=own.damaged_frames if own else 0,
                rack=member.rack,
                cores=own.cores if own else 0.0,
                received_bytes_per_s=own.received_bytes_per_s if own else 0.0,
                receiving_share=own.receiving_share if own else 0.0,
                share=placement.speeds[place] if place < len(placement.speeds) else 1.0,
            )
        )
    return found
