# 2321: An opened dataset resets its state in every batch job

State: fixed. Harm: lost. Found by a tester of ordinary use.

## How it showed

A function used a grid from `xarray.open_dataset`. The unedited recipe started afresh each time, and with `load_dataset` it did not.

## Cause

The dataset's locks and file manager hold random UUIDs, which entered the digest.

## Fix

A UUID in the state of a library's object no longer counts, and an open file of xarray counts by the file's contents. See [the one rule](../observed-reads.md).

## Test

`opened_dataset` and `chunked_dataset` in `tests/cluster/campaign/test_observed_reads.py`.
