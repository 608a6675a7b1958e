# 4314: A copy from during a run has made-up rows

State: fixed. Harm: wrong. Found by the tester of the part `backup`, a model.

## How it showed

A backup by `tar --sort=name` opened with rows of step -9223372036854775808, and with rows that were `ok` and NaN.

## Cause

The copy's `zarr.json` was newer than its chunks, and nothing checked them against it.

## Fix

[Checked recordings](../checked-recordings.md).

## Test

`test_a_copy_from_during_a_run_has_its_whole_rows_and_can_be_added_to` in `tests/unit/campaign/test_damaged_recordings.py`.

## Cost

A new format. See that entry.

## What did not work

That entry lists the other designs.
