# 1273: A recipe's second run starts from what its first has left in a helper

State: fixed. Harm: wrong. Found while bug 813 was fixed, by reading the code.

## How it showed

One process runs a recipe several times when it takes over states of 0.5.0, or meets other blocks. With `helper.GAIN *= 2` in `analyses`, each run doubled the gain again, and so had another digest.

## Cause

A helper that is imported by name stayed in `sys.modules` between those runs.

## Fix

If a run has changed one of the analyst's modules, the next imports them all afresh.

## Test

`test_each_run_of_a_recipe_starts_from_its_helper_as_it_is_imported` in `tests/cluster/campaign/test_subfolder_helpers.py`.

## Cost

Such helpers are imported up to five times for one compilation.

## What did not work

Nothing was tried in vain.
