# 6322: Rival ranks are not told what to set

State: fixed. Harm: promise. Found by the tester of launches.

## How it showed

One `mpiexec` held two simulations with no names and no `comm`. The manual promises that they are told what to set. Ranks that met a rival of their number only heard "is another simulation running?".

## Cause

That check comes before the one for a part of a launch, and its message named no remedy.

## Fix

It names the two variables.

## Test

`test_two_simulations_with_the_same_launch_id_are_told_what_to_set` in `tests/cluster/bridge/test_launch.py`.
