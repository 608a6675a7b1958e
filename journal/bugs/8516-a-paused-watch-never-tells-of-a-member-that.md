# 8516: A paused watch never tells of a member that came and went

State: fixed. Harm: untold. Found by the tester of the pool, a model.

## How it showed

A member ran, fired its alert and ended while the pool's `watch` was paused. The watch printed none of its results, told nothing, and exited with 0.

## Cause

It knew only the members that had a seat when it looked.

## Fix

It notes each member's last run at its start. Every 10 s, and at its end, it looks for members whose report names another, and prints their runs from the recording. If the job keeps nothing, it names the gap and sends `blind`.

## Test

`test_a_watch_tells_of_a_member_that_came_and_went_during_its_pause` in `tests/cluster/cli/test_notify.py`.

## Cost

One small file is read for each member of the scan every 10 s. A member that has had its first *two* runs within one pause is told only by the second, since the report names one run.
