# 1632: An alert on two distant slices names a cell between them

State: fixed. Harm: wrong. Found by the third tester of the clients, in the fix of 1628.

## How it showed

`alert(x[:, 9] - x[:, 1])` named cell 5, which the job does not read. An alert on `np.diff(x, 2)` had the index 9 beside the coordinate of 10. And three slices that were stacked got the middle one's coordinates.

## Cause

[1628](1628-alert-on-a-stencil-names-another-cell.md) took the median of any two slices. `np.diff` has xarray's labels, which are those of the later element. And joins shared the rule of elementwise maths.

## Fix

A centre counts only if one of the slices has that cell. `np.diff` keeps its index with its labels, and joins keep only the coordinates that all parts agree on.

## Test

`test_an_alert_names_a_centre_only_between_slices_that_overlap_and_agrees_with_its_coordinates` in `tests/unit/graph/test_mistakes.py`.

## Cost

None that was measured.

## What did not work

Deriving the index from the coordinates was rejected on paper, since `labelled` can give an array any.
