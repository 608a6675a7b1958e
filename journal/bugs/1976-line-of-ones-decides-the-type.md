# 1976: A line of ones decides the type of `np.apply_along_axis`

State: fixed. Harm: stops. Found by the tester of the fixes to partial states. The first fix of [1923](1923-apply-along-axis-truncates-a-rank.md) caused it, so no release has it.

## How it showed

`0 if x.std() == 0 else x.mean() / x.std()` failed every step.

## Cause

The trial line of ones gave the int, and each real line was then refused for not fitting it.

## Fix

No line is refused any more. Integers become floats if the trial gives a float. The tester's case passes.

## Test

`test_a_function_may_give_an_int_for_the_trial_line_alone` in `tests/unit/graph/test_calls_inside_map.py`.
