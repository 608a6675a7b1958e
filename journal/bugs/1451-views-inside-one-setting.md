# 1451: Views inside one variable of a helper are cut

State: fixed. Harm: wrong. Found by the second tester of analysts' code. It is what the fix of [1361](1361-setting-cuts-shared-memory.md) left.

## How it showed

An object had `self.inner = self.pad[1:-1]`. After one local call the cluster gave 98, 98, 98 as `ok` for 98, 196, 294.

## Cause

Only groups of two variables or more got the pickle that keeps views.

## Fix

One variable gets it too, if two of its arrays share memory. The tester's three forms pass.

## Test

`test_a_view_inside_a_setting_stays_a_view` in `tests/unit/graph/test_settings.py`, which fails without the fix.

## Cost

None that was measured.

## What did not work

Nothing else was tried.
