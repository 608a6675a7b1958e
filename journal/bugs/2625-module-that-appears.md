# 2625: A module appears that a step had tried to import by a computed name

State: open. Harm: wrong. Found by [the second test of physicists' recipes](../physicists-recipes.md#a-check-of-the-fixes).

## How it showed

A step called `import_module(f"local_{n}")`, and fell back on a default. The file was then added, and the average went on with no `reason`: 787 for 869.

## Cause

An import that finds nothing opens no file, and Python's listing of its folders is housekeeping.

## Why it is open

It needs a new kind of read: where an import of that name would lead. Until then, import such a module at the top of the recipe, where it was noticed.

## Test

`test_a_module_counts_that_a_step_had_looked_for_in_vain` in `tests/cluster/campaign/test_observed_reads.py` is an expected failure.
