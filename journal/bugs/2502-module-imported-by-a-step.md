# 2502: An edited module that a step imports is mixed into a state

State: fixed. Harm: wrong. Found by [the tester of physicists' recipes](../physicists-recipes.md).

## How it showed

A step called `import_module(f"models.{name}")`, unpickled a model of the analyst's own class, or imported after changing `sys.path`. After an edit of that module the state went on, as it did in 0.6.0.

## Cause

No function names the module, so it is in no digest, and an import was no read.

## Fix

As for [2501](2501-settings-loaded-by-path.md). A module that came as text with the recipe counts by that text, and not by the file on the worker's disk.

## Test

`test_own_code_counts_that_a_step_finds_by_a_name_that_it_works_out` in `tests/cluster/campaign/test_observed_reads.py`.

## Cost

A module that a worker imports while it loads an analysis counts whole, even if only a function after the state uses it.
