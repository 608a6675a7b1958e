# 5801: An abandoned restart that went on from a stray time costs the corrected restart its whole average

State: fixed. Harm: lost. Found by the tester `chains`, a model.

Superseded: [there are no stray times or tentative states any more](../new-clocks.md).

## How it showed

Steps 0 to 8 have the times 0 to 8, and step 9, a checkpoint, has the stray time 0. A restart at 10 goes on with the times 1 and 2, and is abandoned. The corrected restart at 10 has the times 10 and 11. Only one stray step survives, which is to be left out (A2, G7, K4). Yet the average is `ok` 9.5 and 9.59 for 5 and 5.5, with `since=9`. Its first `reason` says that the time "went back and stayed there", which is not so. It weighs the stray step over the whole old span, and the second value has no `reason`.

It showed in 2 of 2 runs with a directory, and in 2 of 2 without. The control passes. **It is a regression: f548b603 and b4ebbfcf pass.**

## Cause

From reading: it came with the fix of 4213. `restore_source_of` clears the tentative origin's coverage, and `Origins._after_first_time` bequeaths that origin through `restart_points`. So it becomes an ordinary checkpoint of the *parent* run, with a higher `state_version` than the true state, and outlives the run that chose it.

## Fix

The choice of a clock belongs to the run that made it. So the confirmed state is listed under that run, as an adopted one is, and is superseded with it.
The parent's checkpoint is always the old clock's state. The tentative one stays beside it while memory has a free place, so the next restart there chooses anew.

## Test

[A time that goes back now begins a new average](../new-clocks.md).
`test_every_restart_after_a_time_that_went_back_goes_on_from_the_new_average` in `tests/cluster/campaign/test_coverage.py`.

Up to 0.7.0: `test_an_abandoned_restart_does_not_choose_the_clock_for_the_next` in `tests/cluster/campaign/test_coverage.py`, with either clock first, and the tester's case.

## Cost

From reading: if other side states fill the memory, or a directory has seen two later runs, the tentative state is gone. A further restart there on the new clock then begins with its second step, as in the open part of 4213.
