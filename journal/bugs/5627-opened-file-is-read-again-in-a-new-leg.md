# 5627: An operand from an opened file silently takes the file's new values at a redistribution

State: fixed. Harm: wrong. Found by the tester `clients`, a model.

[A copy now reads such an array whole, or is refused](../values-or-refusal.md), which ends what was left. The sampling below is deleted.

## How it showed

A job sums `u * xr.open_dataset(path)['w']` in a scan. The file is written anew during the run, and the simulation redistributes. A dict's total was then 5,624 for 80, as `ok` and with no reason: one state holds both weights (X4, G7). For a dict, plain `open_dataset` is enough, and a Zarr array does the same. With `chunks={}`, which `open_mfdataset` implies, a recipe is wrong too: its total was 5,600 with no reason, so it had taken the new weights and lost its state. If the file is removed, the dict's later steps are `failed`, as they should be, by reading, if the workers cannot see the analyst's file. This is a relative of 4116 and 5164.
It showed on every try, of two or more, and the control passes. b4ebbfcf fails too.

## Cause

By reading: `_copy_of` pickles a call's arguments before the call has read them, and the pickle of a lazy array only names its file (campaign/transcripts.py). The replay opens that file again, and compares only the meanings of `map` and `scan`.

## Fix

That of 5628, with room for 64 KiB in each call of a transcript. A larger array is sampled, so a new leg fails rather than take other values.

## Test

`test_an_operand_from_an_opened_file_keeps_its_values_in_a_transcript` in `tests/unit/executor/copies/test_lazy_arrays.py`, and the tester's case.

## Cost

As in 5628. A Zarr array that is open for writing is still read again.

## What did not work

At first every call's transcript took the values. But a `Dataset` or a Dask graph that has been read has another digest, so the replay of a `map` passed for changed. In `map`, `scan` and a recipe's functions, the arrays are therefore only sampled.
