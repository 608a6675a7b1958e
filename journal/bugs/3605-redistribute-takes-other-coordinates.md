# 3605: `redistribute` accepts other coordinates

State: fixed. Harm: wrong. Found by the newcomer tester. It came in after 0.6.0.

## How it showed

Ranks redistributed to blocks with other `coords`, as after a remesh at the same shape. A recipe then used the new coordinates.
A dict's `phi * phi.coords["r"]` went on with the old ones, and was `ok`.

## Cause

Only the blocks may change, but the scheduler did not compare the two legs' labels.

## Fix

Other `dims`, `coords`, `units` or `moving` are refused as another shape is (`scheduler/redistribution.py`).
Coordinates may differ by a millionth of their axis' extent, as they may between the ranks of one run.

## Test

`test_other_labels_are_refused_but_coordinates_may_round_differently`.
