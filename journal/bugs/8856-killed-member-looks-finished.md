# 8856: In a recorded scan, a killed member looks like one that finished

State: fixed. Harm: promise. Found by the tester of the dashboard, a model.

## How it showed

Members were killed, the pool was stopped, and the recorded scan was opened. Their rows and their own pages said plain `ended`, and not that the run was aborted.

## Cause

`RecordedScan._refresh` describes a recorded member with no run, so it has no ending to show.

## Fix

A member's home notes the ending of its latest run beside its parameters, before it stops the cluster. The scan's row has that as its remark, as it has for a living pool.
The member's own page still says only `recorded`, as that of any recording does. A scan that an earlier release has recorded has no endings.

## Test

`test_a_recorded_scan_tells_a_killed_member_from_one_that_has_finished` in `tests/cluster/pool/test_page.py`.
