# 4202: A branch deletes the last checkpoints of its parent

State: fixed. Harm: lost. Found by the tester `operator`, a model.

## How it showed

`base` ran to step 39, and `variant` began at its checkpoint 10 and filled `--keep-states`. When `base` restarted at 40, its sum was 126 for 861, and its state was gone from the disk.

## Cause

The last states of a simulation were protected only if no run followed its latest run. That was meant for campaigns in which each batch job has a name of its own.

## Fix

A directory keeps the last states of the latest run of every name, whoever follows it. It also keeps those of a run that was rolled back, until the rollback has come as far (`side_states.wanted_on_disk`). Memory counts a run as left behind only if another went on from its last checkpoint.

Nothing tells a branch from the next batch job under a new name. So a campaign that names each batch job now keeps two checkpoints of each, beyond `--keep-states`.

## Test

`test_a_directory_keeps_the_last_checkpoints_of_a_run_that_a_branch_or_a_trial_left` and the test after it, in `tests/unit/campaign/test_lineage.py`.

`test_saves_go_on_after_a_rollback_has_thinned_out_the_state_that_a_run_resumed` had expected a rollback of six steps to delete the last checkpoints of a run of 26. Its rollback now goes past those.
