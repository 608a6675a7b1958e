# 9404: After a refused replacement, a recorder leaves without the later legs' rows

State: fixed. Harm: lost. Found by the tester of the fixes to campaigns, a model.

## How it showed

A replacement was refused in a run's first leg, and the old recipe went on through eight more. The recorder was paused until the run had closed. It then exited with 0, and had the rows of 6 of the 50 accepted steps. 0.8.0 did the same.

## Cause

The recorder need not wait for the runs after the one that ends it. It took their order from the recipes' lists, one after the other. The refused recipe came last, so its leg passed for the run's last, and the true later legs for later runs.

## Fix

It orders whole runs, each by its first mention, and waits for all legs of the last.

## Test

`test_the_recorder_writes_the_legs_after_the_one_in_which_a_replacement_was_refused` in `tests/cluster/campaign/test_refused_replacements.py`.

## Cost

None.
