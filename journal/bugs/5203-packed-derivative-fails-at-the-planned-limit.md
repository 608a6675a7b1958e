# 5203: A derivative or window of a packed field fails every step at the planned limit

State: fixed. Harm: lost. Found by the tester `record`, a model.

## How it showed

`abs(derivative(u.packed(), order=2)).max(...)` ran on two float64 pieces of 101 MB and two workers at the planned 425 MB, with no fault. Every accepted step but the first failed with a MemoryError, against C4 and B1, in 2 of 2 runs. It passed with three times the limit.
The first order failed too, at 367 MB. With float32 pieces of 50 MB, `u.packed().window(4).mean(1).max(...)` failed a step at 1,470 MB, and the second derivative took a worker to 113% of its limit, against O6.

## Cause

`PackedReader` (`executor/pieces.py`) unpacks each whole piece, once for every lag. The plan counts only the packed bytes, and leaves those copies to the margin. They are two to four times as large as what it counts, and the margin shrinks with the packing.

## Fix

The estimate counts an unpacked piece as it does any computed value.

## Test

The case `packed derivative` of `test_a_step_allocates_no_more_than_is_reserved_for_it` in `tests/unit/graph/test_footprint.py`. It fails without the fix.

## Cost

Jobs on packed fields need higher limits.
