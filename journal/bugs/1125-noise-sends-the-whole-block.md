# 1125: One probe of elementwise noise sends the whole block

State: open. Harm: promise. Found by the tester of the follow-up fixes.

## How it showed

`x.map(noisy, elementwise=True)[:, 3, 4]` had a contract of 2,097,152 bytes, against 8 in 0.5.0.

## Cause

Since the fix of [1009](1009-slices-of-noise-are-drawn-apart.md), a function that does not repeat its answers is called on whole chunks, so that
all slices see the same noise. That holds even if only one slice is taken.

## Fix

None. Slicing before the `map` reads only the slice, and the manual now says so.

## Test

`test_one_probe_of_elementwise_noise_reads_one_element` in `tests/unit/graph/test_lags.py` is expected to fail.

## Cost

None.

## What did not work

No change was tried. Undoing the fix of 1009 would bring back wrong values as `ok`, which is worse. Drawing only what is needed
takes a pass that collects all the regions asked of the field before any is built. That was too large for the time left.
