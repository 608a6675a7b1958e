# 6014: A plane of a moving field is shown at one place on every step

State: fixed. Harm: wrong. Found by a tester of 0.7.0, a model.

## How it showed

A field of three axes moved along its last. The dashboard titled its middle plane "at z = 16" on every step, in the CSV file too.

## Cause

The title was made once from the declared coordinates, and only a picture's own two axes got the step's shift.

## Fix

A picture keeps the plane's further axes, which are shifted like the others, and its title follows from them. The page keeps the tile by the array's name, so the zoom stays.

## Test

`test_a_plane_follows_a_moving_window_in_its_title_and_its_file_and_keeps_its_zoom` in `tests/cluster/dashboard/test_dashboard_pictures.py`, and one in `tests/unit/dashboard`.

## Cost

None.
