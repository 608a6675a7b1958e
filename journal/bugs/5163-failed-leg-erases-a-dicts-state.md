# 5163: A dict's state is gone after one leg in which its analysis could not be built

State: fixed. Harm: lost. Found by the tester `redistribution`, a model.

## How it showed

A dict's `map` reads a file, which is away at one redistribution and back at the next. The one step of that leg is `failed`, as simulations.md says. A failed step leaves a state unchanged (language.md, G7, X3).
But the sum starts again: 16 since step 5, for 48 since step 0. It repeated in 2 of 2 runs of the case, and the control passes.
Another script needed no file: it indexed the second of the blocks' sums, and one leg had a single block. The first value afterwards says only that the analysis "has no state from before step 6".

## Cause

From reading: the fix of 4116 puts a stateless stand-in in the analysis' place (`_failing` in campaign/transcripts.py). The leg counts as served, and the analysis is not among the span's `left_out`, so its state is neither kept nor carried across (`chains.over_gaps`).

## Fix

Rule 3 of [a job keeps its first build](../first-builds.md). It also covers the tester's lead of a recipe's analysis that is absent for one leg.

## Test

[An analyst's code is now traced once for each run](../traced-once.md).
`test_an_analysis_that_cannot_be_built_for_a_leg_keeps_its_state_but_no_lag` in `tests/cluster/client/test_rebuilt_jobs.py`.

Up to 0.7.0: `test_an_analysis_that_cannot_be_built_as_it_was_fails_and_keeps_its_state` in `tests/cluster/client/test_rebuilt_jobs.py`. The test after it has the absent analysis.

## Cost

The state stays in the workers' memory while it waits.
