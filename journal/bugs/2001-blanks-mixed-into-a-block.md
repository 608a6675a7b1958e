# 2001: `map_blocks` mixes a partial state's blanks into its result

State: fixed. Harm: wrong. Found by the developer of saved states, from a tester's lead. 0.4.0 and 0.5.0 pad in the same way.

## How it showed

`total(u).map_blocks(lambda b: b - b.mean())[:, 1, 0]` went from 6 ranks to 2, unchanged. Its values were `ok`, and the mean had zeros in it for the rows that the old state never had.
With such a function between a lag and a scan, a lag's zeros went into the state for good.

## Cause

Padding rests on the rule that an analysis needs the same elements on any blocks. A function that mixes its block needs more on a larger one.

## Fix

Nothing is padded. The analysis [keeps its old blocks](../partial-states.md), so the function goes on getting the block that it had.
A state that an earlier release has padded is cut back to its true elements. Zeros that such a release has already mixed into a state cannot be taken out.

## Test

`test_a_function_that_mixes_its_block_keeps_the_block_that_it_had` and `test_a_lag_keeps_its_blocks_for_a_function_that_mixes_them` in `tests/unit/campaign/test_partial_states.py`.

## What did not work

Each function of `map_blocks` was tried on random blocks before a state was padded. One half of the block was changed, to see how far into the other half the answer changed. A state that would be mixed with blanks started afresh.
That caught `b - b.mean()` and `np.sort`, but the tester of that fix showed three new bugs within minutes, all in functions that mix nothing across ranks:

| Bug | The function | What the trial did |
|---|---|---|
| 1972 | An FFT along an uncut axis | It left a step out of the state. |
| 1973 | Newton's method, or scaling by the block's maximum and back | It took rounding for mixing, and started the state afresh. |
| 1974 | A solver that expects positive densities | It hung or ended the whole recipe on the trial's numbers. |

Those functions are ordinary, while one that mixes across a cut gives other values on other ranks anyway. A tolerance would mend 1973, but no sample is safe for every solver. So the trial was removed, and tests now guard those three kinds.

Starting afresh for every function of an analyst's was rejected on paper. Most mix nothing, and their states of 0.5.0 must resume.
