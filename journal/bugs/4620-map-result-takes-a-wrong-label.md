# 4620: A nameless axis takes its neighbour's label

State: fixed. Harm: wrong. Found by the tester `leads`, a model.

## How it showed

On a square grid, `phi.map(abs) * volume` weighed along z, and called that axis r.

## Cause

A nameless axis took the label of whatever met it by position.

## Fix

It takes none if another nameless axis is as long. The values still pair by position, as the manual says.

## Test

`test_a_nameless_axis_takes_no_label_that_may_be_its_neighbours` in `tests/unit/graph/test_meshes.py`.

## Cost

On square grids a true label is dropped too. `labelled` gives it back.
