# 1628: An alert on a stencil names a neighbour of the cell

State: fixed. Harm: wrong. Found by the third tester of the clients.

## How it showed

With only the cell (4, 1) hot, an alert on a second difference gave the global index (5, 1), beside the coordinate of 4. 0.5.0 has it too.

## Cause

Where slices differ, the index came from the first term, and the coordinates from the last ([1627](1627-stencil-takes-last-terms-coordinates.md)).

## Fix

The index is that of the median slice. If that lies between two cells, as for `x[:, 1:] - x[:, :-1]`, it is still the first term's, which is one of those two.

## Test

The first test of 1627.

## Cost

None that was measured.

## What did not work

Nothing failed. A stencil whose terms were reduced separately, and are combined afterwards, takes the median of their places, which can be a neighbour of the true centre.
