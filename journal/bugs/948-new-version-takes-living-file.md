# 948: A scheduler takes the file of a living one of another version

State: fixed. Harm: stops. Found by the operator's tester.

## How it showed

The running 0.5.0 cluster could no longer be found.

## Cause

A greeting with another version counted as a scheduler that had ended.

## Fix

It counts as one that is still running.

## Test

`test_a_living_scheduler_of_another_version_keeps_its_file` in `tests/unit/scheduler/test_succession.py`, which fails without the fix. The case passes.

## Cost

None measured.
