# 1221: `evaluate` leaves steps out of a capture

State: fixed. Harm: wrong. Found by the interfaces tester.

## How it showed

With a hopping window as the condition, the cluster captured the steps 9 to 13, and `evaluate` captured 3, 7, 11, 15 and 19.

## Cause

The fix of 807 gave a capture the steps on which its condition is `warmup`, but only on the cluster.

## Fix

`evaluate` uses the coordinator's rule: a step belongs to a capture if its outcome has numbers.

## Test

`test_a_capture_has_the_steps_on_which_its_condition_is_warming_up` in `tests/unit/client/test_offline.py`.

## Cost

None.

## What did not work

The first design held.
