# 1977: A new clock costs the average of a derivative two steps

State: fixed. Harm: lost. Found by the tester of the fixes to partial states. The second fix of [1725](1725-carried-slope-after-a-stray-time.md) caused it.

Superseded: [there are no stray times or tentative states any more](../new-clocks.md).

## How it showed

With the times 0 to 5 and then 0, 1, 2, `time_average(derivative(u))` failed the first two steps of the new clock. Before, it failed one.

## Cause

The first step behind runs on an initial state, as a warm-up, and so begins the new clock. That fix failed it, and the second step was then taken for the first.

## Fix

That fix is undone, so the rare rest of 1725 is open again. The tester's case passes.

## Test

`test_the_average_of_a_slope_begins_again_with_a_new_clocks_second_step` in `tests/simulated/jobs/test_stray_times.py`.
