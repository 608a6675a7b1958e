# 1601: A peek borrows the state of a job that has been replaced

State: fixed. Harm: wrong. Found by the third core tester.

## How it showed

After `replace=True`, while the old job still had a slow analysis, four peeks at a count gave 72 each, where the job published 94 to 184. Beside a hung analysis that went on for good. 0.5.0 has it too.

## Cause

The client took the first running job of a name, which is the old one. And the peek's driver never looked at where the lender's steps end.

## Fix

A peek's step fails if it lies at or past the lender's end, and the client then asks the next job.

## Test

`test_a_peek_never_starts_from_the_state_of_a_job_whose_steps_have_ended` in `tests/unit/worker/test_peek_driver.py`. The client's half has the test of 1841.

## Cost

None that was measured.

## What did not work

At first only the latest job of a name lent, which made peeks late ([1841](1841-peek-waits-for-the-replacement.md)).
