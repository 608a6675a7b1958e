# 1602: A replacement leaves steps out unnoticed, if the old job is cancelled

State: fixed. Harm: wrong. Found by the third core tester.

## How it showed

A slow scan was replaced, and the old job then cancelled. The new one counted 12 for 39, with `since` 0 and no reason. 0.5.0 has it too.

## Cause

The scheduler asked whether the old pipeline had reached its own end, and a cancel moves that end back to where it stands.

## Fix

It asks whether any step of the analysis lies between the old state and the new job's first step. If so, the first `reason` says which are left out, and lags warm up again.

## Test

`test_a_replacement_says_which_steps_it_lacks_if_the_old_job_is_cancelled_with_a_backlog` in `tests/simulated/jobs/test_replacing.py`.

## Cost

A replacement takes its state only once it has started, since its first step is not known before.

## What did not work

The first design held.
