# 1127: The upgrade drops steps behind the lag of a quotient's maximum

State: fixed. Harm: lost. Found by the tester of the follow-up fixes.

## How it showed

`time_average(derivative((x / 3).max(axis=3), order=2))` on a plane of 384 x 256 left out two steps after the upgrade, and gave
0.130 for -0.041.

## Cause

In float64 the lag was over 1 MiB and no longer counted as small. Its source was carried in its place, which matched no saved slot.

## Fix

The maximum is float32 again, and so has its former size: see [1124](1124-clipped-maximum-exceeds-its-cap.md).

## Test

`test_the_lag_of_a_maximum_is_carried_if_it_was_small_in_its_former_type` in `tests/unit/campaign/test_widened_states.py`. The tester's script,
which resumes a state of 0.5.0, passes.

## Cost

That of [1124](1124-clipped-maximum-exceeds-its-cap.md).

## What did not work

Counting the bytes in the former type was rejected on paper, since that rested on the guess that caused 1121 and 1122.
