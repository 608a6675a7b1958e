# 132: A short cut makes a new worker exit

State: fixed. Harm: promise. Found by the core tester.

## How it showed

A cut of 5 s began as the scheduler called a new worker back. The worker exited for good.

## Cause

Any failure of that call was taken for a wrong `--host`.

## Fix

Only a refusal is. After a silence the worker logs the reason, and applies again.

## Test

`test_a_new_worker_that_the_scheduler_cannot_call_back_at_first_applies_again` in `tests/simulated/recovery/test_evidence.py`, which fails without the fix. The case passes.

## Cost

A worker whose address leads nowhere now waits and says why, where it used to exit.
