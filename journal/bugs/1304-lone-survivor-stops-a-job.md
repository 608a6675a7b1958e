# 1304: The last worker of a second machine stops a job

State: fixed. Harm: stops. Found by the simulator's seeds 2540203 and 2540318, and not shown on real processes.

## How it showed

A job only just fitted on the workers of two machines. A crash left four on one machine and one on the other. Every further step was skipped for want of memory.

## Cause

The lone worker stood by for all the others, and had no room for that. Copies may share a machine if the jobs could not otherwise run, but that was tried only if the other machine's workers had less memory each.

## Fix

It is also tried if the second of two machines has fewer workers (`arrange` in `scheduler/placement/assignment.py`). The copies move apart again once they fit.

## Test

`test_they_stay_together_if_a_lone_worker_of_the_same_size_could_not_hold_them_all` in `tests/unit/scheduler/test_small_machine.py`. Both seeds pass.

## Cost

Such a cluster is `degraded`, and would not survive the loss of the larger machine. A job that can run at all with its copies apart keeps them so, even if it skips: see [1109](1109-joiner-on-second-machine-causes-skips.md).

## What did not work

Nothing else was tried.
