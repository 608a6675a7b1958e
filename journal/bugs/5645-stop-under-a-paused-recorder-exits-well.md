# 5645: A recorder exits 0 after `tailrace stop`, although a whole run is not recorded

State: fixed. Harm: promise. Found by the tester `operator`, a model.

## How it showed

`submit --keep --until cancelled` is paused, as by Ctrl-Z, while a run of 10 steps comes and closes. After `tailrace stop` it wakes, says only "The cluster was stopped", and exits 0. The directory has no row. operations.md promises exit code 1 "if it had more to record or save" (O5, K1).

It showed in 3 of 3 runs. The control, without the pause, passes.

## Cause

From reading: `Keeper._after_stop` (recording/keeper.py) judges by its last look at the cluster, however old that is. Under `--until cancelled`, nothing else makes an error.

## Fix

The scheduler's last message names the jobs that it retains. A recorder fails if it has not seen one of its own.

## Test

`test_a_recorder_that_has_missed_a_whole_run_fails_at_a_stop` in `tests/cluster/worker/test_leaving.py`.

## Cost

`Stop` has a field.
