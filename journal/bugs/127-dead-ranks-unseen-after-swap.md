# 127: A dead simulation goes unnoticed if its workers are retired

State: partly fixed. Harm: stops. Found by the core tester.

## How it showed

A simulation was killed, and its workers were replaced within 5 s. The run stayed open for good.

## Cause

Only the workers that had seen the links close knew of the deaths, and that left with them.

## Fix

A worker's `Report` names the ranks whose links have closed, and `Install` hands that to their new primaries.

A primary also used to take a dead rank's last bytes for a sign of life, and told the standby to forget the close. If it then failed itself, nobody knew of the death. It now does so only while its own control link to the rank is open.

**What remains:** no worker sees a death if a child of a raw `clone` keeps the rank's sockets, or if the rank holds the GIL from before both of its holders left until it dies. The run then ends with the next simulation, or `give-up ranks`.
One death that is seen is enough, since an aborted run gives up the ranks that have no link after 30 s.

In both, nothing that the cluster can see changes when the rank dies. The child keeps every link open, as a paused rank does, and the rank with the GIL has no link left to close. Ending such a run would end a paused simulation's too.
The last holder could stay until the rank has moved. That was not built, because a paused rank would then keep a worker from stopping for as long as the pause lasts.
Every rank could also keep an idle link to the scheduler. That was not built either. The link is gone after a restart of the scheduler, unless every rank dials the new one, whose traffic must not grow with the ranks.

## Test

`test_the_death_of_ranks_is_noticed_although_the_workers_that_saw_it_leave` in `tests/simulated/recovery/test_evidence.py`, which fails without the fix. The case passes.

For what remains, `test_the_death_of_ranks_is_noticed_although_they_held_the_gil_while_their_workers_left` in `tests/simulated/recovery/test_evidence.py` is expected to fail.
It has the ranks that hold the GIL, and not the raw `clone`.

## Cost

A report and an install may list ranks.
