# 9303: An analysis that is not watched is called blind

State: fixed. Harm: promise. Found by the tester of the fixes to pools and alerts, a model.

## How it showed

`watch --analysis hot --notify` sent `blind` for another analysis, which took 13 s a step and was no alert. The fix of 8602 brought this in.

## Cause

An analysis counts as an alert until its first value, and the command never reads a value of one that it does not watch.

## Fix

Only a watched analysis can be blind.

## Test

`test_only_a_watched_analysis_can_be_blind` in `tests/unit/client/test_notices.py`.

## Cost

None.
