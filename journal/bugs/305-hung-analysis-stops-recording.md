# 305: A hung analysis stops the recording of later runs

State: fixed. Harm: lost. Found by the operator tester.

## How it showed

One analysis hung and was suspended. The next run's other analyses published 30 results, and none was recorded. The recorder said nothing.

## Cause

A run was recorded to the end of all its analyses before the next was looked at.

## Fix

Each analysis of each job has its own reader (see [302](302-replace-ends-recording.md)). It starts once the same analysis of the earlier jobs is done, or has had no result in 50 polls, which is about 10 s.
The steps between are written as `missed`. If the hung analysis wakes, its results fill those rows in, with the status written last. So rows stay in the order of their steps, which readers rely on.
A command that is to end with the run still waits for a hung analysis, and says so, since leaving would lose the results of one that is only slow. The states are saved meanwhile.

## Test

`test_a_hung_analysis_stops_no_recording_and_its_late_results_are_filled_in` in `tests/cluster/campaign/test_batch_jobs.py`, and `test_the_results_of_a_hung_analysis_fill_their_rows_in_after_the_next_runs` in `tests/unit/campaign/test_recording.py`.

## Cost

A late result for a step that the next run has gone back over gets no row. An open dashboard of the recording may need a restart to show a row that was filled in.

## What did not work

Two designs were rejected on paper. Appending late rows at the end breaks the order of steps for plain xarray and the dashboard. Waiting for the scheduler to call the pipeline suspended misses a replaced one that hangs with too few steps to fill its window.
