# 1383: A roll puts the index of an alert on a reduced transpose out of order

State: fixed. Harm: wrong. Found by the tester of the language's fixes.

## How it showed

`alert(np.fft.fftshift(x.max("z").transpose("time", "theta", "r"), "theta"))` gave the global index (3, 1) for the cell (1, 3). Without the roll it is right. 0.5.0 has it too.

## Cause

After a reduction a rolled axis has no place, and only its labels know the indices. The alert calls that entry global, but `_in_global_order` does not move it.

## Fix

A roll now gives the axis its place, with the indices rolled, also where the array has no origin.

## Test

`test_an_alert_on_a_rolled_and_reduced_transpose_has_its_index_in_the_simulations_order` in `tests/unit/graph/test_indices_and_extremes.py`.

## Cost

After a reduction, an alert on a stencil of several rolls now has the global index of the stencil's centre, as it has without a reduction.

## What did not work

Nothing else was tried.
