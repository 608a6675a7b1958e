# 1622: Inside `map`, the method `argmax` gives a tie to the first rank

State: fixed. Harm: wrong. Found by the third tester of the clients.

## How it showed

`(a > 1).argmax()` gave 4 on two ranks, where NumPy gives 2.

## Cause

Only the function `np.argmax` was corrected.

## Fix

The correction moved into the helper that all spellings share, as for [1621](1621-empty-chunks-inside-map.md).

## Test

The first test of 1621.

## Cost

None that was measured.

## What did not work

The first design held.
