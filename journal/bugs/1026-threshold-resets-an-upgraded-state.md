# 1026: A new threshold at the upgrade resets a float32 state

State: fixed. Harm: lost. Found by the tester of the campaigns' fixes.

## How it showed

A scan of `(u / (u + 1)).max(axis=1)` started afresh when the first job under 0.6.0 had another alert level, even under
`version=`.

## Cause

That of [1003](1003-upgrade-loses-a-widened-state.md).

## Fix

See there.

## Test

The analyses "smoothed" and "versioned" in the sample `float32-states-2`.

## Cost

None.

## What did not work

The first design held.
