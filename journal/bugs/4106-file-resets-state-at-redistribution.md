# 4106: File resets state at redistribution

State: fixed. Harm: lost. Found by the tester `operator`, a model.

## How it showed

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

A file that changes during a run resets a state at the next `redistribute`, though the manual says that such a file is data and resets nothing. A simulation that rewrites `weights.txt` as it rebalances loses its sum at each of 3 redistributions: 340 since step 15 for 600 since 0. The `reason` says so, but `adopt` cannot help within the run. Each leg compares reads as a restart would (campaign/identity/recognition.py:106).

## Cause

The compiler of each leg compared the files that earlier states had read, as for a restart.

## Fix

Rule 4 of [one record for each job](../one-record-for-each-job.md): what a job has read earlier in the same run is not compared. The result still says that the file has become data, as it does without a leg.

## Test

`test_a_file_that_changes_during_a_run_resets_no_state_in_the_next_leg` in `tests/cluster/client/test_legs.py`.

## Cost

See the design's entry.
