# 6022: After a whole cluster has lost power, its replacement waits for a person

State: open. Harm: stops. Found by a model that tested 0.7.0.

## How it showed

A new cluster in the same folder still waited after 90 s, and every step was skipped. With `--lost-timeout 10` it went on after 14 s.

## Cause

The old workers are only silent, so the new scheduler takes them for possible holders of last copies.

## Test

`test_a_new_cluster_serves_new_jobs_after_the_whole_of_the_old_one_has_lost_power` in `tests/simulated/recovery/test_takeover.py` is an expected failure. It passes if an operator gives the old workers up.
