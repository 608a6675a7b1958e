# 952: `--until closed` ends with the last analysed step

State: fixed. Harm: promise. Found by the operator tester.

## How it showed

Every analysis had a last step, and the command exited there. After an abort and a rollback into that slice, the abandoned rows stayed.

## Cause

The end of the job was taken for the end of the run.

## Fix

The command waits for the run itself to end, and learns from the run state whether it was aborted.

## Test

`test_the_command_waits_for_the_run_and_not_only_for_the_last_step_that_is_analysed` in `tests/cluster/campaign/test_batch_jobs.py`.

## Cost

None that was measured.

## What did not work

Nothing else was tried.
