# 8502: A time limit kills the recorders that are saving

State: fixed. Harm: lost. Found by the tester of the pool, a model.

## How it showed

All processes of a pool on two nodes got SIGTERM, a tenth of a second apart. Of 98 accepted steps, 68 and 72 had no row. The shipped `scan.sbatch` lost rows in 2 of 5 runs under a real Slurm.

## Cause

The planner saw one machine leaving before the other, and moved the members' homes. The old home killed each recorder in the middle of its save. The new home was leaving too by then, and so started none.

## Fix

A cluster that lives has a recorder. A leaving machine starts no scheduler and no worker, but it does start jobs. The old home ends its recorder only once the new home lists one, and by a signal on which it frees the directory at once and leaves the cluster's backlog standing. A kill left the directory locked for 10 s, a third of a time limit's grace.

A cluster that no rank has seen yet is ended by a leaving home, so that its member gets another place. The script no longer stops the pool when it has had SIGTERM itself, but waits for it.

Under a real Slurm rows were still lost, for [a second cause](9305-slurms-time-limit-signals-a-pool-twice.md).

## Test

`test_a_member_keeps_its_recorder_when_its_new_home_is_leaving_too` in `tests/cluster/pool/test_troubles.py`.

## Cost

None was seen.

## What did not work

SIGINT would end the old recorder at once, but tells the cluster that nobody records any longer. SIGTERM would not end it while the run goes on.
