# 1323: Static arrays overfill the workers beside a backlog of their own run

State: fixed. Harm: promise. Found by the tester of the fixes to votes, copies and memory. 0.5.0 refuses the job of this case.

## How it showed

A slow job's backlog took about 440 MB on each of two workers with a limit of 1 GB. A second job then read a static mesh of 520 MB.
The ranks sent the mesh at once, though that job got no step, and a worker took 1,025 and 1,044 MB in two runs. Without the backlog it took 967 MB.

## Cause

A job is admitted if the plan has room for its static arrays and a step. The steps that were admitted under the larger budget stay until they are committed.
The schedule's flag for static arrays looked only for the jobs of earlier runs, as in [1103](1103-static-arrays-overfill-beside-draining-jobs.md).
The code before [1162](1162-late-jobs-wait-for-static-arrays.md)'s fix took 1,023 MB, so waiting for an offer is not enough either.

## Fix

The schedule now lists the jobs whose static arrays are due. A job is listed once the steps in use fit in the budget that has room for its arrays, or at once if those take at most 1 MiB.
Until then it shares no step that was promised before it came, and its priority is offered none, which lets the backlog shrink. The same rule now covers the jobs of earlier runs.

The case peaked at 616 MB.

## Test

`test_a_static_array_waits_for_the_room_that_a_backlog_of_its_own_run_takes` in `tests/cluster/bridge/test_waiting_and_backlogs.py`. Its second form has a higher job that is sent only summaries, which no check of memory held back.

## Cost

The new job skips steps while the backlog has its room, even if it needs only summaries besides. [1744](1744-equal-newcomer-starves-an-alert.md) says when its equals skip with it.

## What did not work

Two ways were not built.

- Holding the job's start back would have made `submit` wait for as long as the backlog lasts.
- Letting the list alone decide would be simpler. But a rank can put a step for a new job before the list reaches it, and would then have that step accepted without the arrays. So an offer still makes them due.
