# 9206: A directory that was restored from a backup is overruled by its idle job

State: fixed. Harm: lost. Found by the tester of the operator's tools, a model.

## How it showed

The simulation restarted before the recorder did. It had two candidates and started afresh, and the recorder exited with "a job named 'edge' is running".

## Cause

Only a submit looked for an exchanged directory. The compile for a new run merged the directory with the job's memory.

## Fix

The verdict on a restart asks `is_older_copy` too, and refuses the job. The command then replaces it, as it does between runs.

## Test

`test_a_job_whose_directory_was_restored_leaves_the_next_run_to_its_command` in `tests/cluster/campaign/test_restored_recipes.py`. The tester's script waits for a job before it submits one, so it no longer reaches a verdict.

## Cost

That run has no analysis until the command comes.

## What did not work

Dropping the undone runs from the job's history, and serving on, was rejected on paper. The job still lists their results, and the recorder would have written them into the backup.

The first version refused plain restarts. A worker reads the directory before it compiles, so its list may lack a run that the recorder has saved since. Only the saves from before the run opened count now.
`test_a_save_during_the_compile_does_not_make_the_directory_an_older_copy` forces that order.
