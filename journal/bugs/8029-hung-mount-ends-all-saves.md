# 8029: One worker's hung mount silently ends all saves

State: partly fixed. Harm: stops. Found by the tester of the remaining promises, a model.

## How it showed

For 60 s and 30 checkpoints nothing was saved and nothing was said, although a healthy machine had the second copy. Its case has the number 8955.

## Cause

Only a state's first holder could write it, and the save asked that one for ever.

## Fix

A worker says that its write hangs once its helper process has been silent for 10 s, plus a second for each 10 MB that it has been given. The save names the worker and its machine, and tries again with the other holders.
A recorder remembers such workers, so that its later saves do not wait. Each worker ends only one try of a save, so a file system that is slow for all still gets its states.

A helper that *resumes* a state on such a machine is not covered by this.

## Test

`test_the_other_holders_write_for_a_worker_whose_mount_hangs` in `tests/simulated/jobs/test_recorders.py`.
`test_a_state_is_resumed_elsewhere_if_one_workers_mount_hangs` in `tests/simulated/jobs/test_recorders.py` shows what is left, and is an expected failure.

## Cost

A disk that stalls for that long and recovers costs a save another try.

## What did not work

Letting the second holder join the same try was rejected on paper. It has dropped the state by then, and holding both copies for every save would take memory that no plan has.
