# 8855: After a cluster's replacement, all earlier steps count as skipped

State: fixed. Harm: wrong. Found by the tester of the dashboard, a model.

## How it showed

The page and `tailrace status` counted 2,427 skipped steps, of which about 1,800 had been analysed and recorded.

## Cause

The run on the new cluster begins at the simulation's first step, and its scheduler passes over all that the ranks have put.

## Fix

A rank's join says how many of its steps were accepted, and the run's counts begin with those of rank 0.

## Test

`test_a_recipe_without_a_directory_starts_afresh_says_so_and_gives_way_to_a_submit` in `tests/cluster/test_replacement.py`.

## Cost

A join has one more number.
