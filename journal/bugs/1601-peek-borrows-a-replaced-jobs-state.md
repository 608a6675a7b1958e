# 1601: A peek borrows the state of a job that has been replaced

State: fixed. Harm: wrong. Found by the third core tester.

## How it showed

After `replace=True`, while the old job still had a slow analysis, four peeks at a count gave 72 each, where the job published 94 to 184. Beside a hung analysis that went on for good. 0.5.0 has it too.

## Cause

The client took the first running job of a name, which is the old one. And the peek's driver never looked at where the lender's steps end.

## Fix

Only the latest job of a name lends. A peek's step fails if it lies at or past the lender's end, as when the job is replaced while the peek waits.

## Test

`test_a_peek_never_starts_from_the_state_of_a_job_whose_steps_have_ended` in `tests/unit/worker/test_peek_driver.py`. The client's half is shown by the tester's case alone.

## Cost

None that was measured.

## What did not work

The first design held.
