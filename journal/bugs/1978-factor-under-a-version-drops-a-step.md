# 1978: A new factor under a version drops a step

State: fixed. Harm: lost. Found by the tester of the fixes to partial states. The second fix of [1646](1646-scans-of-one-version-exchange-states.md) caused it.

## How it showed

A `time_average` with `version=1` took in the product of two like derivatives and a factor. After an edit to the factor a step was left out, and the `reason` said so.

## Cause

Two lags that cannot be told apart were dropped after any edit to the scan's input, even if they had kept their order.

## Fix

The signature lists the digests of the calls that look back, in the expression's order. The lags are dropped only if one of those has moved. The tester's case passes.

## Test

`test_two_like_lags_go_on_when_a_factor_changes_under_a_version` in `tests/unit/campaign/test_partial_states.py`.

## Cost

A field in the saved signature. An edit that both swaps and changes the two lags is not seen, which 1646 lists.
