# 1804: One use of a lag passes to its twin, and a scan takes in blanks

State: fixed. Harm: wrong. Found by the developer of partial states, in an attack on the fix of [1801](1801-twin-scans-swapped-in-one-use.md).

## How it showed

With `a` and `b` both `u.map(np.abs).lag(1)`, the sum over time of `a[:, 1] + b[:, 9] + a[:, 22]` was edited to end in `b[:, 22]`. On the same six ranks that gave 19.4 for 22.8, as `ok` and with no reason.

## Cause

The two have one digest, so the analysis counted as unchanged, and the chunk that `b` lacked was padded by the rule of [1641](1641-sliced-lag-on-other-ranks.md).

## Fix

The signature has a digest of where the analysis uses which of its calls that are alike. An analysis is unchanged only if that is the same too. The case now leaves out a step, and says so.
A state of 0.5.0 lacks the digest, so this edit is not seen if it comes together with the upgrade.

## Test

`test_a_lag_is_not_padded_for_a_use_that_its_twin_had` in `tests/unit/campaign/test_partial_states_after_an_edit.py`.

## Cost

A field in the saved signature. Giving a repeated expression a name now counts as an edit, after which lags are not padded.

## Since then

Padding has been [removed](../partial-states.md), and with it this fix and those of its tests that looked at blanks.
