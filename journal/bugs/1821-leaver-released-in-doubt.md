# 1821: A scheduler that is cut off lets a leaving worker go

State: fixed. Harm: lost. Found by a developer in the simulator, while attacking the fix of [1682](1682-last-placement-of-a-dying-machine.md). It has not been shown on real processes.

## How it showed

The scheduler's machine was cut off from all but one leaving worker. Within 3 s that worker had exited with its copies. The machine then died, and results, states and accepted steps were lost.

## Cause

A worker whose handover has stalled may go once the run state is `complete`. That also held in an epoch in doubt, whose copies were all on the machine that was cut off.

## Fix

Such a worker stays while the epoch is in doubt. The entry of 1682 has the cost and the measurements.

## Test

The case of 5 s in `test_the_last_placement_of_a_machine_that_is_cut_off_and_dies_forfeits_nothing`, in `tests/simulated/recovery/test_lost_workers.py`.
