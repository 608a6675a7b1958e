# 5124: After the upgrade a lag still takes the new static array, and nothing says so

State: fixed. Harm: wrong. Found by the tester `campaigns`, a model.

## How it showed

0.6.0 saved a scan of `derivative(u * w).sum(axis=1)`. The first restart after the upgrade numbered its cells the other way round, so the mass was the same. The scan was `ok` 84 for 0 from then on, with no `reason` (K4). campaigns.md says without exception that a lagged value has the static arrays of its own step. A state of 0.5.0 did the same in a random campaign. The control keeps the order, and passes.

## Cause

As the entry of 5001 says, formats 1 to 4 lack the static operands, so `earlier_or_present` takes the present ones. The old values cannot be had. But `_taken_on_trust` (scheduler/jobs/restore_sources.py), which names the other things that an earlier release did not record, does not name this one.

## Fix

The present static values never stand in for unknown earlier ones: `earlier_or_present` is gone. A lag without its static operands fills up again, and a scan names the steps that it leaves out.
That also covers an edit after which a lag's changing operand is recognised and its static one is not.

## Test

`test_a_lag_fills_up_again_if_its_state_lacks_the_static_arrays` in `tests/unit/campaign/test_changed_static_arrays.py`. It replaces a test which asserted that such lags go on.

## Cost

At the first restart after the upgrade, such a state leaves out its warm-up, which is one step for a derivative, even if the static array is the same. Every later value names that gap.

## What did not work

The finder's proposal was to go on, and to say that the array is taken to be unchanged. That costs nothing where it is unchanged, which is the commoner case. But the value would stay wrong for good where it is not, and only the first one would say so.
