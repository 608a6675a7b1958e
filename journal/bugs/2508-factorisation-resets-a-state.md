# 2508: Any edit resets a state that uses a sparse factorisation

State: fixed. Harm: lost. Found by [the tester of physicists' recipes](../physicists-recipes.md).

## How it showed

A helper held an `splu`, and the recipe called `import_on_workers`, as the manual says to. An unrelated edit, or a new working folder, started the state afresh.

## Cause

An object without a pickle cannot be digested, so its definition held for one cluster only.

## Fix

Each worker makes such an object by an import, whose code and reads are now compared. So under `apply` and `map_blocks` it counts by its type and its name.
Under `map` and `scan` the doubt stays, since only the tracing may use it, and no executor would then import it.

## Test

`test_what_each_worker_makes_for_itself_counts_by_the_import_that_makes_it` in `tests/cluster/campaign/test_observed_reads.py`.
