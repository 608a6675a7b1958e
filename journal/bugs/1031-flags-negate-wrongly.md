# 1031: `~fired` of a recording gives -1 and -2

State: fixed. Harm: wrong. Found by the tester of the campaigns' fixes.

## How it showed

With one warm-up row, `(~fired).sum()` over the `ok` rows was -4 for 4. It came with the fix of bug 320.

## Cause

To hold None, the flags had become Python's objects, whose `~` is that of integers.

## Fix

That part of the fix is undone. A flag that is False beside a `status` which says why is less harmful than wrong sums at steps that are `ok`.

## Test

`test_recorded_flags_are_booleans_beside_a_step_without_a_value` in `tests/unit/campaign/test_recording.py`.

## Cost

That part of [bug 320](320-values-recorded-wrongly.md) is open again.

## What did not work

NaN counts as true, and xarray has no masked booleans.
