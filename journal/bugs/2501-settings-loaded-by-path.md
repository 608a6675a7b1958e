# 2501: Edited settings that are loaded by their path are mixed into a state

State: fixed. Harm: wrong. Found by [the tester of physicists' recipes](../physicists-recipes.md).

## How it showed

A recipe loaded `params.py` with `spec_from_file_location`. Its gain went from 2 to 3.25, and the average went on as `ok`: 1,141 where NumPy gives 1,409. Version 0.6.0 started afresh.

## Cause

Python's own opening of a module counted as housekeeping, and such a module is not in `sys.modules`. So the inputs seemed equal, and equal inputs overrule the digest.

## Fix

Each file that the import system runs is observed, and counts by its syntax tree.

## Test

`test_a_change_is_noticed_though_no_other_input_has_changed` in `tests/cluster/campaign/test_observed_reads.py`.
