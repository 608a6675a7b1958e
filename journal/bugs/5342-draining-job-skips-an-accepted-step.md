# 5342: A job that drains skips steps which its equals get

State: fixed. Harm: lost. Found by `tests.promises.planned_limit`, with the seed 100.

## How it showed

Two recipes of one priority ran at their planned limit. After a redistribution, an analysis skipped four accepted steps, because "the hung analyses of its job hold all of the job's memory". Nothing hung.

## Cause

The books count a draining pipeline as halted, as they do a suspended one. A job whose old leg still held its room was therefore crowded out, and its equals went on without it.

## Fix

Only a job with a pipeline that hangs is crowded out (`Books.crowded_out`). Otherwise its whole priority waits for the room.

## Test

`test_equals_go_on_without_a_job_whose_earlier_leg_holds_its_room_only_if_that_hangs` in `tests/unit/scheduler/test_ledger.py`. It fails without the fix. The seed passed in one run with it.

## Cost

On tight workers, equal jobs skip those steps too.
