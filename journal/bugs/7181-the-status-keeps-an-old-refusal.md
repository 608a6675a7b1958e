# 7181: `tailrace status` says that a job is refused, long after a corrected one has taken its place

State: fixed. Harm: promise. Found by the legs tester.

## How it showed

A replacement with a typo was refused, and a later one ran. The status still had the red line `Job j is refused`, once for each such submit, and `--json` had the state `refused`.

## Cause

The refusal of a version that has ended is shown on purpose, since the job that it was to replace goes on as if nothing had happened. Nothing ended that. The source of 0.7.0 has the same rule.

## Fix

`client/status/survey.py` shows such a refusal only until a later version has had a program. It is then `cancelled`, like any other version that never ran.
The dashboard already hid these, by the order in which it had seen the jobs. That code is gone, and the dashboard follows the status.

## Test

`test_the_status_tells_of_a_refusal_only_until_a_later_submit_is_taken_on` in `tests/cluster/cli/test_submit.py`.
