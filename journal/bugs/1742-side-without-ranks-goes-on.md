# 1742: The side of a cut that no rank reaches goes on

State: fixed. Harm: stops. Found by the third cluster tester. In 0.5.0 it took two machines with one worker each.

## How it showed

A machine with two workers was cut off from a machine with one, and from the ranks. All still reached the scheduler. The smaller machine was benched, and 6 of 125 steps were accepted.

## Cause

The blame did not ask whom the ranks reach.

## Fix

A report says whether the worker has heard a rank in the last second. Of two sides with as many machines, one that has goes on. The case now has 117 of 117 steps accepted.

If the ranks say nothing to either side in that second, as when the solver holds the GIL, the number of workers still decides.

## Test

`test_the_side_of_a_cut_that_the_ranks_reach_goes_on` in `tests/simulated/recovery/test_benching.py`.

## Cost

A report has one more field.

## What did not work

Putting the ranks before the number of machines benched two healthy machines that happened to have no ranks.
