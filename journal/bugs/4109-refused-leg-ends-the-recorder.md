# 4109: A refusal for one leg ends the recorder

State: fixed. Harm: lost. Found by the tester of the part `operator`, a model.

## How it showed

The job was refused for one leg's blocks for longer than `--timeout`. The recorder exited 1, and the next leg's five accepted steps got no row.

## Cause

A leg's refusal was judged as a whole run's.

## Fix

The recorder counts the jobs of all legs. A refusal in a later leg is not final before the run ends. One in the first leg still ends the command, since nothing shows then that the ranks will ever redistribute.

## Test

`test_the_recording_outlasts_a_leg_for_which_its_job_is_refused` in `tests/cluster/campaign/test_recorder_backlogs.py`.

## Cost

None.

## What did not work

Nothing else was tried.
