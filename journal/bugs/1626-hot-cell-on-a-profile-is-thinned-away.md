# 1626: A hot cell on a profile is thinned away

State: fixed. Harm: wrong. Found by the third tester of the clients.

## How it showed

A density fell from 10.1 to 0.1, and one cell at the edge had 5. The picture and its CSV showed at most 0.45 there. 0.5.0 has it too.

## Cause

Of the cells that share a place, the server and the page both kept the one furthest from the whole picture's median.

## Fix

Both measure a cell against its surroundings, as a waterfall's bursts already were.

## Test

`test_a_cell_that_stands_out_from_a_profile_survives_thinning` in `tests/unit/dashboard/test_dashboard_plots.py`, and `test_a_small_screen_shows_a_hot_cell_in_the_cold_part_of_a_profile` in `tests/cluster/dashboard/test_dashboard_recording.py`.

## Cost

None that was measured.

## What did not work

It left out the extremes through a volume ([1639](1639-hot-cell-in-a-volume-is-missing.md)).
