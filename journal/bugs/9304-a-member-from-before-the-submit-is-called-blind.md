# 9304: A member that had ended before the submit is called blind

State: fixed. Harm: promise. Found by the tester of the fixes to pools and alerts, a model.

## How it showed

A member had ended, and stayed for an earlier job's results. An alert was then submitted and watched. When a newcomer took the place, `--notify` sent `blind` for the old member. The fix of 8516 brought this in.

## Cause

The watch took any run of which it had printed nothing for one that it had missed.

## Fix

A member's last report names the jobs that came after its run. Those owe no result.

## Test

`test_a_member_that_had_ended_before_the_submit_is_not_called_blind` in `tests/cluster/cli/test_notify.py`.

## Cost

None.
