# 1521: Two workers that are cut off take turns on the bench without end

State: fixed. Harm: stops. Found by the tester of the final fixes. The fix of [1472](1472-benched-beside-a-small-machine.md) caused it.

## How it showed

One machine had two workers, a second was too small for the copies, and two more had one worker each. Those two were cut off from the other workers for good, 8 s apart, but still reached the scheduler and the ranks.
There were 33 epochs in 75 s, and 249 of 255 steps were accepted. Before the fix of 1472 there were 14, ever more rarely, and 255 of 256. With only one cut, terms grew as they should.

## Cause

While one of the two was being tried, the other counted as spare. The end of that try left both copies on one machine, which cut the spare worker's term short.

Without the small machine there was a second cause. An eviction freed whoever might have been benched in the culprit's place, even if the culprit had only just come off the bench itself.

## Fix

Workers that are cut off are no longer tried at all (see [1522](1522-healthy-workers-benched-for-two-cut-ones.md)). The case has 2 epochs in 45 s, and 156 of 157 steps accepted.

For trouble that no probe shows, **a failed try frees nobody**. An epoch that never worked recalls no spare worker, and a newcomer's eviction clears no other (`Membership.select`).

## Test

`test_two_workers_that_are_cut_off_in_turn_are_not_tried_until_their_cuts_heal` and the test after it in `tests/simulated/recovery/test_benching.py`.

## Cost

As for 1522.

## What did not work

Mending the spare workers alone left the two changing places every 3 s in the simulator, with no result. That showed the second cause.
