# 1923: Inside `map`, `np.apply_along_axis` truncates some ranks' values

State: fixed. Harm: wrong. Found by the fourth tester of the clients. 0.5.0 has it too.

## How it showed

A function of a line returned a mean, or a plain `0` if the line had no blob. Where a rank's first line gave the `0`, all of that rank's values were truncated, as `ok`: `[0, 1, 1, 1]` for `[0, 1.29, 1.13, 1.15]`.

## Cause

Dask calls NumPy on each chunk, and NumPy takes the result's type from the first line. The integers then fitted the declared float64, so no check objected.

## Fix

The result has the type that holds all lines of all ranks (`executor/kernels/along_axis.py`). Each chunk joins its lines' types, and a reduction of one element joins the chunks'.
The trial line only tells Dask what to expect. A later sum in too narrow an expected type fails its step, and asks for `dtype`.

## Test

`test_a_ranks_lines_are_not_truncated_because_its_first_gives_an_int` in `tests/unit/graph/test_calls_inside_map.py`, and the last three tests there.

## Cost

A chunk's further maths waits for the other chunks' lines.

## What did not work

Failing each line that does not fit the declared type broke functions that had worked ([1976](1976-line-of-ones-decides-the-type.md)).
