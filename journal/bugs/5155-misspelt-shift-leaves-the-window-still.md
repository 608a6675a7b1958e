# 5155: A misspelt shift silently leaves a declared window's coordinates still

State: fixed. Harm: wrong. Found by the tester `connectors`, a model.

## How it showed

Rank 1 holds the window, with `moving="z"`. Rank 0 holds none of it, and alone passes `shift={"Z": 50}`. An analysis of `coords["z"]` is `ok` with 1 for 51. The last release raised, as it did for the right name (4715). That entry admits this cost only without `moving=`. It showed in every run, and the control passes.

## Cause

No rank checks the name, and the cluster, which knows all axes, does not either.

## Fix

The cluster checks the names, since it knows the axes of all ranks. In a run that declares a moving axis, a step fails if it is shifted along a name that is no axis or column. The reason lists the axes.

## Test

`test_a_step_fails_if_its_shift_names_no_axis_of_any_rank` in `tests/cluster/bridge/test_refused_puts.py`.

## Cost

A pass over the run's arrays for each result with a shift, which was not timed. Without `moving=`, the cost of 4715 remains.

## What did not work

Nothing else was tried.
