# 936: Any Zarr store in the directory is taken for the recording's

State: fixed. Harm: lost. Found by the operator tester.

## How it showed

An analyst's own store in the `--keep` directory ended every later recorder. A copy of `sum.zarr` silently got all new rows.

## Cause

Every `*.zarr` was opened for writing, and was known by the analysis' name inside it.

## Fix

A store is the recording's only if it has the `superseded` array, and lies at the path that its analysis' name gives.

## Test

`test_a_users_own_store_and_a_copy_in_the_directory_are_left_alone` in `tests/unit/campaign/test_recording.py`.

## Cost

A store that was renamed by hand is no longer read under its old name. A copy of a store of format 1 shows as another analysis, since that format has only the file's name.

## What did not work

Nothing else was tried.
