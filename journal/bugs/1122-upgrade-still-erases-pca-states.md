# 1122: The upgrade still erases PCA states

State: fixed. Harm: lost. Found by the tester of the follow-up fixes.

## How it showed

Under an unchanged recipe, a PCA started afresh after `np.interp` of a quotient's maximum, a join of it with a float32 array, a
maximum with `initial`, or an integer maximum.

## Cause

The fix of [1003](1003-upgrade-loses-a-widened-state.md) guessed the type that 0.5.0 gave an expression from a flag on its fields.
It guessed wrongly in both directions, and a saved basis fits only one type.

## Fix

Nothing is guessed, since extremes have their former types again: see [1124](1124-clipped-maximum-exceeds-its-cap.md).

## Test

The table of types in `tests/unit/campaign/test_widened_states.py`. All seven states in the tester's script, saved by 0.5.0, go on.

## Cost

That of [1124](1124-clipped-maximum-exceeds-its-cap.md).

## What did not work

An earlier change mended `astype` and `cumsum` one by one, and left the others.
