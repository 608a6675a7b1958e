# 1303: A cancel just after a failover hides the last results

State: fixed. Harm: lost. Found by the simulator's seed 1970331, and not shown on real processes.

## How it showed

One of two machines was walled off, and a job was cancelled during the failover. A reader already had the result of step 71. The job's results then ended before that step, so a later reader never got it.

## Cause

The new epoch resumed after step 71, but the scheduler's cursor was still a step behind. It catches up with the coordinator's first report of a commit.
A coordinator that has committed nothing in the epoch, as while the cluster is in doubt, counts as stopped at once. The job then ended at its cursor.

## Fix

A cancelled job ends at its cursor or at the step where the epoch resumed, whichever is later.

## Test

`test_a_cancel_during_a_failover_keeps_the_results_that_the_scheduler_had_yet_to_hear_of` in `tests/simulated/jobs/test_cancelling.py`. The seed passed with the fix too, but later changes of timing have moved its story.

## What did not work

The same story without holding the commits back passed on the old code.
