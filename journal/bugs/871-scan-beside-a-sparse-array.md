# 871: A scan that meets an `every=N` array sums only every Nth step

State: fixed. Harm: wrong. Found by the clients' tester.

## How it showed

`time_average(x) + 0 * y` was 0 for 0.8 where `y` came on every fifth step, and a capture of `y` whose trigger was a running sum
never fired.

## Cause

An analysis has one set of steps. Thinning a scan's output by a slice was refused, but not thinning it by another array.

## Fix

A timeline knows that a scan is behind it, and combining timelines refuses to change such a one's steps.

## Test

`test_a_scan_meets_a_sparse_array_only_if_it_has_the_same_steps` in `tests/unit/graph/test_graph_time.py`. It replaces a test that
asserted the thinning.

## Cost

Such a program must now slice the scan's input, which starts its state afresh.

## What did not work

The first design held.
