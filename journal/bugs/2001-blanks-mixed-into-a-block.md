# 2001: `map_blocks` mixes a partial state's blanks into its result

State: partly fixed. Harm: wrong. Found by the developer of saved states, from a tester's lead. 0.4.0 and 0.5.0 pad in the same way.

## How it showed

`total(u).map_blocks(lambda b: b - b.mean())[:, 1, 0]` went from 6 ranks to 2, unchanged. Its values were `ok`, and the mean had zeros in it for the rows that the old state never had.
With such a function between a lag and a scan, a lag's zeros went into the state for good.

## Cause

Padding rests on the rule that an analysis needs the same elements on any blocks. A function that mixes its block needs more on a larger one.

## Fix

Before a state is padded, each function of `map_blocks` behind it is tried on a random block. One half is changed, to see how far into the other half the answer changes, along each axis and in each direction.
In the trial of [1861](1861-older-state-with-a-halo.md), the call then depends on all that it would be mixed with in the new blocks. If the old state lacks some of that, it is not used, and the `reason` says why.
A function that mixes only along an uncut axis, or only with kept rows, still goes on. No lag is padded for a function that mixes, so those steps are left out, with their `reason`.

**What remains:** a function that the trial cannot judge still meets a state's blanks. That is one which takes `block_id` or `block_info`, adds or drops an axis, draws noise, raises on the trial's numbers, or mixes only for other numbers.
So does one that runs through `map_chunks`, `da.blockwise` or a `map_blocks` that was imported by name, or that reaches beyond the `depth` of its `map_overlap`.

## Test

`test_no_blank_is_mixed_into_a_larger_block` and the tests after it in `tests/unit/campaign/test_partial_states.py`. `test_no_blank_of_a_state_reaches_a_function_that_cannot_be_tried` is expected to fail.

## Cost

At such a restart, the function is called some times for each axis, on a block of up to a million elements.
A lag behind a function that mixes loses its steps on larger blocks even if the mixed axis is uncut.

## What did not work

Starting afresh for every function that cannot be judged was rejected on paper. Most of those mix nothing, and their states of 0.5.0 must resume.
