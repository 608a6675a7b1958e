# 1972: An FFT along an uncut axis costs a sliced state a step

State: fixed. Harm: lost. Found by the tester of the fixes to partial states. The first fix of [2001](2001-blanks-mixed-into-a-block.md) caused it, so no release has it.

## How it showed

`time_average(derivative(u).map_blocks(spectrum))[:, 1, 0]` went from 6 ranks to 2, unchanged, and left a step out.

## Cause

No lag was padded for a function that a trial showed to mix elements, even along an axis that no rank cuts.

## Fix

That trial was removed, as 2001 tells. The tester's case passes.

## Test

`test_a_transform_along_an_uncut_axis_costs_a_sliced_state_no_step` in `tests/unit/campaign/test_partial_states.py`.
