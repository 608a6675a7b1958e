# 1633: `np.shape` of a selection is still NaN inside `map`

State: fixed. Harm: wrong. Found by the third tester of the clients, in the fix of 1621.

## How it showed

`s.sum() / np.shape(s)[0]` and the count that `np.average` returns were NaN as `ok`.

## Cause

[1621](1621-empty-chunks-inside-map.md) counted only where the analyst's own code reads the shape.

## Fix

`np.shape`, `np.size` and `np.average` count too.

## Test

The first test of 1621.

## Cost

None that was measured.

## What did not work

The first design held.
