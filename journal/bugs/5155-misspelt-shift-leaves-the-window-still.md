# 5155: A misspelt shift silently leaves a declared window's coordinates still

State: open. Harm: wrong. Found by the tester `connectors`, a model.

## How it showed

Rank 1 holds the window, with `moving="z"`. Rank 0 holds none of it, and alone passes `shift={"Z": 50}`. An analysis of `coords["z"]` is `ok` with 1 for 51. The last release raised, as it did for the right name (4715). That entry admits this cost only without `moving=`. It showed in every run, and the control passes.

## Cause

No rank checks the name, and the cluster, which knows all axes, does not either.

## Fix

None has landed.

## Test

`tests/known/cases/clients/misspelt_shift_leaves_the_window_still.py`, as an expected failure.
