"""`submit(resume=BACKUP, replace=True)` silently goes on from a trial's state, and not from the backup that
it names.

Steps 0 to 19 are saved. A trial goes back to step 10 with other values. CHANGELOG.md: "To undo a rollback,
restart from a copy of the directory that was made before it." Expected: the restart at 20 has the backup's
sum, 210, or a refusal or a `reason`. The control cancels the job in place of `replace=True`.
"""

from common import CONTROL, run
from extra import Cluster, shell, total, whole_run

import tailrace


def case(folder):
    with Cluster(folder) as cluster, tailrace.Client(cluster.address) as client:
        job = client.submit(total, name="edge")
        whole_run(cluster, job, 0, 20)
        job.save(folder / "edge.state")
        shell("cp -a edge.state before-trial", folder)
        whole_run(cluster, job, 10, 20, base=1000)
        job.save(folder / "edge.state")
        if CONTROL:
            job.cancel()
        try:
            job = client.submit(total, name="edge", resume=folder / "before-trial", replace=not CONTROL)
        except (tailrace.JobRefused, ValueError) as error:
            return True, "the backup's state, or a refusal", repr(error)
        first = whole_run(cluster, job, 20, 21)[0]
    got = f"{first.value}, {first.status}, since={first.since}, reason={first.reason!r}"
    return first.value == 210 or bool(first.reason), "the backup's sum, 210", got


run(case)
