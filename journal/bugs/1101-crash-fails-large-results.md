# 1101: After a crash, every step with a large result fails

State: fixed. Harm: lost. Found by the tester of the workers' fixes. The fix of [406](406-results-outside-the-plan.md) caused it, so no release has it.

## How it showed

Four jobs each published 25 MB from a delayed function, on four workers of 500 MB. After one worker was killed, all 12 further steps of one job failed with "its worker has no room". The workers peaked at 350 MB.

## Cause

A coordinator failed a step if the results of no declared size on its worker went beyond a limit. That depended on where the results lay at the moment, so a loss could turn a working job into one that failed for good.

## Fix

That part of 406's fix is undone. It gave up accepted steps to protect the workers' memory, which is the wrong order. In the case, all 17 steps of each job are now `ok`, with a peak of 379 MB.

## Test

`test_no_accepted_step_fails_because_a_worker_holds_several_such_results` in `tests/cluster/worker/test_large_results.py`. The unit test that demanded the failures is gone.

## Cost

What remains of 406 is worse: six results of 18 MB and no declared size took a worker of 500 MB to 772 MB in one run, against 673 MB with the check. Both of 406's cases still pass.

## What did not work

Two other ways were not built. A limit with cover for a loss would fail the same steps, only sooner. Skipping later steps frees nothing, since each pipeline keeps its latest result.
