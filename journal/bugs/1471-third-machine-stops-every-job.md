# 1471: A lone worker on a third machine stops every job

State: fixed. Harm: stops. Found by the second record tester.

## How it showed

Eight workers on one machine ran a long lag, and went on when one joined from a second machine. When one more joined from a third, every job skipped every step.

## Cause

The fix of [1304](1304-lone-survivor-stops-a-job.md) tried copies on one machine only if there were exactly two.

## Fix

It does so whenever one machine has most of the workers. In the case both jobs now go on.

## Test

`test_they_stay_together_beside_lone_workers_on_two_other_machines_too` in `tests/unit/scheduler/test_small_machine.py`, which fails without the fix.

## Cost

As for 1304.

## What did not work

Nothing else was tried.
