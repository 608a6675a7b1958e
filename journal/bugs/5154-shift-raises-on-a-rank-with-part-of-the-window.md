# 5154: A shift still raises on a rank that holds only one of two moving axes

State: fixed. Harm: stops. Found by the tester `connectors`, a model.

## How it showed

A window moves along x and z. Rank 1 holds only a profile along z. The same `shift` on both ranks raises there: "shift names the axis 'x'". simulations.md says that rank 0's shift counts. 4715 leaves this. It showed in every run, and the control passes.

## Cause

`check_shift` assumes that a rank with one moving axis knows all of them.

## Fix

One of several ranks leaves unknown names to the cluster (5155). It still refuses the name of one of its own moving axes in the other case, such as `Z` for `z`.

## Test

`test_a_rank_with_one_moving_axis_takes_a_shift_along_two` in `tests/cluster/bridge/test_refused_puts.py`.

## Cost

With several ranks, any other misspelling now fails the steps, where it raised in `put`.

## What did not work

Nothing else was tried.
