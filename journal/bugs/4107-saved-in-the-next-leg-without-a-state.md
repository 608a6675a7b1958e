# 4107: A checkpoint is called saved while the leg before is behind

State: fixed. Harm: lost. Found by the tester of the part `operator`, a model.

## How it showed

After a `redistribute` the recorder said "Saved the states after step 9" while the analysis had reached step 1. A stop on that message and a restart gave 11 for 55.

## Cause

The recorder looked only at the present leg's jobs, of which there were none yet. And it asked which analyses had passed the checkpoint without a state, so one that had not reached it counted as saved.

## Fix

`recording/checkpoints.py` asks the other way round. Every job, of any leg or ancestor, must have its rows up to the checkpoint on disk. Every analysis of the job in force there that has a state must have a listed one that a restart could use with no step left out.

## Test

`test_a_checkpoint_is_not_called_saved_while_the_leg_before_is_behind` in `tests/cluster/campaign/test_recorder_backlogs.py`. The tester's case passes too.

A reviewer, a model, put both causes back, and the test still passed, since the next leg had accepted no step. It now has a second form that waits for one, which failed on the early announcement in 3 of 3 runs.

## Cost

None.

## What did not work

Nothing else was tried.
