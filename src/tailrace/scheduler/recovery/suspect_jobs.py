"""Which jobs to cancel, once one scheduler after another has crashed before it had the cluster running again.

A scheduler that runs out of memory leaves no word of the cause. So each further one tries without another
job, the newest first, and at last without any. A try that crashes before its first epoch cancels nothing.
"""

from msgspec.structs import replace

from tailrace.protocol.control.placement import Campaign, JobEntry, Placement

CRASHES_BEFORE_REQUESTS_WAIT = 2
"""From then on requests wait until the cluster runs, so that no job is blamed for a request's crash."""
CRASHES_BEFORE_CANCELLING = 4


def suspects(placement: Placement, crashes: int) -> list[JobEntry | Campaign]:
    if crashes < CRASHES_BEFORE_CANCELLING:
        return []
    active: list[JobEntry | Campaign] = [job for job in placement.running() if not job.campaign]
    active += [campaign for campaign in placement.campaigns if campaign.is_active]
    active.sort(key=lambda job: -job.revision)
    tries = [*([job] for job in active), active]
    return tries[(crashes - CRASHES_BEFORE_CANCELLING) % len(tries)]


def without(placement: Placement, cancelled: list[JobEntry | Campaign]) -> Placement:
    """The placement with these jobs being cancelled, so that nothing opens or plans for them."""
    ids = {job.id for job in cancelled}
    jobs = [
        replace(job, state="cancelling") if job.state == "running" and ids & {job.id, job.campaign} else job
        for job in placement.jobs
    ]
    return replace(placement, jobs=jobs)
