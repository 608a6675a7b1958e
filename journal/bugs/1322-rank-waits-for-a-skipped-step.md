# 1322: A rank waits for a step that another has skipped

State: fixed. Harm: stops. Found by the tester of the fixes to votes, copies and memory. The fix of [116](116-accepted-after-cancel.md) caused it, and 0.5.0 passes the case.

## How it showed

Two ranks called `wait_for_analysis` before each `put`, beside a slow job and an alert of a higher priority. The alert was cancelled after rank 0 had been told True, and before its `put`, so the step was skipped.
Rank 1 came to that step a moment later, and waited for its whole timeout, although the slow job had caught up and the next step was admitted. With `timeout=None` nothing would end the wait.

That happened in three runs of three. With three ranks that were not kept in step, two runs with 145 cancels each had a wait that ran out.

## Cause

`Bridge.wait_for_analysis` returns early only if the step is admitted. A step that another rank has passed without a vote can never be.
Before recalls, a rank that had been told True could count on the step, so ranks that all waited never came to this unless one of them timed out.

## Fix

The wait ends with False once the schedule says that the step is past and not admitted.

## Test

`test_a_rank_does_not_wait_for_a_step_that_another_has_skipped` in `tests/cluster/bridge/test_waiting_and_backlogs.py`.

## What did not work

Nothing else was tried.
