# 5718: `watch --start -1 --on-alert` runs its command for an alert of two runs ago

State: fixed. Harm: wrong. Found by the tester `restarts`, a model.

## How it showed

A recipe has an alert for each array. That of `v` fires at step 2. The next run puts only `u`, at the steps 5 to 9, and `watch --start -1` begins after it. The third run has `v` again, and is quiet. The command then runs for step 2 (C3). A command such as `scancel` would end a healthy run.

It showed in 2 of 2 runs, and the control passes. **The fix of 5642 has caused it.** f548b603 and b4ebbfcf never take up `v`, so the case has no verdict there.

## Cause

From reading: `_Successors` (cli/watch.py) turns a negative start into 0, and `_added_to` reads the whole chain from there, with the runs before the watch began.

## Fix

An analysis that is taken up later gives no results of the runs before the one that `watch` began with.

## Test

`test_watch_runs_no_command_for_an_alert_from_before_its_start` in `tests/cluster/client/test_runs_and_outages.py`.

## Cost

None.
