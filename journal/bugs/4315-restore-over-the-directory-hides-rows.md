# 4315: A backup that is unpacked over a trial hides rows

State: fixed. Harm: wrong. Found by the tester of the part `backup`, a model.

## How it showed

After `tar x` over the kept directory, `open_results` showed 10 of the backup's 20 rows.

## Cause

Zarr wrote no file for flags that were all False, so the trial's `superseded` stayed. The reader trusted it over `recording.json`.

## Fix

The reader works the flags out from `recording.json`, and every chunk is written, so plain Zarr agrees. See [Checked recordings](../checked-recordings.md).

## Test

`test_a_backup_that_is_unpacked_over_a_trial_has_all_its_rows` in `tests/unit/campaign/test_damaged_recordings.py`.

## Cost

None.

## What did not work

Nothing else was tried.
