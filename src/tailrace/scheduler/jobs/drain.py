"""Jobs that outlive their run, because an analysis is still at work and the next simulation has come.

Such a job gets no more steps. It keeps those that it has accepted, and finishes them beside the next run.
"""

from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from tailrace.protocol.control.placement import Backlog, Draining, JobEntry
from tailrace.protocol.control.run_state import Cursor, RunState
from tailrace.protocol.wire.messages import Report
from tailrace.scheduler.flow.ledger import Ledger
from tailrace.scheduler.placement.demand import Demand


def start_draining(
    job: JobEntry, run_state: RunState, demand: Demand, ledger: Ledger
) -> tuple[JobEntry, dict[int, Cursor]]:
    """The job and its cursors, with all that they need to know of a run that is about to be forgotten."""
    states = {claim.pipeline: claim.spec.state_bytes.total for claim in demand.claims}
    # The demand lacks a job that is set aside.
    pipelines, cursors, static_bytes = [], {}, int(np.sum(demand.static.get(job.id, 0)))
    job_pieces = ledger.pieces_of([pipeline.id for pipeline in job.pipelines], run_state)
    run_pieces = ledger.pieces_of(demand.pipelines, run_state)
    for pipeline in job.pipelines:
        cursor = run_state.cursors[pipeline.id]
        # A finished pipeline has only its final state, and a recipe's next job reserves the room for that.
        is_finished = cursor.watermark.step >= run_state.end_of(pipeline)
        versions = 2 if not is_finished else 0 if job.state_holders else 1
        state_bytes = versions * states.get(pipeline.id, 0)
        if not is_finished:  # The job's static arrays count once.
            state_bytes, static_bytes = state_bytes + static_bytes, 0
        backlog = Backlog(ledger.pieces_of([pipeline.id], run_state), job_pieces, run_pieces, state_bytes)
        draining = Draining(run_state.end_of(pipeline), run_state.schedule.unknown_before, backlog=backlog)
        pipelines.append(replace(pipeline, phase=draining))
        cursors[pipeline.id] = replace(cursor, is_draining=True, provisional=[])
    return replace(job, pipelines=pipelines, aborted=job.aborted or run_state.schedule.aborted), cursors


def with_timestamps(job: JobEntry, reports: Mapping[str, Report]) -> JobEntry:
    """Copies the timestamps from the workers' reports into a draining job.

    Only the workers know them, and the next run's timestamps will overwrite them there.
    A worker that was silent may bring more in a later epoch.
    """
    theirs = (report for report in reports.values() if report.placement.run == job.run)
    known = [
        timestamp
        for pipeline in job.pipelines[:1]
        if pipeline.draining
        for timestamp in pipeline.draining.timestamps
    ]
    known += [timestamp for report in theirs for timestamp in report.timestamps]
    timestamps = list({timestamp.step: timestamp for timestamp in known}.values())
    return replace(
        job,
        pipelines=[
            replace(n, phase=replace(n.draining, timestamps=timestamps)) if n.draining else n
            for n in job.pipelines
        ],
    )
