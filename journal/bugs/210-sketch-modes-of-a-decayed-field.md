# 210: A sketch's modes vanish once the field has decayed

State: fixed. Harm: wrong. Found by the answers' tester.

## How it showed

With `forget=0.7` and a float32 field that decays by 12 orders, the modes and the mean became noise and then zero, while the variances stayed right.

## Cause

The published points were kept as float32 offsets from the first step, for ever. Once the field was under 1e-7 of that step, the offsets were all the same.

## Fix

Only a fit after a change of points needs that origin, so otherwise it is zero. Points that began late get their origin back once `forget` has left the missed steps a weight under 1e-8, and their modes rest on their own steps. A state of 0.5.0 gets it back on its first step.

## Test

`test_modes_and_mean_follow_a_field_that_has_decayed` in `tests/unit/analyses/test_analyses_sketch.py`, and `test_modes_at_new_points_are_zero_until_they_are_right_and_then_follow_a_decay` in `tests/cluster/analyses/test_pod.py`.

## Cost

Nine more small tasks a step for each chunk of points.

## What did not work

Offsets in float64 would only move the limit, and change the saved arrays. The weight of the missed steps alone is not enough to end the fit: a field that decays faster than it is forgotten keeps the modes of those steps.
