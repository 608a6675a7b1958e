# 1639: The extremes of a field of three axes hide a hot cell

State: open. Harm: wrong. Found by the third tester of the clients. 0.5.0 has it too.

## How it showed

A density of 64 x 8 x 4 cells fell from 10.1 to 0.1 along its first axis, and one cell at the edge had 5. The picture of extremes and its CSV had at most 0.73 at the edge. A cell of 50 was shown.

## Cause

`through_depth` in `dashboard/views/thinning.py` keeps the value that is furthest from one median of the whole plane. At the cold edge, the ordinary cells are further from that than the hot one.
The fix of [1626](1626-hot-cell-on-a-profile-is-thinned-away.md) measures against the neighbours only within a picture.

## Fix

None yet.

## Test

`test_the_extremes_of_three_axes_show_a_hot_cell_at_the_cold_end_of_a_profile` in `tests/cluster/dashboard/test_dashboard_pictures.py` is expected to fail.
