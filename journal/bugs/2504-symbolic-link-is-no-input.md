# 2504: A symbolic link that now leads elsewhere goes unnoticed

State: fixed. Harm: wrong. Found by [the tester of physicists' recipes](../physicists-recipes.md).

## How it showed

A recipe took its shot number from `Path("current").resolve().name`. The link was changed, and the state went on. Version 0.6.0 started afresh.

## Cause

`readlink` was not observed, so the inputs seemed equal.

## Fix

It is observed, in the recipe and in the steps.

## Test

`test_a_change_is_noticed_though_no_other_input_has_changed` in `tests/cluster/campaign/test_observed_reads.py`.
