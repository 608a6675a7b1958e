# 6220: Old `skipped` results name another leg when they are read again

State: fixed. Harm: wrong. Found by a tester of 0.7.0, a model, in a soak.

## How it showed

A recipe was not ready for the first legs of a run. Step 0 was `skipped` with the first leg as its `run`. After 50 redistributions it came again with the suffix `+1`.

## Cause

The scheduler merges the spans before the last 48. A merged span has the leg and the refusal of its last part, and readers gave all its steps those.

## Fix

The [feed](../one-feed.md) reports a merged span's steps as missed. The manual keeps results for only 32 legs anyway.

## Test

`test_skipped_steps_never_come_again_under_another_leg` in `tests/unit/client/test_feed.py`. On real processes, 0.7.0 showed the other leg, and the fix gave `ResultsMissed`.

## Cost

A recorder that is over 48 legs behind writes `missed` for such steps, and not `skipped`.
