# 8856: In a recorded scan, a killed member looks like one that finished

State: open. Harm: promise. Found by the tester of the dashboard, a model.

## How it showed

Members were killed, the pool was stopped, and the recorded scan was opened. Their rows and their own pages said plain `ended`, and not that the run was aborted.

## Cause

`RecordedScan._refresh` describes a recorded member with no run, so it has no ending to show.

## Fix

None was tried.

## Test

`test_a_recorded_scan_tells_a_killed_member_from_one_that_has_finished` in `tests/cluster/pool/test_page.py` is an expected failure.
