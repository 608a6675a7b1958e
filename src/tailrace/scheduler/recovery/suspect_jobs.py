"""Which jobs to cancel, once one scheduler after another has crashed before it had the cluster running again.

A scheduler that runs out of memory leaves no word of the cause. So each further one tries without another
job, the newest first, and at last without any. A try that crashes before its first epoch cancels nothing.
"""

from msgspec.structs import replace

from tailrace.protocol.control.job_records import JobVersion
from tailrace.protocol.control.placement import Placement

CRASHES_BEFORE_REQUESTS_WAIT = 2
"""From then on requests wait until the cluster runs, so that no job is blamed for a request's crash."""
CRASHES_BEFORE_CANCELLING = 4


def suspects(placement: Placement, crashes: int) -> list[JobVersion]:
    if crashes < CRASHES_BEFORE_CANCELLING:
        return []
    active = [record.latest for record in placement.records if record.latest]
    active.sort(key=lambda job: -job.revision)
    tries = [*([job] for job in active), active]
    return tries[(crashes - CRASHES_BEFORE_CANCELLING) % len(tries)]


def without(placement: Placement, cancelled: list[JobVersion]) -> Placement:
    """The placement with these jobs being cancelled, so that nothing opens or plans for them."""
    ids = {version.id for version in cancelled}
    jobs = [
        replace(job, state="cancelling") if job.state == "running" and job.version in ids else job
        for job in placement.jobs
    ]
    return replace(placement, jobs=jobs)
