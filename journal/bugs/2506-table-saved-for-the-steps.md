# 2506: A table that the recipe saves for its steps counts as data

State: fixed. Harm: wrong. Found by [the tester of physicists' recipes](../physicists-recipes.md).

## How it showed

`analyses` saved its weights, and a function of `map` or `map_blocks` loaded them. After an edit of the weights the average went on: 1,086 for 1,300.

## Cause

Those calls run their function while the recipe is traced. The file was newer than the start of that trace, so it seemed to have changed during the run.

## Fix

A file's date makes it data only in a step.

## Test

`saved_for_the_steps` in `tests/cluster/campaign/test_observed_reads.py`.
