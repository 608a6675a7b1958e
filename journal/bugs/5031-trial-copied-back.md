# 5031: Copying a trial's folder back over a living cluster's ends that cluster (relative of 4502)

State: fixed. Harm: lost. Found by the tester `core`, a model.

## How it showed

A job's folder was copied, and a cluster of its own ran in the copy and was stopped. After `cp -a trial/. production/` the production scheduler exited with code 1, and no more steps were accepted. A stand-in then led an empty cluster, whose status listed no job. That is against O2, G1 and operations.md ("overwritten or restored from a backup, the scheduler puts it right"). It showed in 3 of 3 runs. The control, which does not copy back, passes.

## Cause

The fix of 4502 orders clusters by their birth, so it only resists an *earlier* cluster's log. A later cluster's entry `follows` (scheduler/leadership/entries.py), although it was appended to a log in another place. Entries do not say in which log they were made, while the copied contact file does (`path`). It needs the trial's log to be at least as long as the production's, which it is if it began as a copy.

## Fix

Each entry names the contact file that its scheduler was given. An entry of another cluster and another file is no news, and the leader appends its own behind it. Workers already judged contact files that way.

## Test

`test_the_log_of_a_later_cluster_in_another_folder_deposes_nobody` in `tests/unit/scheduler/test_leadership_log.py`.

## Cost

A paused leader no longer gives way to an empty cluster that was begun under another path to the same folder. Both then keep writing the contact file, until one is stopped.
