# 340: Steps before a late recorder have no row

State: fixed. Harm: promise. Found by the operator tester.

## How it showed

A batch job's recorder came about 15 steps late, and those steps were absent from the recording.

## Cause

Gaps were marked before a run's first step, and between two jobs, but not before a run's first result.

## Fix

Each append first marks the steps since the last row of its run, or since the run's first step, as `missed`.

## Test

`test_the_steps_before_a_late_job_have_rows` in `tests/unit/campaign/test_recording.py`.

## Cost

An analysis that is added during a run also gets such rows, up to 100,000.

## What did not work

Nothing else was tried.
