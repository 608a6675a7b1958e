# 2323: A changed folder, or a file that an unlisted function reads, is mixed into a state

State: fixed. Harm: wrong. Found by a tester of ordinary use.

## How it showed

A function's input changed between two batch jobs, and the old state went on as `ok`.

## Cause

Inputs were guessed from a list of functions' names, and only plain files counted.

## Fix

Reads are observed in the C library. See [the one rule](../observed-reads.md).

## Test

`zarr_folder`, `database` and `listed` in `tests/cluster/campaign/test_observed_reads.py`.
