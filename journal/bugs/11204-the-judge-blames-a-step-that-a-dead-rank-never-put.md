# 11204: The judge blames ranks for a step that a dead rank never put

State: fixed. Harm: none. Found by seed 4011000 of the `late` scenario, at `586bbbab`. It is a fault of the judge, and no accepted step was lost.

## How it showed

Rank 3 was killed before it had put steps 125 and 126. Ranks 1 and 4 put them while they were cut off. Three analyses called both steps `lost`, for want of rank 3's data, so the two ranks never had them accepted, and `close` listed them as undelivered.
The judge objected that the ranks had "left [125, 126] behind".

## Cause

The judge excuses such a step only if no analysis has used it. A fourth analysis had, but it reads rank 0 alone, so its result says nothing of the other ranks' pieces.

## Fix

Only an analysis that reads the closing rank withdraws the excuse. The product is unchanged.

## Test

`test_such_a_step_may_have_been_used_only_by_analyses_of_other_ranks` in `tests/unit/test_checker.py`. It also shows that the judge still objects if the analysis does read that rank. The seed passes too.
