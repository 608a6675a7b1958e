# 949: A value that cannot be unpickled stops the recorder

State: fixed. Harm: lost. Found by the operator tester.

## How it showed

A result held a class that only the workers have. The recorder ended with a traceback, on every rerun.

## Cause

The stream raises the error of unpickling, and nothing caught it.

## Fix

The step gets a `failed` row with the error (see [304](304-one-value-stops-recorder.md)).

## Test

`test_a_value_that_the_recorder_cannot_load_costs_only_itself` in `tests/cluster/campaign/test_batch_jobs.py`.

## Cost

None that was measured.

## What did not work

Nothing else was tried.
