# 11002: `watch` mixes a slow alert's steps with its replacement's, and tells one firing twice

State: fixed. Harm: promise. Found by the tester of the record, a model.

## How it showed

An alert that was behind was replaced. `watch` printed steps 33, 67, 68, 34, 69, and one firing was told at step 5 and again at step 67. It showed in 2 of 2 runs.

## Cause

Its feed gave each job's analyses tracks of their own, so the replacement's first result had no step before it.

## Fix

The analyses of one name share a track, as they do on the dashboard. A hung one is still overtaken.

## Test

`test_a_replacement_does_not_overtake_an_alert_that_is_behind` in `tests/cluster/cli/test_notify.py`. The tester's script passes.

## Cost

`watch` shows the replacement's results only once the old analysis has worked off its steps.
