# 2124: A tiny lower job makes equals get different verdicts

State: fixed. Harm: promise. Found by the tester of the fixes to admission. The fix of [1744](1744-equal-newcomer-starves-an-alert.md) caused it.

## Since [the ledger](../ledger.md)

No job runs without room for its static arrays any more, so the exception to promise 3 has gone with `_lowest_holder` and its test. `test_its_wait_costs_an_alert_no_step` in `tests/simulated/jobs/test_static_arrays.py` demands that a waiting job has no skipped result.

The sections below tell how things stood before that.

## How it showed

A slow job's backlog filled the workers, and an equal job came with a mesh of 144 MB. Beside a healthy lower job that lags one element, the new job skipped up to 61 steps that an equal alert got. Without that job they shared every verdict. No step was lost.

## Cause

`Admission._lowest_holder` counts any lease of a lower job, whatever its size.

## Fix

None was tried. The new job should skip alone only if its arrays would fit without the lower jobs' steps. The fix of 1744 stays, since there an alert starved.

## Test

`test_a_lower_job_whose_steps_take_no_room_is_not_counted_as_holding_any` in `tests/unit/scheduler/test_admission.py` is expected to fail. It shows only the cause.

## What did not work

Eight stories in the simulator, with a hung or a slow equal and room for 2.5 to 8 steps, did not show the different verdicts.
