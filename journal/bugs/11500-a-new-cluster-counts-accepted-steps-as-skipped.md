# 11500: A new cluster counts a few accepted steps as skipped

State: fixed. Harm: wrong. Found by the lead, while tracing a test that had failed CI by chance ([705](705-tests-that-fail-now-and-then.md)).

## How it showed

After a cluster was killed and replaced, `status().run.accepted` was one to six steps lower than the number that some rank had seen `accepted`.
That showed in 7 of 18 runs in which only rank 0 promised steps ahead, and so heard its verdicts later than rank 1. Without that change the ranks differed in 1 of 72 runs. No result was wrong or missing.

## Cause

The fix of [8855](8855-after-a-clusters-replacement-all-earlier-steps-count-as.md) began the new run's counts with those of rank 0. Ranks hear a verdict at different times, and the cluster can die in between.

## Fix

The counts begin with the largest that any rank has. A step whose verdict no rank has heard stays `pending` on all of them, and still counts as skipped.

## Test

`test_the_new_cluster_counts_the_steps_that_only_some_ranks_know_to_be_accepted` in `tests/simulated/recovery/test_catching_up.py`.

## Cost

None.
