# 5753: A state behind a lag that is summed over the blocks loses a step at each redistribution

State: fixed. Harm: hole. Found by the tester `borders`, a model.

## How it showed

G7, K4, X3. `sums` has each of two blocks' sums, and a scan adds up `(sums - sums.lag(1)).sum(axis=1)`. That is the same on any two blocks. The border moves at steps 2 and 4. A dict and a recipe give warmup, 8, warmup, 16, warmup, 24, where the truth is warmup, 8, 16, 24, 32, 40. So the state lacks one accepted step for each redistribution, for good. The next result has a `reason`.
It showed in 2 of 2 runs, of two scripts. The control, with the same blocks, passes. This is a regression from the fix of 5302: f548b603 is right for both jobs, and b4ebbfcf for the recipe.
The entry of 5302 says that such lags fill up again, but also that a reduction over the blocks is trusted, and its cost does not name this.

## Cause

`_judged` (campaign/identity/decompositions.py) empties a lag whenever its input has values for each block, even if there are as many blocks as before, and only a sum over them reaches a state or a result.
That is needed if something nonlinear lies between, as in `abs(sums - sums.lag(1)).sum(axis=1)`, so this may be a cost to record. Summing before the lag avoids it.

## Fix

Such a lag now goes on if every path from it reaches a sum or a mean over the blocks by linear calls alone (`BlockValues.uses_single_blocks_of`). Any other still fills up again, and a scan behind it says that it lacks those steps.

## Test

[An analyst's code is now traced once for each run](../traced-once.md).
`test_no_state_or_lag_mixes_the_values_of_other_blocks_in_a_later_leg` and `test_no_state_or_lag_mixes_the_values_of_other_blocks_at_a_restart` in `tests/cluster/client/test_rebuilt_jobs.py`.

Up to 0.7.0: `test_no_state_or_lag_mixes_the_values_of_other_blocks` in `tests/cluster/client/test_rebuilt_jobs.py` now has such a sum, and two that must warm up.
