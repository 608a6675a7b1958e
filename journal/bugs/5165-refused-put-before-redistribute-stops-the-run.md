# 5165: One refused put just before a redistribution stops all analysis for the rest of the run

State: fixed. Harm: stops. Found by the tester `redistribution`, a model.

## How it showed

One of two ranks puts a wrong type at step 3, and the simulation goes on to its next `time`. api.md#bridge says that such a rank gives the step up and keeps up with the others.
If all ranks call `redistribute` before step 4, every later step is skipped, and `wait_for_analysis` raises "the ranks disagree on the step before which they call redistribute: 4 on rank 0; 3 on rank 1" (X2, X3).
A further redistribution at step 30 does not mend it: the alert's last value is that of step 2, of 60. It repeated in 5 of 5 runs, with either rank. The control, whose put raises a step earlier, passes.

## Cause

A refused step is given up only by the next `put` (`Refusals.move_on`). `Bridge.redistribute` comes before that, and ends the leg at the rank's position, which is one behind.

## Fix

It is the same bug as [5149](5149-refused-put-before-redistribute-stops-all-ranks.md), which has the fix and its cost.

## Test

`test_ranks_agree_on_a_redistribution_after_a_refused_put` in `tests/cluster/bridge/test_refused_puts.py`.
