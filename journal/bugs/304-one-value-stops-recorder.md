# 304: One odd value stops the recorder

State: fixed. Harm: lost. Found by the operator tester.

## How it showed

An analysis returned a ragged list, or `bytes` that are no UTF-8, at one step. The recorder ended, and did so again on every rerun. No analysis was recorded or saved from there on.

## Cause

Splitting a value called `np.ndim` on a ragged list, and storing it cast bytes to text. Either error ended the one loop that did everything. So did a value that the recorder could not unpickle.

## Fix

`recording/values.py` turns any value into numbers or text. If an analyst's object raises all the same, its row says so in `reason`. A value that cannot be unpickled gives a `failed` row with the error.

## Test

`test_an_odd_value_is_read_back_as_it_was_and_costs_no_other` in `tests/unit/campaign/test_recording.py`, and `test_a_value_that_the_recorder_cannot_load_costs_only_itself` in `tests/cluster/campaign/test_batch_jobs.py`.

## Cost

None that was measured.

## What did not work

Nothing else was tried.
