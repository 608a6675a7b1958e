# 1923: Inside `map`, `np.apply_along_axis` truncates some ranks' values

State: fixed. Harm: wrong. Found by the fourth tester of the clients. 0.5.0 has it too.

## How it showed

A function of a line returned a mean, or a plain `0` if the line had no blob. Where a rank's first line gave the `0`, all of that rank's values were truncated, as `ok`: `[0, 1, 1, 1]` for `[0, 1.29, 1.13, 1.15]`.

## Cause

Dask calls NumPy on each chunk, and NumPy takes the result's type from the first line. The integers then fitted the declared float64, so no check objected.

## Fix

Each line's result is cast to the declared type, and a value that does not fit fails the step.

## Test

`test_a_ranks_lines_are_not_truncated_because_its_first_gives_an_int` in `tests/unit/graph/test_calls_inside_map.py` fails without the fix. The tester's case passes.

## Cost

One more Python call for each line. If the trial line of ones gives the integer, a step with floats fails, and the reason says to return `0.0`.

## What did not work

Nothing else was tried.
