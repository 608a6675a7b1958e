# 8507: A derivative without `keep` blocks the queue

State: fixed. Harm: stops. Found by the tester of the pool, a model.

## How it showed

A finished member kept its place for an unsaved state, although its only analysis was a derivative.

## Cause

Carried lags counted as states.

## Fix

Only a state that remembers all earlier steps holds a place.

## Test

`test_a_derivative_holds_no_place_and_a_refused_member_hides_no_other` in `tests/cluster/pool/test_troubles.py`.

## Cost

Such a member's lags warm up again if it restarts after its place was needed.
