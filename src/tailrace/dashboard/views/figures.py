"""The figures of a status, as tables. `tailrace status` prints them, and `/metrics` exports them."""

from typing import NamedTuple

from tailrace.protocol.control.status import JobStatus, Status
from tailrace.protocol.state import legs


class Figure(NamedTuple):
    name: str
    """As Prometheus has it: the unit comes last, and then `_total` if it only ever grows."""
    heading: str
    """Empty if `tailrace status` leaves the figure out."""
    meaning: str
    value: float | str
    """A string is a state."""


class Row(NamedTuple):
    labels: dict[str, str]
    figures: list[Figure]


def latest_jobs(status: Status) -> dict[str, JobStatus]:
    """A name can be used again once its job is over, and then it means the later job."""
    return {job.name: job for job in status.jobs}


def tables(status: Status) -> dict[str, list[Row]]:
    cluster = [
        Figure("state", "state", "Such as healthy, overloaded, degraded or recovering.", status.state),
        Figure("epoch", "epoch", "The number of the current placement.", status.epoch),
    ]
    runs = [
        Row(
            {"run": legs.whole_run(run.id)},
            [
                Figure("state", "state", "Such as running, ended or aborted.", run.state),
                Figure("ranks", "ranks", "Ranks in the run.", run.ranks),
                Figure("steps_total", "steps", "Steps that the fastest rank has put.", run.steps_put),
                Figure("accepted_total", "accepted", "Accepted steps.", run.accepted),
                Figure("skipped_total", "skipped", "Skipped steps.", run.skipped),
                Figure("stall_seconds", "stall", "The slowest rank's time in its latest put.", run.stall_s),
                Figure("period_seconds", "period", "The usual time between steps.", run.period_s),
            ],
        )
        for run in filter(None, [status.run])
    ]
    # Prometheus keeps the label `job` for itself.
    jobs = [
        Row(
            {"job_name": job.name},
            [
                Figure("state", "state", "Such as waiting, running or finished.", job.state),
                Figure("contract_bytes", "contract", "Read by the job on one step.", job.contract_bytes),
                Figure("contract_ratio", "share", "The contract's share of all arrays.", job.contract_share),
                Figure("priority", "priority", "A job is never held back by a lower one.", job.priority),
            ],
        )
        for job in latest_jobs(status).values()
    ]
    analyses = [
        Row(
            {"job_name": job.name, "analysis": analysis.name},
            [
                Figure("next_step", "next step", "All earlier steps are published.", analysis.committed),
                Figure("behind_steps", "behind", "Steps that are put and have no result.", analysis.behind),
                Figure("step_seconds", "time/step", "A step's time on the slowest worker.", analysis.step_s),
                Figure("step_cpu_seconds", "CPU/step", "A step's CPU on all workers.", analysis.step_cpu_s),
                Figure("step_bytes", "reads", "Sent to it for one step.", analysis.step_bytes),
                Figure("memory_bytes", "memory", "Used by all of its executors.", analysis.memory_bytes),
            ],
        )
        for job in latest_jobs(status).values()
        for analysis in job.analyses
    ]
    has_racks = any(worker.rack for worker in status.workers)
    workers = [
        Row(
            {"worker": worker.name, "machine": worker.machine} | ({"rack": worker.rack} if has_racks else {}),
            [
                Figure("state", "state", "Such as serving, benched or unreachable.", worker.state),
                Figure("ranks", "ranks", "Ranks that push to the worker.", worker.ranks),
                Figure("memory_bytes", "memory", "Used by the store and executors.", worker.memory_bytes),
                Figure("memory_limit_bytes", "limit", "The memory limit.", worker.memory_limit_bytes),
                Figure("received_bytes_total", "", "Pieces received.", worker.received_bytes),
                Figure("cpu_seconds_total", "", "Used by the store and executors.", worker.cpu_s),
                Figure("busy_cores", "cores", "Cores in use over the last 10 s.", worker.cores),
                Figure(
                    "received_bytes_per_second", "traffic", "Over the last 10 s.", worker.received_bytes_per_s
                ),
                Figure("link_busy_ratio", "link", "Time with pieces on their way.", worker.receiving_share),
                Figure("damaged_frames_total", "damaged", "Damaged on its links.", worker.damaged_frames),
            ],
        )
        for worker in status.workers
    ]
    return {"cluster": [Row({}, cluster)], "run": runs, "job": jobs, "analysis": analyses, "worker": workers}
