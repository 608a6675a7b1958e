# 4203: Numba empty loses a state

State: open. Harm: lost. Found by the tester `operator`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

One Numba function that calls `np.empty`, and is compiled while the recipe runs (as by `map_blocks`), makes ANOTHER analysis' sliced state start afresh on other ranks: a mean of 7.0 since step 5 for 4.5 since 0, with a `reason` that blames the slice. With `--adopt` (argument `adopt`) the whole recipe is refused with Numba's TypingError. Each run of the recipe puts a new wrapper in `np.empty`, and Numba knows only the first, so every later run in that process raises (campaign/identity/work_arrays.py:18), which campaign/partial/old_blocks.py:50 swallows. New since 0.6.0.

## Fix

None has landed.

## Test

`tests/known/cases/operator/numba_empty_loses_a_state.py`, as an expected failure.
