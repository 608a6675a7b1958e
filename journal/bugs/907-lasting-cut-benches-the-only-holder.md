# 907: A lasting cut benches the worker with the only copies

State: fixed. Harm: stops. Found by the core tester.

## How it showed

Two machines could not reach each other, and one served alone. The operator restarted the other's benched worker. Then the first was benched, and results stayed at step 16 of 278. The status showed no wait.

## Cause

The blame went to the worker with the most opponents, and the dead worker and its successor counted as two. Nothing asked who held the data.
The client asked the scheduler what it waits for only if some worker was silent or out of date.

## Fix

A worker that holds the only copies of something is the last to be blamed, and next to last are the workers of a machine that does. The client also asks the scheduler while an epoch is not `complete`.

## Test

`test_a_lasting_cut_never_benches_the_machine_with_the_only_copies`, with one and two workers on a machine, and the test after it, in `tests/simulated/recovery/test_benching.py`.

## Cost

If the only holder is itself the one that is cut off from many, they are benched in its place until the cut heals.

## What did not work

Forgetting the dead worker's disputes was rejected on paper. It would mend this story, but not a successor on a third machine, or a new scheduler, which has no history.
