# 606: An alert's ring is on the wrong cell

State: fixed. Harm: wrong. Found by the dashboard's tester.

## How it showed

Beside the picture `phi[:, :, :, 15]`, the ring of `alert(phi.max(axis=1))` was on the wrong cell.

## Cause

After a reduction an alert's index has no entry for the reduced axis. The page took entry n for the grid's axis n all the same.

## Fix

A ring is placed by index only if the index has an entry for every axis of the grid. Otherwise it needs coordinates, or is not drawn.

Reading showed a relative. A picture of a rolled array was drawn on the simulation's indices as if it had not been rolled. Its schema now gives that axis no range.

An alert on a window's mean of a transposed array had every axis, in another order. Each axis' place now names the simulation's axis as well as its indices,
and the global entries of an index are put in the simulation's order. That also mends the index after a transpose and any other reduction.

## Test

`test_an_alert_whose_index_lacks_a_reduced_axis_has_no_ring` in `tests/unit/dashboard/test_dashboard_plots.py`, and `test_a_rolled_axis_is_not_described_as_a_range_of_the_simulations_indices` in `tests/cluster/client/test_results.py`.

For the order, `test_an_alert_on_a_windows_mean_of_a_transposed_array_has_no_ring_on_another_cell` in the first file, and
`test_an_alert_on_a_reduced_transpose_has_its_index_in_the_simulations_order` in `tests/unit/graph/test_mistakes.py`.

## Cost

An alert on a reduced array has no ring where it happened to be right. A program that undid the transpose of an index must stop that.

## What did not work

Nothing else was tried.
