# 1639: A hot cell is missing from a volume's extremes

State: fixed. Harm: wrong. Found by the third tester of the clients, in the fix of 1626.

## How it showed

The picture of a 3-D field's extremes showed 0.73 where an edge cell had 5.

## Cause

[1626](1626-hot-cell-on-a-profile-is-thinned-away.md) had left that picture with one median for all places.

## Fix

Each place has its own usual value, which is the median of five planes. A blob that fills most of the depth counts as usual, and is seen in the picture of the middle plane.

## Test

`test_a_hot_cell_and_a_blob_at_a_cold_edge_show_among_a_volumes_extremes` in `tests/unit/dashboard/test_dashboard_plots.py`.

## Cost

None that was measured.

## What did not work

The first design held.
