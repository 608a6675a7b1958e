# 1381: An alert's index is out of order beside a profile

State: fixed. Harm: wrong. Found by the tester of the language's fixes.

## How it showed

With `x(r, theta, z)` and a second simulated array `w(z)`, `alert(x.window(2).mean(1) * w)` gave the global index (1, 6, 3) for the cell (1, 3, 6).
`alert(x.max("r") - w)` gave (6, 3) for (3, 6). It came with the fix of [606](606-ring-on-the-wrong-cell.md), and was in no release.

## Cause

A place's axis counts in whichever array has precedence on that axis, so `z` is axis 0 there. `alerts._in_global_order` sorts the axes of different arrays by those numbers.

## Fix

A place lists every simulated array that lies along its axis, with that array's own number for the axis. The index takes the order of the one array
that has most of the axes, and the other entries stay where they are.

## Test

`test_an_alerts_index_keeps_its_order_beside_a_profile_of_the_last_axis` in `tests/unit/graph/test_indices_and_extremes.py`.

## Cost

None.

## What did not work

Sorting only among the axes on which one array has precedence was rejected on paper. After a transpose it would leave the profile's axis behind.
