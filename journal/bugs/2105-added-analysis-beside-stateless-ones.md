# 2105: An analysis that is added to a job without states gives no reason

State: fixed. Harm: promise. Found by the tester of the second fixes. The fix of [2022](2022-added-analysis-gives-no-reason.md) missed it.

## How it showed

One replacement left only an analysis without a state, and the next brought a sum back. That began afresh with an empty `reason`.

## Cause

A job counted as a replacement only if it replaced a pipeline with a state.

## Fix

Any started job of that name counts.

## Test

The second case in `tests/cluster/campaign/test_adopting.py` fails without the fix.
