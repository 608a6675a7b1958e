# 2625: A module appears that a step had tried to import by a computed name

State: fixed. Harm: wrong. Found by [the second test of physicists' recipes](../physicists-recipes.md#a-check-of-the-fixes).

## How it showed

A step called `import_module(f"local_{n}")`, and fell back on a default. The file was then added, and the average went on with no `reason`: 787 for 869.

## Cause

An import that finds nothing opens no file, and Python's listing of its folders is housekeeping.

## Fix

The event log is the last of Python's finders, so it learns of each import that fails. If the analyst's code asked, that counts as failed opens of the files where the module would lie. We had expected to need a new kind of read.

## Test

`test_a_module_counts_that_a_step_had_looked_for_in_vain` in `tests/cluster/campaign/test_observed_reads.py`.
