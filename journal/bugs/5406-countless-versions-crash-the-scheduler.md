# 5406: A job that asks for countless versions of its state crashes the scheduler

State: fixed. Harm: stops. Found by the suite.

## How it showed

`test_a_job_with_a_strange_field_is_taken_or_refused_and_the_others_go_on` drew 2**60 - 1 for `snapshots`, and the next placement could not be encoded. No client of Tailrace sends such a job.

## Cause

The job's reservation is its state's size times that number.

## Fix

The number is bounded.

## Test

`test_a_job_that_asks_for_countless_versions_of_its_state_is_refused` in `tests/unit/scheduler/test_documents.py`.

## Cost

None.
