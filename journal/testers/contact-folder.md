# The tester `core`: the contact file's folder, and first steps

I read the commits `9e0b96d7` and `458b3434`, and found 5031 to 5040. Three of them (5034, 5036 and 5038) pass on the last release. The others are what is left of 4501, 4502, 4505, 4506 and 4520, or break the manual's new sentence on mending.

## The soaks

I took the earlier tester's soak and its NumPy checker, and added faults of the folder, a client that steers all the time, and a check that rank 0's value never goes back. So only those parts are my own.
Nodes were killed, paused, cut off, retired or given damaged links. Most of these faults came within 3 s of one of the folder: the file or log was removed, restored from an earlier copy of the same cluster, swapped, moved away, read-only, full or stalled (by a paused FUSE mount). Seven soaks also had faults at the start and end of runs, and in some the simulation was killed or held the GIL.

In 18 soaks, with 238 faults of nodes and 9,923 steps, the checker found nothing wrong. It covers values, order, one verdict for all ranks, states across runs, endings, peeks, replacements and memory. It does not measure G4 or G5. The longest `put` took 152 ms. The longest gap in the results was 25 s, which is as long as the folder was ever unusable.

## What else held

- `steer` on 12 workers was confirmed within 0.7 s, with no job, an idle run or a running one. Eight values that ended their run were all confirmed, and none reached the next run.
- A lower job that overran its deadline for 54 steps cost a higher one nothing. It did get healthy workers relieved.
- `tailrace stop` with a paused worker, and then removing the file, gave an empty cluster. The old worker, once woken, joined it without its job.

## Leads

- A scheduler's crash just after workers join: it was replaced in 7 of 7 tries.
- A pause of 30 s in the middle of a task: a later hang was still found in 10 s (one try).
- A stalled file system: it held in the soaks.
- The other leads of `core` were not tried.

## New leads

- A client that is opened in a copy of the folder, before the copy's scheduler starts, later listed the original's workers (seen once). `stop_cluster` stops each worker of its placement directly, so it might end the original's.
- By the code, a worker that waits to join on a full disk, and is then ended, seals the epoch and stops everything (`Scheduler.closed`).
- The file `workers` in the log's folder is written only when the list changes, so it is not put back after a removal. Ranks would then all ask the scheduler (G5).
- `cp job/* copy/` leaves the hidden log out. If the scheduler that the file names is dead, a new one there gets the living cluster's id and token, and a later epoch.
- Whether halving `CLAIMED_PEAKS` lets large analyses pass the limit more often was not measured.
