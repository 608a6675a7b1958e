# 5062: A passing disk error makes `job.save` save nothing, and the job start afresh

State: fixed. Harm: lost. Found by the tester `operator`, a model.

## How it showed

A job was submitted with `resume="monday"`, and `job.save("tuesday")` was called while `monday` gave EIO for 2 s. The save returned as if it had worked, with one line in the log, and `tuesday` had no state. The job then looked for its states there, so the next run gave 20 since step 20 for 210 since step 0, although `monday` was whole (K10, K4). It repeats every time, and the control without the fault passes.

## Cause

New with a6b70237 (bug 4303). `_earlier_save` and `_copy` in client/saving.py take any `OSError` for lasting damage at the first try, even if the workers hold no state and that directory is all there is. The save then makes its own directory the job's. With held states, the same error costs the job all of its older checkpoints.

## Fix

A read that fails is no damage. The save commits what it could read, and tries again until the client's timeout. If it must then give up, it raises, and the job keeps its earlier directory. A save also raises if that directory's list is damaged and the workers hold no state.

## Test

`test_a_save_outlasts_a_disk_error_in_the_directory_before` and `test_a_save_that_can_get_no_state_does_not_pass_for_one` in `tests/cluster/campaign/test_failed_saves.py`.

## Cost

While the earlier directory's disk is dead, each save takes the whole timeout and raises, although the live states are on disk.

## What else was tried or weighed

Raising at once would have brought bug 4303 back for a disk that never recovers.
