# 4111: Redistribute drops the only capture

State: fixed. Harm: lost. Found by the tester `record`, a model.

## How it showed

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

No fault. With 25% more memory than `tailrace plan` asks for, a redistribution destroys the only capture of a running recipe. No later capture displaced it, and no result lists it in `dropped`. Reading it raises `CaptureLost: its job was over and a new job needed the memory`. The old leg's job counts as finished, so its captures give way to the empty quota of the same job's next leg (scheduler/jobs/submission.py:175).

## Cause

An earlier leg's program counted as a finished job, whose captures give way to any job that needs the room.

## Fix

A leg is no restart ([rule 4](../one-record-for-each-job.md)). If the next quota does not fit beside them, the oldest captures become its *tenants* (`scheduler/jobs/borders/tenants.py`): they lie in the room for its first capture, and that capture drops them and lists them in `dropped`. The captures of a job that goes on no longer give way to a new job.

At first they still went, unlisted, if a job that had run before could otherwise not run at all, as after a very uneven redistribution. Now only those do that a recorder has saved. No loss comes before no skips, so the job is treated as any that does not fit a leg ([4129](4129-uneven-redistribution-stops-a-job.md)).

## Test

`test_a_capture_stays_through_redistributions_until_a_later_one_needs_its_room` in `tests/simulated/jobs/test_borders.py`.

`test_a_capture_is_kept_or_listed_as_dropped_after_a_very_uneven_redistribution`, in the same file, gives one of three ranks everything. The capture stays, and a later leg's first capture lists it as dropped.
As an expected failure, this test had its ranks wait for the analysis in the uneven leg. They no longer do, since the job is refused there.

## Cost

A job with room for only one capture waits in each leg, for up to 30 s, until its last program is over and recorded. The captures of many legs can make the cluster refuse a new job.
On nearly full workers, a very uneven leg now skips the steps of an analysis that used to go on at the price of the captures. If that is the only one, `wait_for_analysis` waits until its timeout.

## What did not work

A worker needs only the greater of the tenants and the new quota, so both the capture and the job could often be had. But the plan adds up bytes by rank, and takes that maximum for each rank. Charging the quota alone would let other jobs overfill a worker that holds tenants. We rejected that on paper.
