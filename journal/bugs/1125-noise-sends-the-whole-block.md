# 1125: One probe of elementwise noise sends the whole block

State: fixed. Harm: promise. Found by the tester of the follow-up fixes.

## How it showed

`x.map(noisy, elementwise=True)[:, 3, 4]` had a contract of 2,097,152 bytes, against 8 in 0.5.0.

## Cause

Since the fix of [1009](1009-slices-of-noise-are-drawn-apart.md), a function that does not repeat its answers is called on whole chunks, so that
all slices see the same noise. That holds even if only one slice is taken.

## Fix

The function is called on the regions that are asked for. Regions of one chunk that overlap are picked from one box around them all
(`graph/ir/draws.py`). The compiler learns those boxes as it builds the tasks, and builds them again if a box has grown meanwhile.

## Test

`test_a_slice_of_elementwise_noise_reads_only_its_elements` and `test_slices_of_noise_agree_wherever_they_meet` in `tests/unit/graph/test_lags.py`.

## Cost

Slices that cross, such as a row and a column, read the box around both. Their analysis is compiled twice.

## What did not work

Undoing the fix of 1009 would bring back wrong values as `ok`. A pass over the expressions' views, before any task is built, was
rejected on paper. It would miss a slice that comes after a reduction or a long list.
