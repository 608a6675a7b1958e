# 4203: Numba empty loses a state

State: fixed. Harm: lost. Found by the tester `operator`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

One Numba function that calls `np.empty`, and is compiled while the recipe runs (as by `map_blocks`), makes ANOTHER analysis' sliced state start afresh on other ranks: a mean of 7.0 since step 5 for 4.5 since 0, with a `reason` that blames the slice. With `--adopt` (argument `adopt`) the whole recipe is refused with Numba's TypingError. Each run of the recipe puts a new wrapper in `np.empty`, and Numba knows only the first, so every later run in that process raises (campaign/identity/work_arrays.py:18), which campaign/partial/old_blocks.py:50 swallows. New since 0.6.0.

## Fix

The function that takes the place of `np.empty` now equals the original and has its hash (`executor/replacements.py`). So Numba finds it in its tables, whether those were filled before, during or after a run of the recipe.

The second cause, that one analysis' error in a trial cost another its state, is fixed with [4208](4208-states-of-two-decompositions-are-mixed.md).

## Test

`test_numba_knows_np_empty_in_each_run_of_a_recipe_and_after_it` in `tests/unit/campaign/test_identity.py`.

## Cost

None.

## What did not work

One wrapper for the whole process would pass the case, but Numba would then lack the true `np.empty` after the recipe. My first equal wrapper passed the case and failed the test on `np.empty_like`. Numba's keys are weak references where a function allows those, and `np.empty_like` does not, so its replacement must not either.
