# 905: SIGTERM beside workers that cannot load one job hands nothing over

State: fixed. Harm: lost. Found by the core tester.

## How it showed

Two old workers got SIGTERM beside two new ones that lacked the module of a low-priority job. They exited with 0, and another job lost its state and all 63 results.
After the fix of [107](107-sigterm-cut-short.md) they no longer left, but they had not handed anything over after 200 s either.

## Cause

Unfit workers were ruled out before leaving ones. That left only the leaving workers to serve, and a worker that serves keeps its data.

## Fix

Leaving workers are ruled out first. If none of those that stay can load a job, that job's steps fail with the load error, and all other jobs go on. See [901](901-unfit-joiners-fail-steps.md).

## Test

`test_workers_hand_over_to_those_that_cannot_load_one_of_the_jobs` in `tests/simulated/recovery/test_benching.py`. In the case, all 77 accepted steps are now in the sum.

## Cost

The job that lacks its module fails from the handover on, including any steps that it has accepted and not finished.

## What did not work

Keeping the old workers for that job's sake is what happened after 107. Whatever then kills them, such as a batch system, costs every job its data.
