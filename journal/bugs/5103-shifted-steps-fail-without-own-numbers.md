# 5103: Analyses with no number of the analyst's now fail on every shifted step

State: fixed. Harm: stops. Found by the tester `clients`, a model.

## How it showed

Once a recipe had taken `ez.coords["z"]` without `moving=`, `e["uz"].std()`, `np.average(e["uz"], weights=e["w"])` and `np.nanmean(ez)` were `failed` on a shifted step. So were a group mean by static labels and a plain `np.gradient`. All are `ok` in the last release, and the changelog names only analyses that compute with your numbers (U1). It showed in every run, and the control passes.

## Cause

`_holds_numbers` counts every scalar operand and bound function, also those that Tailrace itself puts in (`graph/compile/stale_coordinates.py`).

## Fix

Each public call notes whether the analyst has given it, or any call before it, a number or a function. An analysis without any cannot hold coordinates, whatever its graph has.

## Test

`test_the_numbers_that_tailrace_puts_in_are_no_coordinates` in `tests/unit/graph/test_moving_axes.py`.

## Cost

A look at each call's arguments. A Python integer counts as a number only in maths, and elsewhere as an axis or an index.

## What else was tried or weighed

Marking Tailrace's own constants by a subclass of `float` was rejected on paper, since NumPy would then widen float32 arrays for them.
