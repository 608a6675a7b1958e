# 1655: The recorder takes its job's absence for final

State: fixed. Harm: lost. Found by the third tester of the operator's tools.

## How it showed

The workers' machine paused, fresh workers joined, and the scheduler was restarted. It showed an empty cluster, and the recorder exited 1. The old workers woke 8 s later and brought the job back, but only 31 of 150 rows were recorded. Version 0.5.0 does the same.

## Cause

A new scheduler learns the jobs from the workers, and goes on with those that it has. The recorder took one placement without its job for proof that the job was gone.

## Fix

While the same cluster shows no job at all, the recorder keeps its last placement and waits, for the command's `--timeout` as it does for a silent cluster.
If the old workers return even later, the recorder has ended with an error. They then keep the results for the next one, as in [326](326-results-never-recorded.md).

## Test

`test_a_recorder_waits_for_workers_that_a_new_scheduler_does_not_know_of` in `tests/cluster/campaign/test_absent_recorder.py`. The tester's case passes.

## Cost

If the old workers are dead, the command exits 60 s later than before.

## What did not work

Waiting without a limit was rejected on paper. With the old workers dead, the command would hold the directory for good, and no other could submit the recipe again.
