# 11002: `watch` mixes a slow alert's steps with its replacement's, and tells one firing twice

State: open. Harm: promise. Found by the tester of the record, a model.

## How it showed

An alert that was behind was replaced. `watch` printed steps 33, 67, 68, 34, 69, and one firing was told at step 5 and again at step 67. It showed in 2 of 2 runs.

## Cause

Its feed gave each job's analyses tracks of their own, so the replacement's first result had no step before it.

## Test

`test_a_firing_that_lasts_through_a_replacement_is_told_once` in `tests/cluster/cli/test_notify.py` is an expected failure.

## What did not work

We let the analyses of one name share a track, as they do on the dashboard. That cured the tester's case, but held the replacement's own firings back until the old alert had caught up: [11551](11551-a-replacements-firing-waits-for-the-old-alert.md).
A late alarm is worse than a repeated one, so the change was undone. Order and promptness cannot both hold for one stream. The printed lines could be ordered while the notices are not, but a firing would still be told twice.
