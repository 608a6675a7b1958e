# 1385: The maximum of a gradient runs out of memory

State: fixed. Harm: stops. Found by the tester of the language's fixes.

## How it showed

For a float32 block of 64 MB, `abs(np.gradient(x / 3, axis=1)).max(...)` was admitted at limits of 1 GB and 1.3 GB, and steps failed with `MemoryError`. It ran at 1.7 GB, and 0.5.0 at 700 MB.
Its temporary arrays take 9.8 times the block, and 5.0 times in float32. The changelog warns of about twice the memory, but expects `submit` to refuse the job.
It came with the fix of [209](209-feeding-arithmetic-stays-float32.md), and was in no release.

## Cause

The extreme reads the gradient's float64 twin, and `ranges.stencil_in_range` holds several whole float64 chunks at once. No plan counts them.

## Fix

The kernel works on a few lines along the gradient's axis at a time. For a block of 8 MB the temporary arrays now take 5.3 times the block, against 5.0 in float32.
The tester's case runs at 1 GB.

## Test

`test_the_maximum_of_a_gradient_of_a_quotient_takes_little_more_memory_than_in_float32` in `tests/unit/graph/test_indices_and_extremes.py`. The test before it compares the values with NumPy's.

## Cost

An array with one axis is a single line, so its temporary arrays are as large as before. The speed was not measured.

## What did not work

Nothing else was tried.
