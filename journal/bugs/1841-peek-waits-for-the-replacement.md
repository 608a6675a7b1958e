# 1841: After a replacement, a peek waits for the new job's first step

State: fixed. Harm: promise. Found by the tester of the scheduler's late fixes, in the fix of 1601.

## How it showed

A peek with state gave step 11 where step 3 was next, which is 40 s late at 5 s a step.

## Cause

[1601](1601-peek-borrows-a-replaced-jobs-state.md) let only the newer job lend. But the old one still takes the steps that were promised.

## Fix

The old job lends until a peek's step fails for its end. The peek is then submitted again, on the next job that has the state. That also serves a peek which is waiting as its job is replaced.

## Test

`test_a_peek_borrows_from_a_replaced_job_for_its_last_steps_and_then_from_the_next` in `tests/cluster/client/test_resubmitting.py`.

## Cost

While the old job lingers after its last step, each peek takes one step longer.

## What did not work

The first design held.
