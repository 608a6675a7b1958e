# 6460: A recipe with a loaded Zarr dataset is told to load it

State: fixed. Harm: promise. Found by the tester of earlier fixes. The fix of [6341](6341-a-recipes-lazy-array-reads-another-file.md) caused it, and it was never released.

## How it showed

A recipe held `xarray.open_zarr(path).load()`. Once the store was removed or written anew, the job was refused for the run, with the advice to "load the array first".

## Cause

A loaded dataset keeps its store, only to close it. The recipe's copy took the store's group and members for lazy arrays.

## Fix

`NamedFiles` passes over what it reaches through that method. An array that is still lazy is noted by its own wrapper, as before.
The copy's pickle is as it was, so no digest changes.

## Test

`test_a_dataset_that_has_been_loaded_needs_its_store_no_longer` in `tests/unit/executor/copies/test_named_files.py`.
