# 4723: Each new file waits out `FirstWait` again

State: fixed. Harm: promise. Found by the tester `outside`, a model.

## How it showed

Without a cluster, a program that begins a new file every few steps waits out `FirstWait`, 60 s by default, for each file: waits of [8, 0, 8, 0, 8, 0] s at `FirstWait=8`.

## Cause

Each file of several steps is a run, and every run's first step waited.

## Fix

A later run of a process waits only if its last step was not skipped. That was already the rule after a redistribution.

## Test

`test_without_a_cluster_only_the_first_file_waits` in `tests/cluster/engine/test_engine_steps.py`.

## Cost

None that was measured.
