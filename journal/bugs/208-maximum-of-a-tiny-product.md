# 208: The maximum of a tiny product is 0

State: fixed. Harm: wrong. Found by the answers tester.

## How it showed

`(phi**2).max()` of a float32 field near 1e-30 was 0, below its own mean.

## Cause

A maximum ran in float32, and again in float64 only after an overflow. Neither NumPy's flags nor the native loop's were read for
underflow.

## Fix

Underflow counts like overflow. The second pass now rounds each operation as float32 does, and keeps the float64 value only where
that has no range (`executor/kernels/ranges.py`). So a maximum still equals one of the published elements when some other element
underflows. `alert` and `argmax` use the same arithmetic.

## Test

`tests/unit/graph/test_precision.py`.

## Cost

A block with any underflow takes the slow pass, and a fused chain that underflows is done again by NumPy. An alert on a float32
product always takes the slow pass.
Through `evaluate`, on a busy machine, a step of 32 MB took 35 ms for `alert(x * x)`, against 12 ms in 0.5.0. It took 59 ms before
each operation was first tried in float32 alone.

## What did not work

Falling back to plain float64 would have broken `y == y.max()` for any field with a Gaussian tail. The first rounding rule kept
the float64 value whenever an operand had underflowed, so `tiny - 0.1` was not float32's `-0.1`, and an alert counted 7,200
elements for 0.
