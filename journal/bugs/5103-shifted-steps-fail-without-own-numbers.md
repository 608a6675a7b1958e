# 5103: Analyses with no number of the analyst's now fail on every shifted step

State: open. Harm: stops. Found by the tester `clients`, a model.

## How it showed

Once a recipe had taken `ez.coords["z"]` without `moving=`, `e["uz"].std()`, `np.average(e["uz"], weights=e["w"])` and `np.nanmean(ez)` were `failed` on a shifted step. So were a group mean by static labels and a plain `np.gradient`. All are `ok` in the last release, and the changelog names only analyses that compute with your numbers (U1). It showed in every run, and the control passes.

## Cause

`_holds_numbers` counts every scalar operand and bound function, also those that Tailrace itself puts in (`graph/compile/stale_coordinates.py`).

## Fix

None has landed.

## Test

`tests/known/cases/answers/shifted_steps_fail_without_own_numbers.py`, as an expected failure.
