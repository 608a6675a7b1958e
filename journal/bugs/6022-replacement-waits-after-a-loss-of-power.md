# 6022: After a whole cluster has lost power, its replacement waits for a person

State: partly fixed. Harm: stops. Found by a model that tested 0.7.0.

## How it showed

A new cluster in the same folder still waited after 90 s, and every step was skipped. With `--lost-timeout 10` it went on after 14 s.

## Cause

The old workers are only silent, so the new scheduler takes them for possible holders of last copies.

## Fix

A new cluster that a whole simulation has come to goes on from the disk after 16 s, and the log fences the old workers. See [cluster-replacement.md](../cluster-replacement.md).
That lost paused workers' data (7540). The cluster now needs nobody only with `--lost-timeout` or the Slurm scripts: see [giving-up.md](../giving-up.md).
On default settings the bug is therefore back, on purpose, since the loss was worse.

## Test

`test_a_new_cluster_serves_new_jobs_after_the_whole_of_the_old_one_has_lost_power` and the three tests after it in `tests/simulated/recovery/test_takeover.py`, the model in `tests/model/leadership.py`, and `tests/cluster/test_replacement.py`.

What is left has no expected failure. A loss of power and a pause look the same from outside, so it would contradict the test of [7540](7540-paused-workers-are-given-up-for-a-new-cluster.md).
