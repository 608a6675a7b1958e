# 6341: A recipe's lazy array gives numbers that no version of its file has

State: fixed. Harm: wrong. Found by the tester of analysts' code.

## How it showed

A program opens a file, and submits a recipe that reads from it. Each of these values was `ok`, with no `reason`:

| Story | Right | It gave |
|---|---|---|
| A Zarr array is opened by a relative path, and the workers are in another folder. | 7 | 0 |
| Its store is removed before the run begins. | 7 | 0 |
| A dataset in Zarr is written anew on other coordinates, and the recipe takes `w.sel(r=2)`. | 2 or 20 | 30 |
| The same in netCDF, with another `scale_factor` too. | 2 or 20 | 3 |

## Cause

The recipe's own copy of a lazy array names its file, and holds the header and the coordinates from when that was opened. A worker read the present values with those. Zarr takes a missing chunk for its fill value.

## Fix

The copy notes the headers of its arrays, and each run compares them before it traces the recipe: `executor/copies/installed/named_files.py`. If one differs, or a Zarr store is not found, the job is refused for that run, and is told to open the file inside the recipe's function.
A file may still get other values, and may grow. States then start afresh and say why, as they did.

## Test

`tests/unit/executor/copies/test_named_files.py`, and `test_a_recipe_reads_no_zeros_from_a_store_that_the_workers_do_not_find` in `tests/cluster/client/test_rebuilt_jobs.py`.

## Cost

The submit and each run open those files once more, and read their coordinates. An edit of any attribute of such an array counts, since the copy has the old one.

## What did not work

We did not make the recipe's copy hold the values, as a call's does. A recipe could then no longer take a corner of a large dataset, and the digests of saved states would change.
