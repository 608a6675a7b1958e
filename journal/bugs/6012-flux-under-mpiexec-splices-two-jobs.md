# 6012: Two Flux jobs are spliced if `mpiexec` started Flux

State: fixed. Harm: wrong. Found by a model, in a study of release 0.7.0.

## How it showed

A real `mpiexec` started an imitation of Flux, which ran two jobs. One rank of each formed a run.

## Cause

Only the first launcher whose variables were present counted, and the ranks had inherited MPICH's.

## Fix

The ids of all launchers count. See [Ranks belong together by a launch id](../launch-ids.md).

## Test

`test_each_launch_has_one_id_of_its_own_whatever_has_started_its_launcher` in `tests/cluster/bridge/test_launch.py`, and `test_two_launches_within_another_launcher_each_have_one_id` in `tests/cluster/cli/test_slurm.py`.
