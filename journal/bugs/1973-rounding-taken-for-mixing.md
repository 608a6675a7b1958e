# 1973: Rounding is taken for mixing, and resets a state

State: fixed. Harm: lost. Found by the tester of the fixes to partial states. The first fix of [2001](2001-blanks-mixed-into-a-block.md) caused it, so no release has it.

## How it showed

A sliced time average under `map_blocks` of Newton's method started afresh on other ranks.

## Cause

The trial compared bits. An iteration to a tolerance rounds each element differently when its neighbours change.

## Fix

That trial was removed, as 2001 tells. The tester's case passes.

## Test

`test_a_function_of_blocks_that_takes_in_no_blank_goes_on_from_0_5_0` in `tests/unit/campaign/test_partial_states.py` has such a function.
