# 5040: Submitting a job while the contact file's disk is full stops every analysis (relative of 4520)

State: fixed. Harm: stops. Found by the tester `core`, a model.

## How it showed

An alert of priority 1 ran. The disk filled, and 6 s later a job of priority 0 was submitted that reads two ranks of one worker, 8 MB each. In the 15 s that were counted no step was accepted, for 30 before, and the status waited for the file system. That is against G6 and operations.md, which names only failovers and new runs. It showed in 2 of 2 runs. The control, with room on the disk, passes, and so does a submit that moves no rank.

## Cause

`Scheduler._run` seals whenever `registry.amend` finds a move worthwhile, without asking `log.is_stalled` as the other planned changes now do (scheduler/state_machine.py). By the code, `closed` does the same when a worker that is still waiting to join is ended.

## Fix

While the log cannot be written, a new job starts where the ranks are, and the move follows once there is room. Only a job that does not fit that way still ends the epoch.
Its entry then takes the room of an older one, as far as [4523](4523-full-disk-stops-alerts-at-redistribution.md) allows. So does the entry for a move under a quota that no write has shown yet, or for a joiner that is ended while it waits.

## Test

`test_a_job_that_makes_a_move_worthwhile_starts_without_it_on_a_full_disk` in `tests/simulated/recovery/test_half_faults.py`.

## Cost

The load stays uneven until there is room.
