# 5201: A variance that leaves a field fails every step at the planned limit

State: fixed. Harm: lost. Found by the tester `record`, a model.

## How it showed

`u.window(4).std(axis=1).mean(axis=(1, 2, 3))`, the RMS fluctuation, ran on two pieces of 50 MB and two workers at the planned 1,470 MB. Each accepted step with a full window failed with a MemoryError, against C4 and B1. No fault is needed.
It did so in 2 of 2 runs, and passed with three times the limit.
So did `u.var(axis=1).mean(...)` at 965 MB and `np.nanargmax(u, axis=1).mean(...)` at 1,390 MB, on a field of 4 x 2048 x 3072 (one run each, 3 of 3 steps).

## Cause

`Reduction._reduce` (`graph/ir/fields.py`) declares a partial result with the size of the final one. A `Variance`'s partial has three float64 layers, and `Variance.merge` stacks whole partials and makes several more temporaries. Under `tracemalloc` the window's `std` took 24 pieces, for an estimate of 8.
`nanargmax` exceeds its estimate too, as the journal says, and the margin does not cover it.

## Fix

A partial result is declared with its own type and layers. A variance's are merged and finished tile by tile, and its first stage works in place.
A kernel no longer keeps all its tiles' partial results beside their joined copy, nor one for each step of a window. `argmax` and its kin declare the copies that NumPy makes.

The tester's screen of 108 expressions, run on three layouts, found two more: a product with a matrix of a wider type, and the gradient of integers. Both now declare their copies.

## Test

`test_a_step_allocates_no_more_than_is_reserved_for_it` in `tests/unit/graph/test_footprint.py`, with six more expressions, which fail without the fix.

## Cost

Such jobs need higher limits. A variance over a window may differ in its last digits, since its steps are now merged one by one.

## What did not work

Two guesses at the largest temporary were wrong: the merge, and then the kernel's list of tiles. Printing each task's peak showed that it was `Chain._variance`.
